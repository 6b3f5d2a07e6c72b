package alarm

import (
	"encoding/base64"
	"errors"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// An acknowledgement covers only the cells that were shown. So a listed alarm names them in its Asks, and an action brings that back.

// Answer returns the event by which an operator acknowledges or clears the episode as it is.
func (e *Episode) Answer(now roster.Time, step Step, a api.Action) *Event {
	ev := &Event{At: max(now, e.Events[len(e.Events)-1].At), Step: step, Finding: Finding{Kind: e.Kind}, Of: e.Opened, During: e.During, Action: &a,
		OnlyShown: step == Clear, UntilEnd: step == Clear}
	for i := range e.Rows {
		shown := e.Rows[i].Show()
		ev.Shown = append(ev.Shown, Shown{At: shown.Generation, Cause: e.name(e.Rows[i].rowKey), Cells: shown.Steps, Reminded: shown.Reminded})
	}
	return ev
}

// ToAnswer returns as little of the episode as gives the same Answer, and says when it last had news. That does not grow with its age.
func (e *Episode) ToAnswer() Episode {
	brief := e.unopened()
	brief.During, brief.Rows = e.During, e.Rows
	for _, ev := range slices.Backward(e.Events) {
		if ev.IsNews() {
			brief.Events = []*Event{{At: ev.At, Step: Raise}, {At: e.Events[len(e.Events)-1].At, Step: Amend}}
			break
		}
	}
	return brief
}

// IsNews reports whether an event tells of trouble.
func (ev *Event) IsNews() bool { return ev.Step == Raise || ev.Step == Amend && ev.Cells != "" }

// listedRow is a row in an alarm's Asks. Its fields are encoded in order.
type listedRow struct {
	_         struct{} `cbor:",toarray"`
	Subregion int
	Cause     string
	Level     int
	// These are a cell.Shown.
	Generation, Reminded roster.Time
	Steps                cell.Steps
}

// asks returns the Asks of the incident's alarm: the rows that are open or ask, and the newest episode's in any case.
func (in Incident) asks() string {
	var all []listedRow
	for i := range in {
		e := &in[i]
		for j := range e.Rows {
			if r := &e.Rows[j]; r.Open() && e.Open() || r.Asks() || i == len(in)-1 {
				all = append(all, listedRow{Subregion: e.Subregion, Cause: r.Cause, Level: r.Level, Generation: r.Generation, Reminded: r.Reminded, Steps: r.Show().Steps})
			}
		}
	}
	return base64.RawURLEncoding.EncodeToString(codec.Encode(all))
}

// readAsks returns nil if the request names no cells.
func readAsks(text string) (rows []listedRow, _ error) {
	if text == "" {
		return nil, nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && codec.Decode(encoded, &rows) == nil {
		return rows, nil
	}
	// A list from before the upgrade named a subregion and some times for each episode.
	var earlier []struct {
		_         struct{} `cbor:",toarray"`
		Subregion int
		Times     []api.Time
	}
	if err != nil || codec.Decode(encoded, &earlier) != nil {
		return nil, errors.New("its asks are not an alarm's: copy them unchanged")
	}
	return nil, nil
}

// AsShown returns as much of the incident as an operator saw, and whether an answer to that leaves no cell asking, and no open one out.
func (in Incident) AsShown(shown api.Shown) (saw Incident, whole bool, err error) {
	listed, err := readAsks(shown.Asks)
	if err != nil {
		return nil, false, err
	}
	whole = true
	for i := range in {
		e := &in[i]
		seen := e.asListed(listed)
		if listed == nil {
			seen = e.asRaised(shown)
		}
		if len(seen.Rows) == 0 {
			whole = whole && !e.Open() && e.Answered()
			continue
		}
		answered := *e
		answered.detach()
		answered.acknowledgeCells(seen.Answer(0, Acknowledge, api.Action{}))
		saw, whole = append(saw, seen), whole && answered.Answered()
	}
	return saw, whole, nil
}

// asListed returns the episode with only the rows that a list had of it, and those as they were.
// A row is the episode's if that has the event which began its generation. No listed step counts for more than the row has reached.
func (e *Episode) asListed(listed []listedRow) Episode {
	seen := *e
	seen.Rows = nil
	for _, l := range listed {
		r := e.row(rowKey{l.Cause, l.Level})
		if l.Subregion == e.Subregion && r != nil && l.Steps != "" && e.raisedAt(l.Generation) {
			seen.Rows = append(seen.Rows, Row{r.rowKey, cell.Row{Generation: l.Generation, Steps: l.Steps.Within(r.Highest), Reminded: l.Reminded}})
		}
	}
	return seen
}

func (e *Episode) raisedAt(t roster.Time) bool {
	return slices.ContainsFunc(e.Events, func(ev *Event) bool { return ev.At == t && ev.IsNews() })
}

// asRaised is asListed for a request that names no cells. It has seen those that had asked by its Raised, in its Affected.
func (e *Episode) asRaised(shown api.Shown) Episode {
	past := e.unopened()
	for _, ev := range e.Events {
		if ev.At.Stamp() <= shown.Raised {
			past.apply(ev)
		}
	}
	if past.sum.ever.subregion && !slices.Contains(shown.Affected, e.Subregion) {
		past.Rows = nil
	}
	return past
}

// AsFirstTried returns the incident as it was at the first try of a request, which is all that a repeat may cover.
func (in Incident) AsFirstTried(a api.Action) Incident {
	first := roster.Never
	for i := range in {
		for _, ev := range in[i].Events {
			if ev.Action != nil && ev.Step != Withdraw && a.Repeats(*ev.Action) {
				first = min(first, ev.At)
			}
		}
	}
	if first == roster.Never {
		return in
	}
	return AsOf(in, first)
}

// Unsettled leaves out the episodes that are over and acknowledged, but for the newest. An alarm of days has had many.
func (in Incident) Unsettled() (some Incident) {
	for i := range in {
		if in[i].Open() || !in[i].Answered() || i == len(in)-1 {
			some = append(some, in[i])
		}
	}
	return some
}
