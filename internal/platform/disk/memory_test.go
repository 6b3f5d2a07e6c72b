package disk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMemoryOrdersKeysOfAnyLength(t *testing.T) {
	m, want, random := NewMemory(), map[string][]byte{}, rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		// Most keys differ only in how many zeros they end with, or past the part that is kept in line.
		key := make([]byte, 1+random.IntN(48))
		key[random.IntN(len(key))] = byte(random.IntN(3))
		value := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(160))
		m.Write(Change{Key: key, Value: value})
		want[string(key)] = value
	}
	var keys []string
	m.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Error("a scan does not give every key once, in order")
	}
	for key, value := range want {
		if got := m.Get([]byte(key)); got == nil || !bytes.Equal(got, value) {
			t.Errorf("%x has %x, want %x", key, got, value)
		}
	}
}

func TestAScanStopsWhereItIsTold(t *testing.T) {
	m := NewMemory()
	for i := range byte(100) {
		m.Write(Change{Key: []byte{i}, Value: []byte{}})
	}
	for last := range byte(100) {
		var visited byte
		m.Scan(nil, []byte{100}, func(key, _ []byte) bool {
			visited++
			return key[0] < last
		})
		if visited != last+1 {
			t.Errorf("a scan told to stop at key %d visited %d", last, visited)
		}
	}
}
