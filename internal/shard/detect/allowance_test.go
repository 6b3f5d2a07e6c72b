package detect

import (
	"math"
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// These bets neither win nor lose, so their wealth is the sum of the stakes.
func TestAComparisonStakesAFifthAsItComesAndSavesTheRestForASurge(t *testing.T) {
	var cs comparisons
	play := func(rounds, lost int) float64 {
		before, _, _ := cs.best()
		for range rounds {
			cs[0].play(round{facts: facts{Controls: sample{100, lost}}}, 1)
		}
		after, _, _ := cs.best()
		return after - before
	}
	if staked := play(10, 0); staked < 0.2*80 || staked > 0.4*80 {
		t.Errorf("80 s of calm stake %v s of allowance", staked)
	}
	// A surge is looked for over four spans, and each draws a quarter of what is left.
	surge := play(1, 60)
	if want := 0.2*8 + 0.8*7200*(1-math.Pow(0.75, 4)); !near(surge, want) {
		t.Errorf("a surge stakes %v s, not %v", surge, want)
	}
	staked := surge + play(600, 12)
	if got, want := staked+0.8*cs[0].Savings.share(1).Seconds(), 0.8*7200+600*8+0.2*8; !near(got, want) {
		t.Errorf("stakes and savings come to %v s, of an allowance of %v", got, want)
	}
	if usual := cs[0].usualLoss(0); math.Abs(usual-0.12) > 0.005 {
		t.Errorf("after a long storm of 12%% the usual loss is %v", usual)
	}
}

func TestAStakeOnASurgeWinsWhatItsRoundsWon(t *testing.T) {
	var c comparison
	for n := range roster.Time(3) {
		c.recent[recentRounds-3+n] = round{facts: facts{Targets: sample{5, 2}, First: 1 + n, Latest: 2 + n}, nats: [3]float64{1, 1, 1}}
	}
	c.Bets[1] = bet{Wealth: 1, Facts: facts{First: 1}}
	c.Bets[2] = bet{Wealth: 100, Facts: facts{First: 1}}
	c.Bets[0].Wealth = 100
	c.stake(1, c.latest(2))
	both := facts{Targets: sample{10, 4}, First: 2, Latest: 4}
	if b := c.Bets; !near(b[1].Wealth, 1+0.55*math.E*math.E) || b[0].Facts != both || b[1].Facts != both || b[2].Facts.First != 1 {
		t.Errorf("the bets are %+v", b)
	}
}

func TestTheRelayTestPaysForEachHandOverEvenAcrossARestart(t *testing.T) {
	k := newDesk(t)
	k.after(0)
	r := reading(gauge, 2, true, 1)
	r.Trail.Notes = []report.Note{{Slot: r.Slot, To: relay0}, {Slot: r.Slot, Attempt: 1, ToPrimary: true}}
	k.take(r)
	k.after(time.Minute)
	trials := k.sub().drops.trials
	if len(trials) != 1 || len(trials[0].Parts) != 2 {
		t.Fatalf("the trials are %+v", trials)
	}
	// The test has 30% of one alarm a day, shared by 200 subregions.
	spent := k.detector.savings.Spent
	if staked := 2 * math.Exp(-float64(trials[0].Bar)); spent == 0 || !near(staked, 0.3*spent.Hours()/24/200) {
		t.Errorf("stakes of %v cost %v", staked, spent)
	}
	k.restart(t)
	k.after(0)
	for range 2 {
		k.after(time.Second)
	}
	if got := k.detector.savings.Spent; got != spent-2*time.Second || len(k.sub().drops.trials) != 1 {
		t.Errorf("2 s after a restart, %v of %v is spent, and there are %d trials", got, spent, len(k.sub().drops.trials))
	}
}

// attack plays a cell in which only alarming readings are lost, and then enough time for it to settle.
func (k desk) attack(lost int, wait time.Duration) []Finding {
	at := cellAfter(k.now.Add(settle))
	for n := range 400 {
		s := sending{at: at, from: position{watched, 0}, lost: n < lost}
		if n < 40 {
			s.class = alarming
		}
		k.sub().census.add(s, 1)
	}
	return k.after(at.Sub(k.now) + wait)
}

func TestEvidenceThatHasWonIsNotCountedAgain(t *testing.T) {
	k := newDesk(t)
	k.after(0)
	began := cellAfter(k.now.Add(settle))
	found := k.attack(30, cellTime+cellSettle)
	if len(found) != 1 || found[0].Since != began {
		t.Fatalf("an attack at %v gives %+v", began, found)
	}
	if wealth, _, _ := k.sub().comparator.ahead.best(); !near(wealth, math.Exp(-6)) {
		t.Errorf("the bets go on from %v", wealth)
	}
	k.attack(30, time.Minute)
	if wealth, _, _ := k.sub().comparator.settled.best(); wealth < math.Exp(-7) || wealth > math.Exp(-5) || k.sub().verdicts[byComparison].Latest > k.now.Add(-50*time.Second) {
		t.Errorf("the settled bets go on from %v, with %+v", wealth, k.sub().verdicts[byComparison])
	}
}

func TestAClearDiscardsOnlyTheComparisonsEvidenceBeforeIt(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, cellTime + cellSettle, time.Minute} {
		k := newDesk(t)
		k.after(0)
		k.attack(30, wait)
		cleared := k.now
		k.detector.Dismiss(watched, cleared)
		for _, when := range []string{"at once", "later"} {
			if wealth, _, _ := k.sub().comparator.ahead.best(); wealth > 1e-4 || k.sub().verdicts[byComparison].given() {
				t.Errorf("cleared after %v: %s the bets hold %v", wait, when, wealth)
			}
			k.after(time.Minute)
		}
		k.attack(30, time.Minute)
		k.detector.Dismiss(watched, cleared+1)
		k.detector.Dismiss(watched, cleared)
		if wealth, _, _ := k.sub().comparator.ahead.best(); wealth < 1e-4 || !k.sub().verdicts[byComparison].given() || k.sub().dismissed != cleared+1 {
			t.Errorf("an older clear leaves bets of %v, and %+v", wealth, k.sub().verdicts)
		}
	}
}

func TestAClearDatedInTheFutureDoesNotBlindTheTests(t *testing.T) {
	k := newDesk(t)
	k.after(0)
	k.detector.Dismiss(watched, k.now.Add(time.Hour))
	k.after(time.Second)
	if found := k.attack(30, time.Minute); len(found) != 1 || k.sub().dismissed > k.now {
		t.Errorf("found %+v, with evidence dismissed until %v", found, k.sub().dismissed)
	}
}

func TestTheUsualLossLeavesOutTheRoundsInQuestion(t *testing.T) {
	var c comparison
	c.recent[0].Controls, c.recent[recentRounds-1].Controls = sample{10_000, 1200}, sample{10_000, 9000}
	if usual := c.usualLoss(2); math.Abs(usual-0.12) > 0.005 {
		t.Errorf("it is %v", usual)
	}
}

func TestTheRichestBetSpeaksForAll(t *testing.T) {
	var cs comparisons
	cs[0].Bets[1].Wealth, cs[1].Bets[2].Wealth = 2, 1
	if wealth, best, by := cs.best(); wealth != 3 || best.Wealth != 2 || by != &contrasts[0] {
		t.Errorf("%v of %v, by %+v", best.Wealth, wealth, by)
	}
}
