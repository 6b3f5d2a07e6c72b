package query

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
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

// Feed is what every reader of one standing query has been told. It has no copy of the rows: see package sheet.
// It is not safe for concurrent use.
type Feed struct {
	// AllParts is as in api.StreamQuery.
	AllParts bool
	// Choice is from Query.Choice. It may be nil if no answer has Sheets or GapSheets.
	Choice *sheet.Choice

	// standing is empty before the first Confirm.
	standing standing
	// begun is the latest round, and confirmed the latest whose answer was used.
	begun, confirmed Round
	// recent is the news that the answer of a round under way may lack.
	recent []news
	// missed goes with the next label.
	missed *api.Missed
	lapses api.Lapses
	// unshown has, for some parts, the time after which a reader may lack rows until an answer has the part.
	unshown map[int]api.Time
}

type news struct {
	api.Entries
	// after is the latest round that had begun.
	after Round
	// missed is from late news.
	missed *api.Missed
	// expected is from Expect.
	expected *api.Missed
	// late says that it was sent as late, and joined that readers have joined since.
	late, joined bool
}

// Begin must be called before the query is asked, and its Round given to Confirm.
func (f *Feed) Begin() Round {
	f.begun++
	return f.begun
}

// Choice returns what picks the query's rows from its sheets.
func (q *Query) Choice(plan *roster.Plan) *sheet.Choice {
	return &sheet.Choice{Plan: plan, Values: q.Values, Sensors: q.Filter.Sensors, KM: q.Filter.KM}
}

// ConcludeRound is Conclude for a round, whose GapSheets must have been restored. Unless its totals are wanted, it leaves out the heading, which needs every gap.
func ConcludeRound(plan *roster.Plan, q api.Query, a *api.Answer, totalsWanted bool) {
	if totalsWanted {
		Conclude(plan, q, a)
	} else {
		reconcile(plan, a, nil)
	}
}

// Head returns the answer that the events so far add up to, but for the rows of its Sheets, and with some gaps in its GapSheets. It is valid until the next call.
func (f *Feed) Head() *api.Answer { return &f.standing.Answer }

// Sheets returns those of rows that the feed refers to. The list never changes.
func (f *Feed) Sheets() []sheet.Sheet { return f.standing.cursor.Sheets }

// GapSheets is Sheets for gaps.
func (f *Feed) GapSheets() []sheet.Sheet { return f.standing.GapSheets }

// Snapshot returns all that the events so far add up to.
func (f *Feed) Snapshot() *Snapshot {
	s := &Snapshot{Head: new(api.Answer), cursor: f.standing.cursor}
	head := *f.Head()
	head.Gaps, head.GapSheets, head.Unlisted = f.standing.allGaps(), nil, api.Unlisted{}
	_ = s.Head.Apply(api.Event{Answer: &head}) // it copies the lists, and sorts them
	return s
}

// Unconfirmed counts the entries of the news that it keeps until a round has had them.
func (f *Feed) Unconfirmed() (entries int) {
	for i := range f.recent {
		entries += f.recent[i].Len()
	}
	return entries
}

// Hear takes authentic readings and pending entries that match the query, and
// returns the change for those that are new, or nil. It keeps e.
func (f *Feed) Hear(e api.Entries) *api.Change {
	f.recent = append(f.recent, news{Entries: e, after: f.begun})
	if f.confirmed == 0 {
		return nil
	}
	change := f.standing.add(e, f.standing.From)
	// The window has moved on since these were noted.
	if passed := between(e, math.MinInt64, f.standing.From); passed.Len() > 0 {
		change = cmp.Or(change, new(api.Change))
		change.Late = &passed
	}
	return change
}

// Confirm takes a round's answer, of which it keeps only the lists of Sheets and GapSheets, with no bare marks. It returns the
// change, if any, and the label that follows it. Both are nil if a later round
// has overtaken this one.
func (f *Feed) Confirm(r Round, a *api.Answer) (*api.Change, *api.Labeling) {
	if r <= f.confirmed {
		return nil, nil
	}
	first := f.confirmed == 0
	f.confirmed = r
	late := f.passedUnsent(a.From)
	f.awaitExpected(r)
	f.recent = slices.DeleteFunc(f.recent, func(n news) bool { return n.after < r })
	next := standingOf(a, f.Choice)
	next.keepUnanswered(&f.standing)
	// News that has overtaken the answer stays if it is newer than the watermark,
	// where the answer promises nothing. Older news would contradict a gap or a
	// count, so it is taken back until the next round.
	for _, n := range f.recent {
		if !n.late {
			next.add(n.Entries, max(next.From, next.Watermark))
		}
	}
	var change api.Change
	if !first { // no reader is there yet to be told
		change = f.standing.changeTo(&next)
	}
	f.standing.release()
	f.standing, change.Late = next, late
	label := f.label(a.To)
	f.lapses.Note(api.Event{Answer: &next.Answer})
	f.lapses.Note(api.Event{Label: label})
	label.Missed, f.missed = label.Missed.Join(f.missed).Join(f.passedUnshown(&next.Answer)), nil
	return unlessEmpty(change), label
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
