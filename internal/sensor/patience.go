package sensor

import (
	"slices"
	"time"

	"example.com/levee/internal/network"
)

// A resend before the receipt could have come only loads the air, and so delays
// the next receipts. The time that one takes has three parts: the radio's hops,
// which follow from the distance and the schedule; storage's wait for a batch;
// and the backhaul to a backup, which a sensor can only learn from its receipts.

// What a receipt seldom takes beyond the radio's usual time, on a fast backhaul:
// mostly storage's wait to seal and sync a batch.
const ordinaryBatch, urgentBatch = 1300 * time.Millisecond, 450 * time.Millisecond

const (
	// usualDelay is as much as backhaul.delay makes of a fast backhaul.
	usualDelay = 350 * time.Millisecond
	// maxDelay bounds what a relay that holds receipts back can add to a wait.
	maxDelay = time.Second
)

// backhaul is how long the latest genuine receipts took beyond their time on the radio.
type backhaul struct {
	took  [8]time.Duration
	count int
}

func (b *backhaul) note(took time.Duration) {
	b.took[b.count%len(b.took)] = took
	b.count++
}

// delay estimates what the backhaul adds to every receipt. It goes by the
// quickest few, which did not wait long for their batch.
func (b *backhaul) delay() time.Duration {
	took := b.took
	known := took[:min(b.count, len(took))]
	if len(known) == 0 {
		return 0
	}
	slices.Sort(known)
	return max(0, min(maxDelay, known[len(known)/4]-usualDelay))
}

// trusted is how many of a report's sendings are so likely to arrive that
// nothing more goes until their receipts are overdue. After them, silence means
// an attack or an outage, and the watermark will not wait.
const trusted = 2

// overdue returns when the receipts should have come for those of the entry's
// sendings that took one of the given routes.
func (s *Sensor) overdue(e *entry, routes ...route) (due network.Time) {
	batch := ordinaryBatch
	if e.alarming || e.errand {
		batch = urgentBatch
	}
	for _, sent := range e.sendings {
		if slices.Contains(routes, sent.to) {
			due = max(due, sent.back.Add(batch+s.backhaul.delay()))
		}
	}
	return due
}
