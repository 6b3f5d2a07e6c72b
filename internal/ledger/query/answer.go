package query

import (
	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/platform/piecewise"
	"example.com/levee/internal/proto/roster"
)

// EmptyAnswer returns the answer to q before any part is appended.
func (q *Query) EmptyAnswer() *api.Answer { return q.EmptyAnswerIn(new(api.Answer)) }

// EmptyAnswerIn is EmptyAnswer in the memory of an answer that is done with.
func (q *Query) EmptyAnswerIn(a *api.Answer) *api.Answer {
	*a = api.Answer{
		Label: api.Complete, Watermark: q.Watermark.Stamp(), From: q.From.Stamp(), To: q.To.Stamp(), Started: q.Started.Stamp(),
		Subregions: emptied(a.Subregions), Gaps: emptied(a.Gaps), Pending: emptied(a.Pending), Readings: emptied(a.Readings), Counted: a.Counted[:0],
		Sheets: a.Sheets[:0],
	}
	return a
}

// emptied is never nil, which JSON would write as null.
func emptied[T any](s []T) []T {
	if s == nil {
		return []T{}
	}
	return s[:0]
}

// StartedAfter returns when a subregion began, if it was added to the network after from, or else 0.
func StartedAfter(plan *roster.Plan, subregion int, from roster.Time) api.Time {
	if start := plan.StartOf(subregion); start > max(from, plan.Start) {
		return start.Stamp()
	}
	return 0
}

// Append adds the parts of some later subregions to an answer.
func Append(whole, more *api.Answer) {
	whole.Label = whole.Label.Worse(more.Label)
	whole.Subregions = append(whole.Subregions, more.Subregions...)
	whole.Gaps = piecewise.Append(excerpt.GrowGaps(whole.Gaps, len(more.Gaps)), more.Gaps)
	whole.Pending = append(whole.Pending, more.Pending...)
	whole.Readings = piecewise.Append(whole.Readings, more.Readings)
	whole.Counted = piecewise.Append(whole.Counted, more.Counted)
	whole.Tallies = append(whole.Tallies, more.Tallies...)
	whole.Latest = append(whole.Latest, more.Latest...)
	whole.Sheets = append(whole.Sheets, more.Sheets...)
	whole.GapSheets = append(whole.GapSheets, more.GapSheets...)
	appendUnlisted(&whole.Unlisted, &more.Unlisted)
}

// Hasty reports whether an answer has a gap that is not yet overdue, and so must be asked for again at the earliest watermark.
// One replica of a shard may have offered the watermark and another made the parts, without the log next door in which a sensor has turned up.
func Hasty(a *api.Answer, overdue roster.Time) bool {
	return newestGap(a) > max(0, overdue.Stamp())
}
