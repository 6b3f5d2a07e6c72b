// Package availability decides whether one subregion's part of an answer can
// be vouched for. Others gather the facts; only Of draws the conclusion.
package availability

import (
	"slices"
	"strconv"
	"strings"

	"example.com/levee/internal/proto/roster"
)

// Facts are what the control center found out about a subregion for one query.
// The zero Facts are not available. Proofs store them.
type Facts struct {
	// Storage is the condition of the subregion's nodes, from replies to probes
	// that were sent after the query arrived.
	Storage Reason
	// Withholding is set if the primary stands accused, and has not handed over all that it says it has logged.
	Withholding bool `cbor:",omitempty"`
	// InStep is set if the clock that set the window and the watermark agrees with the others.
	InStep bool
	// Expired is the time before which readings may have been deleted.
	Expired roster.Time
	// Audited is the time up to which the primary has signed for its rows.
	Audited roster.Time
	// The sealed history of the times from UnreadFrom up to UnreadUntil has not all been read.
	UnreadFrom, UnreadUntil roster.Time
	// Unlisted says that no sensor is called silent up to then. The proofs of earlier releases lack it.
	Unlisted bool `cbor:",omitempty"`
	// Skipped, unless it is 0, is the time before which a standby has yet to read the logs. No proof reaches before it.
	Skipped roster.Time `cbor:"-"`
	// Undecided, unless it is 0, is the time from which sensors that the plan lacks may turn out to owe slots here.
	Undecided roster.Time `cbor:",omitzero"`
	// Keyless, unless it is 0, is the time up to which the sensors of an added subregion had no keys. It begins only then.
	Keyless roster.Time `cbor:",omitzero"`
	// Lost has the times in which a lost network may have had sensors here that its backup knows nothing of.
	Lost []Span `cbor:",omitempty"`
}

// Span is the times From <= t < Until.
type Span struct{ From, Until roster.Time }

// Sound returns the facts of a subregion against which nothing stands.
func Sound() Facts {
	return Facts{Storage: Available, InStep: true, Audited: roster.Never}
}

// UnreadIn reports whether sealed history of the times from < t <= to is still to be read.
func (f Facts) UnreadIn(from, to roster.Time) bool { return from < f.UnreadUntil && f.UnreadFrom <= to }

// HasSkipped reports whether a reading of that time may be in a batch that was skipped, though a later one witnesses it.
// It is then not called missing. No window that has that time is available.
func (f Facts) HasSkipped(taken roster.Time) bool {
	return taken < f.Skipped && f.UnreadIn(taken-1, taken)
}

// MayLack reports whether the subregion's storage may hold a reading of that time which has not been read.
func (f Facts) MayLack(taken roster.Time) bool {
	return f.Storage.State() == Down || f.Storage.State() == CatchingUp || f.UnreadIn(taken-1, taken)
}

// LostIn reports whether such sensors may have taken readings in from < t <= to. Only a part with no gap need say so.
func (f Facts) LostIn(from, to roster.Time) bool {
	return slices.ContainsFunc(f.Lost, func(s Span) bool { return from < s.Until && s.From <= to })
}

// Window is the times From < t <= To, accounted for up to Watermark.
type Window struct{ From, To, Watermark roster.Time }

// Of returns Available if subregion s can be vouched for, or else the first reason against it.
func Of(plan *roster.Plan, s int, f Facts, w Window) Reason {
	start := max(plan.StartOf(s), f.Keyless)
	switch {
	case w.To < start && start > plan.Start:
		return BeforeAdded
	case f.Storage == LogUnread && f.Withholding:
		return LogWithheld
	case f.Storage != Available:
		return f.Storage
	case !f.InStep:
		return ClockWrong
	case w.To < plan.Start:
		return BeforeStart
	case max(w.From, plan.StartOf(s)) < f.Expired: // a reading that would refute Keyless may be among those deleted
		return Expired
	case f.Audited < w.Watermark:
		return AuditBehind
	case f.UnreadIn(w.From, w.To):
		return HistoryUnread
	case max(w.From, start-1) >= w.Watermark:
		return NoSlot
	case min(w.To, w.Watermark) >= plan.PeriodStart(roster.MaxPeriods):
		return AfterEnd
	case f.Undecided != 0 && w.To >= f.Undecided:
		return GrowthUndecided
	}
	return Available
}

// Explain puts a reason into words for users. It is empty for Available.
func (f Facts) Explain(r Reason, subregion int) string {
	sentence := strings.Replace(reasons[r].sentence, "{n}", strconv.Itoa(subregion), 1)
	if r == Expired {
		sentence = strings.Replace(sentence, "{expired}", f.Expired.String(), 1)
	}
	return sentence
}

// SaidBy reports whether a sentence is what Explain makes of a reason.
func (r Reason) SaidBy(sentence string, subregion int) bool {
	if before, _, dated := strings.Cut(reasons[r].sentence, "{expired}"); dated {
		return strings.HasPrefix(sentence, before)
	}
	return sentence == Facts{}.Explain(r, subregion)
}
