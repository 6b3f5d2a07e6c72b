package transport

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"example.com/levee/internal/proto/message"
)

// A restored network has the certificates and the addresses of the one that it came from, which may still
// be running. So a caller names its era in the handshake, as a protocol, and is refused before it can displace
// anybody. One of an earlier era may have outlived its network, and is let in unless it could give orders.
// An era that this network does not descend from may be a copy's, whose readings and lock-outs are not real.

// The share of a radio may not say that an earlier release restored it. So a caller from such a
// share names its era in another way, by which it is refused only where it would displace a process of no era.

const eraProtocol, knownEraProtocol = "era-", "known-era-"

// namedEra is what a caller has named by those two protocols.
type namedEra struct{ firm, known int }

func (l *Links) era(called message.Role) int {
	if l.options.Era == nil {
		return 0
	}
	return l.options.Era(called)
}

// NameEra prepares a caller's settings.
func NameEra(config *tls.Config, era int) {
	if era != 0 {
		config.NextProtos = append(config.NextProtos, eraProtocol+strconv.Itoa(era))
	}
}

func (l *Links) nameEra(config *tls.Config, called message.Role) {
	era := l.era(called)
	NameEra(config, era)
	if era == 0 && called == message.Radio && l.options.KnownEra != 0 {
		config.NextProtos = append(config.NextProtos, knownEraProtocol+strconv.Itoa(l.options.KnownEra))
	}
}

// EraNamed is the inverse of NameEra.
func EraNamed(hello *tls.ClientHelloInfo) (int, error) { return numberNamed(hello, eraProtocol) }

func numberNamed(hello *tls.ClientHelloInfo, prefix string) (int, error) {
	for _, protocol := range hello.SupportedProtos {
		if number, found := strings.CutPrefix(protocol, prefix); found {
			return strconv.Atoi(number)
		}
	}
	return 0, nil
}

// admittingEra returns the settings for one call to this process. The handshake sets the caller's era.
func (l *Links) admittingEra(era *namedEra) *tls.Config {
	config := l.tls.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		if era.firm, err = EraNamed(hello); err == nil {
			era.known, err = numberNamed(hello, knownEraProtocol)
		}
		return nil, err
	}
	config.VerifyConnection = func(s tls.ConnectionState) error {
		who, err := named(s.PeerCertificates[0])
		theirs := cmp.Or(era.firm, era.known)
		if own := l.era(l.role); err == nil && (era.firm > own || theirs < own && who.Role == message.Control && l.role == message.Control) {
			err = fmt.Errorf("%s is of era %d, and this process of era %d: one is from a restore of the other's network", who, theirs, own)
		} else if err == nil && era.firm < own && l.options.Foreign != nil && l.options.Foreign(theirs) {
			err = fmt.Errorf("%s is of era %d, another restore of this network: stop it if it is a copy for practice, or else copy its restored share over its directory, or the restored revisions.json if it has no share", who, theirs)
		}
		return err
	}
	return config
}

// meet has a caller's certificate lock out its earlier ones. One that a lost network may have given to a storage
// node does so only while it is linked: that network may have moved the node, and the restored one runs it where it was.
// The revisions say which of those count for good. A radio has none, so it goes by the era that the caller names.
func (l *Links) meet(c *Conn, theirs namedEra) error {
	c.restored = theirs != namedEra{}
	if held := l.connTo(c.Peer); held != nil && held.generation > c.generation {
		return fmt.Errorf("%s is linked already, with a later certificate", c.Peer)
	}
	if theirs.known != 0 && l.streamsInNoEra(c.Peer) {
		return fmt.Errorf("%s is linked already, and this caller is from a restore of its network: stop one of them", c.Peer)
	}
	if own := l.era(l.role); c.Peer.Role != message.Storage || c.generation >= own || l.role == message.Radio && theirs.firm == own {
		l.Require(c.Peer, c.generation)
	}
	return nil
}

// noteStream counts a call of no era among the open ones, until the function that it returns is called.
func (l *Links) noteStream(c *Conn) (closed func()) {
	add := func(n int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !c.restored {
			l.inNoEra[c.Peer] += n
		}
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

func (l *Links) streamsInNoEra(who message.Addr) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.inNoEra[who] > 0
}
