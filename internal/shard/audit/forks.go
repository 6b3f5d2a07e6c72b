package audit

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// fork is what has come to light of a primary's rival branches, and is not yet on record.
type fork struct {
	// pair is two batches with one number, or nil.
	pair []*signedlog.Batch
	// since is the time of the oldest reading in doubt. deed is the latest time at which the
	// primary is known to have cheated.
	since, deed roster.Time
}

// NoteFork notes two batches with one number. A batch bears no date, so unless
// the primary has only now sent it, its readings say when the deed was done.
func (a *Auditor) NoteFork(sub *view.Subregion, pair []*signedlog.Batch, justSent bool) {
	// What a stolen key can have signed is no evidence against the node that has replaced it.
	stolen := func(b *signedlog.Batch) bool { return b.Superseded(a.public) }
	if pair == nil || !a.layout.Owned.Contains(sub.Index) || slices.ContainsFunc(pair, stolen) {
		return
	}
	f := &a.states.Of(sub).fork
	if f.pair == nil {
		*f = fork{pair: pair, since: roster.Never}
	}
	for _, b := range pair {
		for _, t := range a.ledger.Verify(b) {
			taken := a.plan.TimeOf(t.Slot)
			f.since, f.deed = min(f.since, taken), max(f.deed, taken)
		}
	}
	if justSent {
		f.deed = roster.Never
	}
}

// AccuseOfFork waits until the office log has been read. A replica that has
// lost its disk meets old forks again, and must first learn which of them an
// operator has cleared.
func (a *Auditor) AccuseOfFork(sub *view.Subregion) {
	f := a.states.Of(sub).fork
	if f.pair == nil || !a.process.Ready() && a.host.Unread(sub) {
		return
	}
	a.states.Of(sub).fork = fork{}
	who := sub.Primary().Addr().Name()
	if sub.Alarms.ClearedSince(who, f.deed) {
		return
	}
	if event := a.accusation(sub, min(f.since, a.clock.Now()), "signed two different versions of its log"); event != nil {
		event.Deed = f.deed
		a.office.Record(sub, office.Record{Event: event, Proof: &office.Proof{Batches: f.pair}}, nil)
	}
}
