package peak

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Describe gives a place its figures, once they have all the readings of from < time <= to. Of equal cells it names the first.
func (f *Figures) Describe(place *api.PeakPlace, from, to roster.Time) {
	f.endPeriod(true)
	if f.count == 0 {
		return
	}
	s, h := place.Subregion, f.highest
	place.Peak = &api.PeakReading{Sample: api.Sample{Time: f.plan.TimeOf(h.Slot).Stamp(), Value: h.Value.Float(), KM: f.plan.KM(s, h.X)}, Sensor: int(h.Sensor)}
	longest, steepest := 0, 0
	for i := range f.cells {
		if f.cells[i].periodsOver > f.cells[longest].periodsOver {
			longest = i
		}
		if f.cells[i].greatest.amount() > f.cells[steepest].greatest.amount() {
			steepest = i
		}
	}
	if periods := f.cells[longest].periodsOver; periods > 0 {
		// A period that the window cuts counts whole, but the sum cannot pass the window.
		place.Over = &api.TimeOver{Seconds: min(time.Duration(periods)*f.plan.Period, to.Sub(from)).Seconds(), KM: f.cellKM(s, longest)}
	}
	if r := f.cells[steepest].greatest; r.amount() > 0 {
		before := func(step int32) roster.Time {
			return f.plan.PeriodStart(roster.Period(step) * f.stepPeriods).Add(-time.Millisecond)
		}
		place.Rise = &api.Rise{Amount: float64(r.amount()) / 100, Low: float64(r.from.mean) / 100, High: float64(r.to.mean) / 100,
			From: max(from, before(r.from.step)).Stamp(), To: min(to, before(r.to.step+1)).Stamp(), KM: f.cellKM(s, steepest)}
	}
}

func (f *Figures) cellKM(s, cell int) api.KMRange {
	from, to := f.plan.CellKM(s, cell)
	return api.KMRange{From: from, To: to}
}
