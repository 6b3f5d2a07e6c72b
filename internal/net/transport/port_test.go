package transport

import (
	"net"
	"testing"
)

func TestABufferThatTheSystemCapsIsNoticed(t *testing.T) {
	socket := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer socket.Close()
	if small, huge := growBuffer(socket, 64<<10), growBuffer(socket, 1<<30); !small || huge {
		t.Errorf("64 KiB is granted: %v, and 1 GiB: %v", small, huge)
	}
}
