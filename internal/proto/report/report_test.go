package report

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

func testPlan(t testing.TB, sensors int) *roster.Plan {
	t.Helper()
	config := roster.DefaultConfig(0, 5)
	config.Sensors = slices.Repeat([]int{sensors}, 5)
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// witnessing returns a report from subregion 2 with so many records aggregated.
func witnessing(plan *roster.Plan, ring *keys.Ring, random *rand.Rand, records int) *Report {
	r := &Report{Header: Header{Slot: roster.Slot{Sensor: plan.Members(2)[7], Period: 40}, Subregion: 2, X: 3, Y: 200, HasReading: true, Value: -12}}
	near := slices.Concat(plan.Members(1), plan.Members(2), plan.Members(3))
	for len(r.Block.Claims()) < records {
		id := near[random.IntN(len(near))]
		c := Claim{Slot: roster.Slot{Sensor: id, Period: plan.LastDue(id, plan.TimeOf(r.Slot))}, Band: roster.Band(random.IntN(20)), Subregion: 2}
		if random.IntN(30) == 0 {
			c.Subregion, _ = plan.Home(id)
		}
		r.Block.Aggregate(plan, &r.Header, c.Digest(ring.For(id)))
	}
	return r
}

func TestSealedReportsParseAndVerify(t *testing.T) {
	ring, random := keys.Authority{}.Ring(), rand.New(rand.NewPCG(1, 2))
	for _, sensors := range []int{20, 200, 5000} {
		plan := testPlan(t, sensors)
		for records := range maxMembers + 1 {
			r := witnessing(plan, ring, random, records)
			earlier := Claim{Slot: roster.Slot{Sensor: r.Sensor, Period: 3}, Band: 4, Subregion: 1}
			r.Attempt, r.Earlier, r.Block.Plain = 2, []Claim{earlier}, []Digest{earlier.Digest(ring.For(r.Sensor))}
			encoded := r.Encode(plan, ring.For(r.Sensor))
			got, err := Parse(plan, encoded)
			if err != nil || !reflect.DeepEqual(got, r) || !Authentic(encoded, ring.For(r.Sensor)) {
				t.Fatalf("%+v came out as %+v, %v", r, got, err)
			}
			if authentic, spoiled := got.Block.Verify(plan, ring); len(authentic) != records+1 || len(spoiled) > 0 {
				t.Fatalf("of %d records, %d are authentic and %d spoiled", records+1, len(authentic), len(spoiled))
			}
		}
	}
}

// The carrier is captured: it can reseal whatever it likes.
func TestNoChangeToABlockYieldsANewAuthenticClaim(t *testing.T) {
	plan, ring := testPlan(t, 200), keys.Authority{}.Ring()
	r := witnessing(plan, ring, rand.New(rand.NewPCG(3, 4)), 8)
	encoded := r.Encode(plan, ring.For(r.Sensor))
	for a := range 8 * len(encoded) {
		for b := a; b < min(a+12, 8*len(encoded)); b++ {
			changed := slices.Clone(encoded)
			if changed[a/8] ^= 1 << (a % 8); b != a {
				changed[b/8] ^= 1 << (b % 8)
			}
			got, err := Parse(plan, changed)
			if err != nil {
				continue
			}
			if Authentic(changed, ring.For(got.Sensor)) {
				t.Fatalf("still authentic with bits %d and %d flipped", a, b)
			}
			authentic, _ := got.Block.Verify(plan, ring)
			for _, c := range authentic {
				if !slices.Contains(r.Block.Claims(), c) {
					t.Fatalf("flipping bits %d and %d forged %+v", a, b, c)
				}
			}
		}
	}
}

func TestAggregateTakesEachSensorOnceAndSpoilsAlone(t *testing.T) {
	plan, ring := testPlan(t, 200), keys.Authority{}.Ring()
	r := witnessing(plan, ring, rand.New(rand.NewPCG(5, 6)), 3)
	member := r.Block.Claims()[0]
	if r.Block.Aggregate(plan, &r.Header, Digest{Claim: member}) {
		t.Error("took a sensor twice")
	}
	forged := Digest{Claim: r.Claim(plan), Tag: 1}
	r.Block.Plain = []Digest{member.Digest(ring.For(member.Sensor))}
	if !r.Block.Aggregate(plan, &r.Header, forged) {
		t.Fatal("refused a record that fits")
	}
	if authentic, spoiled := r.Block.Verify(plan, ring); !slices.Equal(authentic, []Claim{member}) || len(spoiled) != 4 {
		t.Errorf("authentic %v, spoiled %v", authentic, spoiled)
	}
}

func FuzzParse(f *testing.F) {
	plan, ring := testPlan(f, 200), keys.Authority{}.Ring()
	r := witnessing(plan, ring, rand.New(rand.NewPCG(7, 8)), 8)
	r.Earlier, r.Block.Plain = []Claim{r.Claim(plan)}, []Digest{{Claim: r.Claim(plan)}}
	f.Add(r.Encode(plan, ring.For(r.Sensor)))
	known := r.Block.Claims()
	f.Fuzz(func(t *testing.T, encoded []byte) {
		got, err := Parse(plan, encoded)
		if err != nil {
			return
		}
		if h, err := ParseHeader(plan, encoded); err != nil || h != got.Header {
			t.Errorf("header %+v, %v; want %+v", h, err, got.Header)
		}
		authentic, _ := got.Block.Verify(plan, ring)
		for _, c := range authentic {
			if !slices.Contains(known, c) {
				t.Errorf("forged %+v", c)
			}
		}
	})
}

func TestAReportWithoutAReadingHasNoBytesForOne(t *testing.T) {
	key := keys.Authority{}.Ring().For(0)
	with, without := Report{Header: Header{HasReading: true}}, Report{}
	if more := len(with.Encode(nil, key)) - len(without.Encode(nil, key)); more != 2 {
		t.Errorf("a reading takes %d bytes", more)
	}
}
