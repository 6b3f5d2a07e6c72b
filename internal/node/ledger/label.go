package ledger

import (
	"fmt"
	"strconv"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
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
func (t *partBuilder) doubt(first, last roster.Time) *alarm.Doubt {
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
// code calls a part complete.
func (t *partBuilder) label() (api.Label, string) {
	doubt := t.doubt(t.From+1, t.To)
	reason := availability.Of(t.ledger.plan, t.part.Subregion, t.Facts, availability.Window{From: t.From, To: t.To, Watermark: t.Watermark})
	switch {
	case reason != availability.Available:
		return api.Unavailable, t.Facts.Explain(reason, t.part.Subregion)
	case t.withheld > 0:
		return api.Suspect, fmt.Sprintf("storage %d withheld %s that it had signed for", t.part.Subregion, appendCount(nil, t.withheld, "reading"))
	case t.equivocator != nil:
		return api.Suspect, fmt.Sprintf("sensor %d gave two versions of one reading", *t.equivocator)
	case doubt != nil:
		return api.Suspect, doubt.Reason
	case t.gaps > 0 || t.part.Silent > 0:
		return api.GapsExplained, t.gapsInWords()
	case t.Facts.LostIn(t.From, t.To):
		return api.Unavailable, t.Facts.Explain(availability.AfterBackup, t.part.Subregion)
	}
	return api.Complete, ""
}

func (t *partBuilder) gapsInWords() string {
	const never, nothing = " that may be in range never arrived", "nothing is known of "
	text := make([]byte, 0, 128)
	if t.gaps > 0 {
		text = append(appendCount(text, t.gaps, "witnessed reading"), never...)
	}
	if t.gaps > 0 && t.part.Silent > 0 {
		text = append(text, ", and "...)
	}
	if t.part.Silent > 0 {
		text = appendCount(append(text, nothing...), t.part.Silent, "slot")
	}
	return string(text)
}

func appendCount(text []byte, n int, thing string) []byte {
	if text = append(append(strconv.AppendInt(text, int64(n), 10), ' '), thing...); n == 1 {
		return text
	}
	return append(text, 's')
}
