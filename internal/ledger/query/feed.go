package query

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
)

const (
	// AskEvery is how often a feed's query is asked. An answer that waits out a
	// dead node's deadline still brings a label within the second.
	AskEvery = 500 * time.Millisecond
	// MostRounds may be under way at once. They overlap on a slow backhaul, so
	// that labels come as often there.
	MostRounds = 8
)

// Round numbers the times that a feed's query is asked.
type Round uint64

// Feed is what every reader of one standing query has been told. It is not
// safe for concurrent use.
type Feed struct {
	// AllParts is as in api.StreamQuery.
	AllParts bool

	// standing is what the events so far add up to. It is empty before the first Confirm.
	standing api.Answer
	// begun is the latest round, and confirmed the latest whose answer was used.
	begun, confirmed Round
	// recent is the news that the answer of a round under way may lack.
	recent []news
	// missed goes with the next label.
	missed *api.Missed
	lapses api.Lapses
	// unshown has where the window began when a reader first joined without a part.
	unshown map[int]api.Time
}

type news struct {
	api.Entries
	// after is the latest round that had begun.
	after Round
	// missed is from late news.
	missed *api.Missed
	// late says that it was sent as late, and joined that readers have joined since.
	late, joined bool
}

// Begin must be called before the query is asked, and its Round given to Confirm.
func (f *Feed) Begin() Round {
	f.begun++
	return f.begun
}

// Standing returns the answer that the events so far add up to. It is valid
// until the next call.
func (f *Feed) Standing() *api.Answer { return &f.standing }

// Hear takes authentic readings and pending entries that match the query, and
// returns the change for those that are new, or nil. It keeps e.
func (f *Feed) Hear(e api.Entries) *api.Change {
	f.recent = append(f.recent, news{Entries: e, after: f.begun})
	if f.confirmed == 0 {
		return nil
	}
	change := add(&f.standing, e, f.standing.From)
	// The window has moved on since these were noted.
	if passed := between(e, math.MinInt64, f.standing.From); passed.Len() > 0 {
		change = cmp.Or(change, new(api.Change))
		change.Late = &passed
	}
	return change
}

// Confirm takes a round's answer, of which it keeps nothing. It returns the
// change, if any, and the label that follows it. Both are nil if a later round
// has overtaken this one.
func (f *Feed) Confirm(r Round, a *api.Answer) (*api.Change, *api.Labeling) {
	if r <= f.confirmed {
		return nil, nil
	}
	f.confirmed = r
	late := f.passedUnsent(a.From)
	f.recent = slices.DeleteFunc(f.recent, func(n news) bool { return n.after < r })
	var next api.Answer
	_ = next.Apply(api.Event{Answer: a}) // an answer always fits
	// News stretches the window, but the answer has accounted for no slot beyond its own.
	next.Watermark = min(next.Watermark, next.To)
	// News that has overtaken the answer stays if it is newer than the watermark,
	// where the answer promises nothing. Older news would contradict a gap or a
	// count, so it is taken back until the next round.
	for _, n := range f.recent {
		if !n.late {
			add(&next, n.Entries, max(next.From, next.Watermark))
		}
	}
	change := f.standing.ChangeTo(&next)
	f.standing, change.Late = next, late
	label := f.label(a.To)
	f.lapses.Note(api.Event{Answer: &next})
	f.lapses.Note(api.Event{Label: label})
	label.Missed, f.missed = label.Missed.Join(f.missed).Join(f.passedUnshown(&next)), nil
	return unlessEmpty(change), label
}

// add puts into an answer the entries newer than after that it lacks, and
// stretches its window to hold them. It returns the change, or nil.
func add(a *api.Answer, e api.Entries, after api.Time) *api.Change {
	c := a.ChangeFor(e)
	c.Readings = slices.DeleteFunc(c.Readings, func(r api.Reading) bool { return r.Time <= after })
	// At or before the watermark a missing reading is a gap, which only an answer can explain.
	c.Pending = slices.DeleteFunc(c.Pending, func(p api.Pending) bool { return p.Time <= max(after, a.Watermark) })
	for _, r := range c.Readings {
		a.To = max(a.To, r.Time)
	}
	for _, p := range c.Pending {
		a.To = max(a.To, p.Time)
	}
	_ = a.Apply(api.Event{Change: &c}) // it was made to fit
	return unlessEmpty(c)
}

func unlessEmpty(c api.Change) *api.Change {
	if c.Len()+c.Gone.Len() == 0 && c.Late == nil {
		return nil
	}
	return &c
}

func (f *Feed) label(asked api.Time) *api.Labeling {
	a := &f.standing
	l := &api.Labeling{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To, Asked: asked, Subregions: []api.Part{}, Retired: map[int]int{}}
	for _, p := range a.Subregions {
		if f.AllParts || p.Label != api.Complete {
			l.Subregions = append(l.Subregions, p)
		} else if p.Retired > 0 {
			l.Retired[p.Subregion] = p.Retired
		}
	}
	if f.AllParts {
		l.Totals = new(a.Totals)
	}
	return l
}
