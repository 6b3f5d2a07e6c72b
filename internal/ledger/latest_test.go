package ledger_test

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

func latestAt(plan *roster.Plan, to roster.Time, subregions []int, wanted query.Latest) query.Query {
	return query.Query{Values: roster.AllValues, Subregions: subregions, From: to.Add(-2 * time.Minute), To: to, Watermark: to.Add(-plan.Lag), CountUpTo: to, Latest: &wanted}
}

// latestOf takes a ledger for each of the query's shards.
func latestOf(tb testing.TB, plan *roster.Plan, q query.Query, shards ...*ledger.Ledger) *api.Latest {
	a := q.EmptyAnswer()
	for i, sh := range query.Split(plan, q.Subregions) {
		part := q
		part.Subregions = sh.Subregions
		for _, s := range sh.Subregions {
			_, _ = shards[i].CountPart(a, part, s, ledger.Standing{Facts: availability.Sound()}, carryOn)
		}
		_ = shards[i].AppendLatest(a, part, carryOn)
	}
	l, err := latest.Merge(plan, &q, a)
	if err != nil {
		tb.Fatal(err)
	}
	return l
}

func upperEdge(value *float64, band *api.Band) float64 {
	if band != nil {
		return *cmp.Or(band[1], new(math.Inf(1)))
	}
	return *cmp.Or(value, new(math.Inf(-1)))
}

// newestOf goes through every row and gap that there has ever been, and returns the time and highest value of each sensor's last slot.
func (p *past) newestOf(q query.Query) map[int]api.Reading {
	var a api.Answer
	q.From, q.Watermark, q.CountUpTo = 0, q.To, 0
	for s := range p.plan.Subregions() {
		p.plain.AppendPart(&a, q, s, ledger.Standing{Facts: availability.Sound()})
	}
	for _, g := range a.Gaps {
		if g.Band != nil && g.Value == nil {
			a.Readings = append(a.Readings, api.Reading{Sensor: g.Sensor, Subregion: g.Subregion, Time: g.From, Value: upperEdge(nil, g.Band)})
		}
	}
	newest := map[int]api.Reading{}
	for _, r := range a.Readings {
		if known := newest[r.Sensor]; r.Time > known.Time || r.Time == known.Time && r.Value > known.Value {
			newest[r.Sensor] = api.Reading{Subregion: r.Subregion, Time: r.Time, Value: r.Value}
		}
	}
	return newest
}

func (p *past) compareLatest(to roster.Time) {
	q := latestAt(p.plan, to, []int{2, 3}, query.Latest{})
	q.Kind = roster.Kind(p.random.IntN(2))
	got, want, listed := latestOf(p.t, p.plan, q, p.sealing.Ledger), p.newestOf(q), map[int]api.Reading{}
	for sensor, r := range want {
		if r.Subregion/2 != 1 {
			delete(want, sensor)
		}
	}
	for state, list := range map[string][]api.LastReading{api.SensorReporting: got.Sensors, api.SensorSilent: got.Silent} {
		for i, r := range list {
			_, twice := listed[r.Sensor]
			silent := r.Time == nil || *r.Time <= q.Watermark.Add(-p.plan.Period).Stamp()
			if twice || r.State != state || silent != (state == api.SensorSilent) || i > 0 && upperEdge(r.Value, r.Band) > upperEdge(list[i-1].Value, list[i-1].Band) {
				p.t.Fatalf("%+v is listed twice, out of order or wrongly as %s, with the watermark %v", r, state, q.Watermark)
			}
			if r.Time != nil {
				listed[r.Sensor] = api.Reading{Subregion: r.Subregion, Time: *r.Time, Value: upperEdge(r.Value, r.Band)}
			}
		}
	}
	p.same("the newest readings", q, listed, want)
	p.same("the census", q, [2]int{got.Census.Reporting, got.Census.Silent}, [2]int{len(got.Sensors), len(got.Silent)})
	p.same("the reply", q, got, latestOf(p.t, p.plan, q, p.plain.Ledger))

	q.Latest = &query.Latest{Top: 1 + p.random.IntN(3)}
	got.Sensors, got.Silent = got.Sensors[:min(len(got.Sensors), q.Latest.Top)], got.Silent[:min(len(got.Silent), q.Latest.Top)]
	p.same("the top", q, latestOf(p.t, p.plan, q, p.sealing.Ledger), got)
}

func TestTheLatestReadingsAreTheNewestOfAllHistory(t *testing.T) {
	for seed := range uint64(12) {
		p := newPast(t, seed)
		var moments []roster.Time // the same at every stage, so that a late reading must displace what was remembered
		for range 12 {
			moments = append(moments, p.query().To)
		}
		p.happen(func() {
			slices.Reverse(moments)
			for _, to := range moments {
				p.compareLatest(to)
			}
		})
	}
}

