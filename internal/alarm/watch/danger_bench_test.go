package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// weather says what the sensors of a levee read, and how their readings arrive.
type weather struct {
	// kPa returns the mean pressure at a place in a subregion, from 0 to 255.
	kPa func(x int) float64
	// late is the share of readings that take up to three minutes. Their digests are carried meanwhile, if they are alarming.
	late float64
	// lost is the share whose band alone arrives.
	lost float64
}

func level(kPa float64) func(int) float64 { return func(int) float64 { return kPa } }

// levee gives a rig's ledger the readings of walking sensors, second by second.
type levee struct {
	*rig
	weather
	random *rand.Rand
	x      map[roster.SensorID]int
	// onTheWay has the reports that arrive in each later turn.
	onTheWay map[int][]ledger.Verified
	turn     int
}

func newLevee(t testing.TB, w weather, seed uint64, subregions int) *levee {
	r := newRig(t, func(c *roster.Config) { c.Period, c.Sensors = 30*time.Second, slices.Repeat([]int{200}, subregions) })
	return &levee{rig: r, weather: w, random: rand.New(rand.NewPCG(seed, 1)), x: map[roster.SensorID]int{}, onTheWay: map[int][]ledger.Verified{}}
}

// second lets one pass, and enters what arrives in it.
func (v *levee) second() {
	v.After(time.Second)
	v.turn++
	for id := range roster.SensorID(v.Plan.Enrolled()) {
		if p := v.Plan.LastDue(id, v.Now()); p != v.Plan.LastDue(id, v.Now().Add(-time.Second)) {
			v.measure(roster.Slot{Sensor: id, Period: p})
		}
	}
	v.Ledger.Enter(v.onTheWay[v.turn])
	delete(v.onTheWay, v.turn)
}

func (v *levee) measure(slot roster.Slot) {
	home, _ := v.Plan.Home(slot.Sensor)
	x, placed := v.x[slot.Sensor]
	if !placed {
		x = v.random.IntN(256)
	}
	x = min(255, max(0, x+v.random.IntN(9)-4))
	v.x[slot.Sensor] = x
	rep := &report.Report{Header: report.Header{Slot: slot, Subregion: home, HasReading: true, X: uint8(x), Value: roster.ValueOf(30)}}
	if v.Plan.Kind(slot.Sensor) == roster.Pressure {
		rep.Value = roster.ValueOf(v.kPa(x) + 13*v.random.NormFloat64())
	}
	arrives, told := v.turn, ledger.Verified{Report: rep}
	switch chance := v.random.Float64(); {
	case chance < v.late:
		if arrives += v.random.IntN(180); !v.Plan.Scale(slot.Sensor).Normal.Contains(rep.Value) {
			v.Ledger.EnterCarried([]report.Digest{v.Ledger.DigestOf(rep.Claim(v.Plan))})
		}
	case chance < v.late+v.lost:
		told.Report = v.Telling(rep, slot.Period+1)
	}
	v.onTheWay[arrives] = append(v.onTheWay[arrives], told)
}

// judge takes a second's turn at every subregion, and returns how long that took under the lock and without it.
func (v *levee) judge(clock func() time.Duration) (locked, aside time.Duration) {
	began := clock()
	for _, sub := range v.Layout.OwnedSubregions() {
		v.watcher.WatchDanger(sub.Index, v.turn)
	}
	for work, more := v.watcher.JudgeDanger(); work != nil || more; work, more = v.watcher.JudgeDanger() {
		if from := clock(); work != nil {
			work()
			aside += clock() - from
		}
	}
	return clock() - began - aside, aside
}

// BenchmarkJudgingByAge gives the cores that a shard of 200 full subregions needs, in the minute before its weather has lasted so long.
// Each run plays the whole story, so give it -benchtime 1x.
func BenchmarkJudgingByAge(b *testing.B) {
	boil := func(x int) float64 {
		if x > 100 && x < 140 {
			return 130
		}
		return 50
	}
	for _, c := range []struct {
		name string
		weather
	}{
		{"dry", weather{kPa: level(50), lost: 0.005}},
		{"flood", weather{kPa: level(101), lost: 0.005}},
		{"half", weather{kPa: level(80), lost: 0.005}},
		{"boils", weather{kPa: boil, lost: 0.005}},
		{"lossy", weather{kPa: level(101), late: 0.04, lost: 0.01}},
		{"overload", weather{kPa: level(101), late: 0.6, lost: 0.05}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				v := newLevee(b, weather{kPa: level(50)}, 1, 200)
				for range 3 * 60 {
					v.second()
					v.judge(b.Elapsed)
				}
				v.weather = c.weather
				for minute := 1; minute <= 35; minute++ {
					var locked, aside time.Duration
					for range 60 {
						v.second()
						l, a := v.judge(b.Elapsed)
						locked, aside = locked+l, aside+a
					}
					if slices.Contains([]int{1, 10, 29, 35}, minute) {
						b.ReportMetric((locked + aside).Minutes(), fmt.Sprintf("cores@%02dm", minute))
						b.ReportMetric(locked.Minutes(), fmt.Sprintf("locked@%02dm", minute))
					}
				}
				b.ReportMetric(float64(v.dangerAsks()), "asks")
			}
		})
	}
}
