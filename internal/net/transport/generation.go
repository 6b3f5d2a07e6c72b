package transport

import (
	"crypto/x509"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/proto/message"
)

// A process that is rekeyed gets a certificate of its next generation, which
// stands in the subject's serial number. The first, 0, has none.

func generationOf(cert *x509.Certificate) int {
	generation, _ := strconv.Atoi(cert.Subject.SerialNumber)
	return generation
}

// Generation returns the certificate's generation, or 0 if the certificate cannot be read.
func (id Identity) Generation() int {
	pair, err := id.KeyPair()
	if err != nil {
		return 0
	}
	return generationOf(pair.Leaf)
}

func serialOf(generation int) string {
	if generation == 0 {
		return ""
	}
	return strconv.Itoa(generation)
}

// generations has the lowest generation that each peer's certificate may have.
//
// Invariant: an entry never falls, so a certificate that has been refused once stays refused.
type generations struct {
	mu     sync.Mutex
	oldest atomic.Pointer[map[message.Addr]int]
}

func (g *generations) admit(who message.Addr, generation int) bool {
	oldest := g.oldest.Load()
	return oldest == nil || generation >= (*oldest)[who]
}

func (g *generations) raise(who message.Addr, generation int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	raised := map[message.Addr]int{}
	if oldest := g.oldest.Load(); oldest != nil {
		maps.Copy(raised, *oldest)
	}
	raised[who] = max(raised[who], generation)
	g.oldest.Store(&raised)
}

// Require refuses a peer's certificates from before a generation, also on
// connections that are open. Meeting a newer certificate does the same.
func (l *Links) Require(who message.Addr, generation int) {
	if generation == 0 || !l.generations.admit(who, generation-1) {
		return
	}
	l.generations.raise(who, generation)
	if c := l.connTo(who); c != nil && !c.admitted() {
		c.Close()
	}
}

func (c *Conn) admitted() bool { return c.links.generations.admit(c.Peer, c.generation) }
