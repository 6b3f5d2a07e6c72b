package check

import (
	"fmt"
	"math"
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

// labels is the documented order, best first.
var labels = []api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable}

// asked is an exchange in the checker's terms.
type asked struct {
	query  *loadgen.Query
	answer *api.Answer
	kind   roster.Kind
	// The query wants values from least to most inclusive.
	least, most float64
	// flight surely holds the moment at which the answer was made.
	flight   interval
	received api.Time
	// label is set if the answer is what a stream adds up to.
	label *api.Labeling
	// server is the control process that took the query, if that is known.
	server *int
	// gatewaySite is where the gateway stands that took it instead, if that is known.
	gatewaySite *int
}

func (a *asked) wants(value float64) bool { return a.least <= value && value <= a.most }

func (a *asked) inWindow(t api.Time) bool { return a.answer.From < t && t <= a.answer.To }

func (a *asked) String() string {
	return fmt.Sprintf("%s query for %s in [%.1f, %.1f] from %v to %v, watermark %v",
		a.query.Class, a.query.Kind, a.least, a.most, a.answer.From, a.answer.To, a.answer.Watermark)
}

func bounds(q *loadgen.Query) (least, most float64) {
	least, most = math.Inf(-1), math.Inf(1)
	if q.Min != nil {
		least = *q.Min
	}
	if q.Above != nil {
		least = max(least, math.Nextafter(*q.Above, math.Inf(1)))
	}
	if q.Max != nil {
		most = *q.Max
	}
	if q.Below != nil {
		most = min(most, math.Nextafter(*q.Below, math.Inf(-1)))
	}
	return least, most
}

// parts checks an answer as a whole, and returns the parts that are this Checker's to check.
// The entries are those of the answer, or of the stream whose envelope it is.
func (j *judge) parts(x *loadgen.Exchange, stream *streamSum) (parts []*part) {
	a := j.open(x)
	if a == nil {
		return nil
	}
	left := api.Entries{Gaps: x.Answer.Gaps, Pending: x.Answer.Pending, Readings: x.Answer.Readings}
	entriesOf := func(subregion int) api.Entries { return takeEntries(&left, subregion) }
	if stream != nil {
		left, entriesOf = stream.stray(), stream.of
	}
	for i := range x.Answer.Subregions {
		subregion := x.Answer.Subregions[i].Subregion
		entries := entriesOf(subregion)
		// A far part matters here only if it has an entry of a covered sensor. A stream's were checked for that as they came.
		if j.history.isFar(subregion) && (stream != nil || entries.Len() == 0) {
			continue
		}
		p := &part{asked: a, Part: &x.Answer.Subregions[i], index: i}
		p.rows, p.gaps, p.pending = entries.Readings, entries.Gaps, entries.Pending
		p.own = j.history.scope.Contains(p.Subregion)
		p.healthy = j.history.healthy(p.Subregion, interval{a.answer.From, a.answer.To}) && j.history.healthy(p.Subregion, a.flight)
		p.healthy = p.healthy && p.Subregion < j.history.existing(min(a.answer.To, a.answer.Watermark)-j.history.period)
		// A Checker that covers some sensors follows them out of its scope.
		if p.own || j.history.options.Covers != nil {
			parts = append(parts, p)
		}
	}
	if len(left.Readings) > 0 {
		j.breach(rowsBelong, a.received, "row %+v is out of order or in no subregion of the %v", left.Readings[0], a)
	}
	if len(left.Gaps)+len(left.Pending) > 0 {
		j.breach(gapsBelong, a.received, "%d gaps and %d pending entries are out of order or in no subregion of the %v", len(left.Gaps), len(left.Pending), a)
	}
	return parts
}

