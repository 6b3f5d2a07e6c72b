package prove

import (
	"cmp"
	"slices"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// provenClaims is what a proof's batches say of the periods first to last. A captured node can log junk
// and replays that name any period, so a batch goes in only for something genuine that the proof lacks.
type provenClaims struct {
	verify      func(*signedlog.Batch) []ledger.Verified
	first, last roster.Period
	seen        map[provenClaim]bool
	// only picks the slots that count, unless it is nil.
	only func(roster.Slot) bool
}

// provenClaim is a reading, or a band with the sensor that told of it.
type provenClaim struct {
	reading report.Header
	band    report.Claim
	by      roster.SensorID
	// ignoredIn is set for a revoked sensor's report.
	ignoredIn signedlog.Log
}

// adds notes what a batch says, and reports whether any of it is new.
func (pc *provenClaims) adds(b *signedlog.Batch) (news bool) {
	note := func(slot roster.Slot, t provenClaim) {
		if pc.first <= slot.Period && slot.Period <= pc.last && !pc.seen[t] && (pc.only == nil || pc.only(slot)) {
			pc.seen[t], news = true, true
		}
	}
	for _, r := range pc.verify(b) {
		h := r.Header
		switch h.Attempt = 0; {
		case h.HasReading:
			note(h.Slot, provenClaim{reading: h})
		case r.Revoked: // a verifier sees for itself what a revocation rules out of each log
			note(h.Slot, provenClaim{reading: h, ignoredIn: b.Log})
		}
		for _, c := range slices.Concat(r.Earlier, r.Witnessed) {
			note(c.Slot, provenClaim{band: c, by: r.Sensor})
		}
	}
	return news
}

// nearestFirst orders logs by their distance from a span, so that a reading is taken from its own before a replay of it.
func nearestFirst(logs []int, span roster.Span) []int {
	away := func(s int) int { return max(0, span.First-s, s-span.Last) }
	return slices.SortedStableFunc(slices.Values(logs), func(a, b int) int { return cmp.Compare(away(a), away(b)) })
}
