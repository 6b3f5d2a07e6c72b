package transport

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"

	"example.com/levee/internal/proto/message"
)

// A restored network has the certificates and the addresses of the one that it came from, which may still be
// running. So a caller names its era in the handshake, as a protocol, and one of another is refused before it can displace anybody.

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

// CheckEra refuses a caller that has named another era.
func CheckEra(hello *tls.ClientHelloInfo, own int) error {
	theirs := "0"
	for _, protocol := range hello.SupportedProtos {
		if number, found := strings.CutPrefix(protocol, eraProtocol); found {
			theirs = number
		}
	}
	if theirs != strconv.Itoa(own) {
		return fmt.Errorf("the caller is of era %q, and this is era %d: a restore lies between them", theirs, own)
	}
	return nil
}
