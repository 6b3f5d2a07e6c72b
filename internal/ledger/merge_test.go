package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

const mergedPeriods = 6

// sealingPlan has intervals of two periods, and sensors that all but stand still.
func sealingPlan(t *testing.T) *roster.Plan {
	config := roster.DefaultConfig(1e15, 9)
	config.Sensors, config.Spares, config.TopSpeed = slices.Repeat([]int{6}, 9), 1, 0.01
	config.SealAfter = 8 * config.Period
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func accountOf(t *testing.T, plan *roster.Plan) *account {
	a := &account{t: t, plan: plan, disk: disk.NewMemory(), now: plan.PeriodStart(mergedPeriods), id: plan.Members(2)[0], spare: plan.Members(2)[6]}
	a.restart()
	return a
}

func (a *account) restart() {
	if a.Ledger != nil {
		a.Checkpoint(a.now)
	}
	if err := a.open(); err != nil {
		a.t.Fatal(err)
	}
}

// drafts returns what the pages of subregions 2 and 3 add to their segments.
func (a *account) drafts() (all []*segment.Segment) {
	for s := 2; s <= 3; s++ {
		for _, interval := range a.Unsealed(s, roster.MaxPeriods) {
			if seg := a.Draft(interval); seg != nil {
				all = append(all, seg)
			}
		}
	}
	return all
}

func (a *account) adopt(all ...*segment.Segment) {
	for _, seg := range all {
		adopt(a.Ledger, a.disk, a.now, seg)
	}
}

// history draws what becomes known of subregion 2, as steps that may be taken in any order.
func history(plan *roster.Plan, random *rand.Rand) (steps []func(*account)) {
	members := plan.Members(2)[:6]
	deliver := func(t ledger.Verified) { steps = append(steps, func(a *account) { a.enter(t) }) }
	witness := func(t ledger.Verified, denied bool) {
		by := members[random.IntN(len(members))]
		steps = append(steps, func(a *account) {
			if a.enter(a.digest(t, by)); denied {
				a.Deny(2, []roster.Slot{t.Slot}, ledger.Denial{ID: 1})
			}
		})
	}
	for _, id := range members {
		for period := range roster.Period(mergedPeriods) {
			t := reading(id, period, 2, modelValues[1+random.IntN(6)])
			// One sensor of each kind may give two versions, so that a reason can name no other.
			switch fate, honest := random.IntN(16), id > members[1]; {
			case fate == 0: // silent
			case fate <= 2:
				witness(t, random.IntN(2) == 0)
				witness(t, false)
			case fate <= 4:
				witness(t, true)
				deliver(t)
			case fate == 5:
				deliver(t)
				steps = append(steps, func(a *account) { a.Withhold(&t.Header, signedlog.Head{Seq: 1}) })
			case fate == 6 && !honest:
				deliver(t)
				deliver(reading(id, period, 2, t.Value+1))
			case fate == 7 && !honest:
				deliver(t)
				witness(reading(id, period, 2, 100), false)
			default:
				deliver(t)
			}
		}
	}
	return steps
}

// asked draws a query that often covers whole intervals.
func asked(plan *roster.Plan, random *rand.Rand) query.Query {
	edge := func(p int) roster.Time {
		return plan.PeriodStart(roster.Period(p)).Add(time.Duration(random.IntN(3)-1) * time.Millisecond)
	}
	q := query.Query{Kind: roster.Kind(random.IntN(2)), Values: roster.Range{Min: modelValues[random.IntN(7)], Max: roster.MaxValue},
		From: edge(random.IntN(3)), To: edge(4 + random.IntN(3)), Watermark: edge(4 + random.IntN(3)), AllGaps: random.IntN(2) == 0}
	switch random.IntN(5) {
	case 0:
		first := int(plan.Members(2)[0])
		q.Filter.Sensors = api.SensorSet{{first, first + 1}}
	case 1:
		q.Filter.KM = &api.KMRange{From: 0, To: 0.1}
	}
	return q
}

// says spells out all that a ledger tells of subregion 2.
func (a *account) says(q query.Query, st query.Stepping) string {
	answer, standing := new(api.Answer), ledger.Standing{Facts: availability.Sound()}
	a.AppendPart(answer, q, 2, standing)
	checkSeries(a.t, a.Ledger, a.plan, q, st, 2, standing)
	return fmt.Sprintln(answer.Subregions, text(answer), a.Unexplained(2, a.now, 100, mergedPeriods), a.AppendHeard(nil, 2, q.Kind, q.From, q.To))
}

// Two replicas each learn some of a history, seal when they please, and read each other's segments in any order.
func TestSegmentsAddUpToWhatTheReportsSaid(t *testing.T) {
	plan := sealingPlan(t)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		whole, replicas := accountOf(t, plan), []*account{accountOf(t, plan), accountOf(t, plan)}
		replicas[0].now = replicas[0].now.Add(2 * ledger.Recent) // so that its pages leave memory
		steps := history(plan, random)
		random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
		var sealed []*segment.Segment
		for _, step := range steps {
			step(whole)
			step(replicas[random.IntN(2)])
			switch a := replicas[random.IntN(2)]; random.IntN(10) {
			case 0:
				sealed = append(sealed, a.drafts()...)
			case 1:
				a.restart()
			case 2:
				step(a)
			case 3, 4, 5:
				if len(sealed) > 0 {
					a.adopt(sealed[random.IntN(len(sealed))])
					a.says(asked(plan, random), query.Stepping{Periods: 1, Normal: roster.AllValues})
				}
			}
		}
		sealed = slices.Concat(sealed, replicas[0].drafts(), replicas[1].drafts())
		for _, a := range append(replicas, accountOf(t, plan)) {
			for _, i := range random.Perm(len(sealed)) {
				a.adopt(sealed[i])
			}
			for round := range 12 {
				q, st := asked(plan, random), query.Stepping{Periods: 2, Normal: roster.Range{Min: 500, Max: modelValues[2+random.IntN(5)]}}
				if got, want := a.says(q, st), whole.says(q, st); got != want {
					t.Fatalf("seed %d, %+v:\ngot  %s\nwant %s", seed, q, got, want)
				}
				switch round {
				case 4:
					a.adopt(a.drafts()...) // two versions that only met here
				case 8:
					a.restart()
				}
			}
			if a.drafts() != nil || a.Unsealed(2, roster.MaxPeriods) != nil || a.Unsaved() != 0 {
				t.Fatalf("seed %d: pages are left of %v", seed, a.Unsealed(2, roster.MaxPeriods))
			}
		}
	}
}

