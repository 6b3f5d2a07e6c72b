package control

import (
	"cmp"
	"slices"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// tellings is what a proof's batches say of the periods first to last. A captured node can log junk
// and replays that name any period, so a batch goes in only for something genuine that the proof lacks.
type tellings struct {
	verify      func(*signedlog.Batch) []ledger.Verified
	first, last roster.Period
	seen        map[telling]bool
	// only picks the slots that count, unless it is nil.
	only func(roster.Slot) bool
}

// telling is a reading, or a band with the sensor that told of it.
type telling struct {
	reading report.Header
	band    report.Claim
	by      roster.SensorID
	// ignoredIn is set for a revoked sensor's report.
	ignoredIn signedlog.Log
}

// adds notes what a batch says, and reports whether any of it is new.
func (ts *tellings) adds(b *signedlog.Batch) (news bool) {
	note := func(slot roster.Slot, t telling) {
		if ts.first <= slot.Period && slot.Period <= ts.last && !ts.seen[t] && (ts.only == nil || ts.only(slot)) {
			ts.seen[t], news = true, true
		}
	}
	for _, r := range ts.verify(b) {
		h := r.Header
		switch h.Attempt = 0; {
		case h.HasReading:
			note(h.Slot, telling{reading: h})
		case r.Revoked: // a verifier sees for itself what a revocation rules out of each log
			note(h.Slot, telling{reading: h, ignoredIn: b.Log})
		}
		for _, c := range slices.Concat(r.Earlier, r.Witnessed) {
			note(c.Slot, telling{band: c, by: r.Sensor})
		}
	}
	return news
}

// nearestFirst orders logs by their distance from a span, so that a reading is taken from its own before a replay of it.
func nearestFirst(logs []int, span roster.Span) []int {
	away := func(s int) int { return max(0, span.First-s, s-span.Last) }
	return slices.SortedStableFunc(slices.Values(logs), func(a, b int) int { return cmp.Compare(away(a), away(b)) })
}
