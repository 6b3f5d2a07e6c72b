package alarm

import (
	"sync/atomic"

	"example.com/levee/api"
)

// Listed is an incident in an Index. It never changes: after news, another takes its place.
type Listed struct {
	place
	// replaced is under the Index's lock.
	replaced      bool
	rank, turn    int
	began, closed api.Time
	affected      []int
	ofProcess     bool
	Incident      Incident
	// shown is kept only for an incident that takes long to describe.
	shown atomic.Pointer[api.Alarm]
}

func listed(in Incident, turn int) *Listed {
	a := in.Alarm()
	l := &Listed{Incident: in, turn: turn, place: place{in.Closed(), a.ID}, began: a.Opened, closed: in.Closed().Stamp(), affected: a.Affected, ofProcess: len(a.Affected) == 0}
	if a.During != nil {
		l.began = min(l.began, a.During.From)
	}
	for i := range in {
		_, processes := in[i].places(true) // an open alarm names only those that are still out
		l.end, l.ofProcess = max(l.end, in[i].Lasted().To), l.ofProcess || len(processes) > 0
	}
	switch {
	case a.Closed == nil:
		l.rank = rankOpen
	case a.Acknowledged != nil:
		l.rank = rankSeen
	case a.Kind == api.Danger, a.Kind == api.InstrumentLimit:
		l.rank = rankUnseenDanger
	default:
		l.rank = rankUnseen
	}
	return l
}

// Open reports whether the incident still stands.
func (l *Listed) Open() bool { return l.rank == rankOpen }

// Alarm returns the incident as operators see it, with its history. The caller must not change that.
func (l *Listed) Alarm() *api.Alarm {
	const long = 16 // events
	if a := l.shown.Load(); a != nil {
		return a
	}
	a := l.Incident.Alarm()
	if a.History = l.Incident.History(); a.Version > long {
		l.shown.Store(&a)
	}
	return &a
}
