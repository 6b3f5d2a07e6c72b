// Package oplog is the operator log: some shards' actions, once each and in order.
package oplog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/google/btree"

	"example.com/levee/api"
)

// Log is safe for concurrent use.
type Log struct {
	mu sync.RWMutex
	// entries has those of each of the parts, so that a few notes need not be sought among years of acknowledgements.
	entries map[string]*btree.BTreeG[*entry]
	// tries has the dates of the entries of each request id.
	tries map[string][]api.Time
}

type entry struct {
	*api.Action
	// shards has one for each record. An action on an alarm is recorded in each of the alarm's subregions.
	shards []int
}

func earlier(a, b *entry) bool {
	if a.At != b.At {
		return a.At < b.At
	}
	return cmp.Or(cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.What, b.What), cmp.Compare(a.By, b.By),
		cmp.Compare(a.Comment, b.Comment), cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.RequestID, b.RequestID)) < 0
}

// New returns an empty log.
func New() *Log {
	l := &Log{entries: map[string]*btree.BTreeG[*entry]{}, tries: map[string][]api.Time{}}
	for name := range parts {
		l.entries[name] = btree.NewG(32, earlier)
	}
	return l
}

// Add takes one shard's record of an action, which is not Pending and must not change afterwards.
func (l *Log) Add(shard int, a *api.Action) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &entry{a, []int{shard}}
	if old, had := l.entries[whole].Get(e); had {
		old.shards = append(old.shards, shard)
		return
	}
	for name, has := range parts {
		if has(a) {
			l.entries[name].ReplaceOrInsert(e)
		}
	}
	if a.RequestID != "" {
		l.tries[a.RequestID] = append(l.tries[a.RequestID], a.At)
	}
}

// Len returns how many entries there are.
func (l *Log) Len() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.entries[whole].Len()
}

// FirstTry returns the first entry of the request that an action repeats, or nil.
func (l *Log) FirstTry(a api.Action) (first *api.Action) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, at := range slices.Sorted(slices.Values(l.tries[a.RequestID])) {
		l.entries[whole].AscendRange(&entry{Action: &api.Action{At: at}}, &entry{Action: &api.Action{At: at + 1}}, func(e *entry) bool {
			if a.Repeats(*e.Action) {
				first = e.Action
			}
			return first == nil
		})
		if first != nil {
			return first
		}
	}
	return nil
}

// ShardsKeeping returns the shards that have recorded the action of a date with which an answer is kept.
func (l *Log) ShardsKeeping(at api.Time, keptID string) (shards []int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	l.entries[whole].AscendRange(&entry{Action: &api.Action{At: at}}, &entry{Action: &api.Action{At: at + 1}}, func(e *entry) bool {
		if e.Kept == keptID {
			shards = append(shards, e.shards...)
		}
		return true
	})
	return slices.Compact(slices.Sorted(slices.Values(shards)))
}

// Query selects the actions of some shards, and every note: that is not kept by every shard that it is about.
type Query struct {
	Shards func(shard int) bool
	Window api.Window
	// Only and Page are as in api.ActionQuery.
	Only string
	Page *api.Page
}

const whole = ""

var parts = map[string]func(*api.Action) bool{
	whole:             func(*api.Action) bool { return true },
	api.OnlyNotes:     func(a *api.Action) bool { return a.What == api.VerbNote },
	api.OnlyActions:   func(a *api.Action) bool { return a.What != api.VerbNote },
	api.OnlyRevisions: func(a *api.Action) bool { return a.Revision != 0 },
}

func (q *Query) covers(e *entry) bool {
	return e.What == api.VerbNote || slices.ContainsFunc(e.shards, q.Shards)
}

// cursor is where a page ended: after so many of the actions of one millisecond.
type cursor struct {
	at    api.Time
	given int
}

const cursorForm = "%d.%d"

func (c cursor) String() string { return fmt.Sprintf(cursorForm, int64(c.at), c.given) }

func (q *Query) start() (from cursor, limit int, err error) {
	if from.at = cmp.Or(q.Window.To, math.MaxInt64-1); q.Page == nil {
		return from, math.MaxInt, nil
	}
	if text := q.Page.Before; text != "" {
		var given cursor
		if _, _ = fmt.Sscanf(text, cursorForm, &given.at, &given.given); given.String() != text {
			err = errors.New("before must be the more.before of a page of the operator log")
		} else if given.at <= from.at {
			from = given
		}
	}
	return from, q.Page.Limit, err
}

// Select returns the actions oldest first. It fails only for a bad query.
func (l *Log) Select(q Query) (found []*api.Action, more *api.More, err error) {
	part := l.entries[q.Only]
	if part == nil {
		return nil, nil, fmt.Errorf("only=%s: give %s, %s or %s", q.Only, api.OnlyNotes, api.OnlyActions, api.OnlyRevisions)
	}
	from, limit, err := q.start()
	if err != nil {
		return nil, nil, err
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	reached := cursor{at: from.at}
	part.DescendLessOrEqual(&entry{Action: &api.Action{At: from.at + 1}}, func(e *entry) bool {
		if e.At <= q.Window.From || e.At > from.at || !q.covers(e) || l.repeats(&q, e) {
			return e.At > q.Window.From
		}
		if e.At != reached.at {
			reached = cursor{at: e.At}
		}
		switch {
		case e.At == from.at && reached.given < from.given:
		case len(found) < limit:
			found = append(found, e.Action)
		default:
			more = &api.More{Before: reached.String()}
		}
		reached.given++
		return more == nil
	})
	slices.Reverse(found)
	return found, more, nil
}

// repeats reports whether api.WithoutRepeats would drop an entry. That depends only on the entries since its request's first.
func (l *Log) repeats(q *Query, e *entry) bool {
	tries := l.tries[e.RequestID]
	if len(tries) < 2 {
		return false
	}
	var since []api.Action
	l.entries[whole].AscendRange(&entry{Action: &api.Action{At: slices.Min(tries)}}, e, func(o *entry) bool {
		if o.Subject == e.Subject && q.covers(o) {
			since = append(since, *o.Action)
		}
		return true
	})
	return !slices.Contains(api.WithoutRepeats(append(since, *e.Action)), *e.Action)
}

// OfEachLog returns the window and page that each of several logs must give, so that a Log of all their replies
// selects what one of all their entries would. It fails for a query that Select would refuse.
func (q Query) OfEachLog() (api.Window, *api.Page, error) {
	if _, _, err := New().Select(q); err != nil || q.Page == nil {
		return q.Window, nil, err
	}
	from, limit, _ := q.start()
	if q.Page.Before != "" {
		q.Window.To = from.at
	}
	return q.Window, &api.Page{Limit: limit + max(0, min(from.given, math.MaxInt32)) + 1}, nil // the last shows whether there are more
}
