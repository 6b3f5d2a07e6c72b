package catchup

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Ration is a token bucket, which limits the work that a peer can cause. It fills at
// PerSecond, holds Saved's worth, and starts full. Work is paid for afterwards, so no piece is
// too large ever to be done. A nil Ration limits nothing.
type Ration struct {
	PerSecond int
	Saved     time.Duration
	// Peak, if not 0, is how many times faster than PerSecond savings may be spent.
	Peak int
	// paidAt is when all the work so far will have been paid for, and peakPaidAt the same at the peak rate.
	paidAt, peakPaidAt roster.Time
}

// Left reports whether more work may begin.
func (r *Ration) Left(now roster.Time) bool { return r == nil || max(r.paidAt, r.peakPaidAt) <= now }

// Spend counts work that has been done.
func (r *Ration) Spend(now roster.Time, cost int) {
	if r == nil {
		return
	}
	price := time.Duration(cost) * time.Second / time.Duration(r.PerSecond)
	r.paidAt = max(r.paidAt, now.Add(-r.Saved)).Add(price)
	if r.Peak > 0 {
		r.peakPaidAt = max(r.peakPaidAt, now.Add(-2*fetchTimeout)).Add(price / time.Duration(r.Peak))
	}
}

// Take spends, if anything is left, and reports whether it did.
func (r *Ration) Take(now roster.Time, cost int) bool {
	if !r.Left(now) {
		return false
	}
	r.Spend(now, cost)
	return true
}

// What a batch costs beyond its bytes: a signature, an index entry and a sync;
// and, if it begins a chain or a branch, a tip that every copy keeps in memory.
const (
	batchCost = 512
	tipCost   = 64 << 10
)

// Cost returns what a batch that extends a branch takes of a WriteRation.
func Cost(b *signedlog.Batch) int { return len(b.Signed) + batchCost }

// WriteRation returns the bytes that a subregion's primary may have a copy of
// its log write: the largest report, each period, from every sensor that can
// come there. Storage cannot tell a forged report from a true one, so nothing
// else keeps a captured primary from filling its backups' disks. The peak, about
// what a radio can deliver, keeps it from filling their links as they pass the junk on.
func WriteRation(plan *roster.Plan, subregion int) *Ration {
	const least, saved, peak = 10 << 10, 30 * time.Minute, 3
	sensors := 0
	for s := range plan.Around(subregion).All {
		sensors += plan.Sensors[s] + plan.Spares
	}
	return &Ration{PerSecond: max(least, int(float64(sensors*report.MaxSize)/plan.Period.Seconds())), Saved: saved, Peak: peak}
}

// ServeRation returns a ration of fetched bytes. It saves up for longer than a
// fetcher waits, so one whose fetch was dropped loses none of the rate.
func ServeRation(perSecond int) Ration { return Ration{PerSecond: perSecond, Saved: 2 * fetchTimeout} }

// ServeCost returns what a reply takes of a ServeRation, even if it brings nothing.
func ServeCost(reply *message.Batches) int { return 2<<10 + Size(reply) }

// Size returns about how many bytes a reply has.
func Size(reply *message.Batches) int {
	const headSize = 48
	bytes := len(reply.Horizon) + headSize*len(reply.Tips) + len(reply.Part)
	for _, b := range reply.Batches {
		if b != nil {
			bytes += len(b.Signed)
		}
	}
	return bytes
}
