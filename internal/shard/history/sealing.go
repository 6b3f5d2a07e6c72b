package history

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/view"
)

// Each time an interval comes of age, a round seals whatever the subregion's pages say
// of it and of earlier intervals. Then the originals are checked against the segments,
// and deleted. Sealing too early or twice costs only space: what makes deleting
// safe is the check, and the copies.
const (
	// sealingBytes bounds the work of one step under the lock. A beat has stepsEachBeat
	// of them, or backlogSpeed times as many for a backlog, such as an upgrade leaves.
	sealingBytes, stepsEachBeat = 8 << 10, 4
	backlogSpeed                = 8
	// decodingBytes is what it takes of that to decode an interval's segments.
	decodingBytes = 4 << 10
	// One deletion covers about so much of a log, and so much evidence.
	deletionBytes = 32 << 20
	evidenceBytes = 256 << 10
)

// sealer turns the owned subregions' settled history into segments.
type sealer struct {
	plan    *roster.Plan
	clock   view.Clock
	ledger  *ledger.Ledger
	catalog *catalog.Catalog
	auditor Auditor
	signer  ed25519.PrivateKey
	// rank is the process's index among its shard's replicas.
	rank        int
	layout      *view.Layout
	judgingDuty *judgingDuty
	expirer     *expirer
	states      view.Table[sealState]
	// turn is the index, among the owned subregions, of the one to work on first.
	turn int
	// left is the work that may still be done in this beat, in bytes of a backlog.
	left int
	// signing is nil unless a segment is being signed, without the lock.
	signing *draft
}

// sealState is the sealer's record of one subregion.
type sealState struct {
	// due is the period before which the round seals everything; intervals is what it has left.
	due       roster.Period
	intervals []segment.Interval
	// backlog is set if the round began with more than the usual to do.
	backlog bool
	// deletesFirst is set if the last round never came to its deletion. While late readings keep coming over a narrow link, none would.
	deletesFirst bool
	// deletion is nil between deletions. The next begins at deleteAt, and
	// the pause after it grows, since it soon waits only for the next round.
	deletion *deletion
	deleteAt steady.Time
	pause    time.Duration
	// originalsFrom is when the oldest original report left was taken, or 0 while the
	// network is too young to seal. That is as of watchedAt.
	originalsFrom roster.Time
	watchedAt     steady.Time
	// entriesFrom is the period before which the entries of segments have been let go.
	entriesFrom roster.Period
	// lostAt is when a segment was last found to be lost.
	lostAt   steady.Time
	unlisted unlistedLoss
	// importRecords is how far the office log goes with the entries of imported segments.
	importRecords signedlog.Vector
}

// deletion is the oldest batches of a log, while they are checked against the segments. They
// are deleted only as far as checked.
type deletion struct {
	began signedlog.Snapshot
	check ledger.DeletionCheck
	// chains are the tips of those yet to be checked; checked is how far each has been.
	chains, checked signedlog.Vector
	// evidence is the batches that must first go into segments.
	evidence                map[segment.Interval][]codec.Signed
	bytes, bytesForEvidence int
	// arrivals is how many segments had been read when the check ended, or 0 until then. It rests on no
	// later one. While late readings trickle in, every round adds some, and it would never see them all ripe.
	arrivals uint64
}

func (d *deletion) full() bool {
	return d.bytes >= deletionBytes || d.bytesForEvidence >= evidenceBytes
}

// step does the next piece of work. Agreed is the time on which deleting may rest, or 0.
func (s *sealer) step(owned []*view.Subregion, agreed roster.Time) (aside func(), more bool) {
	if d := s.signing; d != nil {
		s.signing = nil
		s.offer(d)
		return nil, s.spend(s.layout.Subregion(d.Subregion), len(d.signed))
	}
	if agreed == 0 {
		return nil, false
	}
	s.judgingDuty.begin(agreed)
	// Later replicas wait, and so mostly find nothing left to do.
	wait := s.plan.InForce().SealAfter + time.Duration(s.rank)*max(2*ripeAfter, s.plan.InForce().SealAfter/8)
	due := segment.IntervalAt(s.plan, 0, max(0, s.plan.PeriodAt(agreed.Add(-wait)))).First
	budget := sealingBytes
	for range owned {
		sub := owned[s.turn]
		if due > s.states.Of(sub).due {
			s.beginRound(sub, due)
		}
		cost := s.advance(sub, budget)
		if more = s.spend(sub, cost); s.signing != nil {
			d := s.signing
			return func() { d.sign(s.signer) }, true
		}
		if budget -= cost; budget <= 0 {
			return nil, more
		}
		s.turn = (s.turn + 1) % len(owned)
	}
	return nil, false
}

