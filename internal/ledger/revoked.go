package ledger

import (
	"maps"
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A captured sensor can put any date on a claim. So whether a revoked sensor's claim counts
// depends on its position in the logs, which is the same for every replica.

// Revoke excuses a sensor's later slots for good, and has Verify ignore what it
// claims beyond the logs' positions. Revocations are not checkpointed: the caller keeps them.
func (l *Ledger) Revoke(r revision.Revocation) {
	l.mu.Lock()
	if l.revoked == nil {
		l.revoked = map[roster.SensorID][]revision.Revocation{}
	}
	l.revoked[r.Sensor] = append(l.revoked[r.Sensor], r)
	l.revocations++
	l.touchAll()
	l.mu.Unlock()
	l.Obey(Order{Sensor: r.Sensor, Verb: Revoke, First: r.First})
}

// Revoked reports whether a sensor has been revoked.
func (l *Ledger) Revoked(id roster.SensorID) bool { return l.revoked[id] != nil }

// lockedOut reports whether a revocation excuses a slot. No band or second version can make that a gap or a
// doubt: the sensor may have dated them ahead, before it was revoked. The caller holds a lock.
func (l *Ledger) lockedOut(slot roster.Slot) bool {
	return len(l.revoked) > 0 && !l.overrides.AnyDate &&
		slices.ContainsFunc(l.revoked[slot.Sensor], func(r revision.Revocation) bool { return slot.Period >= r.First })
}

// TellBranches gives the ledger a test of whether a batch, whose number is within a revocation's
// positions, also leads to one of them. Without it, the number alone counts.
func (l *Ledger) TellBranches(leadsTo func(*signedlog.Batch, revision.Revocation) bool) {
	l.leadsTo = leadsTo
}

// NumberedWithin reports whether a batch's number is at or below a revocation's position in its chain.
func NumberedWithin(b *signedlog.Batch, r revision.Revocation) bool {
	return b.Head.Seq <= r.Logged[b.Log.Subregion].Of(b.Head.Incarnation).Seq
}

// Ignores reports whether a sensor has been revoked, and a batch is not known to have been logged before that.
func (l *Ledger) Ignores(b *signedlog.Batch, id roster.SensorID) bool {
	return l.Revoked(id) && !slices.ContainsFunc(l.revoked[id], func(r revision.Revocation) bool {
		return NumberedWithin(b, r) && (l.leadsTo == nil || l.leadsTo(b, r))
	})
}

// dropRevoked takes out of a batch's verified reports what revoked sensors say of themselves.
func (l *Ledger) dropRevoked(b *signedlog.Batch, t *Verified) {
	if len(l.revoked) == 0 {
		return
	}
	ignored := func(c report.Claim) bool { return l.Ignores(b, c.Sensor) }
	t.Witnessed, t.Spoiled = slices.DeleteFunc(t.Witnessed, ignored), slices.DeleteFunc(t.Spoiled, ignored)
	t.Revoked = l.Ignores(b, t.Sensor)
	if t.Revoked {
		t.HasReading, t.Earlier = false, nil
	}
}

// RevocationsNear returns those of the sensors that can be in a span's subregions.
func (l *Ledger) RevocationsNear(span roster.Span) (all []revision.Revocation) {
	for _, id := range slices.Sorted(maps.Keys(l.revoked)) {
		if home, _ := l.plan.Home(id); l.plan.Widen(span, l.plan.Reach).Contains(home) {
			all = append(all, l.revoked[id]...)
		}
	}
	return all
}
