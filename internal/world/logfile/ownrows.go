package logfile

import (
	"regexp"
	"slices"
	"time"
)

// ownRows drops the rows that are there for another instrument. An empty cell
// is otherwise a missing measurement. It is not if the row fills a column that
// this instrument's rows mostly leave empty, or if most measurements are
// followed by one, so that this instrument is just slower than the file.
func ownRows(rows []row) []row {
	var measured, thenEmpty int
	var alongside [64]int
	for i, r := range rows {
		if r.cells[valueCell] == "" {
			continue
		}
		measured++
		if i+1 < len(rows) && rows[i+1].cells[valueCell] == "" {
			thenEmpty++
		}
		for column := range alongside {
			alongside[column] += int(r.filled >> column & 1)
		}
	}
	var rare uint64
	for column, count := range alongside {
		if 2*count < measured {
			rare |= 1 << column
		}
	}
	for i := range rows {
		r := &rows[i]
		r.remark = r.worded&rare != 0 && r.filled&rare&^r.worded == 0 && isDate(r.stamp())
	}
	slower := thenEmpty >= 3 && 2*thenEmpty > measured
	return slices.DeleteFunc(rows, func(r row) bool { return r.cells[valueCell] == "" && !r.remark && (slower || r.filled&rare != 0) })
}

var statusName = regexp.MustCompile(`(?i)status|state|flag|err|fault|quality|qc|code`)

// isRemark reports whether a cell of a column is no instrument's measurement.
func (h *header) isRemark(column int, cell string) bool {
	return !startsNumber(cell) && index(missingWords, cell) < 0 || column < len(h.names) && statusName.MatchString(h.names[column])
}

// dropEvents takes ordered samples. A remark is a failed measurement if one was due then, or if it lies
// halfway between two rows. Otherwise it tells of an event, such as a visit, and the value before it stands.
func dropEvents(samples []Sample) (kept []Sample) {
	const latest = 3 // intervals, of which the shortest is the step
	var all []time.Duration
	var last time.Time
	for _, s := range samples {
		if !s.remark && s.Time.After(last) {
			if !last.IsZero() {
				all = append(all, s.Time.Sub(last))
			}
			last = s.Time
		}
	}
	step := median(all)
	var intervals []time.Duration
	for i, s := range samples {
		if len(kept) == 0 {
			if !s.remark {
				kept = append(kept, s)
			}
			continue
		}
		since := s.Time.Sub(kept[len(kept)-1].Time)
		halfway := i+1 < len(samples) && alike(since, samples[i+1].Time.Sub(s.Time))
		if s.remark && since < step-step/20 && !halfway {
			continue
		}
		if kept = append(kept, s); since > 0 {
			intervals = append(intervals[max(0, len(intervals)-latest+1):], since)
			step = slices.Min(intervals)
		}
	}
	return kept
}
