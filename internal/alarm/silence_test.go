package alarm

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/roster"
)

func TestWhichSilenceIsACluster(t *testing.T) {
	// row is n sensors that fell silent one after another, from x metres along the levee.
	row := func(n int, x, apart float64, every time.Duration) (all []api.Sensor) {
		for i := range n {
			x := x + float64(i)*apart
			all = append(all, api.Sensor{Subregion: int(x / 500), X: x, LastHeard: new(roster.Time(time.Duration(i) * every).Stamp())})
		}
		return all
	}
	const now = roster.Time(5 * time.Minute)
	never, gone := api.Sensor{Subregion: 1}, api.Sensor{Subregion: 1, LastHeard: new(now.Add(-driftTime).Stamp())}
	placed, guessed := api.Sensor{Subregion: 1, X: 600, Placed: true, LastHeard: new(now.Stamp())}, api.Sensor{Subregion: 1, X: 750, LastHeard: new(now.Stamp())}
	further, longBefore := placed, guessed
	further.X, longBefore.LastHeard = 900, gone.LastHeard
	for _, tc := range []struct {
		name       string
		population int
		silent     []api.Sensor
		want       bool
	}{
		{"one", 200, row(1, 600, 0, 0), false},
		{"two side by side", 200, row(2, 600, 5, 0), false},
		{"three at one spot", 200, row(3, 600, 20, 5*time.Minute), true},
		{"three at a spot on the border", 200, row(3, 480, 15, 0), true},
		{"three at one spot, over days", 200, row(3, 600, 20, 24*time.Hour), false},
		{"four far apart", 200, row(4, 510, 100, 0), false},
		{"five far apart, at once", 200, row(5, 510, 100, time.Second), true},
		{"five at once, two of which had roamed", 200, row(5, 710, 100, time.Second), true},
		{"a season's wear", 200, row(19, 505, 25, 24*time.Hour), false},
		{"a tenth", 200, row(20, 505, 24, 24*time.Hour), true},
		{"a group adrift in a sparse stretch", 30, row(6, 600, 10, time.Second), false},
		{"a quarter of a sparse stretch", 30, row(8, 600, 10, time.Second), true},
		{"a group, where sensors are just dense enough", 50, row(3, 600, 25, time.Second), true},
		{"exactly a quarter", 32, row(8, 600, 10, time.Second), true},
		{"a group that has not drifted back", 30, []api.Sensor{gone, gone, gone}, true},
		{"three never heard, in a sparse stretch", 30, []api.Sensor{never, never, never}, true},
		{"three never heard, of many", 200, []api.Sensor{never, never, never}, false},
		{"three at one spot, just within the time", 200, row(3, 600, 5, patchTime/2), true},
		{"three over days, the latest first", 200, row(3, 600, 20, -24*time.Hour), false},
		{"one, and a cluster next door", 200, append(row(1, 900, 0, time.Second), row(3, 100, 5, time.Second)...), false},
		{"three at once, two of them last heard by digests", 200, []api.Sensor{placed, guessed, guessed}, true},
		{"three at once, one of them so", 200, []api.Sensor{placed, placed, guessed}, true},
		{"two, and one that was so heard long before", 200, []api.Sensor{placed, placed, longBefore}, false},
		{"two far apart, and one that was so heard", 200, []api.Sensor{placed, further, guessed}, false},
		{"one of two", 2, row(1, 600, 0, 0), false},
		{"both of two", 2, row(2, 600, 200, time.Hour), true},
		{"the only one", 1, row(1, 600, 0, 0), true},
	} {
		config := roster.DefaultConfig(0, 3)
		config.Sensors[1] = tc.population
		plan, err := roster.NewPlan(config)
		if err != nil {
			t.Fatal(err)
		}
		own := slices.DeleteFunc(slices.Clone(tc.silent), func(s api.Sensor) bool { return s.Subregion != 1 })
		if got := Clustered(plan.AsPlanned(), now, 1, own, slices.DeleteFunc(slices.Clone(tc.silent), func(s api.Sensor) bool { return s.Subregion == 1 })); got != tc.want {
			t.Errorf("%s: got %v", tc.name, got)
		}
	}
}

