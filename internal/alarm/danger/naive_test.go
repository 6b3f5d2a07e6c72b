package danger

import (
	"slices"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// This is the meaning of a rule, written to be read and not to be fast. It counts each length afresh, and shares no count with the product.

// NaivelyMet reports whether a rule about a limit is met, given what a ledger has of one window on each side, and the outages there.
func NaivelyMet(plan *roster.Plan, r *Rule, s int, end roster.Time, source Source) bool {
	window := func(side int) naiveWindow {
		if !source.Covers(s + side) {
			return naiveWindow{}
		}
		return naiveWindowOf(plan, r, s+side, end, source)
	}
	own := window(0)
	if own.meets(r) {
		return true
	}
	return r.span > 0 && (own.meetsAcross(r, window(-1), -1) || own.meetsAcross(r, window(+1), +1))
}

type naiveWindow struct {
	readings []Reading
	// all is how many were taken, heard or not. loose are the carried ones that are beyond the limit and have no place.
	all, beyond, carried, loose, loggedBeyond int32
	strays                                    bool
}

func naivelyBeyond(r *Rule, h Reading) bool {
	return r.Above != nil && h.Value.Min.Float() > *r.Above || r.Below != nil && h.Value.Max.Float() < *r.Below
}

func naiveWindowOf(plan *roster.Plan, r *Rule, s int, end roster.Time, source Source) naiveWindow {
	from := end.Add(-r.Window())
	w := naiveWindow{readings: source.AppendHeard(nil, s, r.Measures, from, end)}
	var newest roster.Time
	for _, h := range w.readings {
		if w.all++; h.Carried {
			w.carried, newest = w.carried+1, max(newest, h.Taken)
		}
		if !naivelyBeyond(r, h) {
			continue
		}
		if w.beyond++; !h.Carried {
			w.loggedBeyond++
		} else if !h.Placed {
			w.loose++
		}
	}
	if w.carried > 0 {
		outage := source.OutageIn(s, r.Measures, from, newest)
		unheard := int32(observed.UsualOf(plan, outage.Sensors, newest.Sub(max(from, plan.StartOf(s)))))
		for _, h := range w.readings {
			if h.Carried || h.Taken <= newest && !outage.Dead[h.Sensor] {
				unheard--
			}
		}
		w.all, w.strays = w.all+max(0, unheard), outage.Strays
	}
	return w
}

func (w naiveWindow) logged() naiveWindow {
	readings := slices.DeleteFunc(slices.Clone(w.readings), func(h Reading) bool { return h.Carried })
	return naiveWindow{readings: readings, all: int32(len(readings)), beyond: w.loggedBeyond}
}

// naiveLength counts the readings that are placed in some cells, those beyond the limit, and how many more are taken to lie there.
type naiveLength struct{ heard, beyond, more int32 }

func (l naiveLength) all() int32 { return l.heard + max(0, l.more) }

func (w naiveWindow) length(r *Rule, first, end int) (l naiveLength) {
	for _, h := range w.readings {
		if h.Placed && first <= int(h.X) && int(h.X) < end {
			if l.heard++; naivelyBeyond(r, h) {
				l.beyond++
			}
		}
	}
	if w.carried > 0 {
		l.more = int32(end*int(w.all)/256-first*int(w.all)/256) - l.heard
	}
	return l
}

func naivelyEnough(r *Rule, beyond, all int32) bool {
	return int(beyond) >= r.Count && float64(beyond)+1e-9 >= r.Share*float64(all)
}

func naivelyCrowds(r *Rule, l naiveLength, loose int32, strays float64) bool {
	return loose > 0 && int(l.beyond+loose) >= unlikelyCount(strays, byChance) && naivelyEnough(r, l.beyond+loose, max(l.all(), l.beyond+loose))
}

func naivelyFewCarried(sides ...naiveWindow) bool {
	var all, ofOutages, logged int32
	for _, w := range sides {
		if all, logged = all+w.carried, logged+w.loggedBeyond; !w.strays {
			ofOutages += w.carried
		}
	}
	return all > 0 && 4*ofOutages <= logged
}

func (w naiveWindow) meets(r *Rule) bool {
	if r.cells == 256 && naivelyEnough(r, w.beyond, w.all) {
		return true
	}
	for first := 0; r.cells < 256 && first+r.cells <= 256; first++ {
		l := w.length(r, first, first+r.cells)
		if naivelyEnough(r, l.beyond, l.all()) || naivelyCrowds(r, l, w.loose, r.strays*float64(w.all)*float64(256-r.cells)/256) {
			return true
		}
	}
	return naivelyFewCarried(w) && w.logged().meets(r)
}

func (w naiveWindow) meetsAcross(r *Rule, other naiveWindow, side int) bool {
	nearest := func(w naiveWindow, n, side int) naiveLength {
		if side < 0 {
			return w.length(r, 0, n)
		}
		return w.length(r, 256-n, 256)
	}
	ours := func(here, there int32) bool {
		return 2*int(here) >= r.Count && (here >= there || !r.yields[max(0, side)])
	}
	strays := r.strays * float64(w.all+other.all) * float64(512-r.span) / 512
	for n := r.span - r.cells; n <= min(r.span-1, 256); n++ {
		here, there := nearest(w, n, side), nearest(other, r.span-n, -side)
		both := naiveLength{here.heard + there.heard, here.beyond + there.beyond, here.more + there.more}
		if ours(here.beyond, there.beyond) && naivelyEnough(r, both.beyond, both.all()) ||
			ours(here.beyond+w.loose, there.beyond+other.loose) && naivelyCrowds(r, both, w.loose+other.loose, strays) {
			return true
		}
	}
	return naivelyFewCarried(w, other) && w.logged().meetsAcross(r, other.logged(), side)
}

// TallyOf counts a window afresh.
func TallyOf(r *Rule, readings []Reading) *Tally { return r.tally(readings) }
