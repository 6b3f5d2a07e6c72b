package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A setting is a retention, and when some control process may have gone by it.
type setting struct {
	interval
	retention time.Duration
}

// learnGrowth takes the added subregions from a reply to /v1/settings.
func (w *world) learnGrowth(body []byte) {
	var settings struct {
		Growth []struct {
			From       time.Time
			Subregions []int
		}
	}
	_ = json.Unmarshal(body, &settings) // a request that failed tells nothing
	for _, g := range settings.Growth {
		for _, s := range g.Subregions {
			if s == len(w.Sensors) {
				w.Sensors, w.added[s] = append(w.Sensors, 0), g.From
			}
		}
	}
}

// amend notes a command that changes the plan. One that failed may have changed it too.
func (w *world) amend(e entry) {
	w.amended = append(w.amended, interval{e.Sent, e.Got})
	for _, word := range e.Command {
		if text, is := strings.CutPrefix(word, "retention="); is {
			retention, _ := time.ParseDuration(text) // drills give minutes or hours
			if e.Failure == "" {
				w.settings[len(w.settings)-1].to = e.Got
			}
			w.settings = append(w.settings, setting{interval{e.Sent, never}, retention})
		}
	}
}

// expiredAt returns the time before which readings may be gone at a moment. A longer retention brings nothing back.
func (w *world) expiredAt(now time.Time) (before time.Time) {
	for _, s := range w.settings {
		until := slices.MinFunc([]time.Time{now, s.to}, time.Time.Compare)
		if edge := until.Add(w.slack() - s.retention); !now.Before(s.from) && edge.After(before) {
			before = edge
		}
	}
	return before
}

// mayOmit reports whether an answer may leave out an added subregion: it had not begun by the window's
// end or the query, or has yet to take a reading while the answer vouches for nothing. A query that names it gets no such leave.
func (t *trial) mayOmit(subregion int) bool {
	first, taken := t.firstTaken[subregion]
	began, vouches := t.added[subregion], slices.ContainsFunc(t.Subregions, func(p part) bool { return p.Label != unavailable })
	ahead := func(at time.Time) bool { return at.After(t.To) || at.After(t.during.from) }
	return !began.IsZero() && t.subregions == unbounded && (!taken || ahead(first)) && (ahead(began.Add(t.slack())) || !vouches)
}

// judgeAdded keeps the time before a subregion began from passing for one in which nothing was expected.
func (t *trial) judgeAdded(p part) {
	began, added := t.added[p.Subregion]
	switch {
	case !added:
	case t.To.Before(began) && !t.series:
		t.hold(notBeforeAdded, p.Label == unavailable, p)
	case t.series:
		t.hold(notBeforeAdded, !slices.ContainsFunc(p.Steps, func(s seriesStep) bool { return s.To.Before(began) && s.Label != unavailable }), p)
	case t.From.Before(began) && p.Label != unavailable && t.source.Stream == 0:
		t.hold(notBeforeAdded, p.Started.Equal(began), p)
	}
}

// judgePast holds each part of a fixed window that was complete against the same query after a change of the plan.
// An excuse can become void, so a part that had one is left out.
func (v *verdict) judgePast(w *world, replies []reply) {
	type question struct {
		path      string
		subregion int
	}
	first := map[question]*reply{}
	for i := range replies {
		r := &replies[i]
		if r.series || r.last != 0 || r.Watermark.Before(r.To) {
			continue
		}
		for _, p := range r.Subregions {
			key := question{r.source.Path, p.Subregion}
			switch old := first[key]; {
			case old == nil && p.Label == complete && p.Retired == 0:
				first[key] = r
			case old == nil || p.Label == unavailable || w.unsavedAt(old.during.to, r.during):
			case slices.ContainsFunc(w.amended, func(a interval) bool { return old.during.to.Before(a.to) && a.from.Before(r.during.from) }):
				v.hold(pastStays, p.Label == complete && maps.Equal(old.rowsOf(p.Subregion), r.rowsOf(p.Subregion)), &r.source,
					fmt.Sprintf("%+v, which was complete at %s", p, old.during.to.UTC().Format(milliseconds)))
			}
		}
	}
}

func (a *answer) rowsOf(subregion int) map[slot]float64 {
	rows := map[slot]float64{}
	for _, r := range a.Readings {
		if r.Subregion == subregion {
			rows[r.slot()] = r.Value
		}
	}
	return rows
}
