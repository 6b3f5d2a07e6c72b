package ledger_test

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// past is a random history, told to three ledgers. One never seals, and so reads every row of every page.
// One seals as it goes, and one has nothing but the segments, in any order.
type past struct {
	t                      *testing.T
	random                 *rand.Rand
	plan                   *roster.Plan
	periods                roster.Period
	plain, sealing, copied *account
	sealed                 []*segment.Segment
}

func newPast(t *testing.T, seed uint64) *past {
	p := &past{t: t, random: rand.New(rand.NewPCG(seed, 7))}
	config := roster.DefaultConfig(1e15, 6)
	config.Sensors = slices.Repeat([]int{2 + 2*p.random.IntN(8)}, 6)
	config.SealAfter = 4 * config.Period * []time.Duration{1, 5, 30, 120}[p.random.IntN(4)]
	var err error
	if p.plan, err = roster.NewPlan(config); err != nil {
		t.Fatal(err)
	}
	p.periods = 60 + 3*p.plan.IntervalPeriods()
	for _, a := range []**account{&p.plain, &p.sealing, &p.copied} {
		*a = &account{t: t, plan: p.plan, disk: disk.NewMemory(), now: p.plan.PeriodStart(p.periods).Add(3 * ledger.Recent)}
		(*a).restart()
	}
	return p
}

// walk returns what becomes known of one sensor: at once, and after the first sealing.
func (p *past) walk(id roster.SensorID) (steps [2][]func(*account)) {
	home, member := p.plan.Home(id)
	territory, cell := p.plan.Territory(id), 256*home+p.random.IntN(256)
	for period := roster.Period(0); period < p.periods; period++ {
		cell = min(max(cell+p.random.IntN(41)-20, 256*territory.First), 256*territory.Last+255)
		r := reading(id, period, cell/256, roster.Value(500+130*p.random.NormFloat64()))
		if r.X = uint8(cell); period/40%5 == 3 { // a flood, in which many gauges are at their limit
			r.Value = min(r.Value+600, 1200)
		}
		step := func(late bool, do func(*account)) {
			if late {
				steps[1] = append(steps[1], do)
			} else {
				steps[0] = append(steps[0], do)
			}
		}
		// A reason names one sensor that gave two versions, so only one of each kind does.
		switch fate, late := p.random.IntN(100), period/50%3 == 1; {
		case fate == 0:
			period += roster.Period(p.random.IntN(40))
		case fate < 12:
			step(false, func(a *account) {
				if a.enter(a.digest(r, id^1)); fate%2 == 0 && r.Subregion/2 == 1 {
					a.Deny(r.Subregion, []roster.Slot{r.Slot}, ledger.Denial{ID: 1})
				}
			})
			if late && fate < 4 {
				step(true, func(a *account) { a.enter(r) })
			}
		case fate == 12 && home == 2 && member < 2:
			other := reading(id, period, territory.First+p.random.IntN(territory.Len()), r.Value+1)
			step(false, func(a *account) { a.enter(r) })
			step(late, func(a *account) { a.enter(other) })
		case fate == 13 && member == 0 && r.Subregion == 3:
			step(false, func(a *account) { a.Withhold(&r.Header, signedlog.Head{Seq: 1}) })
		default:
			step(late && fate > 95, func(a *account) { a.enter(r) })
		}
	}
	return steps
}

// happen tells the history, and seals two thirds of it. It calls look between the stages.
func (p *past) happen(look func()) {
	var steps [2][]func(*account)
	for id := range roster.SensorID(p.plan.Enrolled()) {
		for when, some := range p.walk(id) {
			steps[when] = append(steps[when], some...)
		}
	}
	for _, some := range steps {
		for _, step := range some {
			step(p.plain)
			step(p.sealing)
		}
		p.sealing.restart()
		look()
		p.seal(p.periods * 2 / 3)
		look()
	}
}

func (p *past) seal(before roster.Period) {
	for s := range p.plan.Subregions() {
		for _, interval := range p.sealing.Unsealed(s, before) {
			if seg := p.sealing.Draft(interval); seg != nil {
				p.sealing.adopt(seg)
				p.sealed = append(p.sealed, seg)
			}
		}
	}
}

