//go:build !linux

package dial

import (
	"net"
	"time"
)

// roundTrip goes by how long the connection took to make.
func roundTrip(_ net.Conn, took time.Duration) time.Duration { return took }
