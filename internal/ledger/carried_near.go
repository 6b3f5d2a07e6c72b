package ledger

import (
	"cmp"
	"slices"
	"sort"

	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// dispute is a carried digest of a slot that has another version, where one of the two is in the part. The digest may be from next door.
type dispute = report.Claim

// shows reports whether a carried digest bears on answers. An excused slot shows once its retirement is void, which every replica then learns.
func (l *Ledger) shows(d *report.Digest) bool {
	return l.adds(d) && (!l.concerns(d.Slot) || l.Owes(d.Slot))
}

// around returns the subregions whose digests can dispute one of the part's slots.
func (t *partBuilder) around() roster.Span {
	return t.ledger.plan.Widen(roster.Span{First: t.part.Subregion, Last: t.part.Subregion}, 2*t.ledger.plan.Reach)
}

// carriedNear returns the part's carried slots in from < time <= to, and its disputes in order of subregion and time. They may come with
// others, and the slots with silences too. Those are good until the next call, and may be unplaced. The caller holds the read lock.
func (t *partBuilder) carriedNear(from, to roster.Time) ([]excerpt.Silence, []dispute) {
	l, anyNear := t.ledger, false
	for near := range t.around().All {
		anyNear = anyNear || len(l.subregion(near).Carried) > 0
	}
	if !anyNear {
		return nil, nil
	}
	if t.view = t.viewOf(from, to); t.view != nil {
		return t.view.Runs, t.view.disputes
	}
	runs, disputes := t.appendCarriedNear(t.runs[:0], nil, allBeats, run{l.plan.PeriodAt(from), l.plan.PeriodAt(to)})
	t.runs = runs
	return runs, disputes
}

// appendCarriedNear searches the pages of some periods for what carriedNear returns, as far as the sensors of some beats go.
func (t *partBuilder) appendCarriedNear(runs []excerpt.Silence, disputes []dispute, of beatSet, periods run) ([]excerpt.Silence, []dispute) {
	l, s := t.ledger, t.part.Subregion
	pages := locator{Ledger: l}
	for near := range t.around().All {
		for _, digests := range l.carriedIn(near, run{max(l.floor, periods.First), periods.Last}) {
			for first, end := range l.phasesOf(of) {
				for i := l.digestsBefore(digests, first); i < len(digests) && t.phaseOf(digests[i].Sensor) < end; i++ {
					switch d := &digests[i]; {
					case l.plan.Kind(d.Sensor) != t.Kind:
					case near != s:
						if l.heardOf(d.Slot) && pages.page(s, d.Period).versions(t.Kind, slotKeyOf(l.plan, d.Sensor)) > 0 && l.shows(d) {
							disputes = append(disputes, d.Claim)
						}
					case l.shows(d):
						runs = append(runs, excerpt.Silence{Sensor: int32(d.Sensor), Phase: t.phaseOf(d.Sensor), First: d.Period, Last: d.Period, KM: unplaced, Band: d.Band, Carried: true})
						if l.heardOf(d.Slot) || l.countCarried(d.Slot) > 1 {
							disputes = append(disputes, d.Claim)
						}
					}
				}
			}
		}
	}
	slices.SortFunc(disputes, func(a, b dispute) int {
		return cmp.Or(a.Subregion-b.Subregion, cmp.Compare(a.Period, b.Period), cmp.Compare(slotKeyOf(l.plan, a.Sensor), slotKeyOf(l.plan, b.Sensor)))
	})
	return runs, disputes
}

// digestsBefore counts those of a page whose phases are less than one.
func (l *Ledger) digestsBefore(digests []report.Digest, phase int32) int {
	return sort.Search(len(digests), func(i int) bool { return l.plan.Phase(digests[i].Sensor).Milliseconds() >= int64(phase) })
}

// digestsOf returns the bounds of one sensor's digests in a page.
func (l *Ledger) digestsOf(digests []report.Digest, id roster.SensorID) (first, end int) {
	at := slotKeyOf(l.plan, id)
	first = sort.Search(len(digests), func(i int) bool { return slotKeyOf(l.plan, digests[i].Sensor) >= at })
	for end = first; end < len(digests) && digests[end].Sensor == id; end++ {
	}
	return first, end
}

// countCarried is the length of carriedVersions.
func (l *Ledger) countCarried(slot roster.Slot) int {
	return len(l.appendCarriedVersions(make([]report.Digest, 0, 2*MaxCarriedVersions), slot))
}

// eachDispute visits those of the wanted sensors in from < time <= to.
func (t *partBuilder) eachDispute(disputes []dispute, from, to roster.Time, visit func(roster.Slot)) {
	for _, d := range disputes {
		if taken := t.ledger.plan.TimeOf(d.Slot); from < taken && taken <= to && t.Filter.Wants(d.Sensor) {
			visit(d.Slot)
		}
	}
}

func slotOfRun(r *excerpt.Silence) roster.Slot {
	return roster.Slot{Sensor: roster.SensorID(r.Sensor), Period: r.First}
}
