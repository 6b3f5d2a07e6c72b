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

const eraProtocol = "era-"

func (l *Links) era(called message.Role) int {
	if l.options.Era == nil {
		return 0
	}
	return l.options.Era(called)
}

// nameEra prepares a caller's settings.
func (l *Links) nameEra(config *tls.Config, to message.Addr) {
	if era := l.era(to.Role); era != 0 {
		config.NextProtos = []string{eraProtocol + strconv.Itoa(era)}
	}
}

// admittingEra returns the settings for one call to this process.
func (l *Links) admittingEra() *tls.Config {
	config, theirs := l.tls.Clone(), 0
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		for _, protocol := range hello.SupportedProtos {
			if number, found := strings.CutPrefix(protocol, eraProtocol); found {
				theirs, err = strconv.Atoi(number)
			}
		}
		return nil, err
	}
	config.VerifyConnection = func(s tls.ConnectionState) error {
		who, err := named(s.PeerCertificates[0])
		if own := l.era(l.role); err == nil && (theirs > own || theirs < own && who.Role == message.Control && l.role == message.Control) {
			err = fmt.Errorf("%s is of era %d, and this process of era %d: one is from a restore of the other's network", who, theirs, own)
		}
		return err
	}
	return config
}
