package arrivals

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

var start = roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC))

func open(t *testing.T, d disk.Disk) *Log {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	return Open(plan, d, roster.Span{First: 1, Last: 2})
}

func (l *Log) hear(sensor roster.SensorID, periods ...roster.Period) {
	for _, p := range periods {
		l.Note([]query.News{{Sensor: sensor, Subregion: 2, Taken: l.plan.TimeOf(roster.Slot{Sensor: sensor, Period: p})}})
	}
}

// expect takes each run's sensor, first and last period, or nil if the log must not claim to know.
func (l *Log) expect(t *testing.T, since time.Duration, want []int) {
	t.Helper()
	runs, all := l.Since(2, start.Add(since), func(Run) bool { return true })
	var got []int
	for _, r := range runs {
		got = append(got, int(r.Sensor), int(r.First), int(r.Last))
	}
	if all != (want != nil) || !slices.Equal(got, want) {
		t.Errorf("since %v: %v (all: %t), want %v", since, got, all, want)
	}
}

func TestItKeepsWhatCameLateAcrossRestartsForAWeek(t *testing.T) {
	d := disk.NewMemory()
	l := open(t, d)
	l.expect(t, time.Hour, nil)
	l.Date(start.Add(time.Minute))
	l.hear(7, 3, 1, 2, 9)
	l.hear(8, 120) // in time
	l.Date(start.Add(time.Hour))
	l.hear(5, 4) // while the clock is not in step
	for range 3 {
		l.expect(t, time.Minute, nil)
		l.expect(t, time.Hour, []int{5, 4, 4, 7, 1, 3, 7, 9, 9})
		l.expect(t, 2*time.Hour, []int{5, 4, 4})
		l.SaveWith(nil)
		l = open(t, d)
	}
	l.Date(start.Add(time.Hour)) // the same date again
	l.SaveWith(nil)
	l = open(t, d)
	l.expect(t, time.Hour, []int{5, 4, 4, 7, 1, 3, 7, 9, 9})
	l.expect(t, 2*time.Hour, []int{})

	l.Date(start.Add(9 * day))
	l.expect(t, time.Hour, nil)
	l.expect(t, 3*day, []int{})
	if d.Get(key(2, start.Add(time.Hour))) != nil {
		t.Error("an old record stays")
	}
}

func TestAClockThatStaysWrongCostsLittleMemory(t *testing.T) {
	l := open(t, disk.NewMemory())
	l.Date(start)
	for p := range roster.Period(2000) {
		for sensor := range roster.SensorID(100) {
			l.hear(sensor, p)
		}
	}
	if kept := cap(l.subregions[1].undated); kept > 4096 {
		t.Errorf("it has room for %d runs", kept)
	}
}

func TestARefillLeavesFewRunsAndTheyCoverAllThatCame(t *testing.T) {
	const periods = 100_000
	l := open(t, disk.NewMemory())
	now := l.Date(l.plan.PeriodStart(2 * periods))
	for p := roster.Period(periods); p > 0; p -= 2 { // of a sensor that roams in and out
		l.Note([]query.News{{Sensor: 7, Subregion: 2, Taken: l.plan.TimeOf(roster.Slot{Sensor: 7, Period: p}), Sealed: true}})
		if p%100 == 0 {
			l.Date(now.Add(time.Second))
		}
	}
	l.SaveWith(nil)
	runs, all := l.Since(2, now.Add(time.Second), func(Run) bool { return true })
	if !all || len(runs) > 2*manyRuns {
		t.Fatalf("it has %d runs (all: %t)", len(runs), all)
	}
	for p := roster.Period(periods); p > 0; p -= 2 {
		if !slices.ContainsFunc(runs, func(r Run) bool { return r.First <= p && p <= r.Last }) {
			t.Fatalf("period %d is in no run", p)
		}
	}
}
