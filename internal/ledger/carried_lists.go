package ledger

import (
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Whether a carried digest still adds something, and where its sensor was, takes several searches and does not depend
// on the query. So the first to read a page in memory leaves that for the others.
//
// Invariant: a list is used only while nothing that it rests on has changed.

// carriedList has a page's digests of one kind that a part shows, in order of time. It never changes.
type carriedList struct {
	basis   carriedBasis
	entries []carriedEntry
	// disputed says that some entry is.
	disputed bool
}

// carriedBasis has the counts of the changes that end all a subregion's lists. A new digest ends only its period's.
type carriedBasis struct{ epoch, changes uint64 }

type carriedEntry struct {
	report.Claim
	taken roster.Time
	km    *float64
	// disputed says that the slot has another version.
	disputed bool
}

// shows reports whether a carried digest bears on answers. An excused slot shows once its retirement is void, which every replica then learns.
func (l *Ledger) shows(d *report.Digest) bool {
	return l.adds(d) && (!l.concerns(d.Slot) || l.Owes(d.Slot))
}

// listOf returns the list of a subregion's page, which has those digests.
func (t *partBuilder) listOf(s int, period roster.Period, digests []report.Digest) *carriedList {
	l := t.ledger
	kept := l.subregion(s).carried.held[period].lists
	basis := carriedBasis{l.mu.epoch, l.viewsOf(s, t.Kind).changes}
	if kept != nil {
		if list := kept[t.Kind].Load(); list != nil && list.basis == basis {
			return list
		}
	}
	entries := make([]carriedEntry, 0, len(digests))
	for i := range digests {
		if d := &digests[i]; l.plan.Kind(d.Sensor) == t.Kind && l.shows(d) {
			entries = append(entries, carriedEntry{d.Claim, l.plan.TimeOf(d.Slot), unplaced, l.heardOf(d.Slot) || len(l.carriedVersions(d.Slot)) > 1})
		}
	}
	list := &carriedList{basis, entries, slices.ContainsFunc(entries, func(e carriedEntry) bool { return e.disputed })}
	if kept != nil {
		places := locator{Ledger: l}
		for i := range entries {
			entries[i].km = places.lastKnown(entries[i].Slot)
		}
		kept[t.Kind].Store(list)
	}
	return list
}

// endLists must follow the entry of a carried digest, which may dispute one next door.
func (l *Ledger) endLists(slot roster.Slot) {
	home, _ := l.plan.Home(slot.Sensor)
	for s := range l.plan.Around(home).All {
		if kept := l.subregion(s).carried.held[slot.Period].lists; kept != nil {
			kept[l.plan.Kind(slot.Sensor)].Store(nil)
		}
	}
}

// eachCarriedNear visits a part's own digests in from < time <= to, and those from nearby that dispute one of its slots.
func (t *partBuilder) eachCarriedNear(from, to roster.Time, visit func(*carriedEntry)) {
	l, s := t.ledger, t.part.Subregion
	for near := range l.plan.Widen(roster.Span{First: s, Last: s}, 2*l.plan.Reach).All {
		if len(l.subregion(near).Carried) == 0 {
			continue
		}
		for period, digests := range l.carriedIn(near, run{max(l.floor, l.plan.PeriodAt(from)), l.plan.PeriodAt(to)}) {
			var entries []carriedEntry
			if near == s {
				entries = t.listOf(s, period, digests).entries
			} else {
				entries = t.disputing(near, period, digests)
			}
			for i := range entries {
				if e := &entries[i]; from < e.taken && e.taken <= to && t.Filter.Wants(e.Sensor) {
					visit(e)
				}
			}
		}
	}
}

// disputing returns those of another subregion's digests whose slots have a logged version in the part.
func (t *partBuilder) disputing(near int, period roster.Period, digests []report.Digest) (entries []carriedEntry) {
	l, s := t.ledger, t.part.Subregion
	if l.subregion(s).pages[period] == nil && l.neverPaged(s, period) {
		return nil
	}
	if held := l.subregion(near).carried.held[period].lists != nil; held && !t.listOf(near, period, digests).disputed {
		return nil
	}
	pages := locator{Ledger: l}
	for i := range digests {
		d := &digests[i]
		if l.plan.Kind(d.Sensor) == t.Kind && l.heardOf(d.Slot) && pages.page(s, period).versions(t.Kind, slotKeyOf(l.plan, d.Sensor)) > 0 && l.shows(d) {
			entries = append(entries, carriedEntry{Claim: d.Claim, taken: l.plan.TimeOf(d.Slot), disputed: true})
		}
	}
	return entries
}
