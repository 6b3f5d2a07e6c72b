package segment

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

func TestLendGivesWhatGetWouldAmongOthersAndHoles(t *testing.T) {
	id := rapid.Custom(func(t *rapid.T) ID {
		period := roster.Period(rapid.IntRange(0, 8).Draw(t, "period"))
		return Interval{1, period, period}.IDOf([]byte{rapid.ByteMax(2).Draw(t, "content")})
	})
	rapid.Check(t, func(t *rapid.T) {
		s := Store{disk.NewMemory()}
		for _, id := range rapid.SliceOfN(id, 10, 40).Draw(t, "stored") {
			s.Put(id, id.Key('x'))
		}
		ids := rapid.SliceOfDistinct(id, func(id ID) roster.Period { return id.Last }).Draw(t, "wanted")
		slices.SortFunc(ids, Compare)
		lent := make([]string, len(ids))
		s.Lend(ids, func(i int, signed []byte) { lent[i] += string(signed) })
		for i, id := range ids {
			if lent[i] != string(s.Get(id)) {
				t.Fatalf("number %d is %q", i, lent[i])
			}
		}
	})
}
