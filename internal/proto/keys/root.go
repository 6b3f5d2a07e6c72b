package keys

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"fmt"

	"example.com/levee/internal/proto/roster"
)

// Root is the operator's secret, which no process holds. Storage nodes' signing
// keys follow from it, and so does whatever replaces a key or a built-in token.
type Root struct{ secret Secret }

// RootOf derives the root from the private key of the network's CA.
func RootOf(caKey []byte) Root { return Root{Secret(sha256.Sum256(caKey)).derive("root", 0)} }

// Signer returns the signing key of storage node n in one generation. The first is 0.
func (r Root) Signer(n, generation int) ed25519.PrivateKey {
	return r.secret.derive("storage", n).derive("generation", generation).signer()
}

// Public returns the Authority's public key and the first of each of the given storage nodes.
func (r Root) Public(a Authority, nodes roster.Span) *Public {
	return a.publicWith(nodes, func(n int) ed25519.PrivateKey { return r.Signer(n, 0) })
}

// Storage returns the keys of storage node n in one generation.
func (r Root) Storage(a Authority, plan *roster.Plan, n, generation int) Storage {
	k := Storage{Signer: r.Signer(n, generation), cache: a.cache}
	if generation == 0 {
		k.Receipt = a.receipts(n)
		return k
	}
	k.Pairs = map[roster.SensorID]Secret{}
	for home := range plan.Widen(roster.Span{First: n, Last: n}, plan.Reach+2).All {
		for _, id := range plan.Members(home) {
			k.Pairs[id] = laterPair(a.own(id), n, generation)
		}
	}
	return k
}

// Token returns the built-in token of that name, once it has been rotated so often.
func (r Root) Token(name string, generation int) string {
	secret := r.secret.derive("token "+name, generation)
	return base32.StdEncoding.EncodeToString(secret[:20])
}

// laterPair is the key that a sensor shares with a node that has been rekeyed.
// The sensor derives it from its own, so no key ever has to cross the air.
func laterPair(own Secret, n, generation int) Secret {
	return own.derive(fmt.Sprint("receipts of ", n), generation)
}
