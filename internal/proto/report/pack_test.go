package report

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// packOf returns a pack whose head has witness records, and whose riders are so many periods older.
func packOf(plan *roster.Plan, period roster.Period, ages ...roster.Period) (pack []byte, members Members, riders []Header) {
	ring := keys.Authority{}.Ring()
	head := witnessing(plan, ring, rand.New(rand.NewPCG(1, 2)), 8)
	head.Period = period
	for i, age := range ages {
		h := head.Header
		h.Period, h.Value, h.X = period-age, roster.Value(i-2), uint8(i)
		riders = append(riders, h)
	}
	pack, members = head.Pack(plan, ring.For(head.Sensor), riders)
	return pack, members, riders
}

func idsOf(reports [][]byte) (ids Members) {
	for _, encoded := range reports {
		ids = append(ids, IDOf(encoded))
	}
	return ids
}

func TestRidersAreRestoredToTheReportsThatWereTagged(t *testing.T) {
	plan := testPlan(t, 200)
	for _, period := range []roster.Period{50_000, 1<<24 + 1, 1 << 26} {
		pack, members, riders := packOf(plan, period, 1, 2, 130, 50_000)
		reports := Unpack(plan, pack)
		if !slices.Equal(idsOf(reports), members) || len(pack) != len(reports[0])+len(riders)*RiderSize+2 {
			t.Fatalf("period %d: %d bytes gave %d reports", period, len(pack), len(reports))
		}
		for i, encoded := range reports {
			r, err := Parse(plan, encoded)
			if err != nil || !Authentic(encoded, keys.Authority{}.Ring().For(r.Sensor)) || r.Rider() != (i > 0) {
				t.Fatalf("period %d: report %d is %+v, %v", period, i, r, err)
			}
			if r.Attempt = 0; i > 0 && r.Header != riders[i-1] {
				t.Errorf("rider %+v came back as %+v", riders[i-1], r.Header)
			}
		}
		if _, err := Parse(plan, pack); err == nil {
			t.Error("a pack passes for a report")
		}
	}
}

func TestNoChangedPackEarnsTheReceipt(t *testing.T) {
	plan, pair := testPlan(t, 200), keys.NewMAC(keys.Secret{1})
	pack, members, _ := packOf(plan, 400, 1, 2, 3)
	changed := [][]byte{slices.Concat(pack, pack[len(pack)-RiderSize:])}
	for i := range pack {
		changed = append(changed, pack[:i])
		for bit := range 8 {
			flipped := slices.Clone(pack)
			flipped[i] ^= 1 << bit
			changed = append(changed, flipped)
		}
	}
	for _, other := range changed {
		if idsOf(Unpack(plan, other)).Share(pair) == members.Share(pair) {
			t.Fatalf("%x earns the receipt of %x", other, pack)
		}
	}
}

// FuzzUnpack holds what any bytes can make storage log to MaxRiders short reports of earlier periods.
func FuzzUnpack(f *testing.F) {
	plan := testPlan(f, 200)
	pack, _, _ := packOf(plan, 400, 1, 200, 400)
	f.Add(pack)
	f.Add(slices.Concat(Unpack(plan, pack)[0], make([]byte, (MaxRiders+1)*RiderSize)))
	f.Fuzz(func(t *testing.T, in []byte) {
		reports := Unpack(plan, in)
		if len(reports) > 1+MaxRiders || !bytes.HasPrefix(in, reports[0]) || len(reports) == 1 && len(reports[0]) != len(in) {
			t.Fatalf("%d reports, the first %x", len(reports), reports[0])
		}
		last, _ := ParseHeader(plan, in)
		for _, encoded := range reports[1:] {
			h, err := ParseHeader(plan, encoded)
			if err == nil && (h.Period >= last.Period || h.Sensor != last.Sensor || h.Subregion != last.Subregion) {
				t.Fatalf("%+v rides behind %+v", h, last)
			}
			last.Period = h.Period
		}
	})
}
