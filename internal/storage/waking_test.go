package storage_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
)

// holdUp stops the node for a time. Its leader's probes have waited for it too.
func (r *rig) holdUp(d time.Duration) {
	r.now = r.now.Add(d)
	r.lead()
}

// courierOf returns a neighbour's report that only hurries a reading's digest.
func (r *rig) courierOf(x *report.Report, neighbour int) *report.Report {
	courier := r.reading(self, neighbour)
	courier.HasReading, courier.Value = false, 0
	courier.Block.Plain = []report.Digest{x.Claim(r.plan).Digest(authority.Ring().For(x.Sensor))}
	return courier
}

func TestANodeThatWakesLogsEachReadingOfItsStallOnce(t *testing.T) {
	r := newRig(t)
	r.wait(5 * time.Second)
	r.holdUp(30 * time.Second)
	alarming, ordinary, otherValue, neighbours, lost := r.alarming(self), r.reading(self, 9), r.alarming(self), r.alarming(2), r.alarming(4)
	otherValue.Value++
	onlyWitness := r.courierOf(lost, 11)
	want := [][]byte{r.seal(alarming), r.seal(ordinary), r.seal(neighbours), r.seal(otherValue), r.seal(onlyWitness)}
	for range 5 {
		for _, x := range []*report.Report{alarming, ordinary, neighbours, r.courierOf(alarming, 10)} {
			r.node.Hear(r.now, r.seal(x))
			x.Attempt++
		}
	}
	r.node.Hear(r.now, r.seal(otherValue))
	r.node.Hear(r.now, r.seal(onlyWitness))
	r.requireAll(r.idle(4*time.Second), want)
	if alarming.Attempt = 1; r.backupOf(alarming) >= 0 {
		t.Error("a sending that was not logged has a receipt")
	}

	// The first may have been forged.
	alarming.Attempt = report.Recalled
	if r.confirm(r.log(alarming)); r.backupOf(alarming) < 0 {
		t.Error("sent again later, the reading gets no receipt")
	}
}

// The detector holds it against a node if a sending is missing from a time in which that was well.
func TestANodeThatWakesLogsEverySendingOfALaterReading(t *testing.T) {
	for name, held := range map[string]time.Duration{"after a stall": 30 * time.Second, "after a moment": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			x := r.alarming(self)
			x.Period += 2
			r.wait(r.plan.TimeOf(x.Slot).Sub(r.now) - held - time.Second)
			r.holdUp(held)
			r.wait(2 * time.Second)
			var want [][]byte
			for ; x.Attempt < 3; x.Attempt++ {
				want = append(want, r.seal(x))
				r.node.Hear(r.now, r.seal(x))
			}
			r.requireAll(r.idle(4*time.Second), want)
		})
	}
}
