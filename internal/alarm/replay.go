package alarm

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Episodes replays one subregion's events.
func Episodes(subregion int, events []Event) []Episode {
	l := NewLog(subregion)
	for _, ev := range events {
		l.Add(ev)
	}
	return l.Episodes()
}

// replay returns the log's episodes, by kind and then by age. It takes them back to just before a time, and applies the events from then on.
func (l *Log) replay(from roster.Time) []Episode {
	events := l.standingFrom(from)
	changed := map[api.AlarmKind]bool{}
	r := replaying{subregion: l.subregion, all: make([]Episode, 0, len(l.episodes)+1), own: map[int]bool{}}
	for old := l.episodes; len(old)+len(events) > 0; {
		if len(old) == 0 || len(events) > 0 && events[0].Kind < old[0].Kind {
			r.take(events[0])
			changed[events[0].Kind], events = true, events[1:]
			continue
		}
		if e := &old[0]; e.Events[len(e.Events)-1].At < from {
			r.all = append(r.all, *e)
		} else {
			changed[e.Kind], r.all = true, append(r.all, AsOf(old[:1], from-1)...)
		}
		old = old[1:]
	}
	for kind := range changed {
		number(ofKind(r.all, kind))
	}
	return r.all
}

// standingFrom returns the events from a time on, with their dates put right, in order. One that has been withdrawn only counts towards its alarm's version.
func (l *Log) standingFrom(from roster.Time) (events []*Event) {
	for _, ev := range l.events {
		if l.moved.of(ev.At) < from || ev.Step == Redate || ev.ForEarlier {
			continue
		}
		if ev.Action != nil && l.withdrawn[*ev.Action] {
			ev = new(*ev)
			ev.Step = Withdraw
		}
		events = append(events, l.moved.apply(ev))
	}
	slices.SortFunc(events, func(a, b *Event) int {
		if order := cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.At, b.At), cmp.Compare(a.Step, b.Step), cmp.Compare(a.Cause, b.Cause)); order != 0 {
			return order
		}
		return bytes.Compare(codec.Encode(a), codec.Encode(b)) // two replicas can record different things at one instant
	})
	return events
}

// replaying is episodes that are being made. All but its own share their slices with episodes that others may be reading.
type replaying struct {
	subregion int
	all       []Episode
	own       map[int]bool
}

func (r *replaying) take(ev *Event) {
	first := len(r.all) - len(ofKind(r.all, ev.Kind))
	// A replica that was away can meet old evidence before it has read the clear.
	if ev.Deed != 0 && len(ev.Proven) == 1 && cleared(r.all[first:], ev.Proven[0], ev.Deed) {
		return
	}
	i := len(r.all) - 1
	if ev.Step == Raise && ev.Kind != LateDanger {
		first = max(first, i) // only the last can be open
	}
	for i >= first && !r.all[i].concerns(ev) {
		i--
	}
	if i >= first && ev.Step == Raise && !ev.Sequel && r.all[i].Open() && ev.Home.Since > r.all[i].Home.Since {
		r.apply(i, &Event{At: ev.At, Step: handOver, Finding: Finding{Kind: ev.Kind}})
		i = first - 1
	}
	if i < first && ev.Step == Raise {
		if ev.Sequel {
			return // another replica had just ended it
		}
		i, r.all = len(r.all), append(r.all, Episode{Kind: ev.Kind, Subregion: r.subregion, Home: ev.Home, Opened: ev.At, Closed: roster.Never})
	}
	if i >= first {
		r.apply(i, ev)
	}
	// Two replicas can open late episodes at one instant, and an action then names both.
	for j := first; j < i && ev.Kind == LateDanger && ev.Action != nil; j++ {
		if r.all[j].Opened == ev.Of && r.all[j].concerns(ev) {
			r.apply(j, ev)
		}
	}
}

func (r *replaying) apply(i int, ev *Event) {
	e := &r.all[i]
	if !r.own[i] {
		r.own[i] = true
		e.detach()
	}
	e.apply(ev)
}

// cleared reports whether an operator has cleared a cheat since the given act of cheating.
func cleared(episodes []Episode, who message.Name, deed roster.Time) bool {
	return slices.ContainsFunc(episodes, func(e Episode) bool {
		return !e.Open() && !e.handedOver() && e.Closed >= deed && slices.Contains(e.Proven, who)
	})
}

// ofKind returns some of a subregion's episodes.
func ofKind(all []Episode, kind api.AlarmKind) []Episode {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].Kind >= kind }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].Kind > kind })]
}
