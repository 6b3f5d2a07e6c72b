package detect

import (
	"math"
	"math/rand/v2"
	"testing"

	"example.com/levee/internal/proto/transceiver"
)

// tracedLoss is lostAt, with the origin's note that leads to the accuser.
func tracedLoss(who transceiver.Addr, n int) *trial {
	t := lostAt(who, n)
	accuser := t.Parts[0].Accuser
	t.Parts = append([]part{{Who: accuser, LastHolder: who, Accuser: t.Origin, Chance: 0.12, Failed: true, Passed: true}}, t.Parts...)
	return t
}

func series(count int, edit func(t *trial, n int)) (trials []*trial) {
	for n := range count {
		trials = append(trials, tracedLoss(1, n))
		edit(trials[n], n)
	}
	return trials
}

func TestWhatALossSaysAgainstANodeAndItsAccuser(t *testing.T) {
	const luck = 1/0.12 - 1
	byOne := func(t *trial, _ int) { t.Parts[0].Who, t.Parts[1].Accuser = 9, 9 }
	byOrigin := func(t *trial) { t.Parts[1].Accuser = t.Origin }
	for name, tc := range map[string]struct {
		trials        []*trial
		node, accuser float64
	}{
		"it says nothing":          {series(1, func(*trial, int) {}), 1.5 * luck, 0},
		"it says it passed it on":  {series(1, func(t *trial, _ int) { t.Parts[1].Passed = true }), 0.4 * luck, 0},
		"no note leads there":      {series(1, func(t *trial, _ int) { t.Parts[0].Who = 9 }), 0, 0},
		"another sending's does":   {series(1, func(t *trial, _ int) { t.Parts[0].Stage = 1 }), 0, 0},
		"one accuser, twice":       {series(2, byOne), 1.5 * luck, 0},
		"3 of an accuser's 5":      {series(5, func(t *trial, n int) { byOne(t, n); t.Parts[1].Failed = n < 3 }), 0.4 * luck / 3, 0.4 * luck},
		"3 of an accuser's 6":      {series(6, func(t *trial, n int) { byOne(t, n); t.Parts[1].Failed = n < 3 }), 1.5 * luck, 0},
		"the rest were passed on":  {series(5, func(t *trial, n int) { byOne(t, n); t.Parts[1].Passed = n > 0 }), 1.5 * luck, 0},
		"ten relays' word":         {series(10, func(*trial, int) {}), 1.5 * luck, 0},
		"ten origins' word":        {series(10, func(t *trial, _ int) { byOrigin(t) }), math.Expm1((5 + 0.75*10) / 10), 0},
		"a block's carrier's word": {series(10, func(t *trial, _ int) { byOrigin(t); t.Block = true }), 1.5 * luck, 0},
		"a carrier's own blocks":   {series(5, func(t *trial, _ int) { t.Parts[1].Accuser, t.Origin, t.Block = 1, 1, true }), 1.5 * luck, 0},
		"a relay among origins": {series(10, func(t *trial, n int) {
			if n > 0 {
				byOrigin(t)
			}
		}), 1.5 * luck, 0},
		"it passed on one origin's": {series(30, func(t *trial, n int) { byOrigin(t); t.Parts[1].Passed = n == 0 }), 0.4 * luck, 0},
		"one origin among others": {series(30, func(t *trial, n int) {
			if n%3 != 1 || n == 0 {
				byOrigin(t)
			}
			t.Parts[1].Failed, t.Parts[1].Passed = n%3 != 2, n%3 == 0 && n > 0
		}), 1.5 * luck, 0},
	} {
		a := countAccusations(tc.trials)
		if node, accuser := a.odds(tc.trials[0], &tc.trials[0].Parts[1]); !near(node, tc.node) || !near(accuser, tc.accuser) {
			t.Errorf("%s: odds of %v and %v, want %v and %v", name, node, accuser, tc.node, tc.accuser)
		}
	}
}

// With one candidate there is nothing to sample, and Bayes's rule gives the weight.
func TestALoneSuspectsWeightIsItsPosterior(t *testing.T) {
	const odds, losses = 1.5 * (1/0.12 - 1), 3
	each := func(share float64) float64 { return math.Exp(losses * math.Log1p(share*odds)) }
	relay := 0.6*each(0.9) + 0.24*each(0.5) + 0.16*each(0.2)
	for name, tc := range map[string]struct {
		edit  func(*trial, int)
		ratio float64
	}{
		"readings":    {func(*trial, int) {}, relay},
		"noted twice": {func(t *trial, _ int) { t.Parts = append(t.Parts, t.Parts[1]) }, relay},
		"couriers":    {func(t *trial, _ int) { t.Courier = true }, 0.5 + relay/2},
		"storage": {func(t *trial, _ int) {
			t.Parts[1].Who, t.Parts[1].LastHolder = transceiver.OfStorage(1), transceiver.OfStorage(1)
		}, 0.6 * each(0.9)},
	} {
		if got, want := blame(series(losses, tc.edit)), tc.ratio/(200+tc.ratio); len(got) != 1 || !near(got[0].weight, want) {
			t.Errorf("%s: %v, want a weight of %v", name, got, want)
		}
	}
}

func TestACulpritClearsTheBystandersOnItsPaths(t *testing.T) {
	// Node 2 could also have lost so many of node 1's losses.
	weigh := func(losses, shared int) []suspect {
		return blame(series(losses, func(t *trial, n int) {
			if other := t.Parts[1]; n < shared {
				other.Who, other.LastHolder = 2, 2
				t.Parts = append(t.Parts, other)
			}
		}))
	}
	if got := weigh(400, 10); len(got) != 2 || got[0].who != 1 || !near(got[0].weight, 1) || got[1].weight >= 0.1 {
		t.Errorf("a culprit and a bystander weigh %v", got)
	}
	if got := weigh(10, 10); len(got) != 2 || got[0].weight >= 0.9 || got[1].weight < 0.1 || got[0].weight < got[1].weight {
		t.Errorf("two that cannot be told apart weigh %v", got)
	}
}

func TestEachSendingIsALossOfItsOwn(t *testing.T) {
	lost := tracedLoss(1, 0)
	for _, p := range lost.Parts {
		p.Stage = 1
		lost.Parts = append(lost.Parts, p)
	}
	if got := candidatesIn([]*trial{lost}); len(got) != 1 || len(got[0].charges) != 2 {
		t.Errorf("the candidates are %+v", got)
	}
}

func TestASampleAcquitsANodeWithNothingAgainstIt(t *testing.T) {
	c := candidate{habit: 0}
	if c.resample(rand.New(rand.NewPCG(0, 0)), 1e-9); c.habit != honest {
		t.Errorf("its habit is %d", c.habit)
	}
}
