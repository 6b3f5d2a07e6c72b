package ledger

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// filled returns a ledger in which every sensor has reported for a given number of periods, but for
// a share of readings that are only witnessed. One pressure reading in a hundred is above 80 kPa.
func filled(tb testing.TB, r *rand.Rand, subregions, sensors int, periods roster.Period, lost float64) *Ledger {
	tb.Helper()
	config := roster.DefaultConfig(0, subregions)
	for s := range config.Sensors {
		config.Sensors[s] = sensors
	}
	plan, err := roster.NewPlan(config)
	if err != nil {
		tb.Fatal(err)
	}
	l, err := Open(0, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: subregions - 1})
	if err != nil {
		tb.Fatal(err)
	}
	for period := range periods {
		var all []Verified
		for id := range roster.SensorID(plan.Enrolled()) {
			t := reports(plan, r, roster.Slot{Sensor: id, Period: period})
			if r.Float64() < lost {
				t.Witnessed, t.HasReading = []report.Claim{t.Claim(plan)}, false
			}
			all = append(all, t)
		}
		l.Enter(all)
	}
	return l
}

func reports(plan *roster.Plan, r *rand.Rand, slot roster.Slot) Verified {
	home, _ := plan.Home(slot.Sensor)
	return Verified{Report: &report.Report{Header: report.Header{Slot: slot, Subregion: home, HasReading: true, Value: roster.Value(r.IntN(405) * 2)}}}
}

func TestExcerptsChangeNoAnswer(t *testing.T) {
	const periods = shelvedBlocks*blockPeriods + 20
	r := rand.New(rand.NewPCG(1, 2))
	l := filled(t, r, 2, 80, periods, 0.002)
	end, sharing := l.plan.PeriodStart(periods), 0
	// No sensor is left out by this filter, but with it the ledger reads the pages themselves.
	everyone := query.Filter{Sensors: api.SensorSet{{0, 1000}}}
	for range 3000 {
		// A late reading, a second version of one, or proof that one was withheld.
		late := reports(l.plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(160)), Period: roster.Period(r.IntN(periods))})
		switch r.IntN(100) {
		case 0:
			l.Enter([]Verified{late})
		case 1:
			l.Withhold(&late.Header, signedlog.Head{})
		case 2:
			l.Checkpoint(end)
		}
		instant := func() roster.Time {
			return l.plan.PeriodStart(roster.Period(r.IntN(periods))).Add([]time.Duration{0, -time.Millisecond, time.Millisecond, 7 * time.Second}[r.IntN(4)])
		}
		q := query.Query{Kind: roster.Kind(r.IntN(2)), Values: roster.Range{Min: roster.Value(400 + r.IntN(420)), Max: roster.Value(700 + r.IntN(200))},
			From: instant(), To: instant(), Watermark: instant()}
		if r.IntN(2) == 0 { // the same few excerpts again and again, as their pages change
			q.Values, q.From, q.Watermark = roster.Range{Min: roster.Value(601 + r.IntN(2)*r.IntN(50)), Max: roster.MaxValue}, end.Add(-Recent*time.Duration(r.IntN(100))/100), end.Add(-time.Duration(r.Int64N(1e11)))
			q.To = max(q.To, q.Watermark.Add(time.Duration(r.Int64N(1e11)-5e10)))
		}
		s := r.IntN(2)
		var with, without api.Answer
		shared := excerpt.List{TakesSilences: r.IntN(2) == 0}
		for range 2 { // rows of both sorts must stay in order from one part to the next
			_ = l.AppendLongPart(&with, &shared, q, s, Standing{Facts: availability.Sound()}, func() error { return nil })
		}
		sharing += min(1, shared.Len())
		shared.MoveAllTo(&with)
		q.Filter = everyone
		for range 2 {
			l.AppendPart(&without, q, s, Standing{Facts: availability.Sound()})
		}
		if !reflect.DeepEqual(with, without) {
			t.Fatalf("%+v: %d rows and %+v with excerpts, %d and %+v without", q, len(with.Readings), with.Subregions, len(without.Readings), without.Subregions)
		}
	}
	if sharing < 500 {
		t.Errorf("only %d queries shared rows", sharing)
	}
	if l.excerptBytes.Load() <= 0 {
		t.Error("excerpts take none of their room")
	}
	l.Checkpoint(end)
	l.Checkpoint(end)
	if left := l.excerptBytes.Load(); left != 0 {
		t.Errorf("%d bytes of excerpts outlive their use", left)
	}
}

