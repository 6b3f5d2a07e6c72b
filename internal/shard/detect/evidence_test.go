package detect

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Five plain losses reach a price of 10 nats.
func TestHowManyLossesWithstandEachDoubt(t *testing.T) {
	const never = 0
	for name, tc := range map[string]struct {
		edit        func(t *trial, p *part, n transceiver.Addr)
		habit, want int
	}{
		"plain losses":            {func(*trial, *part, transceiver.Addr) {}, 0, 5},
		"three accusers":          {func(_ *trial, p *part, n transceiver.Addr) { p.Accuser = 50 + n%3 }, 0, never},
		"three origins":           {func(t *trial, _ *part, n transceiver.Addr) { t.Origin = 50 + n%3 }, 0, never},
		"its own word":            {func(_ *trial, p *part, _ transceiver.Addr) { p.Accuser = 1 }, 0, 5},
		"another culprit's word":  {func(_ *trial, p *part, n transceiver.Addr) { p.Accuser = []transceiver.Addr{p.Accuser, 2}[n%2] }, 0, 9},
		"one outsider had them":   {func(_ *trial, p *part, _ transceiver.Addr) { p.LastHolder = 3 }, 0, 9},
		"many outsiders had them": {func(_ *trial, p *part, n transceiver.Addr) { p.LastHolder = 50 + n }, 0, never},
		"every third arrives":     {func(_ *trial, p *part, n transceiver.Addr) { p.Failed = n%3 != 2 }, 0, 14},
		"one reading":             {func(t *trial, _ *part, _ transceiver.Addr) { t.At, t.Crowd = lostAt(1, 0).At, 1 }, 0, never},
		"blocks of one moment":    {func(t *trial, _ *part, _ transceiver.Addr) { t.At = lostAt(1, 0).At }, 0, 5},
		"one sending, noted twice": {func(t *trial, p *part, _ transceiver.Addr) {
			t.Parts = append(t.Parts, part{Who: 2, LastHolder: 2, Accuser: p.Accuser + 500, Chance: 0.12, Failed: true})
		}, 0, 5},
		"couriers that it spares": {func(t *trial, _ *part, _ transceiver.Addr) { t.Courier = true }, 0, never},
		"couriers that it drops":  {func(t *trial, _ *part, _ transceiver.Addr) { t.Courier = true }, 3, 5},
	} {
		h, got := hypothesis{culprits: []transceiver.Addr{1, 2}, since: lostAt(1, 0).At, habit: tc.habit}, never
		var trials []*trial
		for n := 0; n < 30 && got == never; n++ {
			trials = append(trials, lostAt(1, n))
			tc.edit(trials[n], &trials[n].Parts[0], transceiver.Addr(n))
			if h.withstands(trials, 10) {
				got = n + 1
			}
		}
		if got != tc.want {
			t.Errorf("%s: %d losses, want %d", name, got, tc.want)
		}
	}
}

func TestTheSearchFindsTheCulpritsAtTheirPrice(t *testing.T) {
	storage := transceiver.OfStorage(watched)
	// The price of a start is its bar, the liars' price and the habit's prior. Teams of one to three have a prior of 0.2.
	alone := 15 + 0.25 - math.Log(0.3)
	one := alone - math.Log(0.2)
	type nodes = []transceiver.Addr
	for name, tc := range map[string]struct {
		// The losers take turns. Before and meanwhile are how many other relays deliver a reading.
		losers                    nodes
		losses, before, meanwhile int
		culprits                  nodes
		price                     float64
	}{
		"too few":                    {losers: nodes{1}, losses: 8},
		"one relay":                  {nodes{1}, 9, 30, 0, nodes{1}, one},
		"the storage node":           {nodes{storage}, 9, 0, 30, nodes{storage}, alone},
		"one relay among bystanders": {nodes{1}, 20, 0, 30, nodes{1}, one},
		"too few for two":            {losers: nodes{1, 2}, losses: 11},
		"two relays":                 {nodes{1, 2}, 12, 300, 30, nodes{1, 2}, one + math.Log(199)},
		"two among more":             {nodes{1, 2}, 14, 0, 300, nodes{1, 2}, one + math.Log(301)},
		"three relays":               {nodes{1, 2, 3}, 15, 0, 0, nodes{1, 2, 3}, one + math.Log(199*198/2)},
		"storage is in no team":      {losers: nodes{storage, 1}, losses: 16},
		"two relays beside storage":  {nodes{1, 2, storage}, 21, 0, 0, nodes{1, 2}, one + math.Log(199) + 7*lossNats},
	} {
		var w trialWindow
		for n := range tc.losses {
			w.add(lostAt(tc.losers[n%len(tc.losers)], n))
		}
		for n := range tc.before + tc.meanwhile {
			delivered := lostAt(transceiver.Addr(100+n), -1)
			if n < tc.meanwhile {
				delivered.At = lostAt(0, 0).At
			}
			delivered.Parts[0].Failed = false
			w.add(delivered)
		}
		h, found := judge(w.trials, 200)
		slices.Sort(h.culprits)
		if !slices.Equal(h.culprits, tc.culprits) || found && !near(h.margin+tc.price, float64(tc.losses)*lossNats) {
			t.Errorf("%s: %+v", name, h)
		}
	}
}

