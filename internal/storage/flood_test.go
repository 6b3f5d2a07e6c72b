package storage_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Every so-manyth pressure sensor is alarming, and the radio takes from 0.1 to 1 s for each reading.
func TestOnlyInADeepFloodDoAlarmingReadingsShareBatchesAndNoneWaitsBeyondItsAge(t *testing.T) {
	const step = 10 * time.Millisecond
	for every, deep := range map[int]bool{1: true, 4: false} {
		r := newRig(t)
		arrivals, heard := map[roster.Time][]*report.Report{}, map[roster.Slot]roster.Time{}
		pressures, readings, batches := 0, 0, 0
		for i := range r.plan.Members(self) {
			x := r.reading(self, i)
			if r.plan.Kind(x.Sensor) != roster.Pressure {
				continue
			}
			if pressures++; pressures%every == 0 {
				x.Period, x.Value = x.Period+1, 2000
				delay := r.plan.TimeOf(x.Slot).Sub(r.now) + time.Duration(1+i*7%10)*100*time.Millisecond
				at := r.now.Add(delay.Truncate(step))
				arrivals[at] = append(arrivals[at], x)
			}
		}
		for measured, end := r.now.Add(10*time.Second), r.now.Add(33*time.Second); r.now < end; {
			for _, x := range arrivals[r.now] {
				r.node.Hear(r.now, r.seal(x))
				heard[x.Slot] = r.now
			}
			for _, b := range r.wait(step) {
				r.confirm(b)
			}
			r.node.Tick(r.now)
			for ; len(r.sent) > 0; r.sent = r.sent[1:] {
				b := r.sent[0].Push
				if b == nil || r.now < measured {
					continue
				}
				batches, readings = batches+1, readings+len(b.Entries)
				for _, encoded := range b.Entries {
					h, _ := report.ParseHeader(r.plan, encoded)
					latest := heard[h.Slot]
					if deep {
						latest = max(latest, r.plan.TimeOf(h.Slot).Add(roster.FloodWait))
					}
					if late := r.now.Sub(latest); late > step {
						t.Errorf("with one in %d alarming, %v is flushed %v late", every, h.Slot, late)
					}
				}
			}
		}
		if readings == 0 || deep != (batches < readings*9/10) {
			t.Errorf("with one in %d alarming, %d readings take %d batches", every, readings, batches)
		}
	}
}

// deepen has the node hear enough alarming readings for a deep flood, and has their batches confirmed after a delay.
func (r *rig) deepen(delay time.Duration) {
	for i := range r.plan.Members(self) {
		if x := r.reading(self, i); r.plan.Kind(x.Sensor) == roster.Pressure {
			x.Value = 2000
			r.node.Hear(r.now, r.seal(x))
		}
	}
	for end := r.now.Add(time.Second); r.now < end; {
		for _, b := range r.wait(10 * time.Millisecond) {
			r.wait(delay)
			r.confirm(b)
		}
	}
}

func TestInADeepFloodARepeatHasABatchAtOnceOnlyIfThatCanHelp(t *testing.T) {
	for name, tc := range map[string]struct {
		flood   bool
		late    time.Duration
		attempt uint8
		atOnce  bool
	}{
		"a resend":                      {flood: true, attempt: 1, atOnce: true},
		"a resend behind a slow batch":  {flood: true, late: time.Second, attempt: 1},
		"a pack from the backlog":       {flood: true, attempt: report.Recalled},
		"such a pack without any flood": {attempt: report.Recalled, atOnce: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if tc.flood {
				r.deepen(tc.late)
			}
			r.wait(time.Second)
			x := r.alarming(self)
			x.Attempt = tc.attempt
			r.node.Hear(r.now, r.seal(x))
			if atOnce := len(r.wait(time.Millisecond)) > 0; atOnce != tc.atOnce {
				t.Errorf("flushed at once: %v", atOnce)
			}
			if !tc.atOnce && len(r.wait(roster.ResendWait)) == 0 {
				t.Error("it waits for longer than an ordinary resend")
			}
		})
	}
}
