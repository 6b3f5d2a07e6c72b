package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestASessionsTCPKeepsToSmallPacketsAndSendsNothingUnasked(t *testing.T) {
	node, control := connectAs(t, must(NewCA()), storage0)
	for _, e := range []*end{node, control} {
		c := e.conn.Load()
		err := c.wire.in.raw.Control(func(fd uintptr) {
			if packet := 40 + tcpHeader + must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)); packet > 1280 {
				t.Errorf("packets to %s would have %d bytes over IPv6", c.Peer, packet)
			}
			if must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)) != 0 {
				t.Errorf("TCP sends keep-alives to %s", c.Peer)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
