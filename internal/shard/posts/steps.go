package posts

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/shard/view"
)

// A limit's alarm asks again when its step passes the one that was acknowledged, as a danger's does. But one
// instrument has no neighbours to outvote a spike. So its step can also fall, or the spike would hide a flood that came after it.

const (
	// crestLasts is how long a reading holds the step up, if the next one does not take longer. Waves then ask only as they pass their highest.
	crestLasts = 10 * time.Minute
	// leastFall is by how many steps a value must fall for its alarm's step to follow. Water that hovers at the edge of one then asks once.
	leastFall = 2
	// peakLasts is how long a peak that was over when it came is reported. It outlasts the least time between two records of one finding.
	peakLasts = 15 * time.Second
)

// The places of a limit's cells. They are stored. The two limits have one each, so that a fall under one hides no rise over the other.
const (
	placeAbove = cell.Whole + 1 + iota
	placeBelow
	// placeTogether is for the instruments that share a cause, so that their worst does not hide the rise of the others.
	placeTogether
)

func cellsOf(e instrument.Excess) cell.Steps {
	place := placeAbove
	if e.Below {
		place = placeBelow
	}
	return cell.Steps("").With(place, cell.Step(e.Step))
}

// sharedCells returns those of the instruments that share a cause.
func sharedCells(rest []trouble) (cells cell.Steps) {
	sum := 0
	for _, t := range rest {
		cells, sum = cells.Join(t.cells), sum+t.step
	}
	if sum == 0 {
		return cells
	}
	return cells.With(placeTogether, cell.Step(instrument.StepsIn(float64(sum))))
}

func (g *gauge) excess(r instrument.Reading) instrument.Excess {
	return instrument.ExcessOf(&g.Instrument, r.Value)
}

// noteCrest takes a reading beyond a limit.
func (g *gauge) noteCrest(r instrument.Reading) {
	if g.crests == nil {
		g.crests = map[instrument.Excess]instrument.Reading{}
	}
	if e := g.excess(r); r.Second >= g.crests[e].Second {
		g.crests[e] = r
	}
}

// crestBefore returns the worst of a reading and those shortly before it that passed the same limit.
func (g *gauge) crestBefore(r instrument.Reading) instrument.Reading {
	since := r.Second - int64(max(crestLasts, time.Duration(g.Interval)*3/2).Seconds())
	worst, crest := g.excess(r), r
	for e, earlier := range g.crests {
		if e.Below == worst.Below && e.Step > worst.Step && earlier.Second > since {
			worst, crest = e, earlier
		}
	}
	return crest
}

// hasBeenTold reports whether the instrument's limit alarm has stood since a reading was taken, and has been at its step.
func (g *gauge) hasBeenTold(alarms *alarm.Log, r instrument.Reading) bool {
	isOwn := func(cause string) bool { return cause == g.Name || cause == restCause }
	hadStep := func(e alarm.Episode) bool {
		return (e.Open() || e.Closed.Stamp() >= r.Time()) &&
			slices.ContainsFunc(e.Rows, func(row alarm.Row) bool { return isOwn(row.Cause) && !cellsOf(g.excess(r)).Passes(row.Highest) })
	}
	recordedSince := func(ev *alarm.Event) bool {
		return ev.Kind == api.InstrumentLimit && isOwn(ev.Cause) && ev.At.Stamp() >= r.Time()
	}
	return slices.ContainsFunc(alarms.OfKind(api.InstrumentLimit), hadStep) &&
		(alarms.Standing(api.InstrumentLimit, g.Name) != nil || slices.ContainsFunc(alarms.Events(), recordedSince))
}

// ease lowers the steps of an open alarm to a finding's, if they have fallen far enough and have been acknowledged. That asks nobody.
// The process must have all the posts, or it could lower what a replica has just raised.
func (d *Desk) ease(sub *view.Subregion, open *alarm.Episode, f alarm.Finding) {
	if !open.Answered() {
		return
	}
	for place, step := range open.OpenCells(f.Cause, 0).Open() {
		// A limit that is no longer passed counts as at its first step.
		if now, _ := f.Cells.At(place); place != cell.Whole && max(0, now)+leastFall <= step {
			d.office.RecordEvent(sub, &alarm.Event{At: d.clock.Date(), Step: alarm.Raise, Finding: f, Eased: true})
			return
		}
	}
}
