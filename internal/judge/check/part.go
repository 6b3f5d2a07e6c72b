package check

import (
	"math"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// part is one subregion's section of an answer.
type part struct {
	*asked
	*api.Part
	// index is its place among the answer's.
	index int
	stamp uint64
	// pastRows are the first, of the past that the network was started with. The rest are in rows.
	pastRows []api.Reading
	rows     []api.Reading
	gaps     []api.Gap
	pending  []api.Pending
	// absent is the readings that belong in it and are not among its rows, in order of time. It and odd are set by match.
	absent []*reading
	odd    []oddRow
	// bygone counts its slots in the past that the network was started with.
	bygone int
	// own says that it is in the Checker's scope, and healthy that no fault or attacker was near.
	own, healthy bool
	// unsent says that its server found it hasty, and asked again.
	unsent bool
}

// matched returns the parts of an answer that are this Checker's to check, ready for part.
func (j *judge) matched(x *loadgen.Exchange, stream *streamSum) []*part {
	parts, rows := j.parts(x, stream), 0
	for _, p := range parts {
		if j.stamps++; uint32(j.stamps) == 0 { // which is a new mark's
			j.stamps++
		}
		if b := &j.history.bygone; b.reaches(p) {
			p.pastRows = take(&p.rows, func(r *api.Reading) bool { return r.Time <= b.end })
		}
		p.stamp, rows = j.stamps, rows+len(p.rows)
	}
	j.each(len(parts), rows, func(i int) { j.match(parts[i]) })
	return parts
}

func (j *judge) part(p *part) {
	j.stamp = p.stamp
	j.past(p)
	j.warm(p)
	j.oddRows(p)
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