func TestAVerdictGivesTheTrueFigures(t *testing.T) {
	for where, culprits := range map[string][]transceiver.Addr{"one relay": {1}, "2 relays": {1, 2}, "storage 1": {transceiver.OfStorage(1)}} {
		var w trialWindow
		for n := range 25 {
			trial := lostAt(culprits[0], n)
			trial.Parts[0].Failed, trial.Courier = n < 19, n == 20
			if n > 20 {
				trial.Parts[0].Accuser = 7
			} else if n < 2 {
				trial.Parts[0].Accuser = 8
			}
			w.add(trial)
		}
		y := w.tally(lostAt(0, 25).At, hypothesis{culprits: culprits})
		want := "Alarming readings are going missing at " + where + ". Of the 20 reports of them handed over there since 01:00:00 UTC, 19 reached the log late or never, " +
			"by the word of 18 sensors. The loss of ordinary readings at the same times and places would explain about 2. These counts leave out a far better account by sensor 7."
		if got := y.dropped().Reason; got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestTheLossAssumedOfAnHonestRelay(t *testing.T) {
	k := newDesk(t)
	end, middle := position{watched, 0}, position{watched, 128}
	for name, tc := range map[string]struct {
		loss    float64
		arrived uint8
		h       handoff
		want    float64
	}{
		"a first sending":           {0.12, 0, handoff{at: end}, 0.12},
		"a calm":                    {0.001, 0, handoff{at: end}, 0.02},
		"after one loss":            {0.12, 0, handoff{at: end, attempt: 1}, 0.6},
		"after two":                 {0.12, 0, handoff{at: end, attempt: 2}, 0.95},
		"after an arrival":          {0.12, 0b10, handoff{at: end, attempt: 2}, 0.6},
		"near the end of the way":   {0.19, 0, handoff{at: middle}, 0.1},
		"to the storage node there": {0.19, 0, handoff{at: middle, toPrimary: true}, 0.19},
	} {
		p := k.detector.part(&reportTrace{home: k.sub(), origin: end, loss: tc.loss, arrived: tc.arrived}, tc.h)
		if _, storage := p.Who.Storage(); !near(float64(p.Chance), tc.want) || storage != tc.h.toPrimary {
			t.Errorf("%s: %+v, want a chance of %v", name, p, tc.want)
		}
	}
}

func TestWhichNotesBecomeEvidence(t *testing.T) {
	lost := reading(gauge, 2, true, 1)
	note := report.Note{Slot: lost.Slot, To: relay0}
	tell := func(k desk, after roster.Period, notes ...report.Note) {
		r := reading(first, after, false, 0)
		r.Trail.Notes = notes
		k.take(r)
	}
	for name, tc := range map[string]struct {
		story func(desk)
		parts int
	}{
		"a note in each period":    {func(k desk) { tell(k, 3, note); tell(k, 4, note) }, 2},
		"two reports in a period":  {func(k desk) { tell(k, 3, note); tell(k, 3, note) }, 1},
		"after one without a note": {func(k desk) { tell(k, 3); tell(k, 3, note) }, 1},
		"too many":                 {func(k desk) { tell(k, 3, slices.Repeat([]report.Note{note}, 60)...) }, maxHandoffs},
		"a sending never made":     {func(k desk) { tell(k, 3, report.Note{Slot: lost.Slot, To: relay0, Attempt: 2}) }, 0},
		"a relay that is not":      {func(k desk) { tell(k, 3, report.Note{Slot: lost.Slot, To: 60_000}) }, 0},
		"to the primary":           {func(k desk) { tell(k, 3, report.Note{Slot: lost.Slot, To: 60_000, ToPrimary: true}) }, 1},
		"a sensor that is not": {func(k desk) {
			tell(k, 3, report.Note{Slot: roster.Slot{Sensor: 60_000, Period: lost.Period}, To: relay0})
		}, 0},
		"a reading not yet due": {func(k desk) {
			tell(k, 3, report.Note{Slot: roster.Slot{Sensor: gauge, Period: 2 * present}, To: relay0})
		}, 0},
		"a cleared alarm's": {func(k desk) { k.detector.Dismiss(watched, k.plan.TimeOf(lost.Slot)); tell(k, 3, note) }, 0},
		"a calm reading's": {func(k desk) {
			k.take(reading(gauge+2, 2, false, 1))
			tell(k, 3, report.Note{Slot: roster.Slot{Sensor: gauge + 2, Period: lost.Period}, To: relay0})
		}, 0},
	} {
		k := newDesk(t)
		k.after(0)
		k.take(lost)
		tc.story(k)
		k.after(0)
		if trials := k.sub().drops.trials; tc.parts == 1 && len(trials) > 0 && len(trials[0].Parts) > 0 {
			t.Errorf("%s: a sending is judged while it may be on its way", name)
		}
		k.after(20 * time.Second)
		parts := 0
		for _, trial := range k.sub().drops.trials {
			parts += len(trial.Parts)
		}
		if k.after(traceFor); parts != tc.parts || len(k.detector.traces)+len(k.detector.traceOf) > 0 {
			t.Errorf("%s: %d parts, want %d; %d traces are left", name, parts, tc.parts, len(k.detector.traceOf))
		}
	}
}

func TestAWindowKeepsTwoHoursOfTrialsInOrder(t *testing.T) {
	var w trialWindow
	for _, n := range []int{0, 3, 2, 1, 7201} {
		w.add(lostAt(1, n))
	}
	if len(w.trials) != 4 || w.trials[0].At != lostAt(1, 1).At || w.trials[2].At != lostAt(1, 3).At {
		t.Errorf("%d trials, from %v", len(w.trials), w.trials[0].At)
	}
}

func TestASlowDropperIsFoundInTheWholeWindow(t *testing.T) {
	k := newDesk(t)
	w := &k.sub().drops
	for n := range 12 * 100 {
		trial := lostAt(transceiver.Addr(1+n%100), n)
		trial.At, trial.Parts[0].Failed = k.now.Add(time.Duration(n-1200)*100*time.Millisecond), n%100 == 0
		w.add(trial)
	}
	w.stale = true
	if found := k.after(0); len(found) != 1 || !strings.Contains(found[0].Reason, "12 reached the log late or never") {
		t.Errorf("found %+v", found)
	}
}

func TestACourierOfOneReadingIsTriedAtThatReadingsTimeWithoutAStake(t *testing.T) {
	for readings, parts := range map[roster.SensorID]int{1: 1, 2: 0} {
		k := newDesk(t)
		k.after(0)
		r := couriered(first, 1)
		r.Period += 2
		r.Trail.Notes = []report.Note{{Slot: r.Slot, Courier: true, To: relay0}}
		for n := range readings {
			k.take(r, reading(gauge+2*n, 2, true, 0))
		}
		k.after(time.Minute)
		trials := k.sub().drops.trials
		if len(trials) != 1 || len(trials[0].Parts) != parts || trials[0].At != k.plan.TimeOf(reading(gauge, 2, true, 0).Slot) || k.detector.savings.Spent != 0 {
			t.Errorf("of %d readings: %d trials, at a cost of %v", readings, len(trials), k.detector.savings.Spent)
		}
	}
}

func TestATrialWaitsForTheWeatherAndKeepsEachSendingsPartsTogether(t *testing.T) {
	k := newDesk(t)
	k.after(0)
	lost, r := reading(gauge, 2, true, 2), reading(first, 2, false, 0)
	k.take(lost)
	*k.detector.sensors.At(gauge) = nil
	for _, attempt := range []uint8{1, 0, 1} {
		r.Trail.Notes = append(r.Trail.Notes, report.Note{Slot: lost.Slot, Attempt: attempt, To: relay0})
	}
	k.take(r)
	k.sub().logged = k.plan.TimeOf(lost.Slot).Add(gaugeFor - 1)
	if k.detector.Findings(k.now, allWell); len(k.sub().drops.trials) > 0 {
		t.Error("it is tried before the weather is known")
	}
	k.after(time.Minute)
	if parts := k.sub().drops.trials[0].Parts; len(parts) != 3 || parts[0].Stage != 0 {
		t.Errorf("the parts are %+v", parts)
	}
}

// Sensor 1 is the origin, and hands a lost sending to sensor 2.
func TestWhoHadALostSendingLast(t *testing.T) {
	k := newDesk(t)
	handed := handoff{from: 1, to: 2}
	for name, tc := range map[string]struct {
		notes  []handoff
		last   transceiver.Addr
		passed bool
	}{
		"it passed on another sending":   {[]handoff{{from: 2, to: 3, attempt: 1}, handed}, 2, false},
		"the next confirms it":           {[]handoff{{from: 2, to: 3}, handed, {from: 3, to: 4}}, 3, true},
		"it names the origin":            {[]handoff{{from: 2, to: 1}, handed, {from: 7, to: 8}}, 2, true},
		"it names the primary":           {[]handoff{{from: 2, to: 0, toPrimary: true}, handed, {from: 0, to: 4}}, 2, true},
		"the primary is not sensor zero": {[]handoff{{from: 2, to: 0}, handed, {from: 0, to: 0, toPrimary: true}}, 0, true},
	} {
		r := &reportTrace{traceID: traceID{Slot: roster.Slot{Sensor: 1}}, home: k.sub(), handoffs: tc.notes}
		if p := k.detector.part(r, handed); p.LastHolder != tc.last || p.Passed != tc.passed {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

func TestANodesOwnEvidenceCountsEachSendingOnceAndFromItsWorstStart(t *testing.T) {
	trials := []*trial{lostAt(1, 0), lostAt(1, 1), lostAt(1, 2), lostAt(1, 3)}
	trials[0].Parts[0].Failed, trials[3].Courier = false, true
	again := trials[2].Parts[0]
	trials[2].Parts = append(trials[2].Parts, again)
	again.Stage = 1
	trials[2].Parts = append(trials[2].Parts, again)
	if r := evidenceByNode(trials)[0]; r.since != trials[1].At || !near(r.best, 4*lossNats) || !near(r.sums[0], 3*lossNats+math.Log(0.1)) {
		t.Errorf("%+v", r)
	}
}

func TestAVerdictIsRenewedByNewLossesWhoeverHasThem(t *testing.T) {
	k := newDesk(t)
	lose := func(who transceiver.Addr) {
		k.t.Helper()
		for n := range 20 {
			trial := lostAt(who, n)
			trial.At = k.now.Add(time.Duration(n) * time.Millisecond)
			k.sub().drops.add(trial)
		}
		k.sub().drops.stale = true
		began := k.now
		k.after(time.Second)
		if v := k.sub().verdicts[byRelays]; v.Latest < began {
			t.Errorf("after relay %d's losses at %v: %+v", who, began, v)
		}
	}
	lose(1)
	k.after(6 * time.Minute)
	lose(2)
	k.after(time.Minute)
	k.sub().drops.found = hypothesis{} // as after a restart
	lose(2)
}

func TestEveryOwnedSubregionIsSearched(t *testing.T) {
	k := newDesk(t)
	var err error
	if k.detector, err = Open(k.plan, roster.Span{First: 0, Last: 2}, k.disk, FalseAlarmsADay); err != nil {
		t.Fatal(err)
	}
	for s := range 3 {
		w := &k.detector.subregion(s).drops
		for n := range 20 {
			w.add(lostAt(1, n))
		}
		w.stale = true
	}
	k.now = lostAt(1, 20).At
	if found := k.after(0); len(found) != 3 {
		t.Errorf("found %+v", found)
	}
}

func TestGoodNewsDoesNotRaiseAnAccusersCap(t *testing.T) {
	var trials []*trial
	for n := range 21 {
		trials = append(trials, lostAt(1, n))
		trials[n].Parts[0].Accuser, trials[n].Parts[0].Failed = transceiver.Addr(50+n%4), n < 20
	}
	if h := (hypothesis{culprits: []transceiver.Addr{1}}); !h.withstands(trials[:20], 10) || h.withstands(trials, 10) {
		t.Error("four accusers' 12 nats should reach 10, and not after one arrival")
	}
}

// lose gives relay 1 so many losses, each after a pause, and returns the verdict on it.
func (k desk) lose(losses int, pause time.Duration) verdict {
	w := &k.sub().drops
	for range losses {
		k.now = k.now.Add(pause)
		trial := lostAt(1, len(w.trials))
		trial.At = k.now
		w.add(trial)
	}
	w.stale = true
	k.after(time.Second)
	return k.sub().verdicts[byRelays]
}

func TestSixNatsKeepAnAlarmOpenButRaiseNone(t *testing.T) {
	k := newDesk(t)
	if few, enough := k.lose(8, time.Second), k.lose(1, time.Second); few.given() || !enough.given() {
		t.Fatalf("eight losses give %+v, and nine %+v", few, enough)
	}
	k.sub().drops.trials = nil // a flood has pushed them out
	began := k.now
	if v := k.lose(4, time.Minute); v.Latest <= began {
		t.Errorf("four more leave %+v", v)
	}
	k.detector.Dismiss(watched, k.now)
	if v := k.lose(4, time.Minute); v.given() {
		t.Errorf("four after a clear give %+v", v)
	}
	if v := newDesk(t).lose(9, 6*time.Minute); !v.given() {
		t.Error("nine slow losses raise nothing")
	}
}

func TestATraceIsOfARealSlotAndStaysWhereItWasFirstPlaced(t *testing.T) {
	k := newDesk(t)
	k.now = k.plan.PeriodStart(1)
	for _, slot := range []roster.Slot{{Sensor: gauge, Period: -1}, {Sensor: 60_000}, {Sensor: gauge}} {
		k.detector.note(k.now, k.now, &reading(first, 0, false, 0).Header, report.Note{Slot: slot, To: relay0})
	}
	if len(k.detector.traces) != 1 || k.detector.traces[0].Slot != (roster.Slot{Sensor: gauge}) {
		t.Fatalf("%d traces", len(k.detector.traces))
	}
	k.detector.owned.Last++
	r := reading(gauge, -present, true, 0)
	k.detector.claim(k.now, r.Claim(k.plan)) // a digest, which has no place
	r.Subregion++
	*k.detector.sensors.At(gauge) = &sensor{position: position{watched + 1, 100}}
	trace := k.detector.claim(k.now, r.Claim(k.plan))
	if k.detector.open(trace); trace.home != k.sub() || trace.origin != (position{watched, 255}) {
		t.Errorf("it is in subregion %d, from %v", trace.home.index, trace.origin)
	}
}

func TestATraceOfAReadingStaysWhereThatWasTakenThoughAnotherSubregionIsClaimed(t *testing.T) {
	k := newDesk(t)
	k.now = k.plan.PeriodStart(1)
	k.detector.owned.Last++
	r := reading(gauge, -present, true, 0)
	r.X = 70
	k.take(r)
	r.Subregion++
	k.detector.sensors.Get(gauge).position = position{watched + 1, 100}
	trace := k.detector.claim(k.now, r.Claim(k.plan))
	if k.detector.open(trace); trace.home != k.sub() || trace.origin != (position{watched, 70}) {
		t.Errorf("it is in subregion %d, from %v", trace.home.index, trace.origin)
	}
}
