//go:build !linux

package transport

import (
	"net"
	"time"
)

// Acknowledged returns 0: only Linux says how many bytes a peer has taken.
func Acknowledged(*net.TCPConn) uint64 { return 0 }

// LeastRoundTrip cannot tell.
func LeastRoundTrip(*net.TCPConn) time.Duration { return 0 }

// LimitUnsent does nothing.
func LimitUnsent(*net.TCPConn, int) {}
