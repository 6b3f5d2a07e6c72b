package ledger

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// reopen notes that a period has a missing reading to challenge.
func (l *Ledger) reopen(s int, period roster.Period) {
	sub := l.subregion(s)
	if i, found := slices.BinarySearch(sub.Open, period); !found && l.owned.Contains(s) {
		sub.Open, sub.dirty = slices.Insert(sub.Open, i, period), true
	}
}

// Unexplained returns the oldest missing readings of a subregion, taken by a given time, that no
// challenge has settled: at most limit, within a given number of periods.
func (l *Ledger) Unexplained(s int, by roster.Time, limit int, within roster.Period) []roster.Slot {
	return l.UnexplainedBut(s, by, limit, within, func(roster.Period) bool { return false })
}

// UnexplainedBut is Unexplained without some periods, which stay open.
func (l *Ledger) UnexplainedBut(s int, by roster.Time, limit int, within roster.Period, skip func(roster.Period) bool) (slots []roster.Slot) {
	sub := l.subregion(s)
	last := l.plan.PeriodAt(by)
	sub.Open = slices.DeleteFunc(sub.Open, func(period roster.Period) bool {
		// A captured sensor can have any number of later periods listed, so none of their pages is read.
		if period > last || skip(period) || len(slots) > 0 && (len(slots) >= limit || period-slots[0].Period > within) {
			return false
		}
		settled := true
		for _, n := range l.read(s, period).Notes {
			if !n.missing() || n.Denial != nil {
				continue
			}
			settled = false
			if slot := (roster.Slot{Sensor: n.Key.sensor(), Period: period}); len(slots) < limit && l.plan.TimeOf(slot) <= by {
				slots = append(slots, slot)
			}
		}
		return settled
	})
	return slots
}

// Deny records that primary and backup signed that these never reached them.
func (l *Ledger) Deny(s int, slots []roster.Slot, denial Denial) {
	l.mu.lockKeepingViews()
	defer l.mu.Unlock()
	for _, slot := range slots {
		if slot.Period < l.floor {
			continue
		}
		p := l.edit(s, slot.Period)
		for i, end := p.notesAt(slotKeyOf(l.plan, slot.Sensor)); i < end; i++ {
			p.Notes[i].Denial = &denial
		}
	}
}

// withheld returns the note of a withheld reading, or nil.
func (p *page) withheld(at slotKey, v roster.Value) *note {
	for i, end := p.notesAt(at); i < end; i++ {
		if n := &p.Notes[i]; !n.missing() && n.Value == v {
			return n
		}
	}
	return nil
}

// Withheld reports whether the row is already known to be withheld.
func (l *Ledger) Withheld(s int, r signedlog.Row) bool {
	return l.read(s, r.Period).withheld(slotKeyOf(l.plan, r.Sensor), r.Value) != nil
}

// Withhold records an authentic reading that the office batch proof shows its
// primary to have signed for and then left out. It reports whether the reading
// has no witness yet, so that the caller should Rewitness it.
func (l *Ledger) Withhold(h *report.Header, proof signedlog.Head) (unwitnessed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.concerns(h.Slot) {
		return false
	}
	at := slotKeyOf(l.plan, h.Sensor)
	if known := l.read(h.Subregion, h.Period).withheld(at, h.Value); known != nil {
		return len(known.Witnesses) == 0
	}
	(&writer{ledger: l}).deliver(h)
	l.linkHeard()
	p := l.edit(h.Subregion, h.Period)
	_, end := p.notesAt(at)
	p.Notes = slices.Insert(p.Notes, end, note{Key: at, Band: h.Claim(l.plan).Band, Value: h.Value, Proof: &proof})
	return true
}

// Rewitness reads verified reports again, for the witnesses of readings that have
// since been withheld. It changes nothing else.
func (l *Ledger) Rewitness(all []Verified) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range all {
		for _, c := range t.Witnessed {
			if l.concerns(c.Slot) {
				l.witnessWithheld(c, t.Sensor)
			}
		}
	}
}

func (l *Ledger) witnessWithheld(c report.Claim, by roster.SensorID) {
	p := l.lookUp(c.Subregion, c.Period)
	for i, end := p.notesAt(slotKeyOf(l.plan, c.Sensor)); i < end; i++ {
		if n := &p.Notes[i]; !n.missing() && n.Band == c.Band {
			l.edit(c.Subregion, c.Period).Notes[i].addWitness(by)
		}
	}
}

// GapEvidence is where to find the evidence about one missing or withheld reading.
type GapEvidence struct {
	Subregion int
	Band      api.Band
	// Value is known if there is a Proof.
	Value     roster.Value
	Witnesses []roster.SensorID
	Denial    *Denial
	Proof     *signedlog.Head
}

// EvidenceFor returns one for each version of the slot that an answer could list as a gap.
func (l *Ledger) EvidenceFor(slot roster.Slot) (all []GapEvidence) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if !l.plan.Exists(slot.Sensor) || !l.concerns(slot) {
		return nil
	}
	home, _ := l.plan.Home(slot.Sensor)
	for s := range l.plan.Around(home).All {
		p := l.read(s, slot.Period)
		first, end := p.notesAt(slotKeyOf(l.plan, slot.Sensor))
		for _, n := range p.Notes[first:end] {
			if l.owned.Contains(s) {
				all = append(all, GapEvidence{s, query.Edges(l.plan.Scale(slot.Sensor).Range(n.Band)), n.Value, slices.Clone(n.Witnesses), n.Denial, n.Proof})
			}
		}
	}
	for _, d := range l.carriedVersions(slot) {
		if l.owned.Contains(d.Subregion) && l.shows(&d) {
			all = append(all, GapEvidence{Subregion: d.Subregion, Band: query.Edges(l.plan.Scale(slot.Sensor).Range(d.Band))})
		}
	}
	return all
}
