package segment

import (
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

func TestNothingElseThatTheAuthoritySignsPassesForASegment(t *testing.T) {
	for name, signed := range map[string]codec.Signed{
		"another kind":  codec.Sign(authority.Signer(), kind+1, &Segment{}),
		"another shape": codec.Sign(authority.Signer(), kind, "text"),
	} {
		if _, err := Open(signed, authority.Public(roster.Span{})); err == nil {
			t.Errorf("%s was opened", name)
		}
	}
	if _, err := Decode(nil); err == nil {
		t.Error("nothing was decoded")
	}
}

func TestUnevenOrBrokenColumnsAreRefused(t *testing.T) {
	compressor, _ := zstd.NewWriter(nil)
	one, two := compressor.EncodeAll([]byte{2}, nil), compressor.EncodeAll([]byte{2, 2}, nil)
	for name, packed := range map[string][]byte{
		"a short column":  codec.Encode([columns][]byte{two, two, one, two}),
		"a broken column": codec.Encode([columns][]byte{[]byte("junk"), one, one, one}),
		"no columns":      []byte("junk"),
	} {
		if err := new(Readings).UnmarshalBinary(packed); err == nil {
			t.Errorf("%s was read", name)
		}
	}
}

func TestOnlyTheWholeCopyAnswersAFreshCheck(t *testing.T) {
	signed, h := []byte("whole"), NewHolder(Store{disk.NewMemory()})
	check := &Check{ID: Interval{1, 0, 9}.IDOf(signed), Nonce: [16]byte{1}}
	if h.Serve(&Request{Check: check}).Fingerprint != nil {
		t.Error("a holder without it answers")
	}
	h.Put(check.ID, signed)
	got := *h.Serve(&Request{Check: check}).Fingerprint
	if got != check.Fingerprint(signed) || got == check.Fingerprint(signed[1:]) || got == (&Check{ID: check.ID}).Fingerprint(signed) {
		t.Error("the fingerprint does not rest on both the nonce and the bytes")
	}
	if ids := h.In(check.ID.Interval); !slices.Equal(ids, []ID{check.ID}) {
		t.Errorf("the span has %v", ids)
	}
}

func TestAHolderTakesASegmentThatIsBegunAgain(t *testing.T) {
	signed, h := []byte("whole"), NewHolder(Store{disk.NewMemory()})
	id := Interval{1, 0, 9}.IDOf(signed)
	for _, piece := range [][]byte{signed[:2], signed} {
		h.Serve(&Request{Put: &Piece{ID: id, Size: len(signed), Bytes: piece}})
	}
	if !h.Has(id) {
		t.Error("it was dropped")
	}
}

func TestAHolderTakesTwoSegmentsSideBySide(t *testing.T) {
	both, h := [][]byte{[]byte("first"), []byte("other")}, NewHolder(Store{disk.NewMemory()})
	for offset := range both[0] {
		for i := range both {
			signed := both[(i+offset)%2]
			h.Serve(&Request{Put: &Piece{ID: Interval{}.IDOf(signed), Offset: offset, Size: len(signed), Bytes: signed[offset:][:1]}})
		}
	}
	if kept := h.In(Interval{}); len(kept) != 2 {
		t.Errorf("it keeps %v", kept)
	}
}

func FuzzPackedReadings(f *testing.F) {
	f.Add([]byte(Readings{{Value: 900, X: 3}, {Slot: roster.Slot{Period: 5}, Value: -7}, {Slot: roster.Slot{Sensor: 300}}}.Pack()))
	f.Fuzz(func(t *testing.T, packed []byte) {
		var first, again Readings
		if first.UnmarshalBinary(packed) == nil && (again.UnmarshalBinary(first.Pack()) != nil || !slices.Equal(first, again)) {
			t.Errorf("%v came back as %v", first, again)
		}
	})
}

func TestABlockThatIsCutShortIsRefused(t *testing.T) {
	packed := Readings{{Value: 900, X: 3}, {Slot: roster.Slot{Period: 5}, Value: -7}}.Pack()
	for end := 3; end < len(packed); end++ {
		if new(Readings).UnmarshalBinary(packed[:end]) == nil {
			t.Errorf("%d of %d bytes were read", end, len(packed))
		}
	}
}
