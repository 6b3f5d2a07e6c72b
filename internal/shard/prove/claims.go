package prove

import (
	"cmp"
	"slices"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// provenClaims is what a proof's batches say of some periods. A captured node can log junk and replays that name any
// period, so a batch goes in only for something genuine that the proof lacks.
//
// Nearly every batch has the first report of some slot, and one that is genuine is enough. So the tags of the others are
// checked only once another batch has a report of the same slot. A batch is left out only when all that it says has
// been found in those that were taken, each as it counts in its own log.
type provenClaims struct {
	// only picks the slots that count, unless it is nil.
	only func(roster.Slot) bool

	plan        *roster.Plan
	verifier    verifier
	first, last roster.Period
	// slots has those of the reports so far, by the first of some sensors. A key for each took a sixth of a proof's time.
	slots map[roster.Slot]*[slotsTogether]slotState
	putBy []chained
	seen  map[claim]bool
	// latest is why the last batch was taken.
	latest cause
}

const slotsTogether = 16

// slotState is met once a report has named the slot. Those of taken batches that are not yet
// in seen are chained in putBy, from the place unread back to place 0.
type slotState struct {
	unread int32
	met    bool
}

func (cs *provenClaims) stateOf(slot roster.Slot) *slotState {
	place := slot.Sensor % slotsTogether
	slot.Sensor -= place
	some := cs.slots[slot]
	if some == nil {
		some = new([slotsTogether]slotState)
		cs.slots[slot] = some
	}
	return &some[place]
}

// verifier is a ledger's checks of tags.
type verifier interface {
	Verify(*signedlog.Batch) []ledger.Verified
	TakesReading(b *signedlog.Batch, entry []byte) bool
}

// claim is a reading, or a band with the sensor that told of it.
type claim struct {
	reading report.Header
	band    report.Claim
	by      roster.SensorID
	// ignoredIn is set for a revoked sensor's report.
	ignoredIn signedlog.Log
}

func (c claim) cause() cause {
	if c.reading == (report.Header{}) {
		return cause{by: c.by, period: c.band.Period}
	}
	return cause{by: c.reading.Sensor, period: c.reading.Period, version: c.reading.HasReading}
}

// entry is one report of a batch.
type entry struct {
	batch *signedlog.Batch
	index int
}

// chained has the place in putBy of the slot's report before it.
type chained struct {
	entry
	earlier int32
}

// newProvenClaims begins with no batch.
func newProvenClaims(plan *roster.Plan, v verifier, first, last roster.Period) *provenClaims {
	return &provenClaims{plan: plan, verifier: v, first: first, last: last, slots: map[roster.Slot]*[slotsTogether]slotState{}, putBy: make([]chained, 1), seen: map[claim]bool{}}
}

// adds reports whether the proof must take a batch.
func (cs *provenClaims) adds(b *signedlog.Batch) (taken bool) {
	for i, encoded := range b.Entries {
		h, err := report.ParseHeader(cs.plan, encoded)
		if err != nil {
			continue
		}
		e, slot := entry{b, i}, cs.stateOf(h.Slot)
		if slot.met && !taken {
			for ; slot.unread != 0; slot.unread = cs.putBy[slot.unread].earlier {
				cs.note(cs.putBy[slot.unread].entry)
			}
			taken = cs.note(e)
		} else if taken = taken || cs.anyIn(e, &h); taken {
			cs.putBy = append(cs.putBy, chained{e, slot.unread})
			*slot = slotState{int32(len(cs.putBy) - 1), true}
		}
	}
	return taken
}

// note adds a report's claims to those seen, and reports whether any is new.
func (cs *provenClaims) note(e entry) (news bool) {
	for _, c := range cs.in(e) {
		if !cs.seen[c] {
			cs.seen[c], cs.latest, news = true, c.cause(), true
		}
	}
	return news
}

// wants is adds, with the cause.
func (cs *provenClaims) wants(b *signedlog.Batch) (cause, bool) {
	wanted := cs.adds(b)
	return cs.latest, wanted
}

func (cs *provenClaims) counts(slot roster.Slot) bool {
	return cs.first <= slot.Period && slot.Period <= cs.last && (cs.only == nil || cs.only(slot))
}

// anyIn reports whether in would return a claim. The reading is mostly one, and it has one tag where the witness records have ten.
func (cs *provenClaims) anyIn(e entry, h *report.Header) bool {
	if h.HasReading && cs.counts(h.Slot) && cs.verifier.TakesReading(e.batch, e.batch.Entries[e.index]) {
		cs.latest = claim{reading: *h}.cause()
		return true
	}
	claims := cs.in(e)
	if len(claims) > 0 {
		cs.latest = claims[0].cause()
	}
	return len(claims) > 0
}

// in returns a report's genuine claims that count.
func (cs *provenClaims) in(e entry) (claims []claim) {
	add := func(slot roster.Slot, c claim) {
		if cs.counts(slot) {
			claims = append(claims, c)
		}
	}
	alone := *e.batch
	alone.Entries = alone.Entries[e.index : e.index+1]
	for _, r := range cs.verifier.Verify(&alone) {
		claims = make([]claim, 0, 1+len(r.Earlier)+len(r.Witnessed))
		h := r.Header
		switch h.Attempt = 0; {
		case h.HasReading:
			add(h.Slot, claim{reading: h})
		case r.Revoked: // a verifier sees for itself what a revocation rules out of each log
			add(h.Slot, claim{reading: h, ignoredIn: alone.Log})
		}
		for _, c := range slices.Concat(r.Earlier, r.Witnessed) {
			add(c.Slot, claim{band: c, by: r.Sensor})
		}
	}
	return claims
}

// nearestFirst orders logs by their distance from a span, so that a reading is taken from its own before a replay of it.
func nearestFirst(logs []int, span roster.Span) []int {
	away := func(s int) int { return max(0, span.First-s, s-span.Last) }
	return slices.SortedStableFunc(slices.Values(logs), func(a, b int) int { return cmp.Compare(away(a), away(b)) })
}
