package handover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
)

// A report has two sources of peaks. The series ends at the watermark, and an alarm's
// peak is recorded only every few seconds, so during a flood either can be the higher.
// Every peak on the page is therefore taken from both.

// peaksListed is how many subregions have their highest reading looked up.
const peaksListed = 8

// PeakQueries asks for the highest reading of each of the highest subregions, the highest first.
func PeakQueries(series *api.Series) (queries []api.Query) {
	for _, trend := range series.Subregions {
		q := api.Query{Kind: series.Query.Kind, Subregions: []int{trend.Subregion}}
		for _, step := range trend.Steps {
			if step.Count > 0 && (q.Min == nil || *step.Highest > *q.Min) {
				q.Min, q.From, q.To = step.Highest, step.From, step.To
			}
		}
		if q.Min != nil {
			queries = append(queries, q)
		}
	}
	slices.SortStableFunc(queries, func(a, b api.Query) int { return cmp.Compare(*b.Min, *a.Min) })
	return queries[:min(len(queries), peaksListed)]
}

// Peaks returns the highest pressure of each of the highest subregions, the highest first.
func (s *Shift) Peaks() (peaks []*api.Peak) {
	for _, r := range s.Highest {
		peaks = append(peaks, &api.Peak{Kind: s.Series.Query.Kind, Value: r.Value, Sensor: r.Sensor, Subregion: r.Subregion, Time: r.Time, KM: &r.KM})
	}
	for _, a := range s.Alarms.Alarms {
		if s.charted(a.Peak) && s.covers(a.Peak) {
			peaks = append(peaks, a.Peak)
		}
	}
	slices.SortStableFunc(peaks, func(a, b *api.Peak) int { return cmp.Compare(b.Value, a.Value) })
	listed := map[int]bool{}
	peaks = slices.DeleteFunc(peaks, func(p *api.Peak) bool {
		again := listed[p.Subregion]
		listed[p.Subregion] = true
		return again
	})
	return peaks[:min(len(peaks), peaksListed)]
}

// charted reports whether a peak is of the sort that the series' highest readings are.
func (s *Shift) charted(p *api.Peak) bool { return p != nil && p.Kind == s.Series.Query.Kind && !p.Low }

// covers reports whether a peak lies in the report's window and subregions.
func (s *Shift) covers(p *api.Peak) bool {
	return s.Window.Contains(p.Time) && slices.Contains(s.Subregions, p.Subregion)
}

// endOf returns when an alarm's trouble ended, or nil. A late alarm stays open after that, until it is acknowledged.
func endOf(a *api.Alarm) *api.Time {
	if n := len(a.History); n > 0 && a.History[n-1].Level == "" {
		return &a.History[n-1].At
	}
	return a.Closed
}

// peakOf returns an alarm's own peak, or a higher one that was measured where and while it stood.
func (s *Shift) peakOf(a *api.Alarm) *api.Peak {
	if !s.charted(a.Peak) {
		return a.Peak
	}
	for _, p := range s.Peaks() {
		during := p.Time >= min(a.Opened, a.Peak.Time) && (endOf(a) == nil || p.Time <= *endOf(a))
		if during && slices.Contains(a.Affected, p.Subregion) && p.Value >= a.Peak.Value {
			return p
		}
	}
	return a.Peak
}

// Reason is an alarm's, with the peak that the rest of the report gives it.
func (s *Shift) Reason(a *api.Alarm) string {
	if a.Peak == nil {
		return a.Reason
	}
	p := s.peakOf(a)
	text := fmt.Sprintf("%v at %s", p, s.Clock(p.Time))
	if !s.covers(p) {
		text += ", outside what this report covers"
	}
	return strings.Replace(a.Reason, a.Peak.String(), text, 1)
}

// gravestFirst orders alarms by danger, then whether it still stands, then level, then peak.
func (s *Shift) gravestFirst(a, b *api.Alarm) int {
	rank := func(a *api.Alarm) int {
		level := slices.Index([]api.Level{api.LevelWarning, api.LevelAction}, a.Level)
		if level >= 0 && endOf(a) == nil {
			return level + 2
		}
		return level
	}
	switch p, q := s.peakOf(a), s.peakOf(b); {
	case rank(a) != rank(b):
		return rank(b) - rank(a)
	case p.Beats(q):
		return -1
	case q.Beats(p):
		return 1
	}
	return 0
}