// word says how a sensor is listed at the start of a period.
func (a *account) word(id roster.SensorID, p roster.Period) string {
	q := latestAt(a.plan, a.plan.PeriodStart(p)-1e6, []int{2, 3}, query.Latest{})
	q.Kind, q.Watermark, q.Filter.Sensors = a.plan.Kind(id), q.To, api.SensorSet{{int(id), int(id)}}
	l := latestOf(a.t, a.plan, q, a.Ledger)
	c := l.Census
	text := fmt.Sprint("{", c.Reporting, c.Over, c.Silent, c.Retired, c.Revoked, "}")
	for _, r := range append(l.Sensors, l.Silent...) {
		text += fmt.Sprint(" ", r.State, " up to ", upperEdge(r.Value, r.Band))
		if r.Time != nil {
			text += fmt.Sprint(" in period ", a.plan.PeriodAt(query.Instant(*r.Time)))
		}
		if r.Delivered != nil {
			text += fmt.Sprint(" after ", r.Delivered.Value)
		}
	}
	return text
}

func TestALifeOfOneSensorInTheLatestReadings(t *testing.T) {
	a := newAccount(t)
	id, week := a.id+1, roster.Period(7*2880)
	is := func(p roster.Period, want string) {
		if t.Helper(); a.word(id, p) != want {
			t.Fatalf("before period %d: %q, want %q", p, a.word(id, p), want)
		}
	}
	is(1, "{0 0 1 0 0} silent up to -Inf")
	a.enter(reading(id, 3, 2, 500))
	a.enter(reading(id, 1, 2, 990)) // its backlog
	is(4, "{1 0 0 0 0} reporting up to 50 in period 3")
	a.enter(a.digest(reading(id, 5, 3, 920), a.id))
	is(6, "{1 1 0 0 0} reporting up to 95 in period 5 after 50")
	a.carry(reading(id, 6, 3, 1010))
	is(7, "{1 1 0 0 0} reporting up to 105 in period 6 after 50")
	is(8, "{0 0 1 0 0} silent up to 105 in period 6 after 50")
	is(120, "{0 0 1 0 0} silent up to 105 in period 6 after 50")

	a.Checkpoint(a.plan.PeriodStart(week))
	is(week, "{0 0 1 0 0} silent up to 105 in period 6 after 50")
	a.enter(reading(id, 4, 2, 600))
	is(week, "{0 0 1 0 0} silent up to 105 in period 6 after 60")
	a.enter(reading(id, 6, 3, 1010))
	is(week, "{0 0 1 0 0} silent up to 101 in period 6")
	a.Checkpoint(a.plan.PeriodStart(week))
	is(week, "{0 0 1 0 0} silent up to 101 in period 6")
	a.Expire(a.plan.PeriodStart(100))
	is(week, "{0 0 1 0 0} silent up to -Inf in period 6")

	a.Obey(ledger.Order{Sensor: id, Verb: ledger.Retire, First: week})
	is(week, "{0 0 1 0 0} silent up to -Inf in period 6")
	is(week+1, "{0 0 0 1 0}")
	a.enter(reading(id, week+2, 2, 700), reading(id, week+9, 2, 30000))
	is(week+3, "{1 0 0 0 0} reporting up to 70 in period 20162")
	a.Revoke(revision.Revocation{Sensor: id, First: week + 5})
	is(week+3, "{1 0 0 0 0} reporting up to 70 in period 20162")
	is(week+10, "{0 0 0 0 1}")
	if got := a.word(a.spare, week); got != "{0 0 0 0 0}" {
		t.Errorf("a spare is %s", got)
	}
}

func TestASensorThatCrossesBetweenShardsIsListedOnceWhicheverHearsFirst(t *testing.T) {
	config := roster.DefaultConfig(1e15, 8)
	config.Sensors, config.ShardSize = slices.Repeat([]int{2}, 8), 4
	plan, _ := roster.NewPlan(config)
	id := plan.Members(3)[1]
	for _, told := range [][]int{{0}, {1}, {0, 1}} {
		var shards [2]*ledger.Ledger
		for i := range shards {
			shards[i], _ = ledger.Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{First: 4 * i, Last: 4*i + 3})
			shards[i].Enter([]ledger.Verified{reading(id, 2, 3, 900)})
		}
		for _, i := range told {
			shards[i].Enter([]ledger.Verified{reading(id, 3, 4, 850)})
		}
		q := latestAt(plan, plan.TimeOf(roster.Slot{Sensor: id, Period: 3}), api.Span(0, 7), query.Latest{Top: 5})
		l := latestOf(t, plan, q, shards[:]...)
		if len(l.Sensors) != 1 || *l.Sensors[0].Value != 85 || l.Census != (api.Census{Reporting: 1, Over: 1, Silent: 7}) || l.Subregions[4].Census.Reporting != 1 {
			t.Errorf("with shards %v told: %+v of %+v", told, l.Sensors, l.Census)
		}
		q.Latest.ByPlace = true
		if byPlace := latestOf(t, plan, q, shards[:]...); !reflect.DeepEqual(byPlace.Subregions, l.Subregions) || byPlace.Places[0].Subregion != 4 || len(byPlace.Places) != 1+5 {
			t.Errorf("with shards %v told: %+v", told, byPlace.Places)
		}
	}
}
