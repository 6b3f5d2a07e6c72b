package ledger

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// The present rate of a subregion rests on a quarter of an hour of its rows, and no sum of them will do, since
// each window has its own ends. So present rates end only at certain instants, a second apart by default, and all
// who ask until the next share one result. A rate says which times it covers. See journal/running-summaries.md.
//
// Invariant: a rating is used only while the rows of its window, and the revocations, are as they were when it was made.

const (
	// ratingsEachPeriod is how many such instants a period has.
	ratingsEachPeriod = 30
	// ratingPlaces is how many ratings a subregion keeps of each kind. Queries differ in their windows and watermarks.
	ratingPlaces = 6
)

// rating is the rates of one subregion's places, by the readings of from < time <= to. It never changes.
type rating struct {
	from, to roster.Time
	places   []ratedPlace
	// newest is a copy of the rows that it took from the page of to, which goes on changing. A change to any earlier page drops the rating.
	newest  rows
	revoked int
	floor   roster.Period
}

type ratedPlace struct {
	first, last uint8
	rate        *api.Rate
}

// ratings are those of one subregion and kind. Readers add them under the read lock.
type ratings struct {
	kept [ratingPlaces]atomic.Pointer[rating]
	made atomic.Uint32
	// steps are those of series.
	steps [stepPlaces]atomic.Pointer[ratedSteps]
}

// drop withdraws those that rest on the whole of a page. The caller holds the write lock.
func (all *ratings) drop(plan *roster.Plan, period roster.Period) {
	for i := range all.kept {
		if r := all.kept[i].Load(); r != nil && r.from < plan.PeriodStart(period+1) && plan.PeriodStart(period+1) <= r.to {
			all.kept[i].Store(nil)
		}
	}
}

// instantBy returns the last instant, up to a time, at which a subregion's present rate may end. Subregions take turns, so that no one query pays for all.
func (l *Ledger) instantBy(s int, t roster.Time) roster.Time {
	const turns = 16
	apart := (l.plan.Period / ratingsEachPeriod).Truncate(time.Millisecond)
	offset := (apart * time.Duration(s%turns) / turns).Truncate(time.Millisecond)
	return t.Add(-((t.Sub(l.plan.Start)-offset)%apart + apart) % apart)
}

// rateUpTo sets the rates of one subregion's places, by readings of earliest < time <= end. They end a little sooner if that is the present.
func (pr *placeRater) rateUpTo(places []latest.Place, earliest, end roster.Time) {
	s := places[0].Subregion
	shared := isShared(pr.q)
	if shared {
		end = pr.instantBy(s, end)
	}
	if shared && earliest >= pr.plan.Start {
		earliest = pr.instantBy(s, earliest.Add(pr.plan.Period/ratingsEachPeriod))
	}
	longest := rate.Until(end, pr.plan.Period)
	pr.from, pr.to = max(earliest, longest.From()), end
	if pr.from >= pr.to {
		return
	}
	pr.mu.RLock()
	defer pr.mu.RUnlock()
	if !shared {
		pr.rate(places)
		return
	}
	all := &pr.subregion(s).ratings[pr.q.Kind]
	for i := range all.kept {
		if r := all.kept[i].Load(); r != nil && pr.isServedBy(r, places) {
			r.copyTo(places)
			return
		}
	}
	pr.rate(places)
	r := &rating{from: pr.from, to: pr.to, newest: slices.Clone(pr.newestRows(s)), revoked: pr.revocations, floor: pr.floor}
	for _, p := range places {
		r.places = append(r.places, ratedPlace{p.First, p.Last, p.Rate})
	}
	r.copyTo(places)
	all.kept[all.made.Add(1)%ratingPlaces].Store(r)
}

func (pr *placeRater) isServedBy(r *rating, places []latest.Place) bool {
	return r.from == pr.from && r.to == pr.to && r.revoked == pr.revocations && r.floor == pr.floor &&
		slices.EqualFunc(r.places, places, func(a ratedPlace, b latest.Place) bool { return a.first == b.First && a.last == b.Last }) &&
		slices.Equal(r.newest, pr.newestRows(places[0].Subregion))
}

// newestRows returns those of the window's last page that are not after its end.
func (pr *placeRater) newestRows(s int) rows {
	period, window := pr.plan.PeriodAt(pr.to), partBuilder{ledger: pr.Ledger}
	rs := pr.read(s, period).Rows[pr.q.Kind]
	return rs[:window.upTo(rs, pr.plan.PeriodStart(period), pr.to)]
}

// copyTo gives the places rates of their own.
func (r *rating) copyTo(places []latest.Place) {
	for i, p := range r.places {
		if places[i].Rate = nil; p.rate != nil {
			places[i].Rate = new(*p.rate)
		}
	}
}
