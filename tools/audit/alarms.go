package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A subregion is in plain danger if, within dangerWindow, plainDanger acknowledged pressures are
// above 80 kPa and they are a fifth of its pressures. That is well beyond the default rules.
const (
	plainDanger  = 12
	dangerWindow = time.Minute
	// ruleWindow is how far back the default rules look.
	ruleWindow = 2 * time.Minute
	// backlogSettles is how long after a backlog has stopped its readings are judged as they are.
	backlogSettles = 30 * time.Second
)

type alarm struct {
	ID, Kind, Reason     string
	Opened               time.Time
	Closed               *time.Time
	Late                 bool
	During               *struct{ From time.Time }
	Subregions, Affected []int
	Proven               []string
	Peak                 *struct {
		reading
		ByBand bool `json:"by_band"`
	}
}

// covers reports whether it is a danger alarm for a subregion, at about some time.
func (a alarm) covers(subregion int, t time.Time) bool {
	// Readings that a rule's present window still holds open an ordinary alarm, which is dated by their arrival.
	// A late alarm is dated by the readings, so it gets no such leave.
	begun := a.Opened.Before(t.Add(ruleWindow)) || a.During != nil && a.During.From.Before(t.Add(dangerWindow+spreadsIn))
	return a.Kind == "danger" && slices.Contains(a.Affected, subregion) &&
		begun && (a.Closed == nil || a.Closed.After(t.Add(-dangerWindow)))
}

type trouble struct {
	kind      string
	subregion int
}

// judgeAlarms holds every list of alarms to the truth. Those of the last moments,
// when all has been repaired, must also have every trouble that is owed.
func (v *verdict) judgeAlarms(w *world, entries []entry) {
	shown := map[trouble]time.Time{}
	for _, e := range entries {
		var list struct {
			Alarms      []alarm
			Unreachable []int
		}
		if e.Path != "/v1/alarms" || json.Unmarshal(e.Body, &list) != nil {
			continue
		}
		listed := map[trouble]bool{}
		for _, a := range list.Alarms {
			v.judgeAlarm(w, &e, a)
			for _, s := range a.Affected {
				listed[trouble{a.Kind, s}] = true
				if _, before := shown[trouble{a.Kind, s}]; !before && (a.Kind == "danger" || a.Kind == "misbehaviour") {
					shown[trouble{a.Kind, s}] = e.Got
				}
			}
		}
		if w.end.Sub(e.Sent) > spreadsIn || len(list.Unreachable) > 0 {
			continue
		}
		for t, at := range shown {
			if e.Sent.Sub(at) > spreadsIn && !w.unsavedAt(at, interval{e.Sent, e.Got}) {
				v.hold(alarmsKept, listed[t], &e, t)
			}
		}
		for _, s := range w.inPlainDanger(e.Sent.Add(-spreadsIn), e.Sent.Add(-spreadsIn)) {
			open := slices.ContainsFunc(list.Alarms, func(a alarm) bool { return a.Kind == "danger" && slices.Contains(a.Subregions, s) })
			v.hold(dangerShown, open, &e, fmt.Sprint("subregion ", s))
		}
		v.judgePastDanger(w, &e, list.Alarms)
	}
}

// judgePastDanger demands an alarm for each time of plain danger, however late its readings came.
func (v *verdict) judgePastDanger(w *world, e *entry, alarms []alarm) {
	if slices.ContainsFunc(alarms, func(a alarm) bool { return a.Late }) {
		v.seen["last lists with a late alarm"]++
	}
	known := e.Sent.Add(-backlogSettles - spreadsIn)
	for t := w.started(); t.Before(known); t = t.Add(dangerWindow / 4) {
		for _, s := range w.inPlainDanger(t, known) {
			covered := slices.ContainsFunc(alarms, func(a alarm) bool { return a.covers(s, t) })
			v.hold(dangerPast, covered, e, fmt.Sprint("subregion ", s, " at ", t.UTC().Format(milliseconds)))
		}
	}
}

func (v *verdict) judgeAlarm(w *world, e *entry, a alarm) {
	for _, who := range a.Proven {
		v.hold(noneFramed, w.captured[who], e, who)
	}
	if a.Kind == "disk" && strings.Contains(a.Reason, "lost or altered") && len(w.captured) == 0 {
		v.hold(noneFramed, w.diskHarmed.Before(e.Got), e, a.Reason)
	}
	if p := a.Peak; p != nil && !w.capturedSensor(p.Sensor) {
		v.hold(dangerReal, slices.ContainsFunc(w.versions[p.slot()], func(taken truthEvent) bool {
			return taken.Subregion == p.Subregion && (taken.Value == p.Value || p.ByBand && taken.Value > p.Value)
		}), e, *p)
	}
}

// inPlainDanger returns the subregions that were so at a time, by what had been acknowledged when known.
func (w *world) inPlainDanger(at, known time.Time) (subregions []int) {
	all, high := make([]int, len(w.Sensors)), make([]int, len(w.Sensors))
	for _, e := range w.between(at.Add(-dangerWindow), at) {
		if e.Kind != "pressure" {
			continue
		}
		all[e.Subregion]++
		if e.Value > 80 && w.kept(e.slot(), interval{known, never}) {
			high[e.Subregion]++
		}
	}
	for s := range all {
		if high[s] >= plainDanger && 5*high[s] >= all[s] {
			subregions = append(subregions, s)
		}
	}
	return subregions
}
