package cell

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const calmFor, remind = 30 * time.Second, 30 * time.Minute

// desk follows one row, and acknowledges whatever asks.
type desk struct {
	row   Row
	now   roster.Time
	shown map[string]Shown
}

func newDesk() *desk { return &desk{now: roster.Time(remind), shown: map[string]Shown{}} }

// after judges the same verdicts every 5 s, and returns what has asked, as in "action 2 opened".
func (d *desk) after(length time.Duration, verdicts ...Verdict) string {
	var asked []string
	for until := d.now.Add(length); d.now < until; {
		d.now = d.now.Add(5 * time.Second)
		d.row = d.row.Next(d.now, verdicts, calmFor)
		for level, cells := range [][]Cell{d.row.Warning, d.row.Action} {
			for i, c := range cells {
				name := fmt.Sprint([]string{"warning ", "action "}[level], i)
				if reason := c.Asks(d.shown[name], d.now, remind); reason != DoesNotAsk {
					asked = append(asked, name+" "+[]string{Opened: "opened", Rose: "rose", Reminder: "reminds"}[reason])
					d.shown[name] = c.Show(d.now)
				}
			}
		}
	}
	return strings.Join(asked, ", ")
}

// water is a window under a limit of 80 kPa. Each cell has 80 readings, and the given ones, each of another sensor.
// The rule is met by 3 readings beyond the limit, and has ceased with none.
func water(level api.Level, kPa ...[]Size) Verdict {
	v, beyond := Verdict{Level: level, Limit: 800, Count: 3, Places: make([]Place, 4)}, 0
	for i := range 3 {
		v.Places[i].Heard = 80
	}
	for i, sizes := range kPa {
		for sensor, size := range sizes {
			v.Places[i].Beyond++
			v.Places[i].Worst.Add(roster.SensorID(sensor), 10*size)
			beyond++
		}
	}
	v.Met, v.Ceased = beyond >= v.Count, beyond == 0
	return v
}

func TestStories(t *testing.T) {
	type scene struct {
		lasts    time.Duration
		verdicts []Verdict
		asks     string
	}
	warn := func(kPa ...[]Size) []Verdict { return []Verdict{water(api.LevelWarning, kPa...)} }
	boil, dry := []Size{90, 95, 100, 100}, warn()
	grave := append(warn(boil), water(api.LevelAction, boil))
	eased := append(warn(boil), water(api.LevelAction))
	drowned, doubted := warn(), warn()
	drowned[0].Places[0].Heard, doubted[0].Ceased = 0, false
	for name, scenes := range map[string][]scene{
		"a second boil asks, and a stray reading does not": {
			{time.Minute, warn(boil, []Size{85}), "warning 0 opened"},
			{time.Minute, warn(boil, nil, boil), "warning 2 opened"},
		},
		"a small boil beside a large one asks": {
			{time.Minute, warn(slices.Repeat(boil, 10), boil), "warning 0 opened, warning 1 opened"},
		},
		"two liars hide no growth": {
			{time.Minute, warn([]Size{900, 900, 90}), "warning 0 opened"},
			{time.Minute, warn([]Size{900, 900, 125}), "warning 0 rose"},
			{time.Minute, warn([]Size{900, 900, 90}), ""},
			{time.Minute, warn([]Size{900, 900, 159}), ""},
			{time.Minute, warn([]Size{900, 900, 160}), "warning 0 rose"},
		},
		"easing asks nobody, and a return to action does": {
			{time.Minute, grave, "warning 0 opened, action 0 opened"},
			{time.Minute, eased, ""},
			{time.Minute, grave, "action 0 opened"},
		},
		"only a whole calm ends a generation": {
			{time.Minute, warn(boil), "warning 0 opened"},
			{20 * time.Second, dry, ""},
			{time.Minute, warn(boil), ""},
			{time.Minute, dry, ""},
			{time.Minute, warn(boil), "warning 0 opened"},
		},
		"missing data closes nothing": {
			{time.Minute, warn(boil), "warning 0 opened"},
			{remind, drowned, "warning 0 reminds"},
			{remind, doubted, "warning 0 reminds"},
			{remind, nil, "warning 0 reminds"},
		},
		"readings with no place raise no placed cell's step": {
			{time.Minute, warn(boil), "warning 0 opened"},
			{time.Minute, warn(nil, nil, nil, []Size{130, 130, 130}), "warning 3 opened"},
			{time.Minute, warn([]Size{130, 130, 130}), "warning 0 rose"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk()
			for i, s := range scenes {
				if asks := d.after(s.lasts, s.verdicts...); asks != s.asks {
					t.Errorf("scene %d asks %q, want %q", i, asks, s.asks)
				}
			}
		})
	}
}

func TestARuleThatIsMetAlwaysHasAnOpenCellOfItsLevel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	d := newDesk()
	for range 20_000 {
		verdicts := make([]Verdict, 1+random.IntN(3))
		for i := range verdicts {
			v := Verdict{Level: []api.Level{api.LevelWarning, api.LevelAction}[random.IntN(2)], Extent: Extent(random.IntN(3)), Count: 1 + random.IntN(9)}
			v.Met = random.IntN(8) == 0
			v.Ceased = !v.Met
			for range 4 {
				v.Places = append(v.Places, Place{Heard: random.IntN(9), Beyond: random.IntN(4), Centre: random.IntN(6) == 0})
			}
			verdicts[i] = v
		}
		d.after(time.Duration(1+random.IntN(8))*5*time.Second, verdicts...)
		for _, v := range verdicts {
			cells := d.row.Warning
			if v.Level == api.LevelAction {
				cells = d.row.Action
			}
			if v.Met && !slices.ContainsFunc(cells, Cell.Open) {
				t.Fatalf("%+v is met, and the row is %+v", v, d.row)
			}
		}
	}
}

func TestTheStepGoesByTheThirdWorstSensor(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		var w Worst
		worst := map[roster.SensorID]Size{}
		for range random.IntN(20) {
			sensor, size := roster.SensorID(random.IntN(6)), Size(random.IntN(3000))
			w.Add(sensor, size)
			worst[sensor] = max(worst[sensor], size)
		}
		var want Step
		if sizes := slices.Sorted(maps.Values(worst)); len(sizes) >= 3 {
			want = Step(max(0, sizes[len(sizes)-3]-800) / 400)
		}
		if got := w.step(800); got != want {
			t.Fatalf("step %d of %v, want %d", got, worst, want)
		}
	}
}

func TestLowValuesHaveStepsToo(t *testing.T) {
	for kPa, want := range map[Size]Step{19: 0, 10: 1, 0: 2} {
		var w Worst
		for sensor := range roster.SensorID(3) {
			w.Add(sensor, -10*kPa)
		}
		if got := w.step(-200); got != want {
			t.Errorf("%d kPa under a limit of 20 is step %d, want %d", kPa, got, want)
		}
	}
}

func TestEverySubregionHasCells(t *testing.T) {
	for length, want := range map[float64]int{20: 1, 150: 2, 500: 5, 10_000: 32} {
		if got := Count(length); got != want {
			t.Errorf("%v m has %d cells, want %d", length, got, want)
		}
	}
}