func TestOnlyDriftInASparseStretchHoldsASilenceOpen(t *testing.T) {
	config := roster.DefaultConfig(0, 2)
	config.Sensors = []int{40, 50}
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	hold := func(s, size int) time.Duration {
		return SilenceHold(plan.AsPlanned(), &Episodes(s, []Event{{Step: Raise, Finding: silence(size)}})[0])
	}
	if got := []time.Duration{hold(0, 29), hold(0, 30), hold(1, 5), SilenceHold(plan.AsPlanned(), nil)}; !slices.Equal(got, []time.Duration{2 * driftTime, 0, 0, 0}) {
		t.Errorf("they are held for %v", got)
	}
}

func TestSparseSensorsAreNeverSaidToHaveStopped(t *testing.T) {
	c := roster.DefaultConfig(1, 2)
	c.Sensors = []int{70, 200}
	plan := &roster.Plan{Config: c}
	if sparse, dense := SilenceFinding(plan.AsPlanned(), 0, 28, 28, true), SilenceFinding(plan.AsPlanned(), 1, 28, 28, true); sparse.Level != 0 || dense.Level != levelStopped {
		t.Errorf("got %+v and %+v", sparse, dense)
	}
}

func TestRetiringTheDeadDelaysNoAlarm(t *testing.T) {
	c := roster.DefaultConfig(1, 2)
	c.Sensors = []int{200, 1}
	plan, now := &roster.Plan{Config: c}, roster.Time(time.Hour)
	left := func(n int) roster.Density { return roster.Density{Plan: plan, In: func(int) int { return n }} }
	if drowned := slices.Repeat([]api.Sensor{{LastHeard: new(now.Add(-time.Minute).Stamp())}}, 5); !Clustered(left(24), now, 0, drowned, nil) {
		t.Error("five of the last 24 must wait")
	}
	for _, n := range []int{4, 1, 0} {
		if wait := RadioPatience(left(n), 0); wait != 0 {
			t.Errorf("with %d left, a dead radio waits for %v", n, wait)
		}
	}
	if wait := RadioPatience(left(0), 1); wait != driftTime {
		t.Errorf("with one planned and none left, a dead radio waits for %v", wait)
	}
}

func TestASilencesCellsAreThoseOfItsPatches(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 3))
	if err != nil {
		t.Fatal(err)
	}
	for want, places := range map[cell.Steps][]float64{
		"......": {510, 620, 730, 840, 950},
		"..1...": {510, 620, 630, 640, 950},
		"...0..": {695, 702, 705},
		".3...9": slices.Concat(slices.Repeat([]float64{550}, 10), slices.Repeat([]float64{950}, 28)),
	} {
		var unheard []api.Sensor
		for _, x := range places {
			unheard = append(unheard, api.Sensor{Subregion: 1, X: x, LastHeard: new(api.Time(1))})
		}
		f := silence(len(unheard))
		if f.Locate(plan, 1, unheard, 0); f.Cells != want {
			t.Errorf("at %v m, the cells are %q", places, f.Cells)
		}
	}
}

func TestSensorsThatComeBackAndThenDrownAskAgain(t *testing.T) {
	for _, step := range []Step{Acknowledge, Clear} {
		l, many, few := NewLog(1), silence(90), silence(10)
		many.Cells, few.Cells = ".99933", "....3."
		keep(l.Raise(at(0), many), l)
		stale := l.Episodes()[0]
		l.Add(*stale.Answer(at(1), step, api.Action{}))
		for second := 10; second < 600; second++ {
			keep(l.Raise(at(second), few), l)
		}
		if !l.Latest(api.Silence).Answered() || len(l.events) > 3 {
			t.Fatalf("step %d: after %d records, it is %+v", step, len(l.events), l.Latest(api.Silence))
		}
		keep(l.Raise(at(600), many), l)
		l.Add(*stale.Answer(at(601), step, api.Action{}))
		if e := l.Latest(api.Silence); !e.Open() || e.Answered() {
			t.Errorf("step %d: %+v", step, e)
		}
	}
}
