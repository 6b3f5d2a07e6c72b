package ledger

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// An honest sensor wanders, and its readings and digests come one at a time in any order, or never.
func TestWhatArrivesLateChargesNoSlotToAnotherSubregion(t *testing.T) {
	wanderAndArriveLate(t, roster.DefaultConfig(1e15, 3).TopSpeed, 0.5)
}

// Readings are so few that over 32 periods often lie between one and a digest.
func TestWhatArrivesLateChargesNoSlotOfASlowSensorToAnotherSubregion(t *testing.T) {
	wanderAndArriveLate(t, 0.05, 0.02)
	wanderAndArriveLate(t, 0, 0.02)
}

func wanderAndArriveLate(t *testing.T, speed, mostReadings float64) {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares, config.TopSpeed = []int{1, 1, 1}, 0, speed
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	const sensor, periods = 1, 60
	now := plan.PeriodStart(periods + 1)
	type place struct {
		subregion int
		period    roster.Period
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		l, err := Open(now, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 2})
		if err != nil {
			t.Fatal(err)
		}
		var late []Verified
		x, readings := plan.Length*(1+random.Float64()), random.Float64()*mostReadings
		for p := range roster.Period(periods) {
			h := report.Header{Slot: roster.Slot{Sensor: sensor, Period: p}, Subregion: plan.SubregionAt(x), HasReading: true, Value: 900}
			h.X = uint8((x/plan.Length - float64(h.Subregion)) * 256)
			if reading := (Verified{Report: &report.Report{Header: h}}); p == 0 {
				l.Enter([]Verified{reading})
			} else if random.Float64() < readings {
				late = append(late, reading)
			}
			if random.IntN(2) == 0 {
				late = append(late, Verified{Report: &report.Report{}, Witnessed: []report.Claim{h.Claim(plan)}})
			}
			x = max(0, min(3*plan.Length-1, x+speed*plan.Period.Seconds()*(2*random.Float64()-1)))
		}
		charged := func() map[place]bool {
			a, all := new(api.Answer), map[place]bool{}
			for s := range 3 {
				l.AppendPart(a, query.Query{Kind: plan.Kind(sensor), Values: roster.AllValues, To: plan.PeriodStart(periods) - 1, Watermark: now}, s, Standing{Facts: availability.Sound()})
			}
			for _, g := range a.Gaps {
				for p := plan.PeriodAt(query.Instant(g.From)); g.Sensor == sensor && p <= plan.PeriodAt(query.Instant(g.To)); p++ {
					all[place{g.Subregion, p}] = true
				}
			}
			return all
		}
		before := charged()
		for _, i := range random.Perm(len(late)) {
			l.Enter(late[i : i+1])
			after := charged()
			for at := range after {
				if !before[at] {
					t.Fatalf("seed %d: %+v became a gap when %+v came", seed, at, late[i])
				}
			}
			before = after
		}
	}
}

// lastWitnessed returns a ledger in which sensor 0 reports from the far end of subregion 0 in period 4, is witnessed in the next four, and falls silent.
func lastWitnessed(t *testing.T) (l *Ledger) {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares = []int{1, 1, 1}, 0
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	now := plan.PeriodStart(20)
	if l, err = Open(now, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 2}); err != nil {
		t.Fatal(err)
	}
	h := report.Header{Slot: roster.Slot{Period: 4}, HasReading: true, Value: 900}
	l.Enter([]Verified{{Report: &report.Report{Header: h}}})
	for h.Period++; h.Period <= 8; h.Period++ {
		l.Enter([]Verified{{Report: &report.Report{}, Witnessed: []report.Claim{h.Claim(plan)}}})
	}
	return l
}

// silentParts answers for the periods after that, in subregions 0 and 1.
func silentParts(l *Ledger) *api.Answer {
	a := new(api.Answer)
	for s := range 2 {
		l.AppendPart(a, query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues, From: l.plan.PeriodStart(9), To: l.plan.PeriodStart(12), Watermark: l.plan.PeriodStart(20)}, s, Standing{Facts: availability.Sound()})
	}
	return a
}

// A verifier has no floor. It may have the reports that the ledger has let go of, or only the proof's sightings.
func TestASilenceAfterADigestStaysWhereItWasOnceTheLastReadingExpires(t *testing.T) {
	for _, step := range []roster.Period{1, 3, 9} {
		l := lastWitnessed(t)
		want := silentParts(l)
		if len(want.Gaps) == 0 || slices.ContainsFunc(want.Gaps, func(g api.Gap) bool { return g.Sensor == 0 && (g.Subregion != 0 || g.KM == nil) }) {
			t.Fatalf("the gaps begin as %+v", want.Gaps)
		}
		for floor := step; floor <= 9; floor += step {
			l.Checkpoint(l.plan.PeriodStart(20))
			l.Expire(l.plan.PeriodStart(floor))
			restarted, err := Open(l.plan.PeriodStart(20), l.plan, l.disk, keys.Authority{}, l.owned)
			if err != nil {
				t.Fatal(err)
			}
			verifier := lastWitnessed(t)
			verifier.Override(Overrides{BeyondFrom: new(l.BeyondFrom())})
			verifier.RecallKept(l.KeptFor(l.plan.Kind(0), roster.Span{Last: 1}))
			for who, other := range map[string]*Ledger{"the ledger": l, "a restarted one": restarted, "a verifier": verifier} {
				if got := silentParts(other); !reflect.DeepEqual(got.Gaps, want.Gaps) {
					t.Errorf("with the floor at %d, %s has the gaps %+v, and had %+v", floor, who, got.Gaps, want.Gaps)
				}
			}
			l = restarted
		}
	}
}

// A replica whose horizon is ahead may have deleted the reading already, so a proof cannot count on its report.
func TestAReadingIsKeptFromJustBeforeItExpires(t *testing.T) {
	for floor := range roster.Period(6) {
		l := lastWitnessed(t)
		l.Expire(l.plan.PeriodStart(floor))
		kept := slices.ContainsFunc(l.KeptFor(l.plan.Kind(0), roster.Span{Last: 1}), func(s Sighting) bool { return s.Fix.Exact })
		if mayBeDeleted := floor+expiringPeriods > 4; kept != mayBeDeleted || (l.BeyondFrom() > 4) != mayBeDeleted {
			t.Errorf("with the floor at %d, kept is %v, and the pages are read from %d", floor, kept, l.BeyondFrom())
		}
	}
}

// The proofs of release 0.4.0 have no kept fixes, and their answers went without.
func TestAVerifierCountsOnlyTheExpiredFixesThatAProofHas(t *testing.T) {
	verifier := lastWitnessed(t)
	verifier.Override(Overrides{BeyondFrom: new(roster.Period(5))})
	if !slices.ContainsFunc(silentParts(verifier).Gaps, func(g api.Gap) bool { return g.Sensor == 0 && g.Subregion == 1 }) {
		t.Error("a reading from before the proof's first period has narrowed the silence")
	}
}

func TestKeptFixesGoWithTheSilenceThatTheyBearOn(t *testing.T) {
	l := lastWitnessed(t)
	l.Expire(l.plan.PeriodStart(10))
	kept := len(l.kept)
	l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Period: 15}, HasReading: true, Value: 900}}}})
	if l.Expire(l.plan.PeriodStart(16)); kept != 1 || len(l.kept) != 0 {
		t.Errorf("fixes of %d sensors were kept during the silence, and of %d after it", kept, len(l.kept))
	}
}
