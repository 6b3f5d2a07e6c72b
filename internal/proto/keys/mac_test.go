package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"example.com/levee/internal/proto/roster"
)

// FuzzTagIsHMAC holds tags, new and remembered, to the standard library.
func FuzzTagIsHMAC(f *testing.F) {
	for size := range 600 {
		f.Add(make([]byte, size), []byte("short"), byte(size))
	}
	f.Add([]byte("digest"), []byte("digesT"), byte(ForDigest))
	f.Add([]byte("digest"), []byte("dige"), byte(ForDigest))
	f.Add([]byte("a report of some length"), []byte("a report of some lengtH"), byte(ForReport))
	f.Add([]byte("a report of some length"), []byte("a report of some"), byte(ForReport)) // as much of it as a short one holds
	f.Fuzz(func(t *testing.T, first, second []byte, purpose byte) {
		key := Secret(sha256.Sum256(first))
		mac, shared := NewMAC(key), &MAC{key: key, long: new(tagged)}
		for _, purpose := range []byte{purpose, purpose + 1} {
			for _, message := range [][]byte{first, first, second, first} {
				h := hmac.New(sha256.New, key[:])
				h.Write(append([]byte{purpose}, message...))
				want := Tag(binary.BigEndian.Uint64(h.Sum(nil)))
				if tag, again := mac.Tag(Purpose(purpose), message), shared.Tag(Purpose(purpose), message); tag != want || again != want {
					t.Fatalf("tags of %x are %x and %x, want %x", message, tag, again, want)
				}
			}
		}
	})
}

func TestDerivedKeysAreHMAC(t *testing.T) {
	secret := Secret{1, 2, 3}
	h := hmac.New(sha256.New, secret[:])
	h.Write([]byte("sensor\x00\x00\x00\x01\x02"))
	if got := secret.derive("sensor", 258); got != Secret(h.Sum(nil)) {
		t.Errorf("derived %x, want %x", got, h.Sum(nil))
	}
}

func TestCachedKeysAreTheSameAndShared(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 3))
	if err != nil {
		t.Fatal(err)
	}
	plain := Authority{Secret: Secret{1}}
	cached := plain.Cached()
	for _, id := range []roster.SensorID{0, 1, 599} {
		want, got := plain.Sensor(plan, id), cached.Sensor(plan, id)
		if got.Own != want.Own || got.receipt(3) != (Secret{}) {
			t.Errorf("sensor %d has other keys", id)
		}
		if got.MAC() != cached.Ring().For(id) || want.MAC() == plain.Ring().For(id) {
			t.Errorf("sensor %d's own key is not shared exactly when it is cached", id)
		}
		for n, pair := range want.Receipt {
			if got.receipt(n) != pair || cached.Storage(n).Ring().For(id).Tag(ForReceipt, nil) != NewMAC(pair).Tag(ForReceipt, nil) {
				t.Errorf("storage %d has another key for sensor %d", n, id)
			}
		}
	}
}

func BenchmarkTag(b *testing.B) {
	mac, message := NewMAC(Secret{1}), make([]byte, 16)
	for b.Loop() {
		message[0]++
		mac.Tag(ForReceipt, message)
	}
}
