package danger_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// stream gives a real ledger the readings of walking sensors, under waters that come and go. They arrive in every way that they can.
type stream struct {
	*ledger.Ledger
	process *parttest.Process
	plan    *roster.Plan
	random  *rand.Rand
	// x is where each sensor is, in cells from the levee's start. The water covers west to east.
	x          map[roster.SensorID]int
	west, east int
	wet, late  float64
	outage     danger.Outage
	later      map[int][]func()
	turn       int
	// read counts the readings that have been fetched.
	read int
}

func newStream(t *testing.T, seed uint64, rules ...api.Rule) *stream {
	p := parttest.New(t, func(c *roster.Config) {
		c.Sensors, c.Danger, c.TopSpeed = slices.Repeat([]int{24}, 5), rules, []float64{0, 0.3, 1.5}[seed%3]
	})
	return &stream{Ledger: p.Ledger, process: p, plan: p.Plan, random: rand.New(rand.NewPCG(seed, 3)), x: map[roster.SensorID]int{},
		west: 450, east: 800, wet: 0.4, late: 0.1, outage: danger.Outage{Sensors: 12}, later: map[int][]func(){}}
}

func (s *stream) OutageIn(int, roster.Kind, roster.Time, roster.Time) danger.Outage { return s.outage }

func (s *stream) AppendHeard(all []danger.Reading, in int, kind roster.Kind, from, to roster.Time) []danger.Reading {
	more := s.Ledger.AppendHeard(all, in, kind, from, to)
	s.read += len(more) - len(all)
	return more
}

func (s *stream) second() roster.Time {
	s.process.After(time.Second)
	now := s.process.Now()
	for id := range roster.SensorID(s.plan.Enrolled()) {
		if p := s.plan.LastDue(id, now); p != s.plan.LastDue(id, now.Add(-time.Second)) {
			s.measure(roster.Slot{Sensor: id, Period: p})
		}
	}
	for _, arrive := range s.later[s.turn] {
		arrive()
	}
	s.turn++
	return now
}

func (s *stream) measure(slot roster.Slot) {
	home, _ := s.plan.Home(slot.Sensor)
	around := s.plan.Around(home)
	x := cmp.Or(s.x[slot.Sensor], 256*home+s.random.IntN(256)) + s.random.IntN(21) - 10
	s.x[slot.Sensor] = min(max(x, 256*around.First), 256*around.Last+255)
	version := func(x int) *report.Report {
		value := 300 + s.random.IntN(400)
		if s.west <= x && x <= s.east && s.random.Float64() < s.wet {
			value = []int{50, 790, 850, 1300}[s.random.IntN(4)] + s.random.IntN(60)
		}
		return &report.Report{Header: report.Header{Slot: slot, Subregion: x / 256, HasReading: true, X: uint8(x), Value: roster.Value(value)}}
	}
	s.send(version(s.x[slot.Sensor]))
	if s.random.IntN(40) == 0 { // it disputes its own reading
		s.send(version(256*around.First + s.random.IntN(256*around.Len())))
	}
}

func (s *stream) send(rep *report.Report) {
	within := func(seconds int, arrive func()) {
		turn := s.turn + s.random.IntN(seconds)
		s.later[turn] = append(s.later[turn], arrive)
	}
	if s.random.Float64() >= s.late {
		within(2, func() { s.Enter([]ledger.Verified{{Report: rep}}) })
		return
	}
	if s.random.IntN(4) > 0 {
		within(300, func() { s.Enter([]ledger.Verified{{Report: rep}}) })
	}
	if s.random.IntN(3) == 0 {
		within(30, func() { s.Enter([]ledger.Verified{{Report: s.process.Telling(rep, rep.Period+1)}}) })
	}
	if !s.plan.Scale(rep.Sensor).Normal.Contains(rep.Value) {
		within(10, func() { s.EnterCarried([]report.Digest{s.DigestOf(rep.Claim(s.plan))}) })
	}
}

// change has the weather turn, and now and then does something to the ledger.
func (s *stream) change() {
	switch now := s.process.Now(); s.random.IntN(200) {
	case 0, 1, 2:
		s.west = 300 + s.random.IntN(450)
		s.east, s.wet = s.west+32<<s.random.IntN(5), 0.2+0.8*s.random.Float64()
	case 3, 4:
		s.late = []float64{0, 0.1, 0.5, 1}[s.random.IntN(4)]
	case 5, 6:
		s.outage = danger.Outage{Sensors: 8 + s.random.IntN(8), Strays: s.random.IntN(2) == 0, Dead: map[roster.SensorID]bool{roster.SensorID(48 + s.random.IntN(24)): true}}
	case 7:
		s.Revoke(revision.Revocation{Sensor: roster.SensorID(s.random.IntN(120)), First: s.plan.PeriodAt(now) - 5})
	case 8:
		s.Expire(now.Add(-time.Duration(60+s.random.IntN(300)) * time.Second))
	case 9:
		s.Checkpoint(now)
	}
}

