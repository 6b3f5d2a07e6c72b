package httpapi

import "crypto/tls"

// A crowd of TLS handshakes in Go's run queue makes storage nodes' messages wait, as if the machine were short of CPU, and
// queries would be shed for it. So handshakes take turns at their arithmetic. See journal/connection-storms.md.

// handshakeTurns returns a tls.Config's GetConfigForClient. A turn begins with the client's whole hello read,
// and ends before the reply is written, so no client can keep one.
func handshakeTurns(cores int, makeWay func()) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	turns := make(chan struct{}, max(1, cores/2))
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if conn, ok := hello.Conn.(*gatheringConn); ok {
			conn.visitor.saidHello()
			turns <- struct{}{}
			conn.turn.Store(&turns)
			if makeWay != nil {
				makeWay()
			}
		}
		return nil, nil //nolint:nilnil // that keeps the listener's own
	}
}

func (c *gatheringConn) endTurn() {
	if turns := c.turn.Swap(nil); turns != nil {
		<-*turns
	}
}

func (c *gatheringConn) Close() error {
	c.endTurn()
	c.visitor.leave()
	c.reads.stop()
	c.writes.stop()
	c.looks.stop()
	return c.TCPConn.Close()
}