func TestTalliesChangeNoCount(t *testing.T) {
	const periods = shelvedBlocks*blockPeriods + 20
	r := rand.New(rand.NewPCG(1, 2))
	l := filled(t, r, 2, 20, periods, 0.01)
	end, tallied := l.plan.PeriodStart(periods), 0
	near := func(block int) roster.Time {
		offsets := []time.Duration{0, -time.Millisecond, time.Millisecond, -7 * time.Second, 7 * time.Second, 100 * time.Second}
		return l.plan.PeriodStart(roster.Period(block * blockPeriods)).Add(offsets[r.IntN(len(offsets))])
	}
	for range 2000 {
		late := reports(l.plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(40)), Period: roster.Period(r.IntN(periods))})
		late.Value *= 2 // often a block's highest
		switch r.IntN(30) {
		case 0, 1:
			l.Enter([]Verified{late})
		case 2:
			l.Withhold(&late.Header, signedlog.Head{})
		case 3:
			l.Checkpoint(end)
		}
		q := query.Query{Kind: roster.Kind(r.IntN(2)), Values: roster.AllValues, From: near(3 + r.IntN(7)), To: near(10 + r.IntN(5)), Watermark: near(10 + r.IntN(4))}
		q.CountUpTo = []roster.Time{0, q.To, near(6 + r.IntN(8))}[r.IntN(3)]
		s := r.IntN(2)
		count := func() (a api.Answer, m Matches) {
			m, _ = l.CountPart(&a, q, s, Standing{Facts: availability.Sound()}, func() error { return nil })
			a.Readings = append([]api.Reading{}, a.Readings...)     // never nil
			slices.SortFunc(a.Counted, func(x, y api.Counted) int { // they come in the order of the chunks
				return cmp.Or(cmp.Compare(x.From, y.From), x.Sensor-y.Sensor, cmp.Compare(x.To, y.To), cmp.Compare(flag(x.Missing), flag(y.Missing)))
			})
			return a, m
		}
		with, counted := count()
		if l.excerptBytes.Load() > 0 {
			tallied++
		}
		q.Filter = query.Filter{Sensors: api.SensorSet{{0, 1000}}} // which leaves out no sensor, but has the pages read
		if without, want := count(); counted != want || !reflect.DeepEqual(with, without) {
			t.Fatalf("%+v: %+v and %+v with tallies, %+v and %+v without", q, counted, with.Subregions, want, without.Subregions)
		}
	}
	if tallied < 1000 {
		t.Errorf("only %d queries found tallies kept", tallied)
	}
}

// BenchmarkOverviewOfAnHour counts every pressure reading of a full shard. Its cold case has no tallies to begin with.
func BenchmarkOverviewOfAnHour(b *testing.B) {
	const subregions, periods = 200, 128
	l := filled(b, rand.New(rand.NewPCG(1, 2)), subregions, 200, periods, 0)
	end := l.plan.PeriodStart(periods - 4)
	q := query.Query{Values: roster.AllValues, From: end.Add(-time.Hour), To: end, Watermark: end, CountUpTo: end}
	for _, name := range []string{"cold", "warm"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "cold" {
					l.dropUnusedExcerpts()
					l.dropUnusedExcerpts()
				}
				for s := range subregions {
					_, _ = l.CountPart(new(api.Answer), q, s, Standing{}, func() error { return nil })
				}
			}
		})
	}
}

func TestExcerptsKeepToTheirRoom(t *testing.T) {
	l := filled(t, rand.New(rand.NewPCG(1, 2)), 2, 200, blockPeriods, 0)
	end := l.plan.PeriodStart(blockPeriods) - 1
	for _, c := range []struct {
		taken       int64
		above       roster.Value
		least, most int64
	}{
		{taken: allExcerptBytes + 1, above: 750},
		{above: 750, least: 50 * excerpt.RowBytes, most: 1000 + mostRows*excerpt.RowBytes},
		{above: 0, least: 1, most: 1000}, // it is dense, so it has no rows
	} {
		l.excerptBytes.Store(c.taken)
		var a api.Answer
		var shared excerpt.List
		q := query.Query{Values: roster.Range{Min: c.above + 1, Max: roster.MaxValue}, To: end, Watermark: end}
		_ = l.AppendLongPart(&a, &shared, q, 0, Standing{}, func() error { return nil })
		if more := l.excerptBytes.Load() - c.taken; more < c.least || more > c.most || shared.Len() == 0 || len(a.Readings) > 0 {
			t.Errorf("%+v: %d bytes of excerpts, %d rows on the list and %d in the answer", c, more, shared.Len(), len(a.Readings))
		}
	}
}

