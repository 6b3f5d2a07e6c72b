package transport

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"

	"example.com/levee/internal/proto/message"
)

// A restored network has the certificates and the addresses of the one that it came from, which may still
// be running. So a caller names its era in the handshake, as a protocol, and is refused before it can displace
// anybody. One of an earlier era may have outlived its network, and is let in unless it could give orders.
// An era that this network does not descend from may be a copy's, whose readings and lock-outs are not real.

const eraProtocol = "era-"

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

// EraNamed is the inverse of NameEra.
func EraNamed(hello *tls.ClientHelloInfo) (int, error) {
	for _, protocol := range hello.SupportedProtos {
		if number, found := strings.CutPrefix(protocol, eraProtocol); found {
			return strconv.Atoi(number)
		}
	}
	return 0, nil
}

// admittingEra returns the settings for one call to this process. The handshake sets the caller's era.
func (l *Links) admittingEra(theirs *int) *tls.Config {
	config := l.tls.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		*theirs, err = EraNamed(hello)
		return nil, err
	}
	config.VerifyConnection = func(s tls.ConnectionState) error {
		who, err := named(s.PeerCertificates[0])
		if own := l.era(l.role); err == nil && (*theirs > own || *theirs < own && who.Role == message.Control && l.role == message.Control) {
			err = fmt.Errorf("%s is of era %d, and this process of era %d: one is from a restore of the other's network", who, *theirs, own)
		} else if err == nil && *theirs < own && l.options.Foreign != nil && l.options.Foreign(*theirs) {
			err = fmt.Errorf("%s is of era %d, another restore of this network: stop it if it is a copy for practice, or else copy its restored share over its directory, or the restored revisions.json if it has no share", who, *theirs)
		}
		return err
	}
	return config
}

// meet has a caller's certificate lock out its earlier ones. One that a lost network may have given to a storage
// node does so only while it is linked: that network may have moved the node, and the restored one runs it where it was.
// The revisions say which of those count for good. A radio has none, so it goes by the era that the caller names.
func (l *Links) meet(c *Conn, theirs int) error {
	if held := l.connTo(c.Peer); held != nil && held.generation > c.generation {
		return fmt.Errorf("%s is linked already, with a later certificate", c.Peer)
	}
	if own := l.era(l.role); c.Peer.Role != message.Storage || c.generation >= own || l.role == message.Radio && theirs == own {
		l.Require(c.Peer, c.generation)
	}
	return nil
}
