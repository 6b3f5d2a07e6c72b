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

// The longest that storage takes to seal and sync a report, on a fast backhaul.
const ordinaryBatch, urgentBatch = 1300 * time.Millisecond, 350 * time.Millisecond

const (
	// usualDelay is as much as backhaul.delay makes of a fast backhaul.
	usualDelay = 300 * time.Millisecond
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

// patience returns how long the receipt for a sending may take when all is well.
func (s *Sensor) patience(now network.Time, e *entry, to route) time.Duration {
	batch := ordinaryBatch
	if e.alarming || !e.header.HasReading {
		batch = urgentBatch
	}
	return s.router.RoundTrip(now, &e.header, s.holder(&e.header, to)) + batch + s.backhaul.delay()
}
