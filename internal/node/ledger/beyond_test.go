package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// An honest sensor wanders, and its readings and digests come one at a time in any order, or never.
func TestWhatArrivesLateChargesNoSlotToAnotherSubregion(t *testing.T) {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares = []int{1, 1, 1}, 0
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
		x, readings := plan.Length*(1+random.Float64()), random.Float64()/2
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
			x = max(0, min(3*plan.Length-1, x+45*(2*random.Float64()-1)))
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
// charged reports whether its next slots are gaps in subregion 1.
func lastWitnessed(t *testing.T) (l *Ledger, charged func() bool) {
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
	return l, func() bool {
		a := new(api.Answer)
		l.AppendPart(a, query.Query{Kind: plan.Kind(0), Values: roster.AllValues, From: plan.PeriodStart(9), To: plan.PeriodStart(12), Watermark: now}, 1, Standing{Facts: availability.Sound()})
		return slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == 0 })
	}
}

// A verifier has no floor, and may have reports that the ledger no longer counted.
func TestAVerifierCountsTheFixesBeyondADigestThatTheLedgerDid(t *testing.T) {
	for floor := range roster.Period(6) {
		l, charged := lastWitnessed(t)
		l.Expire(l.plan.PeriodStart(floor))
		verifier, chargedAgain := lastWitnessed(t)
		verifier.Override(Overrides{BeyondFrom: new(l.BeyondFrom())})
		if mayBeDeleted := floor+expiringPeriods > 4; charged() != mayBeDeleted || chargedAgain() != mayBeDeleted {
			t.Errorf("with the floor at %d, the ledger says %v and the verifier %v", floor, charged(), chargedAgain())
		}
	}
}

func TestKnownIssueASilenceAfterADigestWidensOnceTheLastReadingExpires(t *testing.T) {
	l, charged := lastWitnessed(t)
	if charged() {
		t.Fatal("the silence is charged next door from the start")
	}
	found := ""
	if l.Expire(l.plan.PeriodStart(5)); charged() {
		found = "subregion 1 has gained a gap in a window that has not expired"
	}
	known.Issue(t, found)
}
