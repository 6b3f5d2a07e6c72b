//go:build !linux

package transport

import (
	"errors"
	"net"
)

// There is no gatherer here, so each connection reads its own datagrams.
type gatherer struct{}

func newGatherer() (*gatherer, error) { return nil, nil }

func (*gatherer) adopt(*net.UDPConn) (datagramSocket, error) { return nil, errors.ErrUnsupported }
func (*gatherer) watch(*conn) (stop func(), err error)       { return nil, errors.ErrUnsupported }
func (*gatherer) run(func())                                 {}
func (*gatherer) close()                                     {}
