package ledger

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

const (
	reasonWithheld   = "the primary signed for this reading and then left it out of a signed answer"
	reasonLost       = "primary and backup both signed that it never reached them"
	reasonUnanswered = "challenge unanswered: primary and backup have not both signed that it never reached them"
	reasonOutdated   = "primary and backup once signed that it had not reached them, but not all that they hold has been read since"
	reasonSuspicion  = "lost on a path under suspicion"
	reasonRevoked    = "its sensor was revoked before it was logged"
)

// doubt returns a misbehaviour alarm's Doubt that covers any time from first to last, or nil.
func (t *partBuilder) doubt(first, last roster.Time) *availability.Doubt {
	for i := range t.Doubts {
		if d := &t.Doubts[i]; d.Since <= last && first <= d.Until {
			return d
		}
	}
	return nil
}

// cause says why a witnessed reading is a gap. It is lost in transit only if storage has
// signed a denial and no alarm covers its time. A denial is of its moment, so all that has been stored since must have been read.
func (t *partBuilder) cause(n *note, taken roster.Time) (api.Cause, string) {
	switch {
	case !n.missing():
		return api.Withheld, reasonWithheld
	case t.ledger.Revoked(n.Key.sensor()): // a reply that has its ignored row passes for a denial
		return api.Undetermined, reasonRevoked
	case t.doubt(taken, taken) != nil:
		return api.Undetermined, reasonSuspicion
	case n.Denial == nil:
		return api.Undetermined, reasonUnanswered
	case t.Facts.MayLack(taken):
		return api.Undetermined, reasonOutdated
	}
	return api.LostInTransit, reasonLost
}

// label returns the part's label and the reason for it, trying the worst label first. No other
// code calls a part complete, but for query.Conclude if the last gaps of one turn out to be readings of another.
func (t *partBuilder) label() (api.Label, string) {
	doubt := t.doubt(t.From+1, t.To)
	reason := availability.Of(t.ledger.plan, t.part.Subregion, t.Facts, availability.Window{From: t.From, To: t.To, Watermark: t.Watermark})
	lost := ""
	if t.Facts.LostIn(t.From, t.To) {
		lost = t.Facts.Explain(availability.AfterBackup, t.part.Subregion)
	}
	switch {
	case reason != availability.Available:
		return api.Unavailable, t.Facts.Explain(reason, t.part.Subregion)
	case t.withheld > 0:
		return api.Suspect, fmt.Sprintf("storage %d withheld %s that it had signed for", t.part.Subregion, query.AppendCount(nil, t.withheld, "reading"))
	case t.equivocator != nil:
		return api.Suspect, fmt.Sprintf("sensor %d gave two versions of one reading", *t.equivocator)
	case doubt != nil:
		return api.Suspect, doubt.Reason
	case t.gaps > 0 || t.part.Silent > 0:
		return api.GapsExplained, query.GapsInWords(t.gaps, t.part.Silent, lost)
	case lost != "":
		return api.Unavailable, lost
	}
	return api.Complete, ""
}
