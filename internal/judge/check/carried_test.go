package check

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

func TestAlarmingReadingsMustComeOutOfAnOutage(t *testing.T) {
	const taken, asked = start + 2*minute, start + 210*second
	for name, tc := range map[string]struct {
		shown  int
		also   func(*world)
		added  []Addition
		broken bool
	}{
		"few are shown":     {shown: 5, broken: true},
		"two thirds are":    {shown: 14, broken: true},
		"most are shown":    {shown: 15},
		"the radio is out":  {also: func(w *world) { w.fault(truth.Kill, "radio 0", 3, start) }},
		"it has just begun": {added: []Addition{{roster.Span{First: 3, Last: 7}, asked - 110*second}}, broken: true},
		"the only sound node has yet to be added": {added: []Addition{{roster.Span{First: 4, Last: 9}, asked + minute}}, also: func(w *world) {
			for n := range 3 {
				w.storageFault(truth.PowerLoss, n, n, start)
			}
		}},
	} {
		w := new(world)
		w.storageFault(truth.PowerLoss, 3, 3, start)
		if tc.also != nil {
			tc.also(w)
		}
		a := &api.Answer{Label: api.Unavailable, From: start, To: asked, Watermark: asked - 10*second,
			Subregions: []api.Part{{Subregion: 3, Label: api.Unavailable, Reason: "down"}}}
		for id := range 20 {
			w.add(produce(id, taken, 90, 3))
			if id < tc.shown {
				a.Pending = append(a.Pending, api.Pending{Sensor: id, Subregion: 3, Time: taken, Band: *band(85, 90)})
			}
		}
		w.Exchange = loadgen.Exchange{Sent: nanos(asked), Received: nanos(asked), Answer: a,
			Query: loadgen.Query{Query: api.Query{Kind: "pressure", Above: new(80.0), Subregions: []int{3}, Last: 210 * time.Second}}}
		if r := w.check(Options{Network: Network{Carries: true, Added: tc.added}}); r.Broken[alarmingComesOut] != r.BrokenPromises || (r.BrokenPromises > 0) != tc.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}
