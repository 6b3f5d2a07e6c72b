package query

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

func TestKnownIssueAReadingThatComesAsAReaderRejoinsIsNotSent(t *testing.T) {
	gap := api.Gap{Sensor: 1, From: 1100, To: 1100}
	answer := func(from api.Time, gaps ...api.Gap) *api.Answer {
		a := &api.Answer{Subregions: []api.Part{{Label: api.GapsExplained, Expected: 5}}, Gaps: gaps}
		a.From, a.To, a.Watermark = from, from+60000, from+55000
		return a
	}
	var reader api.Unfilled
	reader.Note(gap)
	var f Feed
	f.Confirm(f.Begin(), answer(500, gap))

	// The reader waits for this round, and gets nothing that is posted meanwhile.
	round := f.Begin()
	f.HearLate(Late{Entries: api.Entries{Readings: []api.Reading{{Sensor: 1, Time: 1100, Value: 90}}}})
	_, opening := f.Confirm(round, answer(1000, gap))
	f.Joined()
	told := len(f.Standing().Readings) > 0 || opening.Missed.Join(reader.Take(0, opening.From)) != nil

	change, label := f.Confirm(f.Begin(), answer(1500))
	found := ""
	if !told && label.Missed == nil && len(change.Readings) == 0 && change.Late == nil {
		found = "the gap has left the window, and its reading was neither sent nor missed"
	}
	known.Issue(t, found)
}