func variedRules() (rules []api.Rule) {
	for i, threshold := range []api.Threshold{
		{Above: new(80.0), Count: 12, Share: 0.15},
		{Above: new(80.0), Count: 3, Share: 0.2, Over: api.Duration(20 * time.Second)},
		{Above: new(80.0), Count: 5, Share: 0.25, Within: 50},
		{Above: new(82.0), Count: 6, Share: 0.2, Within: 200, Level: api.LevelAction},
		{Above: new(120.0), Count: 9, Share: 0.05, Within: 700, Over: api.Duration(4 * time.Minute)},
		{Below: new(10.0), Count: 2, Within: 30},
	} {
		rules = append(rules, api.Rule{Name: fmt.Sprint(i), Threshold: threshold})
	}
	rules[3].Subregions = "2" // so that it cannot leave a length to its neighbours
	return rules
}

func TestRunningTalliesJudgeAsIfEveryWindowWereReadAfresh(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStream(t, seed, variedRules()...)
			book, err := danger.First(s.plan)
			if err != nil {
				t.Fatal(err)
			}
			tallies, verdicts := danger.NewTallies(s.plan, s), map[bool]int{}
			for range 900 {
				s.change()
				now, in := s.second(), 1+s.random.IntN(3)
				// Mostly it is the present. Otherwise it is a late look, or a clock is far off.
				end := now.Add(-[]time.Duration{0, 0, 0, 0, 18 * time.Second, 100 * time.Second, 6 * time.Minute, -5 * time.Hour}[s.random.IntN(8-min(1, s.turn%50))])
				tallies.Begin(now, end.Add(-4*time.Minute))
				for _, r := range book.In(in) {
					met := tallies.Met(in, r, end)
					if verdicts[met]++; met != danger.NaivelyMet(s.plan, r, in, end, s) {
						t.Fatalf("after %d s, rule %s in subregion %d: met is %v", s.turn, r.Name, in, met)
					}
					window := func(side int) []danger.Reading { return tallies.Window(in+side, r.Measures, end.Add(-r.Window()), end) }
					if met != r.MetWith(window(0), window) {
						t.Fatalf("after %d s, rule %s in subregion %d: met is %v, but not by its windows", s.turn, r.Name, in, met)
					}
				}
				want := s.AppendHeard(nil, in, roster.Pressure, end.Add(-4*time.Minute), end)
				slices.SortStableFunc(want, func(a, b danger.Reading) int { return cmp.Compare(a.Taken, b.Taken) })
				if got := tallies.Readings(in, roster.Pressure, end.Add(-4*time.Minute), end); !slices.Equal(got, want) {
					t.Fatalf("after %d s, subregion %d has\n%v, and not\n%v", s.turn, in, got, want)
				}
			}
			if min(verdicts[false], verdicts[true]) < 200 {
				t.Errorf("the verdicts are too alike: %v", verdicts)
			}
		})
	}
}

func TestAnOldFloodIsReadNoMoreThanAYoungOne(t *testing.T) {
	s := newStream(t, 2, variedRules()...)
	s.west, s.east, s.wet, s.late = 0, 5*256, 1, 0
	book, err := danger.First(s.plan)
	if err != nil {
		t.Fatal(err)
	}
	tallies := danger.NewTallies(s.plan, s)
	r, met := book.In(2)[0], 0
	readIn := func(d time.Duration) int {
		s.read = 0
		for range d / time.Second {
			now := s.second()
			tallies.Begin(now, now.Add(-4*time.Minute))
			if tallies.Met(2, r, now) && r.Opens(r.ScaleOf(s.plan, nil), tallies.Tally(2, r, now), tallies.Beside(2, r, now)).Any() {
				met++
			}
		}
		return s.read
	}
	readIn(time.Minute)
	young := readIn(2 * time.Minute)
	readIn(20 * time.Minute)
	if old := readIn(2 * time.Minute); met < 1000 || 2*old > 3*young {
		t.Errorf("met for %d s, it reads %d readings at first, and %d later", met, young, old)
	}
}