// spend reports whether the beat has room for more.
func (s *sealer) spend(sub *view.Subregion, cost int) bool {
	if !s.states.Of(sub).backlog {
		cost *= backlogSpeed
	}
	s.left -= cost
	return s.left > 0
}

func (s *sealer) beginRound(sub *view.Subregion, due roster.Period) {
	state := s.states.Of(sub)
	state.deletesFirst = len(state.intervals) > 0 && !state.deletesFirst
	unsealed := s.ledger.Unsealed(sub.Index, due)
	if s.rank%2 == 1 {
		slices.Reverse(unsealed) // two replicas with one backlog meet in the middle
	}
	// It goes on where the last round was cut short, or late readings would keep it among the first intervals.
	if len(state.intervals) > 0 {
		next := max(0, slices.Index(unsealed, state.intervals[0]))
		unsealed = slices.Concat(unsealed[next:], unsealed[:next])
	}
	state.due, state.intervals, state.deleteAt, state.pause = due, unsealed, 0, time.Second
	state.backlog = sub.Data.FirstPeriod() < due-8*s.plan.IntervalPeriods()
}

// advance does a subregion's next piece of work, and returns its cost.
func (s *sealer) advance(sub *view.Subregion, budget int) (cost int) {
	state, now := s.states.Of(sub), s.clock.Steady()
	switch d := state.deletion; {
	case state.due == 0, len(state.intervals) == 0 && d == nil && now < state.deleteAt: // nothing to do
	case s.catalog.Drafting(sub.Index) || !allCopies(sub): // it must wait
	case len(state.intervals) > 0 && !state.deletesFirst:
		interval := state.intervals[0]
		state.intervals = state.intervals[1:]
		s.signing = s.seal(interval)
	case d == nil:
		state.deletion = &deletion{began: sub.Data.Snapshot(), chains: s.expirer.states.Of(sub).ripe.Highest(), evidence: map[segment.Interval][]codec.Signed{},
			check: ledger.DeletionCheck{Due: state.due, Alarmed: s.alarmed(sub.Index), Relied: map[segment.Interval]bool{}}}
	case len(d.chains) > 0 && !d.full():
		return s.check(sub, d, budget)
	case len(d.evidence) > 0:
		s.keepEvidence(d)
	case d.began.Rivalled():
		state.deletion = nil // the rival may be among the batches, and has not been checked
	case s.delete(sub, d):
		state.deletion, state.deletesFirst = nil, false
		if !d.full() {
			state.deleteAt, state.pause = now.Add(state.pause), min(2*state.pause, s.plan.InForce().SealAfter/16)
		}
	}
	return 0
}

// allCopies reports whether every holder is up, and has just what this process has of the logs.
func allCopies(sub *view.Subregion) bool {
	return !slices.ContainsFunc(sub.Holders, func(h view.Holder) bool { return !h.IsCopy() || !h.HasBeenRead() })
}

// seal returns nil if there is nothing to seal. It leaves an interval to the next round if another replica's segment of it is still to be read.
func (s *sealer) seal(interval segment.Interval) *draft {
	if !s.catalog.IntervalRead(interval) {
		return nil
	}
	seg := s.ledger.Draft(interval)
	if seg == nil {
		return nil
	}
	seg.Replies = s.auditor.RepliesFor(seg)
	return s.draft(seg)
}

// draft is a segment on its way to the catalog.
type draft struct {
	*segment.Segment
	entry  catalog.Entry
	signed codec.Signed
}

func (s *sealer) draft(seg *segment.Segment) *draft {
	evidence := len(seg.Batches) > 0
	remarks := !evidence && s.ledger.OnlyRemarks(seg)
	return &draft{Segment: seg, entry: catalog.Entry{Made: s.clock.Now(), Spare: s.ledger.TellsOfSpare(seg), Evidence: evidence, Disputed: disputed(seg),
		OnlyRemarks: remarks, Unjudged: !evidence && !remarks && s.judgingDuty.leaves(seg.Interval)}}
}

