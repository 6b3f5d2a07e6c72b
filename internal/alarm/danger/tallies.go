package danger

import (
	"time"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// Source is what Tallies follow: a ledger, and what is known of outages.
type Source interface {
	Covers(s int) bool
	AppendHeard(all []Reading, s int, kind roster.Kind, from, to roster.Time) []Reading
	AppendStamps(all []observed.Stamp, s int, first, last roster.Period) []observed.Stamp
	// OutageIn describes a subregion for a window that begins at from, and whose newest carried reading was taken at newest.
	OutageIn(s int, kind roster.Kind, from, newest roster.Time) Outage
}

// Tallies keeps the readings that have lately been asked for, and a running Tally for each limit and window. It reads again
// only the periods that have changed, and counts only the readings that have come or gone, however late and by whatever way.
//
// It holds nothing that its source lacks, so it may be dropped at any time. It is not safe for concurrent use.
type Tallies struct {
	plan   *roster.Plan
	source Source
	series map[seriesKey]*series

	// look counts the calls of Begin, and now and exactSince are from the last.
	look            int
	now, exactSince roster.Time

	// These are scratch space.
	stamps     []observed.Stamp
	fresh, run []Reading
}

type seriesKey struct {
	subregion int
	kind      roster.Kind
}

// staleAtMost is how far behind the source the readings may be that a look needs only as history.
// It is also how long something is kept that nobody asks for.
const staleAtMost = time.Minute

// NewTallies returns empty ones.
func NewTallies(plan *roster.Plan, source Source) *Tallies {
	return &Tallies{plan: plan, source: source, series: map[seriesKey]*series{}}
}

// Begin begins a look, in which all readings that were taken after exactSince are at least as the source has them now.
// Earlier ones may be up to staleAtMost behind, so that a backlog costs the present little.
// Whatever was returned before is no longer good.
func (t *Tallies) Begin(now, exactSince roster.Time) {
	t.look++
	t.now, t.exactSince = now, exactSince
}

// seriesOf returns one, brought up to date once in each look.
func (t *Tallies) seriesOf(s int, kind roster.Kind) *series {
	key := seriesKey{s, kind}
	one := t.series[key]
	if one == nil {
		one = &series{Tallies: t, seriesKey: key, tidiedAt: t.now}
		t.series[key] = one
	}
	if one.updatedIn != t.look {
		one.updatedIn = t.look
		one.update()
	}
	return one
}

// Readings returns a subregion's in from < time <= to, oldest first, for a caller that goes
// by values and places alone: Among and Stray are not set. They must not be changed.
func (t *Tallies) Readings(s int, kind roster.Kind, from, to roster.Time) []Reading {
	if !t.source.Covers(s) {
		return nil
	}
	return t.seriesOf(s, kind).read(from, to)
}

// Window is Readings with Among and Stray set.
func (t *Tallies) Window(s int, kind roster.Kind, from, to roster.Time) []Reading {
	window := t.Readings(s, kind, from, to)
	if newest := newestCarried(window); newest != 0 {
		return t.source.OutageIn(s, kind, from, newest).Marked(t.plan, window, max(from, t.plan.StartOf(s)))
	}
	return window
}

// Tally returns the running tally of a rule's window that ends at some time. It is good until the next call for that subregion.
func (t *Tallies) Tally(s int, r *Rule, end roster.Time) *Tally {
	if !t.source.Covers(s) {
		return new(Tally)
	}
	from := end.Add(-r.Window())
	tally := t.seriesOf(s, r.Measures).tally(r, from, end)
	tally.total.among, tally.strays = 0, 0
	if tally.hasCarried() {
		newest := newestCarried(tally.readings)
		outage := t.source.OutageIn(s, r.Measures, from, newest)
		tally.total.among = outage.unheard(t.plan, between(tally.readings, from, newest), max(from, t.plan.StartOf(s)))
		if outage.Strays {
			tally.strays = tally.carried.total.heard
		}
	}
	return tally
}

// Met reports whether a rule is met in a subregion, or across its borders, by the window that ends at some time.
func (t *Tallies) Met(s int, r *Rule, end roster.Time) bool {
	own := t.Tally(s, r, end)
	return r.MetBy(own, t.Beside(s, r, end)) || r.MayRise(own.readings, end)
}

// Beside returns the tallies of a subregion's neighbours on its levee, for a rule's window that ends at some time.
func (t *Tallies) Beside(s int, r *Rule, end roster.Time) Beside {
	return func(side int) *Tally {
		if !t.plan.Joined(s, s+side) {
			return new(Tally)
		}
		return t.Tally(s+side, r, end)
	}
}
