package check

import (
	"math"
	"slices"

	"example.com/levee/api"
)

// mark is what it takes to match a reading with a row, without a visit to the reading itself.
// A flood's answers repeat each row thousands of times, and those visits were most of their check.
type mark struct {
	value, km float64
	// returned is no earlier than the reading's, or 0.
	returned api.Time
	sensor   int32
	// stamp holds the low bits of the stamp of the last part that had the reading as a row.
	// A mark is forgotten long before they come round again.
	stamp uint32
}

func (r *reading) mark() mark { return mark{value: r.value, km: r.km, sensor: int32(r.sensor.id)} }

// oddRow is a row that the judge must look at. Its mark is nil if no reading that belongs in the part fits it there.
type oddRow struct {
	row     *api.Reading
	mark    *mark
	reading *reading
}

// window returns the series of the part's subregion and kind, and the indices of the readings in its window.
func (j *judge) window(p *part) (s *series, first, end int) {
	s = &j.history.subregions[p.Subregion].series[p.kind]
	first = s.after(p.answer.From)
	return s, first, max(first, s.after(p.answer.To))
}

// belongs reports whether a reading of the part's window must be in it. One at the edge of a km range may or may not.
func (j *judge) belongs(p *part, m *mark, r *reading) bool {
	if !p.wants(m.value) || !p.wantsSensor(int(m.sensor)) {
		return false
	}
	km, slack := p.query.KM, j.history.kmError()
	return km == nil || km.From+slack <= m.km && m.km <= km.To-slack && r.placed()
}

// wanted returns the readings that belong in the part, in order of time.
func (j *judge) wanted(p *part) (wanted []*reading) {
	s, first, end := j.window(p)
	for i := first; i < end; i++ {
		if j.belongs(p, &s.marks[i], s.readings[i]) {
			wanted = append(wanted, s.readings[i])
		}
	}
	return wanted
}

// match pairs the part's rows with the readings that belong in it, both in order of time, and sets its odd and absent.
// It changes only the part and the marks of its subregion, so the parts of an answer can be matched side by side.
func (j *judge) match(p *part) {
	s, first, end := j.window(p)
	times, marks, readings := s.times[first:end], s.marks[first:end], s.readings[first:end]
	least, most, filtered, stamp, received, slack := p.least, p.most, p.filtered(), uint32(p.stamp), p.received, j.history.kmError()
	next := 0
	passUpTo := func(t api.Time) {
		for ; next < len(times) && times[next] < t; next++ {
			if m := &marks[next]; m.stamp != stamp && m.value >= least && m.value <= most && j.belongs(p, m, readings[next]) {
				p.absent = append(p.absent, readings[next])
			}
		}
	}
rows:
	for k := range p.rows {
		row := &p.rows[k]
		if next < len(times) && times[next] < row.Time {
			passUpTo(row.Time)
		}
		for i := next; i < len(times) && times[i] == row.Time; i++ {
			m := &marks[i]
			if int(m.sensor) != row.Sensor || m.value != row.Value || m.stamp == stamp || m.value < least || m.value > most || filtered && !j.belongs(p, m, readings[i]) {
				continue
			}
			if m.stamp = stamp; i == next {
				next++
			}
			if filtered || !(math.Abs(row.KM-m.km) <= slack) || m.returned == 0 || m.returned > received {
				p.odd = append(p.odd, oddRow{row, m, readings[i]})
			}
			continue rows
		}
		p.odd = append(p.odd, oddRow{row: row})
	}
	passUpTo(math.MaxInt64)
}

// oddRows judges the rows that match could not pass by itself.
func (j *judge) oddRows(p *part) {
	for _, o := range p.odd {
		if o.mark == nil {
			j.misplacedRow(p, o.row)
			continue
		}
		j.isRow(p, o.row, o.reading)
		o.mark.returned = o.reading.returned
	}
	// A misplaced row has broken a rule already, and its reading is not called missing as well.
	p.absent = slices.DeleteFunc(p.absent, func(r *reading) bool { return r.row == j.stamp })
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
			if p.query.KM != nil && !j.hasRow(r) && r.sensor.kind == p.kind && !j.belongs(p, new(r.mark()), r) {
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
