package alarm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Query selects from an Index. Its fields are as in api.AlarmQuery, but Subregions must be ascending, and Window have no Last.
type Query = api.AlarmQuery

// The ranks of incidents, in the order in which pages have them. An acknowledgement can only move one to a later page, so it is not missed.
const (
	rankOpen = iota
	rankUnseenDanger
	rankUnseen
	rankSeen
	ranks
)

// place orders the incidents of a rank. end is when one closed, or is known to have been over if that is later.
type place struct {
	end roster.Time
	id  string
}

func (p place) compare(o place) int {
	return cmp.Or(cmp.Compare(p.end, o.end), cmp.Compare(p.id, o.id))
}

// before returns those of a rank's incidents that come before a place.
func before(list []*Listed, p place) []*Listed {
	i, _ := slices.BinarySearchFunc(list, p, (*Listed).compare)
	return list[:i]
}

// cursor is the last incident of a page.
type cursor struct {
	rank int
	place
}

const cursorForm = "%d.%d.%s"

func (c cursor) String() string { return fmt.Sprintf(cursorForm, c.rank, int64(c.end), c.id) }

func start(page *api.Page) (from cursor, limit int, err error) {
	if from.id = "first"; page == nil {
		return from, math.MaxInt, nil
	}
	if text := page.Before; text != "" {
		if _, _ = fmt.Sscanf(text, cursorForm, &from.rank, &from.end, &from.id); from.String() != text || from.rank >= ranks {
			err = errors.New("before must be the more.before of a page of alarms")
		}
	}
	return from, page.Limit, err
}

// Select returns incidents oldest first. It fails only for a bad cursor.
func (x *Index) Select(q Query) (found []*Listed, _ *api.More, err error) {
	from, limit, err := start(q.Page)
	if err != nil {
		return nil, nil, err
	}
	x.mu.Lock()
	last, more := from, api.More{}
	found = slices.Clone(x.matching(&q, x.ranked[rankOpen]))
	for rank := max(from.rank, rankOpen+1); rank < ranks; rank++ {
		list := x.ranked[rank]
		if rank == from.rank {
			list = before(list, from.place)
		}
		list = x.matching(&q, list)
		left := max(0, len(list)-limit)
		if taken := list[left:]; len(taken) > 0 {
			found, limit, last = append(found, taken...), limit-len(taken), cursor{rank, taken[0].place}
		}
		if more.Alarms += left; rank != rankSeen {
			more.Unacknowledged += left
		}
	}
	x.mu.Unlock()
	slices.SortFunc(found, func(a, b *Listed) int { return byOpening(&a.Incident[0], &b.Incident[0]) })
	if more.Before = last.String(); more.Alarms == 0 {
		return found, nil, nil
	}
	return found, &more, nil
}

// matching returns those of a rank's incidents that a query selects. The caller must not change the result.
func (x *Index) matching(q *Query, list []*Listed) (found []*Listed) {
	if q.Window == (api.Window{}) && q.Subregions == nil && q.ID == "" {
		return list
	}
	if q.ID != "" {
		named := x.named[q.ID]
		if named == nil {
			return nil
		}
		if list = list[len(before(list, named.place)):]; len(list) == 0 || list[0] != named {
			return nil
		}
		list = list[:1]
	}
	first, _ := slices.BinarySearchFunc(list, q.Window.From, func(l *Listed, from api.Time) int { return cmp.Compare(l.end.Stamp(), from) })
	for _, l := range list[first:] {
		if l.SeenIn(q.Window) && (q.Subregions == nil || l.touches(q.Subregions)) {
			found = append(found, l)
		}
	}
	return found
}

// SeenIn is api.Window.Sees.
func (l *Listed) SeenIn(w api.Window) bool {
	return (w.To == 0 || l.began <= w.To) && (l.Open() || w.From < l.closed)
}

// touches reports whether it has covered one of some subregions, or has ever been about a control process.
func (l *Listed) touches(subregions []int) bool {
	return l.ofProcess || slices.ContainsFunc(l.affected, func(s int) bool {
		_, found := slices.BinarySearch(subregions, s)
		return found
	})
}
