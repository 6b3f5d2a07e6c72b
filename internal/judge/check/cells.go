package check

import (
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// Every place that meets a rule must have asked for attention. That is checked in two steps: the
// place has an open cell, and a cell that has opened or risen asks until somebody acknowledges it.

// cellGrace is how much longer than an alarm a further cell of it may take.
const cellGrace = 5 * second

// cellLength returns that of one, in km. A subregion has 1 to 32, of about 100 m.
func (h *history) cellLength() float64 {
	return h.options.Length / 1000 / min(max(1, math.Round(h.options.Length/100)), 32)
}

// dueCells demands, of a rule whose alarm is owed, an open cell wherever the readings of one cell alone have surely met it.
// A length that meets a rule may open the cell beside.
func (j *judge) dueCells(due dangerDue, r *api.Rule, o *loadgen.Observation) {
	h, s, at := j.history, due.subregion, o.At.Stamp()
	lasting := interval{at - millis(time.Duration(r.Over)) + h.skew, at - h.dangerGrace() - cellGrace}
	if h.options.Length == 0 || lasting.to <= lasting.from || at-j.dangers.placesTried[due] < cellGrace || !h.judging(due.control, s, interval{lasting.from, at}) {
		return
	}
	j.dangers.placesTried[due] = at
	earlier := interval{lasting.from - h.dangerGrace() - cellGrace - 2*h.skew, at}
	stored := func(x *reading) bool { return x.honest() && x.placed() && h.counts(x, lasting.to) }
	sure, all, length, slack := h.taken(s, r, lasting), h.taken(s, r, earlier), h.cellLength(), 2*h.kmError()
	if !h.mustMeet(s, r, sure, all, stored) {
		return
	}
	for west := float64(s) * h.options.Length / 1000; west+length/2 < float64(s+1)*h.options.Length/1000; west += length {
		km := api.KMRange{From: west + slack, To: west + length - slack}
		here := slices.DeleteFunc(slices.Clone(sure), func(x *reading) bool { return !km.Contains(x.km) })
		if countBeyond(r, here, stored) < r.Count || r.Within > 0 && !h.mustMeet(s, r, here, all, stored) {
			continue
		}
		km = api.KMRange{From: km.From - r.Within/1000, To: km.To + r.Within/1000}
		if j.verdict.DangerChecks++; !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return hasOpenCell(&a, km, r.Level) }) {
			j.breach(everyPlaceAsks, at, "km %v meets the %s rule %q, but control %d has no open cell there", &km, r.Level, r.Name, due.control)
		}
	}
}

func hasOpenCell(a *api.Alarm, km api.KMRange, level api.Level) bool {
	return a.Kind == api.Danger && a.Closed == nil && slices.ContainsFunc(a.Cells, func(c api.CellRun) bool {
		return c.KM.From < km.To && km.From < c.KM.To && !c.Unplaced && (c.Level == level || c.Level == api.LevelAction)
	})
}

// listedBy is an alarm as one control process lists it.
type listedBy struct {
	control int
	id      string
}

// newCellsAsk holds an open alarm against the last time that a control process listed it. With no acknowledgement
// between, a cell that has opened or risen must ask. After a fault, a part of an old acknowledgement can come in with its cells.
func (j *judge) newCellsAsk(a *api.Alarm, o *loadgen.Observation) {
	key, at := listedBy{o.Control, a.ID}, o.At.Stamp()
	was := j.dangers.listed[key]
	if j.dangers.listed[key] = a; a.Closed != nil {
		delete(j.dangers.listed, key)
		return
	}
	if was == nil || was.Version == a.Version || len(was.Acknowledgements) != len(a.Acknowledgements) || len(j.history.controls) > 0 ||
		slices.ContainsFunc(a.Acknowledgements, func(ack api.Action) bool { return ack.At > at-2*spreadTime }) {
		return
	}
	for _, c := range a.Cells {
		for km := c.KM.From + j.history.cellLength()/2; km < c.KM.To && !c.Unplaced && c.Level != "" && j.history.options.Length > 0; km += j.history.cellLength() {
			shown := func(old api.CellRun) bool {
				return old.KM.Contains(km) && !old.Unplaced && !old.Asks && old.Step >= c.Step && (old.Level == c.Level || old.Level == api.LevelAction)
			}
			if (!c.Asks || a.Acknowledged != nil) && !slices.ContainsFunc(was.Cells, shown) {
				j.breach(everyPlaceAsks, at, "alarm %s has km %.3f at %s and step %d, which nobody has acknowledged, and does not ask", a.ID, km, c.Level, c.Step)
			}
		}
	}
}
