package api

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// TrustProtocol returns the name by which a client says in TLS, among its application protocols, that it
// trusts a PEM certificate. A server that has a certificate from that CA shows it, and no other.
func TrustProtocol(ca string) string {
	ca = ca[max(0, strings.LastIndex(ca, "-----BEGIN")):] // on one machine, the owner's certificates come before the network's CA
	return fmt.Sprintf("levee-ca-%.8x", sha256.Sum256([]byte(strings.TrimSpace(ca))))
}