func (p *past) query() query.Query {
	moment := func() roster.Time {
		at := roster.Period(p.random.Int64N(int64(p.periods) + 9))
		if p.random.IntN(2) == 0 {
			return p.plan.PeriodStart(at - at%p.plan.IntervalPeriods()).Add(time.Duration(p.random.IntN(3)-1) * time.Millisecond)
		}
		return p.plan.PeriodStart(at).Add(time.Duration(p.random.IntN(30_000)) * time.Millisecond)
	}
	a, b := moment(), moment()
	q := query.Query{Kind: roster.Kind(p.random.IntN(2)), Values: roster.AllValues, From: min(a, b), To: max(a, b) + 1e6, Watermark: p.plain.now, AllGaps: p.random.IntN(3) == 0}
	if p.random.IntN(8) == 0 {
		q.Watermark = moment()
	}
	switch v := roster.Value(p.random.IntN(1250)); p.random.IntN(6) {
	case 0, 1:
		q.Values.Min = max(v, 1250-v)
	case 2, 3:
		q.Values.Max = v / 3
	case 4:
		q.Values = roster.Range{Min: v, Max: v + roster.Value(p.random.IntN(40))}
	}
	if first := p.random.IntN(p.plan.Enrolled()); p.random.IntN(4) == 0 {
		q.Filter.Sensors = api.SensorSet{{first, first + p.random.IntN(12)}}
	}
	if from := 0.8 + p.random.Float64(); p.random.IntN(4) == 0 {
		q.Filter.KM = &api.KMRange{From: from, To: from + 1.3*p.random.Float64()}
	}
	if p.random.IntN(8) == 0 {
		q.Bordering = []int{2, 3}
	}
	return q
}

func (p *past) same(what string, q query.Query, got, want any) {
	if p.t.Helper(); !reflect.DeepEqual(got, want) {
		g, _ := json.Marshal(got)
		w, _ := json.Marshal(want)
		at := 0
		for at < min(len(g), len(w)) && g[at] == w[at] {
			at++
		}
		p.t.Fatalf("%s of %+v:\ngot  %.600s\nwant %.600s", what, q, g[max(0, at-300):], w[max(0, at-300):])
	}
}

// compare asks in every way that there is.
func (p *past) compare(a *account) {
	standing := ledger.Standing{Facts: availability.Sound()}
	for range 25 {
		q, s := p.query(), 2+p.random.IntN(2)
		var got, want, counted api.Answer
		p.plain.AppendPart(&want, q, s, standing)
		a.AppendPart(&got, q, s, standing)
		p.same("the answer", q, got, want)

		var rows []api.Reading
		for rest := q; rest.From < q.To; {
			rows, rest.From = a.AppendRows(rows, rest, s, 1+p.random.IntN(500))
		}
		p.same("the pieces", q, rows, want.Readings)

		var all ledger.Matches
		for _, r := range want.Readings {
			all.Add(ledger.Matches{Count: 1, Lowest: roster.ValueOf(r.Value), Highest: roster.ValueOf(r.Value), Newest: r.Time})
		}
		matches, _ := a.CountPart(&counted, q, s, standing, carryOn)
		counted.Readings = want.Readings
		p.same("the count", q, matches, all)
		p.same("the counted part", q, counted, want)

		st := query.SeriesOf(p.plan, q).Stepping
		st.Periods = []roster.Period{1, 7, p.plan.IntervalPeriods(), 2 * p.plan.IntervalPeriods(), 1000}[p.random.IntN(5)]
		if q.Values, q.To = roster.AllValues, min(q.To, q.Watermark); q.From < q.To {
			got, _ := a.Trend(q, st, s, standing, carryOn)
			want, _ := p.plain.Trend(q, st, s, standing, carryOn)
			// Sealed history keeps too little for the very same rates.
			got.Rate, want.Rate = nil, nil
			for i := range got.Steps {
				got.Steps[i].Rate, want.Steps[i].Rate = nil, nil
			}
			p.same("the series", q, got, want)
		}
	}
}