// open returns the exchange in the checker's terms, or nil if its parts cannot be checked.
func (j *judge) open(x *loadgen.Exchange) *asked {
	a := &asked{
		query: &x.Query, answer: x.Answer, received: x.Received.Stamp(), label: x.Label, server: x.Server, gatewaySite: x.GatewaySite,
		flight: interval{x.Sent.Stamp() - j.history.skew, x.Received.Stamp() + j.history.skew},
	}
	var err error
	a.kind, err = roster.ParseKind(x.Query.Kind)
	if err != nil {
		j.breach(answersTheQuery, a.received, "an answer to a query with %v", err)
		return nil
	}
	a.least, a.most = bounds(&x.Query)
	if !j.envelope(a) {
		return nil
	}
	if h := x.Headers; h != nil && (h.Label != string(x.Answer.Label) || h.Watermark != x.Answer.Watermark.String() ||
		h.Status == http.StatusServiceUnavailable && x.Answer.Label != api.Unavailable) {
		j.breach(oneLabel, a.received, "the headers say %+v, but the body is %s: %v", *h, x.Answer.Label, a)
	}
	own := j.history.owns(&x.Query)
	j.verdict.Answers += count(own && x.Label == nil)
	j.verdict.StreamLabels += count(own && x.Label != nil)
	return a
}

// take cuts the leading items that belong off a list, and returns them.
func take[T any](list *[]T, belongs func(*T) bool) []T {
	n := 0
	for n < len(*list) && belongs(&(*list)[n]) {
		n++
	}
	taken := (*list)[:n]
	*list = (*list)[n:]
	return taken
}

// envelope checks all but the parts, and reports whether those can be checked.
func (j *judge) envelope(a *asked) bool {
	answer, q := a.answer, a.query
	now := j.history.controlClock(a)
	if answer.Watermark <= 0 || answer.Watermark > now.to {
		j.breach(watermarkIsSound, a.received, "the watermark is missing or in the future: %v", a)
	}
	j.keepsUp(a, now)
	window := answer.From == q.From && answer.To == q.To
	if q.Last != 0 {
		window = answer.To-answer.From == millis(q.Last) && now.overlaps(interval{answer.To, answer.To})
	}
	if a.label != nil { // its window may reach on to an entry that came meanwhile
		window = a.label.Asked-answer.From == millis(q.Last) && a.label.Asked <= answer.To && answer.To <= now.to
	}
	if !window {
		j.breach(answersTheQuery, a.received, "sent at %v for the last %v, or %v to %v: %v", a.flight.from, q.Last, q.From, q.To, a)
	}

	want := []int(q.Subregions)
	if len(want) == 0 {
		want = api.Span(0, j.history.existing(min(answer.To, now.to))-1)
		for last := len(want) - 1; last >= len(answer.Subregions) && !a.filtered() && j.mayLeaveOut(a, last, now); last-- {
			want = want[:last]
		}
	}
	if a.filtered() {
		want = j.leftOut(a, want)
	}
	if len(answer.Subregions) != len(want) || len(want) == 0 {
		j.breach(answersTheQuery, a.received, "%d parts for %d subregions: %v", len(answer.Subregions), len(want), a)
		return false
	}
	worst := 0
	for i := range answer.Subregions {
		p, s := &answer.Subregions[i], want[i]
		if p.Subregion != s || s < 0 || s >= len(j.history.subregions) {
			j.breach(answersTheQuery, a.received, "a part for subregion %d in place of %d: %v", p.Subregion, s, a)
			return false
		}
		rank := slices.Index(labels, p.Label)
		if rank < 0 {
			j.breach(oneLabel, a.received, "subregion %d is %q: %v", s, p.Label, a)
			return false
		}
		worst = max(worst, rank)
	}
	if answer.Label != labels[worst] {
		j.breach(oneLabel, a.received, "labelled %q, but its worst part is %s: %v", answer.Label, labels[worst], a)
	}
	return true
}

// mayLeaveOut reports whether an answer about the whole levee needs no part for an added subregion: that began
// only while the query was under way, or it has yet to take a reading, and the answer vouches for nothing or nobody took the growth.
func (j *judge) mayLeaveOut(a *asked, s int, now interval) bool {
	h := j.history
	return s >= h.existing(0) && !h.measuredBy(s, a.flight.from) && (s >= h.existing(min(a.answer.To, now.from)) || !a.vouches() || h.subregions[s].untaken)
}

func (a *asked) vouches() bool {
	return slices.ContainsFunc(a.answer.Subregions, func(p api.Part) bool { return p.Label != api.Unavailable })
}
