package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// reporting is a full shard in a flood, whose sensors go on reporting.
type reporting struct {
	*Ledger
	r   *rand.Rand
	now roster.Time
	// byPhase has the sensors in the order of their turns, and next counts those that have been taken.
	byPhase []roster.SensorID
	next    int
	// lift is added to the readings of one length of each subregion.
	lift roster.Value
	// drowned sensors report no more.
	drowned []roster.SensorID
}

func newReporting(tb testing.TB, subregions, sensors int, past time.Duration) *reporting {
	s := &reporting{r: rand.New(rand.NewPCG(1, 2))}
	s.Ledger = filled(tb, s.r, subregions, sensors, 0, 0)
	for id := range roster.SensorID(s.plan.Enrolled()) {
		s.byPhase = append(s.byPhase, id)
	}
	slices.SortFunc(s.byPhase, func(a, b roster.SensorID) int { return cmp.Compare(s.plan.Phase(a), s.plan.Phase(b)) })
	for ; past > 0; past -= time.Minute {
		s.pass(min(past, time.Minute))
	}
	return s
}

// pass enters the readings of some time, half a second after they were taken. One in 2,000 never comes.
func (s *reporting) pass(d time.Duration) {
	var all []Verified
	for s.now = s.now.Add(d); ; s.next++ {
		slot := roster.Slot{Sensor: s.byPhase[s.next%len(s.byPhase)], Period: roster.Period(s.next / len(s.byPhase))}
		if s.plan.TimeOf(slot) > s.now.Add(-500*time.Millisecond) {
			break
		}
		if t := reports(s.plan, s.r, slot); s.r.IntN(2000) > 0 && !slices.Contains(s.drowned, slot.Sensor) {
			t.Value, t.X = roster.Value(880+60*s.r.NormFloat64()), uint8(slot.Sensor*37)
			if t.X < 60 {
				t.Value += s.lift
			}
			all = append(all, t)
		}
	}
	s.Enter(all)
}

func (s *reporting) query(last time.Duration) query.Query {
	return query.Query{Subregions: api.Span(0, s.plan.Subregions()-1), Values: roster.AllValues, From: s.now.Add(-last), To: s.now, Watermark: s.now.Add(-time.Second)}
}

func goOn() error { return nil }

var sound = Standing{Facts: availability.Sound()}

func (s *reporting) series(q query.Query, step time.Duration) *api.Series {
	series := query.SeriesOf(s.plan, q)
	_ = series.Divide(s.plan, api.SeriesQuery{Step: step}) // only a zone can be refused
	var trends []api.Trend
	for _, subregion := range q.Subregions {
		trend, _ := s.Trend(series.Query, series.Stepping, subregion, sound, goOn)
		trends = append(trends, trend)
	}
	return series.Answer(s.plan, trends)
}

func (s *reporting) counted(q query.Query) *api.Answer {
	a := q.EmptyAnswer()
	q.CountUpTo = q.To
	for _, subregion := range q.Subregions {
		_, _ = s.CountPart(a, q, subregion, sound, goOn)
	}
	return a
}

func (s *reporting) latest(q query.Query, wanted query.Latest) *api.Latest {
	q.Latest = &wanted
	a := s.counted(q)
	_ = s.AppendLatest(a, q, goOn)
	query.Conclude(s.plan, api.Query{Kind: "pressure"}, a)
	found, _ := latest.Merge(s.plan, &q, a)
	return found
}

// BenchmarkSummaries asks about a whole shard while readings arrive, often and seldom. It times the ledger and the JSON.
func BenchmarkSummaries(b *testing.B) {
	s := newReporting(b, 200, 200, 63*time.Minute)
	text := make([]byte, 0, 8<<20)
	for _, c := range []struct {
		name string
		ask  func()
	}{
		{"series", func() { _, _ = export.SeriesJSON(text, s.series(s.query(time.Hour), time.Minute), nil) }},
		{"overview", func() {
			q := s.query(10 * time.Minute)
			q.Values.Min = 801
			s.counted(q)
		}},
		{"places", func() {
			_, _ = export.LatestFormats["json"](text, s.latest(s.query(2*time.Minute), query.Latest{ByPlace: true}), nil)
		}},
		{"top", func() {
			_, _ = export.LatestFormats["json"](text, s.latest(s.query(2*time.Minute), query.Latest{Top: 5}), nil)
		}},
	} {
		for _, apart := range []time.Duration{2 * time.Millisecond, 200 * time.Millisecond} {
			b.Run(c.name+"/every "+apart.String(), func(b *testing.B) {
				for c.ask(); b.Loop(); c.ask() {
					b.StopTimer()
					s.pass(apart)
					b.StartTimer()
				}
			})
		}
	}
}
