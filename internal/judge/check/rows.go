package check

import (
	"slices"

	"example.com/levee/api"
)

// mark is what it takes to match a reading with a row, without a visit to the reading itself.
// A flood's answers repeat each row thousands of times, and those visits were most of their check.
type mark struct {
	value float64
	// km is that of the last row which passed every rule for the reading, and proven when the first such was received.
	km     float64
	proven api.Time
	sensor int32
	// stamp holds the low bits of the judge's if the part being checked has the reading as a row.
	// A mark is forgotten long before they come round again.
	stamp uint32
}

// window returns the series of the part's subregion and kind, and the indices of the readings in its window.
func (j *judge) window(p *part) (s *series, first, end int) {
	s = &j.history.subregions[p.Subregion].series[p.kind]
	first = s.after(p.answer.From)
	return s, first, max(first, s.after(p.answer.To))
}

// wanted returns the readings that belong in the part, in order of time.
func (j *judge) wanted(p *part) (wanted []*reading) {
	s, first, end := j.window(p)
	for i := first; i < end; i++ {
		if p.wants(s.marks[i].value) && (!p.filtered() || j.passes(p.asked, s.readings[i])) {
			wanted = append(wanted, s.readings[i])
		}
	}
	return wanted
}

// rows matches the part's rows with the readings that belong in it, and notes those that are absent. Both are in order of time.
func (j *judge) rows(p *part) {
	s, first, end := j.window(p)
	times, marks, readings := s.times[first:end], s.marks[first:end], s.readings[first:end]
	least, most, filtered, stamp, received := p.least, p.most, p.filtered(), uint32(j.stamp), p.received
	unmatched := func(i int) bool {
		m := &marks[i]
		return m.stamp != stamp && m.value >= least && m.value <= most && (!filtered || j.passes(p.asked, readings[i]))
	}
	absent, next := j.absent[:0], 0
rows:
	for k := range p.rows {
		row := &p.rows[k]
		for ; next < len(times) && times[next] < row.Time; next++ {
			if unmatched(next) {
				absent = append(absent, readings[next])
			}
		}
		for i := next; i < len(times) && times[i] == row.Time; i++ {
			m := &marks[i]
			if int(m.sensor) != row.Sensor || m.value != row.Value || !unmatched(i) {
				continue
			}
			m.stamp = stamp
			if filtered || m.km != row.KM || m.proven == 0 || m.proven > received {
				j.prove(p, row, readings[i], m)
			}
			continue rows
		}
		j.misplacedRow(p, row)
	}
	for ; next < len(times); next++ {
		if unmatched(next) {
			absent = append(absent, readings[next])
		}
	}
	// A misplaced row has broken a rule already, and its reading is not called missing as well.
	j.absent = slices.DeleteFunc(absent, func(r *reading) bool { return r.row == j.stamp })
	p.absent = j.absent
}

// prove is isRow, and spares later rows that if this one breaks no rule.
func (j *judge) prove(p *part, row *api.Reading, r *reading, m *mark) {
	broken := j.verdict.BrokenPromises
	if j.isRow(p, row, r); j.verdict.BrokenPromises == broken {
		m.km, m.proven = row.KM, r.returned
	}
}

// isRow notes that a row shows a reading.
func (j *judge) isRow(p *part, row *api.Reading, r *reading) {
	r.row = j.stamp
	earliest(&r.returned, p.received)
	earliest(&r.shown, p.received)
	j.rowKM(p, row, r)
}

// hasRow reports whether the part being checked has a reading as a row.
func (j *judge) hasRow(r *reading) bool {
	if r.row == j.stamp || r.returned == 0 {
		return r.row == j.stamp
	}
	s := &j.history.subregions[r.subregion].series[r.sensor.kind]
	for i := s.after(r.time - 1); i < len(s.times) && s.times[i] == r.time; i++ {
		if s.readings[i] == r {
			return s.marks[i].stamp == uint32(j.stamp)
		}
	}
	return false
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
			if p.query.KM != nil && !j.hasRow(r) && r.sensor.kind == p.kind && !j.passes(p.asked, r) {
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
