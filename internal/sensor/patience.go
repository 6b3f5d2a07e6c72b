package sensor

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A resend before the receipt could have come only loads the air, and so delays
// the next receipts. The time that one takes has three parts: the radio's hops,
// which follow from the distance and the schedule; storage's wait for a batch;
// and the backhaul to a backup, which a sensor can only learn from its receipts.

// What a receipt usually takes beyond the radio's usual time, on a fast backhaul, and what it seldom
// takes: mostly storage's wait to sign and sync a batch. In a flood every batch is urgent.
const usualUrgent, urgentBatch = 100 * time.Millisecond, 450 * time.Millisecond

// batchTimes returns those two for a sending of an ordinary reading.
func (s sending) batchTimes() (usual, seldom time.Duration) {
	wait := roster.BatchWait
	if s.again {
		wait = roster.ResendWait
	}
	return wait/2 + 50*time.Millisecond, wait + 300*time.Millisecond
}

// timeReceipt notes a genuine receipt that has just come.
func (s *Sensor) timeReceipt(now roster.Time, e *entry, sent sending) {
	batch, _ := sent.batchTimes()
	if e.alarming || e.asCourier || s.gauge.flood() {
		batch = usualUrgent
	}
	s.backhaul.Add(now.Sub(sent.back) - batch - s.gathering(e, sent))
}

// gathering returns how long a sending usually waits at storage for other alarming readings.
func (s *Sensor) gathering(e *entry, sent sending) time.Duration {
	if !e.alarming || sent.again || !s.gauge.deepFlood() {
		return 0
	}
	return max(0, roster.FloodWait-sent.back.Sub(sent.at)/2)
}

// trusted is how many of a report's sendings are so likely to arrive that
// nothing more goes until their receipts are overdue. After them, silence means
// an attack or an outage, and the watermark will not wait.
const trusted = 2

// overdue returns when the receipts should have come for those of the entry's
// sendings that took one of the given routes.
func (s *Sensor) overdue(e *entry, routes ...route) (due roster.Time) {
	for _, sent := range e.sendings {
		_, batch := sent.batchTimes()
		if e.alarming || e.asCourier {
			batch = urgentBatch
		}
		if e.asCourier {
			// Its next step is the long way to a backup. When a flood begins, couriers
			// that took it at the first delay would cause the next ones.
			batch += sent.back.Sub(sent.at)
		}
		batch += s.gathering(e, sent)
		if slices.Contains(routes, sent.to) {
			due = max(due, sent.back.Add(batch+s.backhaul.Usual()))
		}
	}
	return due
}
