package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// doctored is a checker that is shown a run with one thing wrong.
type doctored struct {
	*check.Checker
	misses   string
	exchange func(*loadgen.Exchange)
	alarms   func(at api.Time, all []api.Alarm) []api.Alarm
	// blind is shown no alarm list at all.
	blind bool
}

type allDoctored []doctored

func (all allDoctored) Record(e truth.Event) {
	for _, d := range all {
		d.Record(e)
	}
}

func (all allDoctored) exchange(x *loadgen.Exchange) {
	for _, d := range all {
		shown := *x
		if d.exchange != nil && x.Answer != nil {
			shown.Answer = new(*x.Answer)
			d.exchange(&shown)
		}
		d.Exchange(&shown)
	}
}

func (all allDoctored) observe(o loadgen.Observation) {
	for _, d := range all {
		shown := o
		if d.alarms != nil {
			shown.Alarms = d.alarms(o.At.Stamp(), slices.Clone(o.Alarms))
		}
		if !d.blind {
			d.Observe(shown)
		}
	}
}

func TestTheHurricaneIsRiddenOutAndEachMissWouldShow(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("hurricane", scenario.Overrides{Subregions: 9, Set: []string{"layout=small", "rate=0.2", "watch=1", "census=0.2", "past.for=2h"}})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := sc.Plan(Start.Add(-sc.Past.For))
	if err != nil {
		t.Fatal(err)
	}
	others := allDoctored{
		{misses: "readings", exchange: func(x *loadgen.Exchange) {
			if x.Query.Class == loadgen.RollCall && x.Query.Subregions[0] == 8 {
				x.Answer.Readings = x.Answer.Readings[1:]
			}
		}},
		{misses: "time to surface", exchange: func(x *loadgen.Exchange) {
			if x.Sent.Sub(Start)/time.Minute == 10 {
				x.Answer = nil
			}
		}},
		{misses: "floods", alarms: func(_ api.Time, all []api.Alarm) []api.Alarm {
			return slices.DeleteFunc(all, func(a api.Alarm) bool { return a.Kind == api.Danger && slices.Contains(a.Affected, 8) })
		}},
		{misses: "honest nodes", alarms: func(_ api.Time, all []api.Alarm) []api.Alarm {
			return append(all, api.Alarm{ID: "misbehaviour-7-1", Kind: api.Misbehaviour, Subregions: []int{7}, Opened: Start.Stamp()})
		}},
		{misses: "asks", alarms: func(at api.Time, all []api.Alarm) []api.Alarm {
			return append(all, api.Alarm{ID: "disk-0-1", Kind: api.Disk, Subregions: []int{0}, Raised: at})
		}},
		{misses: "floods", blind: true},
		{misses: "asks", alarms: func(at api.Time, all []api.Alarm) []api.Alarm { // a healthy node is taken for down, again and again
			return append(all, api.Alarm{ID: fmt.Sprint("node-down-0-", at), Kind: api.NodeDown, Subregions: []int{0}, Raised: at})
		}},
	}
	for i := range others {
		others[i].Checker = check.New(check.Options{Network: check.NetworkOf(sc, plan), Subregions: 9, Keep: sc.Queries.LongestWindow()})
	}
	r, err := Run(t.Context(), sc, Options{For: sc.Lasts + scenario.Epilogue, Truth: others, Exchange: others.exchange, Observation: others.observe})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range r.Conditions() {
		if c.Outcome != check.Held && c.Name != "memory" {
			t.Fatal(r)
		}
	}
	if call := r.Story.RollCall; call.Drowned == 0 || call.DeadSensors != 18 || call.Returned+call.Drowned != call.Taken || len(r.Story.Floods) != 8 {
		t.Error(r)
	}
	missed := func(r *check.Result, name string) bool {
		return slices.ContainsFunc(r.Conditions(), func(c check.Condition) bool { return c.Name == name && c.Outcome == check.Missed })
	}
	for _, d := range others {
		if r := d.Result(); !missed(r, d.misses) {
			t.Errorf("%q is not missed:\n%s", d.misses, r.Outcomes())
		}
	}
	r.Story.Lasts = check.Took(12 * time.Hour)
	for i := range r.Story.Memory["control"] {
		r.Story.Memory["control"][i] += float64(i)
	}
	if !missed(r.Result, "memory") {
		t.Errorf("a leak is not missed:\n%s", r.Outcomes())
	}
}

func TestWeighingCountsWhatIsSharedOnceAndNoDisk(t *testing.T) {
	bytes, d := make([]byte, 1<<20), disk.NewMemory()
	d.Write(disk.Change{Key: []byte("k"), Value: make([]byte, 1<<20)})
	n := map[string]any{"head": bytes[:1], "tail": bytes[1000:], "disk": d}
	if n["self"] = n; weigh(n)>>10 != 1024 {
		t.Errorf("it weighs %d bytes", weigh(n))
	}
}
