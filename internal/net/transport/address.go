package transport

import (
	"crypto/rand"
	"net/netip"
	"time"
)

// A captured node can give a stranger's address as its datagrams' source. So the control process
// puts a random token in all that it sends to a new address, and sends little there until the node has echoed it.
const (
	tokenSize = 8
	// amplification is how many bytes may go there for each that has come, as in RFC 9000.
	amplification = 3
	// moveGrace is so many bytes more, once in graceEvery, so that an honest node's move loses nothing.
	moveGrace, graceEvery = 16 << 10, 10 * time.Second
)

type addressToken [tokenSize]byte

// destination is where a control process sends a session's datagrams.
type destination struct {
	at netip.AddrPort
	// token is nil once the node has shown that it is there. Until then, allowance is the bytes that may be sent.
	token     *addressToken
	allowance int
	gracedAt  time.Time
}

func (a *destination) move(now time.Time, to netip.AddrPort) {
	if a.token != nil && to == a.at {
		return
	}
	a.at, a.token = to, new(addressToken)
	_, _ = rand.Read(a.token[:]) // it cannot fail
	if now.Sub(a.gracedAt) >= graceEvery {
		a.allowance, a.gracedAt = moveGrace, now
	}
}

// hear takes a datagram's size, and any token that it echoes.
func (a *destination) hear(bytes int, echo *addressToken) {
	switch {
	case a.token == nil:
	case echo != nil && *echo == *a.token:
		a.token = nil
	default:
		a.allowance = min(a.allowance+amplification*bytes, moveGrace)
	}
}

// allows reports whether so many bytes may be sent, and counts them if so.
func (a *destination) allows(bytes int) bool {
	if a.token == nil {
		return true
	}
	if bytes > a.allowance {
		return false
	}
	a.allowance -= bytes
	return true
}
