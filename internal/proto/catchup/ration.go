package catchup

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// Ration is a token bucket, which limits the work that a peer can cause. It fills at
// PerSecond, holds Saved's worth, and starts full. Work is paid for afterwards, so no piece is
// too large ever to be done. A nil Ration limits nothing.
type Ration struct {
	PerSecond int
	Saved     time.Duration
	// Owed is the most debt that batches which come unasked can cause, if that is over a minute's worth.
	Owed time.Duration
	// trickle, unless it is nil, lets a storage node's batches in while the ration is in debt: see Review.
	trickle *Ration
	// paidAt is when all the work so far will have been paid for.
	paidAt steady.Time
}

// Left reports whether more work may begin.
func (r *Ration) Left(now steady.Time) bool { return r == nil || r.paidAt <= now }

// Review must be called when the node replies. If that has started again while in debt, it may be a cheat's replacement.
// Until the debt is paid, each of so many replicas then admits its share of PerSecond, so a cheat that feigns this gains nothing.
func (r *Ration) Review(now steady.Time, restarted bool, replicas int) {
	if r.Left(now) {
		r.trickle = nil
	} else if restarted && r.trickle == nil {
		r.trickle = &Ration{PerSecond: r.PerSecond / replicas, Saved: steady.Stall, paidAt: now}
	}
}

// Admits reports whether a storage node's batch may be taken.
func (r *Ration) Admits(now steady.Time) bool {
	return r.Left(now) || r.trickle != nil && r.trickle.Left(now)
}

// chargeTrickle pays for what was admitted in spite of a debt. None of it is forgiven.
func (r *Ration) chargeTrickle(now steady.Time, cost int) {
	r.trickle.Spend(now, cost)
	r.Spend(now, cost)
}

// CoversChain reports whether a WriteRation would be out of debt after paying for a new chain.
func (r *Ration) CoversChain(now steady.Time) bool { return r.Left(now.Add(-r.price(tipCost))) }

// Spend counts work that has been done.
func (r *Ration) Spend(now steady.Time, cost int) {
	if r == nil {
		return
	}
	r.paidAt = max(r.paidAt, now.Add(-r.Saved)).Add(r.price(cost))
}

// Take spends, if anything is left, and reports whether it did.
func (r *Ration) Take(now steady.Time, cost int) bool {
	if !r.Left(now) {
		return false
	}
	r.Spend(now, cost)
	return true
}

// Refund takes back some of what has just been spent.
func (r *Ration) Refund(cost int) { r.paidAt = r.paidAt.Add(-r.price(cost)) }

func (r *Ration) price(cost int) time.Duration {
	return time.Duration(cost) * time.Second / time.Duration(r.PerSecond)
}

// Forfeit gives up what has been saved beyond a minute's worth. The rest of a WriteRation's
// savings are for the backlog of an outage, and a primary that has been read to its end has none.
func (r *Ration) Forfeit(now steady.Time) {
	if r != nil {
		r.paidAt = max(r.paidAt, now.Add(-steady.Seldom))
	}
}

// charge is Spend, but forgives a debt beyond a minute's worth, or Owed, so that a cheat's debt does not long outlast the cheat.
func (r *Ration) charge(now steady.Time, cost int, asked bool) {
	if r == nil {
		return
	}
	most := max(r.paidAt, now.Add(steady.Seldom))
	if !asked {
		most = max(most, now.Add(r.Owed))
	}
	r.Spend(now, cost)
	r.paidAt = min(r.paidAt, most)
}

// What a batch costs beyond its bytes: a signature, an index entry and a sync;
// and, if it begins a chain or a branch, a tip that every copy keeps in memory.
const (
	batchCost = 512
	tipCost   = 64 << 10
)

// Cost returns what a batch that extends a branch takes of a WriteRation.
func Cost(b *signedlog.Batch) int { return len(b.Signed) + batchCost }

// AuthorsCost is Cost, with the tip if the batch begins a chain. An honest primary's never begins a branch.
func AuthorsCost(b *signedlog.Batch) int {
	if b.Head.Seq == 1 {
		return Cost(b) + tipCost
	}
	return Cost(b)
}

// WriteRation returns the bytes that a subregion's primary may have a copy of
// its log write: the largest report, each period, from every sensor that can
// come there. Storage cannot tell a forged report from a true one, so nothing
// else keeps a captured primary from filling its backups' disks.
func WriteRation(plan *roster.Plan, subregion int) *Ration {
	const least, saved = 10 << 10, 30 * time.Minute
	sensors := 0
	for s := range plan.Around(subregion).All {
		sensors += plan.Sensors[s] + plan.Spares
	}
	followers := 0
	for _, c := range plan.ActiveControls() {
		if plan.Followed(c).Contains(subregion) {
			followers++
		}
	}
	return &Ration{PerSecond: max(least, int(float64(sensors*report.MaxSize)/plan.Period.Seconds())), Saved: saved,
		// A cheat can spend a minute's savings at every process that follows its log, of any shard, before any has heard of the others'.
		Owed: time.Duration(followers-1) * steady.Seldom}
}

// ServeCost returns what a reply takes of a ration. Each tip that it lists costs as much as an empty batch, and so does the reply itself.
func ServeCost(reply *message.Batches) int {
	bytes := len(reply.Horizon) + batchCost*(1+len(reply.Tips))
	for _, b := range reply.Batches {
		bytes += Cost(b)
	}
	return bytes
}
