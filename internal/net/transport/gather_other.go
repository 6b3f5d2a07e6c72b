//go:build !linux

package transport

import (
	"errors"
	"net"
)

// There is no gatherer here, so each session reads its own datagrams.
type gatherer struct{}

func newGatherer() (*gatherer, error) { return nil, nil }

func (*gatherer) adopt(*net.UDPConn) (datagramSocket, error) { return nil, errors.ErrUnsupported }
func (*gatherer) watch(*session) error                       { return errors.ErrUnsupported }
func (*gatherer) forget(*session)                            {}
func (*gatherer) run(func(int), func())                      {}
func (*gatherer) close()                                     {}