func TestSealedHistoryAnswersAsItsPagesWould(t *testing.T) {
	for range 30 {
		seed := rand.Uint64()
		t.Log("seed", seed)
		p := newPast(t, seed)
		p.happen(func() { p.compare(p.sealing) })
		p.seal(roster.MaxPeriods)
		for _, i := range p.random.Perm(len(p.sealed)) {
			p.copied.adopt(p.sealed[i])
		}
		p.compare(p.copied)
		p.copied.restart()

		at := func() roster.Period { return roster.Period(p.random.Int64N(int64(p.periods))) }
		revoked, retired, floor := at(), at(), at()/2
		for _, a := range []*account{p.plain, p.sealing, p.copied} {
			a.Revoke(revision.Revocation{Sensor: p.plan.Members(2)[1], First: revoked})
			a.Obey(ledger.Order{Sensor: p.plan.Members(3)[0], Verb: ledger.Retire, First: retired})
			a.Obey(ledger.Order{Sensor: p.plan.Members(3)[1], Verb: ledger.Retire, First: p.periods})
		}
		p.compare(p.copied)
		p.plain.Expire(p.plan.PeriodStart(floor))
		for _, a := range []*account{p.sealing, p.copied} {
			a.Expire(p.plan.PeriodStart(floor))
			p.compare(a)
		}
	}
}

func (a *account) table(letter byte) (all []disk.Change) {
	a.disk.Scan([]byte{letter}, []byte{letter + 1}, func(key, value []byte) bool {
		all = append(all, disk.Change{Key: slices.Clone(key), Value: slices.Clone(value)})
		return true
	})
	return all
}

func TestADamagedIndexChangesNoAnswer(t *testing.T) {
	for range 8 {
		seed := rand.Uint64()
		t.Log("seed", seed)
		p := newPast(t, seed)
		p.happen(func() {})
		index := p.sealing.table('I')
		for _, oneIn := range []int{20, 3, 1} {
			for _, c := range index {
				flipped := slices.Clone(c.Value)
				flipped[p.random.IntN(len(flipped))] ^= 1
				harms := []disk.Change{disk.Delete(c.Key), {Key: c.Key, Value: flipped}, {Key: c.Key, Value: c.Value[:p.random.IntN(len(c.Value))]},
					{Key: c.Key, Value: index[p.random.IntN(len(index))].Value}}
				if p.random.IntN(oneIn) == 0 {
					p.sealing.disk.Write(harms[p.random.IntN(len(harms))])
				}
			}
			p.compare(p.sealing)
		}
	}
}

func TestAQueryStopsAtASegmentThatIsLostOrSwapped(t *testing.T) {
	for _, swapped := range []bool{false, true} {
		a := accountOf(t, sealingPlan(t))
		a.enter(reading(a.id, 0, 2, 900), reading(a.id, 2, 2, 100))
		a.adopt(a.drafts()...)
		a.restart()
		segments := a.table('S')
		if a.disk.Write(disk.Delete(segments[0].Key)); swapped {
			a.disk.Write(disk.Change{Key: segments[0].Key, Value: segments[1].Value})
		}
		if !stops(func() { a.about(a.id, 2) }) {
			t.Errorf("it answers, with swapped = %v", swapped)
		}
	}
}

// A query reads ahead without the lock. What it has read must not be used once the interval has changed.
func TestWhatChangesDuringALongQueryIsNeitherLostNorCountedTwice(t *testing.T) {
	const periods, late = 1400, 1300
	plan := sealingPlan(t)
	for name, change := range map[string]func(*account){
		"a late report":  func(a *account) { a.enter(reading(a.id, late, 2, 900)) },
		"a late segment": func(a *account) { a.enter(reading(a.id, late, 2, 900)); a.adopt(a.drafts()...) },
		"expiry":         func(a *account) { a.Expire(plan.PeriodStart(late + 10)) },
	} {
		a := accountOf(t, plan)
		for period := range roster.Period(periods) {
			if period != late {
				a.enter(reading(a.id, period, 2, 100))
			}
		}
		a.adopt(a.drafts()...)
		var answer api.Answer
		end, once := plan.PeriodStart(periods), sync.OnceFunc(func() { change(a) })
		q := query.Query{Kind: plan.Kind(a.id), Values: roster.AllValues, From: plan.Start - 1e6, To: end - 1e6, Watermark: end, Filter: query.Filter{Sensors: api.SensorSet{{int(a.id), int(a.id)}}}}
		_ = a.AppendLongPart(&answer, nil, q, 2, ledger.Standing{Facts: availability.Sound()}, func() error {
			once()
			return nil
		})
		if whole := answer.Label == api.Complete && len(answer.Readings) == periods; name != "expiry" && !whole || name == "expiry" && answer.Label != api.Unavailable {
			t.Errorf("after %s it has %d rows: %+v", name, len(answer.Readings), answer.Subregions)
		}
	}
}
