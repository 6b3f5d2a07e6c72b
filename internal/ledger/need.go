package ledger

import (
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// Need is how much an original batch is still needed. A higher one outweighs a lower.
type Need uint8

// The needs.
const (
	// Spent: segments say all that the batch does, and hold the batch itself if it is evidence.
	Spent Need = iota
	// Evidence: a gap or an alarm rests on the batch, so a segment must take it whole.
	Evidence
	// Unsealed: the batch says something that no segment does.
	Unsealed
)

// An honest batch has at most usualDecodes intervals decoded, and an interval is decoded for fewer than
// usualChecks batches. Beyond either the interval is spread. One check of a batch stops at mostDecodes.
const usualDecodes, usualChecks, mostDecodes = 4, 48, 32

// DeletionCheck is the state of one pass over a log, which compares its batches with the
// segments before they are deleted.
type DeletionCheck struct {
	// A batch with a report from period Due or later is Unsealed, whatever it says, unless
	// that is after Ceiling too. Such a report cannot be honest, and is ignored.
	Due, Ceiling roster.Period
	// Ahead is the latest period of a report that has been ignored, or 0.
	Ahead roster.Period
	// Alarmed reports whether an alarm rests on the reports of some time.
	Alarmed func(roster.Time) bool
	// Relied collects the intervals whose segments stand in for a batch.
	Relied map[segment.Interval]bool
	// Decoded is how many intervals the last batch has had decoded. Unfinished says that it
	// needs more, and is Unsealed only for that. The next check of it gets further.
	Decoded    int
	Unfinished bool

	// kept is the batches in one interval's segments of evidence.
	kept         map[signedlog.Hash]bool
	keptInterval segment.Interval
}

// ignores reports whether a period is too far ahead to keep a batch, and notes it if so.
func (on *DeletionCheck) ignores(p roster.Period) bool {
	if p <= on.Ceiling || p < on.Due {
		return false
	}
	on.Ahead = max(on.Ahead, p)
	return true
}

// NeedOf compares a batch with the segments as they decode from the disk. If the batch is
// Evidence, it also returns the interval whose segment should keep it. It must not overlap a call
// that changes the ledger.
func (l *Ledger) NeedOf(b *signedlog.Batch, on *DeletionCheck) (Need, segment.Interval) {
	// Checking tags can only take claims away, so most batches need none checked.
	on.Decoded, on.Unfinished = 0, false
	need, newest := l.needOfReports(l.unchecked(b), l.hearingOf(b), on, usualDecodes)
	if need != Spent {
		on.Unfinished = false
		need, newest = l.needOfReports(l.genuine(b), l.hearingOf(b), on, mostDecodes)
	}
	if need != Evidence {
		return need, segment.Interval{}
	}
	interval := l.history.intervalAt(b.Log.Subregion, newest)
	if on.kept == nil || on.keptInterval != interval {
		on.kept, on.keptInterval = l.history.keptIn(interval), interval
	}
	if on.kept[b.Head.Hash] {
		on.Relied[interval], need = true, Spent
	}
	return need, interval
}

// needOfReports returns the highest need of any claim in the reports, and the newest period
// that they mention. It decodes no more intervals once the batch has had so many.
func (l *Ledger) needOfReports(all []Verified, near roster.Span, on *DeletionCheck, decodes int) (need Need, newest roster.Period) {
	// judge assesses what the report of one slot says of that or another.
	judge := func(c report.Claim, in roster.Slot, says func(*page, slotKey) Need) {
		switch {
		case c.Period < l.floor || on.ignores(c.Period) || !c.Possible(l.plan):
			return
		case c.Period >= on.Due:
			need = Unsealed
			return
		}
		newest = max(newest, c.Period)
		if !l.paged.Contains(c.Subregion) || l.leavesOut(c, in, near) {
			need = max(need, Evidence) // this process cannot tell, or the ledger has not taken it
			return
		}
		p, at := l.pageToCheck(c, on, decodes), slotKeyOf(l.plan, c.Sensor)
		if p == nil {
			need = Unsealed
			return
		}
		need = max(need, says(p, at))
		if first, end := p.notesAt(at); first < end || slices.Contains(p.Conflicts, c.Sensor) {
			need = max(need, Evidence)
		}
	}
	witnessed := func(c report.Claim, in roster.Slot) {
		judge(c, in, func(p *page, at slotKey) Need {
			return needUnless(p.hasNote(l.plan, &note{Key: at, Band: c.Band, Witnesses: []roster.SensorID{in.Sensor}}))
		})
	}
	for _, t := range all {
		if t.HasReading {
			judge(t.Claim(l.plan), t.Slot, func(p *page, at slotKey) Need {
				return needUnless(p.Rows[l.plan.Kind(t.Sensor)].has(rowOf(at, t.X, t.Value)))
			})
		}
		for _, c := range t.Earlier {
			witnessed(c, t.Slot)
		}
		for _, c := range t.Witnessed {
			witnessed(c, t.Slot)
		}
		switch {
		case t.Period < l.floor || on.ignores(t.Period):
		case t.Period >= on.Due:
			need = Unsealed
		case on.Alarmed(l.plan.TimeOf(t.Slot)):
			need, newest = max(need, Evidence), max(newest, t.Period)
		}
	}
	return need, newest
}

// pageToCheck returns what the segments say of a claim's period. It returns nil if there are none, or they must wait.
func (l *Ledger) pageToCheck(c report.Claim, on *DeletionCheck, decodes int) *page {
	h, interval := l.history, l.history.intervalAt(c.Subregion, c.Period)
	if h.costly(interval) {
		if on.Decoded >= decodes {
			on.Unfinished = true
			return nil
		}
		on.Decoded++
		if h.spreads.checks[interval]++; on.Decoded > usualDecodes || h.spreads.checks[interval] >= usualChecks {
			h.spread(h.sealed(interval))
		}
	}
	p := h.onePage(c.Subregion, c.Period)
	if p != nil {
		on.Relied[interval] = true
	}
	return p
}

func needUnless(sealed bool) Need {
	if sealed {
		return Spent
	}
	return Unsealed
}
