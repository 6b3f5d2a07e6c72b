package cluster

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// A process that has been killed keeps its port until its last thread has ended, which is slow on a busy machine.
const (
	portTries = 160
	portPause = 50 * time.Millisecond
)

// listenOnceFree waits for a while if another process has the port.
func listenOnceFree(address string) (net.Listener, error) {
	for try := 1; ; try++ {
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || try == portTries {
			return listener, err
		}
		time.Sleep(portPause)
	}
}
