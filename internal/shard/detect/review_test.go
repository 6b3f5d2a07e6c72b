package detect

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func allWell(int) bool { return true }

// crowdedDesk has traces enough for several steps. Every third is too old to keep, and each awaits its trial.
func crowdedDesk(t *testing.T) (k desk, young int) {
	k = newDesk(t)
	d := k.detector
	d.Findings(k.now, allWell)
	k.now = k.now.Add(2 * traceFor)
	k.sub().logged = k.now
	for i := range stepWork / 2 {
		r := &reportTrace{traceID: traceID{Slot: roster.Slot{Sensor: gauge, Period: roster.Period(i)}}, at: k.now.Add(-traceFor), home: k.sub(), changed: true, made: 1, arrived: 1,
			handoffs: []handoff{{from: transceiver.OfSensor(gauge), toPrimary: true}}}
		if i%3 != 0 {
			r.at, young = k.now.Add(-time.Minute), young+1
		}
		d.traceOf[r.traceID], d.traces = r, append(d.traces, r)
	}
	return k, young
}

func TestALongReviewGoesInStepsAndMissesNoTrace(t *testing.T) {
	k, young := crowdedDesk(t)
	d, steps := k.detector, 0
	all := slices.Clone(d.traces)
	for d.BeginReview(k.now, allWell); d.Reviewing(); steps++ {
		d.Step(k.now, allWell)
		d.trace(k.now, traceID{Slot: roster.Slot{Sensor: gauge + roster.SensorID(steps), Period: d.plan.PeriodAt(k.now) - 1}, courier: true})
		if len(d.traces) != len(d.traceOf) || slices.ContainsFunc(d.traces, func(r *reportTrace) bool { return d.traceOf[r.traceID] != r }) {
			t.Fatalf("after step %d the %d traces are not the %d that can be looked up", steps, len(d.traces), len(d.traceOf))
		}
	}
	if steps < 4 || len(d.traces) != young+steps {
		t.Errorf("%d steps left %d traces, of %d young ones and one more for each step", steps, len(d.traces), young)
	}
	if missed := slices.IndexFunc(all, func(r *reportTrace) bool { return r.trial == nil }); missed >= 0 {
		t.Errorf("trace %d has no trial", missed)
	}
}

func TestTroubleDuringAReviewExcusesWhatIsJudgedAfterIt(t *testing.T) {
	k, _ := crowdedDesk(t)
	d := k.detector
	d.BeginReview(k.now, allWell)
	d.Step(k.now, allWell)
	left := slices.Clone(d.traces[d.review.next:])
	for d.Reviewing() {
		d.Step(k.now, func(int) bool { return false })
	}
	if len(left) == 0 || slices.ContainsFunc(left, func(r *reportTrace) bool { return r.trial != nil }) {
		t.Errorf("%d traces were left, and none of them should have been tried", len(left))
	}
}
