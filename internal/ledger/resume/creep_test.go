package resume

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/arrivals"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// No sensor is heard for an hour, in which every clock gains ten minutes. They are put right, and a backlog comes.
func TestAnIDFromClocksThatCreptAheadUnheardHidesNothing(t *testing.T) {
	plan := must(roster.NewPlan(roster.DefaultConfig(start, 3)))
	at := func(minutes int) roster.Time { return start.Add(time.Duration(minutes) * time.Minute) }
	had, late := roster.Slot{Sensor: sensorOf(1), Period: 20}, roster.Slot{Sensor: sensorOf(1), Period: 150}
	for name, tc := range map[string]struct {
		control  int
		restarts bool
		want     int
	}{
		"the same process repeats nothing": {want: 1},
		"it has restarted":                 {restarts: true, want: 2},
		"its twin was down":                {control: 1, restarts: true, want: 2},
	} {
		store := disk.NewMemory()
		r := &replica{plan: plan, log: arrivals.Open(plan, store, plan.Owned(0)), knows: map[roster.Slot]bool{}}
		review := func(clock, heard int, slots ...roster.Slot) {
			r.learn(slots, func(roster.Slot) {})
			r.gauge.Review(r.log.Date(at(clock)), at(heard), plan.Owned(0), nil, nil)
			r.log.SaveWith(nil)
		}
		review(1, 1)
		review(60, 60)
		review(70, 60, had)
		review(130, 60)
		tracker := Tracker{Plan: plan}
		id := ID{Reader: Reader{Origin: start.Stamp(), Floor: start.Stamp()}}
		for _, level := range []Level{{At: at(60).Stamp()}, r.Level()} {
			label := map[bool]api.Label{false: api.Complete, true: api.Unavailable}[level.At > at(60).Stamp()]
			id.Position = tracker.Confirm(Sources{Own: level}, &api.Answer{Subregions: []api.Part{{Subregion: 1, Label: label}}})
		}

		if tc.restarts {
			r = &replica{plan: plan, log: arrivals.Open(plan, store, plan.Owned(0)), knows: r.knows}
		}
		review(121, 121, late)
		review(140, 140)
		q := query.Query{Kind: plan.Kind(1), Values: roster.Range{Min: roster.MinValue, Max: roster.MaxValue}, Subregions: []int{1}, To: at(135)}
		reply := Gather(plan, tc.control, at(140), r, Request{q, must(Parse(id.String())).Shared(plan, 2), 1000}, func() bool { return true })
		if len(reply.Readings) != tc.want || reply.Readings[tc.want-1].Time != plan.TimeOf(late).Stamp() || reply.Missed != nil || reply.Untold != nil {
			t.Errorf("%s: %+v gave %+v", name, id, reply)
		}
	}
}

func TestAPartThatIsLostKeepsNoUnprovenTime(t *testing.T) {
	plan := must(roster.NewPlan(roster.DefaultConfig(start, 3)))
	var gauge Gauge
	tracker := Tracker{Plan: plan}
	confirm := func(clock, heard time.Duration, label api.Label) *ID {
		gauge.Review(start.Add(clock), start.Add(heard), plan.Owned(0), nil, nil)
		return &ID{Position: tracker.Confirm(Sources{Own: gauge.Level()}, &api.Answer{Subregions: []api.Part{{Label: label}}})}
	}
	confirm(75*time.Second, time.Minute, api.Complete)
	if since := confirm(time.Hour, time.Hour, api.Unavailable).since(0, 1, 0); since != start.Add(time.Minute).Stamp() {
		t.Errorf("the reader is said to have all until %v", since)
	}
}