// sign also compresses it, and needs no lock.
func (d *draft) sign(key ed25519.PrivateKey) *draft {
	d.entry.ID, d.signed = d.Sign(key)
	d.entry.Size = len(d.signed)
	return d
}

func (s *sealer) offer(d *draft) { s.catalog.Offer(s.clock.Steady(), d.entry, d.signed) }

// check holds the next batches against the segments, up to the first that is still needed.
func (s *sealer) check(sub *view.Subregion, d *deletion, budget int) (cost int) {
	horizon, _ := sub.Data.Horizon()
	for len(d.chains) > 0 && cost < budget {
		tip := d.chains[0]
		from := d.checked.Of(tip.Incarnation)
		if sub.Data.Expired(from) {
			from = horizon.Floor.Of(tip.Incarnation)
		}
		floor, more := sub.Data.SpentFrom(from, tip, budget-cost, func(b *signedlog.Batch) bool {
			cost += len(b.Signed)
			d.check.Ceiling = s.expirer.ceilingFor(sub, b)
			need, interval := s.ledger.NeedOf(b, &d.check)
			cost += decodingBytes * d.check.Decoded
			if need == ledger.Evidence {
				d.evidence[interval], d.bytesForEvidence = append(d.evidence[interval], b.Signed), d.bytesForEvidence+len(b.Signed)
			}
			return need == ledger.Unsealed
		})
		if !sub.Data.Expired(floor) {
			d.checked = d.checked.With(floor)
		}
		if d.check.Unfinished {
			d.check.Unfinished = false
		} else if !more {
			d.chains = d.chains[1:]
		}
	}
	d.bytes += cost
	return cost
}

func (s *sealer) keepEvidence(d *deletion) {
	for _, interval := range slices.SortedFunc(maps.Keys(d.evidence), func(a, b segment.Interval) int { return int(a.First - b.First) }) {
		s.offer(s.draft(&segment.Segment{Interval: interval, Batches: d.evidence[interval]}).sign(s.signer))
		d.check.Relied[interval] = true
	}
	clear(d.evidence)
}

// delete grants the floors that have been checked, once all that stands in for
// the batches is on all its holders. It reports whether the deletion is over.
func (s *sealer) delete(sub *view.Subregion, d *deletion) bool {
	moved := slices.DeleteFunc(slices.Clone(d.checked), sub.Data.Expired)
	if len(moved) == 0 {
		return true
	}
	sealed := s.plan.Start
	d.arrivals = cmp.Or(d.arrivals, s.catalog.Arrivals())
	for interval := range d.check.Relied {
		// By then each holder has the entry, and the other replica has read the segment.
		made, safe := s.catalog.Safe(interval, d.arrivals, s.clock.Steady().Add(-ripeAfter))
		if !safe || !allCopies(s.layout.Subregion(interval.Subregion)) {
			return false
		}
		sealed = max(sealed, made)
	}
	for _, h := range sub.Data.Grant(0, moved, int(moved[0].Seq)) {
		h.Sealed, h.Ahead = max(h.Sealed, sealed), max(h.Ahead, d.check.Ahead)
		s.expirer.authorise(sub, h)
	}
	return true
}

// alarmed returns the times whose reports an alarm rests on: one of danger in the
// subregion, or one that the losses in or next to it raised. A proven cheat needs
// no more, since the office log holds the proof, and other alarms rest on absence.
func (s *sealer) alarmed(subregion int) func(roster.Time) bool {
	var times []alarm.Doubt
	for _, kind := range []api.AlarmKind{api.Danger, alarm.LateDanger} {
		for _, e := range s.layout.Subregion(subregion).Alarms.OfKind(kind) {
			times = append(times, alarm.Doubt{Since: e.Lasted().From.Add(-dangerLead), Until: e.Lasted().To})
		}
	}
	for near := range s.plan.Widen(roster.Span{First: subregion, Last: subregion}, 1).All {
		for _, e := range s.layout.Subregion(near).Alarms.OfKind(api.Misbehaviour) {
			for _, event := range e.Events {
				if event.Step == alarm.Raise && event.Cause == view.DetectorCause {
					times = append(times, alarm.Doubt{Since: event.Since, Until: e.Closed})
				}
			}
		}
	}
	return func(t roster.Time) bool {
		return slices.ContainsFunc(times, func(d alarm.Doubt) bool { return d.Since <= t && t <= d.Until })
	}
}
