package codec

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func byTable(t *testing.T, key ed25519.PublicKey) func(Signed) bool {
	t.Helper()
	a, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		t.Fatal(err)
	}
	minusA := multiplesOf(a.Negate(a), 4)
	return func(s Signed) bool {
		got := s.verifyWith(key, minusA)
		if got != s.By(key) {
			t.Fatalf("key %x: the table says %v of %x", key, got, s)
		}
		return got
	}
}

func TestATableRefusesEveryChangeOfASignedStatement(t *testing.T) {
	key, private, _ := ed25519.GenerateKey(nil)
	by := byTable(t, key)
	for i := range 200 {
		if !by(Sign(private, 1, i)) {
			t.Fatal("a true signature is refused")
		}
	}
	s := Sign(private, 1, "a statement")
	for bit := range 8 * len(s) {
		changed := slices.Clone(s)
		if changed[bit/8] ^= 1 << (bit % 8); by(changed) || by(s[:bit/8]) {
			t.Fatalf("a change at bit %d passes", bit)
		}
	}
	// S plus the group's order is the same scalar, in a form that is not allowed.
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	for i, carry := 0, 0; i < 32; i, carry = i+1, carry>>8 {
		carry += int(s[len(s)-32+i]) + int(order[i])
		s[len(s)-32+i] = byte(carry)
	}
	if by(s) {
		t.Error("a second form of a signature passes")
	}
}

// Ways to verify differ on signatures whose points have a part of small order, which a key's owner can make.
func TestATableAgreesOnPointsOfMixedOrder(t *testing.T) {
	encoded, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	eighth, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		t.Fatal(err)
	}
	scalarOf := func(parts ...[]byte) *edwards25519.Scalar {
		sum := sha512.Sum512(slices.Concat(parts...))
		s, _ := new(edwards25519.Scalar).SetUniformBytes(sum[:])
		return s
	}
	mixed := func(eighths int) (*edwards25519.Scalar, []byte) {
		secret := scalarOf([]byte(rand.Text()))
		p := new(edwards25519.Point).ScalarBaseMult(secret)
		for range eighths {
			p.Add(p, eighth)
		}
		return secret, p.Bytes()
	}
	accepted := 0
	for i := range 8 {
		a, key := mixed(i)
		by := byTable(t, key)
		for j := range 64 {
			r, point := mixed(j % 8)
			if body := []byte{1}; by(slices.Concat(body, point, r.MultiplyAdd(scalarOf(point, key, body), a, r).Bytes())) {
				accepted++
			}
		}
	}
	if accepted <= 8 || accepted > 256 {
		t.Errorf("%d of 512 are accepted, where about an eighth should be", accepted)
	}
}

func BenchmarkManyBy(b *testing.B) {
	key, private, _ := ed25519.GenerateKey(nil)
	for _, count := range []int{1, leastRun, 180} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			var all []Signed
			for i := range count {
				all = append(all, Sign(private, 1, make([]byte, 400+i)))
			}
			for b.Loop() {
				by := ManyBy(key, count)
				for _, s := range all {
					by(s)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/signature")
		})
	}
}