// Rows that only a summary's count stands for must neither hide a withheld reading nor pass a filter.
func TestASummaryAnswersOnlyWhatItKnows(t *testing.T) {
	pages, sealed := newHours(t, 2, true), newHours(t, 2, false)
	withheld := reading(1, 130, 0, 1200)
	pages.Withhold(&withheld.Header, signedlog.Head{Seq: 1})
	for _, seg := range pages.drafts() {
		adopt(sealed.Ledger, sealed.disk, sealed.now, seg)
	}
	high := query.Query{Values: roster.Range{Min: 1001, Max: roster.MaxValue}, From: pages.plan.Start - 1, To: pages.now - 1}
	filtered, later := high, high
	filtered.Filter.Sensors, later.From = api.SensorSet{{2, 40}}, pages.plan.PeriodStart(60)-1
	same := func() {
		t.Helper()
		for _, q := range []query.Query{high, filtered, later} {
			if want, got := pages.ask(q), sealed.ask(q); fmt.Sprint(want.Subregions, text(want)) != fmt.Sprint(got.Subregions, text(got)) {
				t.Fatalf("%+v:\nthe pages give %+v\nthe segments %+v", q, want.Subregions, got.Subregions)
			}
		}
	}
	same()

	for _, h := range []*hours{pages, sealed} {
		h.Enter([]ledger.Verified{reading(3, 7, 0, 1300)})
	}
	same()
}

// stops reports whether a call finds its disk damaged.
func stops(call func()) (stopped bool) {
	defer func() { stopped = recover() != nil }()
	call()
	return false
}

func TestASegmentIsReadOnlyFromItsVeryBytes(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.enter(reading(a.id, 0, 2, 1))
	seg := a.drafts()[0]
	id, _ := seg.Sign(authority.Signer())
	seg.Readings = nil
	_, other := seg.Sign(authority.Signer())
	segment.Store{Disk: a.disk}.Put(id, other)
	if !stops(func() { a.Adopt(id) }) {
		t.Error("another segment was adopted in its place")
	}
}

