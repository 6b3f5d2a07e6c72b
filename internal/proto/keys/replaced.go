package keys

import (
	"crypto/ed25519"
	"slices"

	"example.com/levee/internal/proto/codec"
)

// Sensors' keys cannot be replaced by air, so the Authority's secret stays for good. When the root is replaced,
// all else that followed from that secret follows from a new seed. See journal/replacing-the-root.md.

// Replaced returns the Authority with a new seed. former has every key that has signed for it so far, the first one first.
func (a Authority) Replaced(seed Secret, former []ed25519.PublicKey) Authority {
	return Authority{Secret: a.Secret, Seed: &seed, Former: former}
}

// Present returns the secret that only the present control center has.
func (a Authority) Present() Secret {
	if a.Seed != nil {
		return *a.Seed
	}
	return a.Secret
}

// firstSigner is the one that sensors know.
func (a Authority) firstSigner() ed25519.PrivateKey { return Authority{Secret: a.Secret}.Signer() }

// Signers returns every key that has signed for the Authority, the present one last.
func (p *Public) Signers() []ed25519.PublicKey { return append(slices.Clip(p.Former), p.Authority) }

// EverSigned reports whether the Authority signed a statement, now or before its signer was replaced.
// A thief may have a former signer, so that vouches for the past, and for no order.
func (p *Public) EverSigned(signed codec.Signed) bool {
	return signed.By(p.Authority) || slices.ContainsFunc(p.Former, signed.By)
}
