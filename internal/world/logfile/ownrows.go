package logfile

import (
	"slices"
	"time"
)

// ownRows drops the rows that are there for another instrument. An empty cell
// is otherwise a missing measurement. It is not if the row fills a column that
// this instrument's rows mostly leave empty, or if most measurements are
// followed by one, so that this instrument is just slower than the file.
// Such a row stays, as a remark, if it has a status that no measurement has.
func ownRows(rows []row) []row {
	var measured, thenEmpty int
	var alongside [64]int
	usual := map[string]bool{}
	for i, r := range rows {
		if r.cells[valueCell] == "" {
			continue
		}
		measured++
		usual[r.status.text] = true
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
	slower := thenEmpty >= 3 && 2*thenEmpty > measured
	foreign := func(r *row) bool { return r.cells[valueCell] == "" && (slower || r.filled&rare != 0) }
	for i := range rows {
		r := &rows[i]
		if foreign(r) && r.status.text != "" && !usual[r.status.text] && r.status.numbers&rare == 0 && isDate(r.stamp()) {
			if r.remark = unusual; r.status.failed && r.status.numbers == 0 {
				r.remark = failure
			}
		}
	}
	return slices.DeleteFunc(rows, func(r row) bool { return foreign(&r) && r.remark == noRemark })
}

// remarkKind is what a row without a measurement says of this instrument.
type remarkKind uint8

const (
	noRemark remarkKind = iota
	// unusual is a status that no measurement has.
	unusual
	// failure is an error in its own status column, in a row that no other instrument has a use for.
	failure
)

// dropEvents takes ordered samples. A remark is a failed measurement if one was due then, and none follows at once.
// So is a failure that lies halfway between two rows, since failures hide the step.
// Any other tells of an event, and the value before it stands.
func dropEvents(samples []Sample) (kept []Sample) {
	const latest = 3 // intervals, of which the shortest is the step
	var all []time.Duration
	var last time.Time
	for _, s := range samples {
		if s.remark == noRemark && s.Time.After(last) {
			if !last.IsZero() {
				all = append(all, s.Time.Sub(last))
			}
			last = s.Time
		}
	}
	usual := median(all)
	step := usual
	var intervals []time.Duration
	next := 0 // the first sample from i on that is no remark
	for i, s := range samples {
		for next < i || next < len(samples) && samples[next].remark != noRemark {
			next++
		}
		if len(kept) == 0 {
			if s.remark == noRemark {
				kept = append(kept, s)
			}
			continue
		}
		since := s.Time.Sub(kept[len(kept)-1].Time)
		halfway := s.remark == failure && i+1 < len(samples) && alike(since, samples[i+1].Time.Sub(s.Time))
		// An extra row shortens step, and a hole lengthens since. Neither moves a median.
		atOnce := max(step, min(since, max(usual, median(intervals)))) / 20
		follows := next < len(samples) && since+samples[next].Time.Sub(s.Time) <= max(since, step)+atOnce
		if s.remark != noRemark && (since < step-step/20 || follows) && !halfway {
			continue
		}
		if kept = append(kept, s); since > 0 {
			intervals = append(intervals[max(0, len(intervals)-latest+1):], since)
			step = slices.Min(intervals)
		}
	}
	return kept
}
