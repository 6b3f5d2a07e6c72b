package alarm

import (
	"iter"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Index has the alarms of a shard, in the order of pages. After news it groups again only those
// that the news can bear on. It is safe for concurrent use.
type Index struct {
	mu sync.Mutex
	// episodes has what each subregion's Log gave last.
	episodes map[int][]Episode
	ranked   [ranks][]*Listed
	named    map[string]*Listed
	// turns counts the changes.
	turns int
}

// NewIndex returns an empty one.
func NewIndex() *Index {
	return &Index{episodes: map[int][]Episode{}, named: map[string]*Listed{}}
}

// Len returns how many incidents there are.
func (x *Index) Len() (incidents int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, list := range x.ranked {
		incidents += len(list)
	}
	return incidents
}

// Update takes the Episodes of some subregions' Logs. It reads them under its lock, so that older ones never follow newer.
func (x *Index) Update(logs ...iter.Seq2[int, []Episode]) {
	x.mu.Lock()
	defer x.mu.Unlock()
	var gone, come []Episode
	for _, some := range logs {
		for s, now := range some {
			if was := x.episodes[s]; len(was) != len(now) || len(now) > 0 && &was[0] != &now[0] {
				gone, come = compareEpisodes(was, now, gone, come)
				x.episodes[s] = now
			}
		}
	}
	if len(gone)+len(come) == 0 {
		return
	}
	old, dropped := x.near(slices.Concat(gone, come)), map[**Event]bool{}
	for i := range gone {
		dropped[&gone[i].Events[0]] = true
	}
	for _, l := range old {
		for _, e := range l.Incident {
			if !dropped[&e.Events[0]] {
				come = append(come, e)
			}
		}
	}
	x.replace(old, Incidents(come))
}

// Is reports whether a Log has given one episode twice, unchanged. It then shares its Events.
func (e *Episode) Is(o *Episode) bool {
	return &e.Events[0] == &o.Events[0] && slices.Equal(e.Numbers, o.Numbers)
}

// compareEpisodes appends those that only the one list has, and those that only the other has.
func compareEpisodes(was, now, gone, come []Episode) (_, _ []Episode) {
	for len(was) > 0 && len(now) > 0 {
		switch a, b := &was[0], &now[0]; {
		case a.Is(b):
			was, now = was[1:], now[1:]
		case a.Kind < b.Kind || a.Kind == b.Kind && a.Opened <= b.Opened:
			was, gone = was[1:], append(gone, *a)
		default:
			now, come = now[1:], append(come, *b)
		}
	}
	return append(gone, was...), append(come, now...)
}

// near returns every incident that may gain or lose an episode by some changes.
func (x *Index) near(changed []Episode) (found []*Listed) {
	had, from := map[*Listed]bool{nil: true}, roster.Never
	var earlier []*Episode
	for i := range changed {
		e := &changed[i]
		for _, id := range e.IDs() {
			if l := x.named[id]; !had[l] {
				had[l], found = true, append(found, l)
			}
		}
		if e.Home.none() {
			earlier, from = append(earlier, e), min(from, e.Lasted().From.Add(-together))
		}
	}
	if earlier == nil {
		return found
	}
	const worthSifting = 1000 // with more changes than this, it is quicker to group them all again
	for _, list := range x.ranked {
		for _, l := range list[len(before(list, place{end: from})):] {
			if !had[l] && (len(earlier) > worthSifting || l.Incident.near(earlier)) {
				found = append(found, l)
			}
		}
	}
	return found
}

// near takes in a machine's trouble that only began at the same time, since one such episode can part or join two others.
func (in Incident) near(earlier []*Episode) bool {
	for i := range in {
		if slices.ContainsFunc(earlier, func(e *Episode) bool { return wereOne(&in[i], e) || in[i].beganWith(e) }) {
			return true
		}
	}
	return false
}

func (x *Index) replace(old []*Listed, incidents []Incident) {
	from := place{end: roster.Never}
	x.turns++
	for _, l := range old {
		for _, id := range l.Incident.IDs() {
			delete(x.named, id)
		}
		l.replaced = true
		from.end = min(from.end, l.end)
	}
	var added [ranks][]*Listed
	for _, in := range incidents {
		x.turns++
		l := listed(in, x.turns)
		for _, id := range in.IDs() {
			x.named[id] = l
		}
		from.end, added[l.rank] = min(from.end, l.end), append(added[l.rank], l)
	}
	for rank, list := range x.ranked {
		kept := len(before(list, from))
		list = append(list[:kept+len(slices.DeleteFunc(list[kept:], func(l *Listed) bool { return l.replaced }))], added[rank]...)
		slices.SortFunc(list[kept:], func(a, b *Listed) int { return a.compare(b.place) })
		x.ranked[rank] = list
	}
}

// Named returns the incident that has an id, or nil. That may be one which another replica gave it.
func (x *Index) Named(id string) Incident {
	x.mu.Lock()
	defer x.mu.Unlock()
	if l := x.named[id]; l != nil {
		return l.Incident
	}
	return nil
}

// Open returns the incidents that stand, oldest first.
func (x *Index) Open() []*Listed {
	open, _, _ := x.Select(Query{Page: new(api.Page)}) // it has no cursor
	return open
}
