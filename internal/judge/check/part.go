package check

import (
	"math"

	"example.com/levee/api"
)

// part is one subregion's section of an answer.
type part struct {
	*asked
	*api.Part
	rows    []api.Reading
	gaps    []api.Gap
	pending []api.Pending
	// wanted is the readings that belong in it, in order of time, once the judge has found them.
	wanted []*reading
	// bygone counts its slots in the past that the network was started with.
	bygone int
	// own says that it is in the Checker's scope, and healthy that no fault or attacker was near.
	own, healthy bool
	// unsent says that its server found it hasty, and asked again.
	unsent bool
}

func (j *judge) part(p *part) {
	j.stamp++
	j.past(p)
	j.want(p)
	j.warm(p)
	j.rows(p)
	for i := range p.gaps {
		j.gap(p, &p.gaps[i])
		j.entryKM(p, p.gaps[i].Sensor, p.gaps[i].From, p.gaps[i].KM)
	}
	for i := range p.pending {
		j.pendingEntry(p, &p.pending[i])
		j.entryKM(p, p.pending[i].Sensor, p.pending[i].Time, p.pending[i].KM)
	}
	if p.Label == api.Unavailable {
		j.retained(p)
		j.carried(p)
	} else {
		j.missing(p)
		j.silence(p)
	}
	if p.own {
		j.verdict.Rows += len(p.rows)
		j.label(p)
		j.availability(p)
		j.besidePoorSite(p)
		j.suspicion(p)
		j.counted(p)
	}
}

// want finds the readings that belong in the part.
func (j *judge) want(p *part) {
	s := &j.history.subregions[p.Subregion].series[p.kind]
	first := s.after(p.answer.From)
	least, most, filtered := p.least, p.most, p.filtered()
	j.wanted = j.wanted[:0]
	for i, value := range s.values[first:max(first, s.after(p.answer.To))] {
		if value >= least && value <= most && (!filtered || j.passes(p.asked, s.readings[first+i])) {
			j.wanted = append(j.wanted, s.readings[first+i])
		}
	}
	p.wanted = j.wanted
}

// rows matches the part's rows with the wanted readings; both are in order of time.
func (j *judge) rows(p *part) {
	wanted := p.wanted
next:
	for i := range p.rows {
		row := &p.rows[i]
		for len(wanted) > 0 && wanted[0].time < row.Time {
			wanted = wanted[1:]
		}
		for _, r := range wanted {
			if r.time != row.Time {
				break
			}
			if r.sensor.id == row.Sensor && r.value == row.Value && r.row != j.stamp {
				j.isRow(p, row, r)
				continue next
			}
		}
		j.misplacedRow(p, row)
	}
}

// isRow notes that a row shows a reading.
func (j *judge) isRow(p *part, row *api.Reading, r *reading) {
	r.row = j.stamp
	earliest(&r.returned, p.received)
	earliest(&r.shown, p.received)
	j.rowKM(p, row, r)
}

func (j *judge) misplacedRow(p *part, row *api.Reading) {
	if !p.wants(row.Value) || !p.inWindow(row.Time) || !p.wantsSensor(row.Sensor) {
		j.broke(rowsBelong, p, "row %+v was not asked for", *row)
		return
	}
	if !j.knows(row.Sensor, row.Time) {
		return
	}
	for r := j.history.sensor(row.Sensor).at(row.Time); r != nil; r = r.other {
		if r.value == row.Value && int(r.subregion) == row.Subregion {
			if p.query.KM != nil && r.row != j.stamp && r.sensor.kind == p.kind && !j.passes(p.asked, r) {
				j.isRow(p, row, r) // it may lie at the edge of the range
				return
			}
			r.row = j.stamp
			j.broke(rowsBelong, p, "row %+v is repeated, out of order or of the other kind", *row)
			return
		}
	}
	j.broke(nothingForged, p, "row %+v was never produced", *row)
}

// knows reports whether the Checker would hold the truth about such a reading.
func (j *judge) knows(sensor int, t api.Time) bool {
	if !j.history.covers(sensor) {
		return false
	}
	j.verdict.Unchecked += count(j.history.bygone.end < t && t <= j.history.forgotten)
	return t > j.history.forgotten
}

// availability checks that a part is unavailable if its node is down, or if it can vouch for nothing.
func (j *judge) availability(p *part) {
	if f := j.history.downThroughout(p.Subregion, p.flight); f != nil {
		j.verdict.PartsWhileDown++
		if p.Label != api.Unavailable {
			j.broke(downUnavailable, p, "asked at %v, after the %s at %v", p.flight.from, f.what, f.from)
		}
	}
	if p.Label == api.Unavailable {
		return
	}
	if p.answer.From >= p.answer.Watermark {
		j.broke(watermarkIsSound, p, "the window lies wholly after the watermark")
	}
	// Every sensor takes its first reading within a period of the network's start.
	if h := j.history; p.answer.To < h.oldest()-h.period {
		j.broke(canBeMet, p, "the window lies wholly before the first reading, at %v", h.oldest())
	}
	if p.Subregion >= j.history.existing(min(p.answer.To, p.answer.Watermark)) {
		j.broke(canBeMet, p, "the subregion had not begun by the window's end, or by the watermark")
	}
	if tenth := math.Floor(p.least * 10); !p.wants(tenth/10) && !p.wants((tenth+1)/10) {
		j.broke(canBeMet, p, "values are kept to a tenth, so none is within the bounds")
	}
}
