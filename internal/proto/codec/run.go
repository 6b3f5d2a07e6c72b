package codec

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

// Checking a signature computes [S]B - [k]A, where A is the key. Most of that is doubling, which a table
// of A's multiples saves. The equation is that of crypto/ed25519, so both accept the very same signatures.
// Batch verification would not: a captured node could then sign what one holder takes and another refuses.

// leastRun is how many signatures pay for a table.
const leastRun = 16

// ManyBy returns By for one key, made ready for about so many statements.
func ManyBy(key ed25519.PublicKey, count int) func(Signed) bool {
	if count >= leastRun && known.Load() == nil {
		if a, err := new(edwards25519.Point).SetBytes(key); err == nil {
			minusA := multiplesOf(a.Negate(a), 4)
			return func(s Signed) bool { return s.verifyWith(key, minusA) }
		}
	}
	return func(s Signed) bool { return s.By(key) }
}

var baseMultiples = sync.OnceValue(func() multiples { return multiplesOf(edwards25519.NewGeneratorPoint(), 8) })

func (s Signed) verifyWith(key ed25519.PublicKey, minusA multiples) bool {
	end := len(s) - ed25519.SignatureSize
	if end <= 0 {
		return false
	}
	body, claimed := s[:end], s[end:end+32]
	scalar, err := new(edwards25519.Scalar).SetCanonicalBytes(s[end+32:])
	if err != nil {
		return false
	}
	sum := sha512.New()
	sum.Write(claimed)
	sum.Write(key)
	sum.Write(body)
	k, _ := new(edwards25519.Scalar).SetUniformBytes(sum.Sum(nil)) // it fails only for another length
	r := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(r, scalar)
	minusA.addTo(r, k)
	return bytes.Equal(r.Bytes(), claimed)
}

// multiples has a point times each digit at each place of a scalar. A digit's bits divide 8.
type multiples struct {
	bits   int
	points []edwards25519.Point
}

func multiplesOf(p *edwards25519.Point, bits int) multiples {
	m, next := multiples{bits, make([]edwards25519.Point, 0, 256/bits<<bits)}, *p
	for range 256 / bits {
		unit := next
		next.Set(edwards25519.NewIdentityPoint())
		for range 1 << bits {
			m.points = append(m.points, next)
			next.Add(&next, &unit)
		}
	}
	return m
}

// addTo takes a time that depends on the scalar, which must be public.
func (m multiples) addTo(sum *edwards25519.Point, times *edwards25519.Scalar) {
	digits := times.Bytes()
	for bit := 0; bit < 256; bit += m.bits {
		if digit := int(digits[bit/8]>>(bit%8)) % (1 << m.bits); digit != 0 {
			sum.Add(sum, &m.points[bit/m.bits<<m.bits+digit])
		}
	}
}
