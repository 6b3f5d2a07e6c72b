package view

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
)

// AlarmOffice is the part of the office that files alarms.
type AlarmOffice interface {
	AwaitedSync() uint64
	Raise(*Subregion, alarm.Finding)
	End(sub *Subregion, kind api.AlarmKind, cause string)
	EndAfter(sub *Subregion, kind api.AlarmKind, cause string, hold time.Duration)
	RecordEvent(*Subregion, *alarm.Event)
	RestoredBefore(roster.Time) roster.Time
}

// Watched narrows the view to the watcher's.
func (e Env) Watched(office AlarmOffice) watched.Env {
	layout := &watched.Layout{Owned: e.Layout.Owned, Followed: e.Layout.Followed}
	for _, sub := range e.Layout.Subregions {
		seen := &watched.Subregion{Index: sub.Index, Alarms: sub.Alarms}
		for _, h := range sub.Holders {
			seen.Holders = append(seen.Holders, watched.Holder{Node: h.Node(), Copy: h})
		}
		layout.Subregions = append(layout.Subregions, seen)
	}
	return watched.Env{Plan: e.Plan, Index: e.Index, Clock: watchedClock{e.Clock}, Process: e.Process, Layout: layout,
		Office: watchedOffice{office, e.Layout}, Ledger: e.Ledger, Revisions: e.Revisions, Disk: e.Disk}
}

type watchedClock struct{ Clock }

func (c watchedClock) SteadyNow() steady.Time { return c.Moment().Steady }
func (c watchedClock) InStep() bool           { return c.Verdict() == clock.InStep }

func (c watchedClock) Fault() string {
	if !c.Verdict().Wrong() {
		return ""
	}
	return c.Verdict().Describe(c.Offset())
}

type watchedOffice struct {
	AlarmOffice
	layout *Layout
}

func (o watchedOffice) Raise(sub *watched.Subregion, f alarm.Finding) {
	o.AlarmOffice.Raise(o.layout.Subregion(sub.Index), f)
}

func (o watchedOffice) End(sub *watched.Subregion, kind api.AlarmKind, cause string) {
	o.AlarmOffice.End(o.layout.Subregion(sub.Index), kind, cause)
}

func (o watchedOffice) EndAfter(sub *watched.Subregion, kind api.AlarmKind, cause string, hold time.Duration) {
	o.AlarmOffice.EndAfter(o.layout.Subregion(sub.Index), kind, cause, hold)
}

func (o watchedOffice) RecordEvent(sub *watched.Subregion, ev *alarm.Event) {
	o.AlarmOffice.RecordEvent(o.layout.Subregion(sub.Index), ev)
}