func TestSealedHistoryExpiresBySpansAndLeavesNothing(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	for period := range roster.Period(4) {
		a.enter(reading(a.id, period, 2, 1))
	}
	if got := a.Unsealed(2, 2); len(got) != 1 {
		t.Errorf("before period 2 are %v", got)
	}
	all := append(a.drafts(), &segment.Segment{Interval: segment.IntervalAt(a.plan, 2, 0), Batches: []codec.Signed{{1}}})
	a.adopt(all...)
	a.restart()
	old, _ := all[0].Sign(authority.Signer())
	evidence, _ := all[2].Sign(authority.Signer())
	for floor, rows := range []int{4, 3, 2, 1, 0} {
		a.Expire(a.plan.PeriodStart(roster.Period(floor)))
		a.adopt(all[0])
		if kept := floor < 2; len(a.about(a.id, 2).Readings) != rows || a.Adopted(old) != kept || a.Adopted(evidence) != kept {
			t.Fatalf("from period %d it has %v", floor, a.about(a.id, 2).Readings)
		}
	}
	segment.Store{Disk: a.disk}.Expire(2, 2) // as the test has put it back
	a.Checkpoint(a.now)
	a.disk.Scan([]byte{'G'}, []byte{255}, func(key, _ []byte) bool {
		t.Errorf("%q is left", key)
		return true
	})
}

func TestASpareIsToldOfOnlyIfItWasHeardBeforeItsEnrolment(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	tells := func(id roster.SensorID, p roster.Period) bool {
		slot := roster.Slot{Sensor: id, Period: p}
		read, noted := a.TellsOfSpare(&segment.Segment{Readings: segment.Readings{{Slot: slot}}}), a.TellsOfSpare(&segment.Segment{Notes: []segment.Note{{Slot: slot}}})
		if read != noted {
			t.Errorf("of %v, a reading tells: %v", slot, read)
		}
		return read
	}
	unenrolled := tells(a.spare, 3)
	a.Obey(ledger.Order{Sensor: a.spare, Verb: ledger.Enroll, First: 3})
	if !unenrolled || !tells(a.spare, 2) || tells(a.spare, 3) || tells(a.id, 0) {
		t.Error("the wrong segments tell of a spare")
	}
}

func TestASpanWhoseLastPeriodIsTheFloorIsKept(t *testing.T) {
	plan := sealingPlan(t)
	early, late := accountOf(t, plan), accountOf(t, plan)
	early.enter(reading(early.id, 3, 2, 1))
	sealed := early.drafts()
	early.adopt(sealed...)
	for _, a := range []*account{early, late} {
		a.Expire(plan.PeriodStart(3))
	}
	late.adopt(append(sealed, &segment.Segment{Interval: segment.IntervalAt(plan, 8, 3)})...)
	if len(early.about(early.id, 2).Readings) != 1 || len(late.about(late.id, 2).Readings) != 1 {
		t.Error("its reading is gone")
	}
}

// Sealing must come to an end for a sensor that tells more versions than are kept.
func TestVersionsBeyondTheLimitNeedNoSegment(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	var last ledger.Verified
	for v := range roster.Value(33) {
		last = reading(a.id, 0, 2, v)
		a.enter(last)
	}
	a.adopt(a.drafts()...)
	scales := &ledger.DeletionCheck{Due: 9, Ceiling: 9, Alarmed: func(roster.Time) bool { return false }, Relied: map[segment.Interval]bool{}}
	if need, _ := a.NeedOf(batchOf(a.sealed(last)), scales); need != ledger.Evidence {
		t.Errorf("the need is %d", need)
	}
}

// Sensor 0 takes its readings at the very start of each period.
func TestAWindowMayBeginOrAChunkEndAnywhereInASealedSpan(t *testing.T) {
	pages, mixed := newHours(t, 3, true), newHours(t, 3, true)
	for _, seg := range mixed.drafts()[1:3] {
		adopt(mixed.Ledger, mixed.disk, mixed.now, seg)
	}
	mixed.disk.Write(disk.Change{Key: []byte{'I'}, End: []byte{'J'}})
	for _, from := range []roster.Time{pages.plan.Start, pages.plan.PeriodStart(120)} {
		q := query.Query{Kind: pages.plan.Kind(0), Values: roster.Range{Min: 1001, Max: roster.MaxValue}, From: from, To: pages.now - 1e6, Watermark: pages.now}
		if want, got := pages.ask(q).Subregions, mixed.ask(q).Subregions; !slices.Equal(want, got) {
			t.Errorf("from %v the pages give %+v, and the segments %+v", from, want, got)
		}
		checkSeries(t, mixed.Ledger, mixed.plan, q, query.Stepping{Periods: 120, Normal: mixed.plan.Scales[q.Kind].Normal}, 0, ledger.Standing{Facts: availability.Sound()})
	}
}

func TestAReadingIsSealedThoughItsPageWasJustDropped(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	a.Deny(2, []roster.Slot{{Sensor: a.id}}, ledger.Denial{ID: 1}) // it has no such note, so the page stays empty
	a.Checkpoint(a.now)
	a.drafts()
	if a.enter(reading(a.id, 0, 2, 900)); len(a.drafts()) != 1 {
		t.Error("the page is not listed")
	}
}