// Each reading must be in every answer begun after it was entered, while other readers keep making excerpts.
func TestNoExcerptHidesAReadingFromAConcurrentQuery(t *testing.T) {
	const sensors, periods = 20, 2 * blockPeriods
	l := filled(t, rand.New(rand.NewPCG(1, 2)), 2, sensors, 0, 0)
	end := l.plan.PeriodStart(periods)
	var entered, asked atomic.Int32
	var readers sync.WaitGroup
	for reader := range 3 {
		readers.Go(func() {
			q := query.Query{Kind: roster.Pressure, Values: roster.Range{Min: roster.Value(801 + reader), Max: roster.MaxValue}, From: -1, To: end, Watermark: end}
			for due := 0; due < sensors/2*periods; asked.Add(1) {
				due = int(entered.Load())
				a, shared := new(api.Answer), &excerpt.List{TakesSilences: true}
				_ = l.AppendLongPart(a, shared, q, 0, Standing{}, func() error { return nil })
				if part := a.Subregions[0]; shared.Len() < due || part.Delivered != shared.Len() {
					t.Errorf("%d rows and %+v, after %d were entered", shared.Len(), part, due)
				}
				runtime.Gosched()
			}
		})
	}
	for _, i := range rand.New(rand.NewPCG(3, 4)).Perm(sensors / 2 * periods) {
		slot := roster.Slot{Sensor: roster.SensorID(i%(sensors/2)*2 + 1), Period: roster.Period(i / (sensors / 2))}
		l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: slot, HasReading: true, Value: 900}}}})
		entered.Add(1)
		for before := asked.Load(); asked.Load() == before && int(entered.Load()) < sensors/2*periods; {
			runtime.Gosched()
		}
	}
	readers.Wait()
	l.Checkpoint(end)
	l.Checkpoint(end)
	if left := l.excerptBytes.Load(); left != 0 {
		t.Errorf("%d bytes of excerpts are still counted", left)
	}
}

// rowsIn returns the number of moisture readings of subregion 0 in a window, by excerpts where there can be any.
func (l *Ledger) rowsIn(from, to roster.Time) (rows, gaps int) {
	var a api.Answer
	l.AppendPart(&a, query.Query{Kind: roster.Moisture, Values: roster.AllValues, From: from, To: to, Watermark: to}, 0, Standing{})
	return len(a.Readings), len(a.Gaps)
}

func TestAnExcerptAnswersOnlyForItsOwnBlockToTheMillisecond(t *testing.T) {
	const later = shelvedBlocks * blockPeriods
	l := filled(t, rand.New(rand.NewPCG(1, 2)), 2, 1, later+blockPeriods, 0) // sensor 0 reports as each period begins
	at := l.plan.PeriodStart
	for _, window := range [][2]roster.Period{{later, later + 9}, {0, 5}, {10, blockPeriods}, {blockPeriods, 20}} {
		if rows, _ := l.rowsIn(at(window[0]), at(window[1])); rows != int(window[1]-window[0]) {
			t.Errorf("the periods %v have %d rows", window, rows)
		}
	}
}

func TestAnExcerptDoesNotOutliveTheArrivalOfASegment(t *testing.T) {
	l := filled(t, rand.New(rand.NewPCG(1, 2)), 2, 1, 0, 0)
	before, _ := l.rowsIn(0, l.plan.PeriodStart(9))
	seg := segment.Segment{Interval: l.history.intervalAt(0, 0), Readings: segment.Readings{{Slot: roster.Slot{Period: 3}}}}
	id, signed := seg.Sign(keys.Authority{}.Signer())
	l.history.store().Put(id, signed)
	l.Adopt(id)
	if after, _ := l.rowsIn(0, l.plan.PeriodStart(9)); before != 0 || after != 1 {
		t.Errorf("%d rows, and then %d", before, after)
	}
}

func TestALongWindowListsEachGapOnce(t *testing.T) {
	l := filled(t, rand.New(rand.NewPCG(1, 2)), 2, 1, 300, 1)
	for from := range roster.Period(20) {
		if _, gaps := l.rowsIn(l.plan.PeriodStart(from), l.plan.PeriodStart(from+135)); gaps != 135 {
			t.Errorf("from period %d there are %d gaps", from, gaps)
		}
	}
}

func TestARangeWithNoValueMatchesNoRow(t *testing.T) {
	for r := range matching(rows{rowOf(0, 0, 0), rowOf(0, 0, 5), rowOf(0, 0, 20)}, roster.Range{Min: 9, Max: 1}) {
		t.Errorf("it matches %v", r.value())
	}
}
