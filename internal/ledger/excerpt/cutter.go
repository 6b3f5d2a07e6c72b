package excerpt

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Cutter finds a window's gaps in some Silences. Answers, counts and streams all get theirs from it.
type Cutter struct {
	// Sensors lets every sensor through if it is empty.
	Sensors api.SensorSet

	start, period        api.Time
	from, silentFrom, to edge
	lowest, highest      int
}

// edge is a time, as a period and the milliseconds since that began.
type edge struct {
	period roster.Period
	phase  int32
}

// last returns the latest slot that a sensor of some phase has taken by then.
func (e edge) last(phase int32) roster.Period {
	if phase > e.phase {
		return e.period - 1
	}
	return e.period
}

// NewCutter returns the one for a window.
func NewCutter(plan *roster.Plan, w *api.GapWindow) Cutter {
	c := Cutter{start: plan.Start.Stamp(), period: api.Time(plan.Period.Milliseconds()), lowest: w.LowestBand, highest: w.HighestBand}
	c.from, c.silentFrom, c.to = c.edgeAt(w.From), c.edgeAt(w.SilentFrom), c.edgeAt(w.To)
	return c
}

func (c *Cutter) edgeAt(t api.Time) edge {
	if t < c.start {
		return edge{0, -1}
	}
	return edge{roster.Period((t - c.start) / c.period), int32((t - c.start) % c.period)}
}

// TimeOf returns when a run's sensor takes its slot of a period.
func (c *Cutter) TimeOf(r *Silence, p roster.Period) api.Time {
	return c.start + api.Time(p)*c.period + api.Time(r.Phase)
}

// Wants reports whether a run's sensor is wanted, and its band too if it has one.
func (c *Cutter) Wants(r *Silence) bool {
	return (!r.Carried || c.lowest <= int(r.Band) && int(r.Band) <= c.highest) && (len(c.Sensors) == 0 || c.Sensors.Contains(int(r.Sensor)))
}

// Append appends the gaps of some runs, in their order, and counts the silent slots among them.
// A carried slot that is a gap is left out of its sensor's silence.
func (c *Cutter) Append(cuts []Cut, runs []Silence) (_ []Cut, silent int) {
	// The carried gaps of the present phase are cuts[carried:carriedEnd].
	phase, carried, carriedEnd := int32(-1), 0, 0
	var from, silentFrom, to roster.Period
	for i := range runs {
		r := &runs[i]
		if r.Phase != phase {
			phase, carried, carriedEnd = r.Phase, len(cuts), len(cuts)
			from, silentFrom, to = c.from.last(phase), c.silentFrom.last(phase), c.to.last(phase)
		}
		if !c.Wants(r) {
			continue
		}
		if r.Carried {
			if at := c.TimeOf(r, r.First); from < r.First && r.First <= to {
				cuts, carriedEnd = append(cuts, Cut{From: at, To: at, Sensor: r.Sensor, Run: int32(i), Carried: true}), carriedEnd+1
			}
			continue
		}
		for first, last := max(r.First, silentFrom+1), min(r.Last, to); first <= last; {
			for at := c.TimeOf(r, first); carried < carriedEnd && cuts[carried].precedes(r.Sensor, at); {
				carried++
			}
			end := last
			if carried < carriedEnd && cuts[carried].Sensor == r.Sensor {
				end = min(last, runs[cuts[carried].Run].First-1)
			}
			if first <= end {
				cuts, silent = append(cuts, Cut{From: c.TimeOf(r, first), To: c.TimeOf(r, end), Sensor: r.Sensor, Run: int32(i)}), silent+int(end-first)+1
			}
			first = end + 2
		}
	}
	return cuts, silent
}

func (c *Cut) precedes(sensor int32, at api.Time) bool {
	return c.Sensor < sensor || c.Sensor == sensor && c.From < at
}

// CutsLike reports whether another, with the same Sensors, is sure to find the same gaps in any runs whose phases are from first to last.
func (c *Cutter) CutsLike(o *Cutter, first, last int32) bool {
	// The last slot never rises with the phase, so all those between are the same if the two ends are.
	alike := func(a, b edge) bool { return a == b || a.last(first) == b.last(last) && a.last(last) == b.last(first) }
	return c.lowest == o.lowest && c.highest == o.highest && alike(c.from, o.from) && alike(c.silentFrom, o.silentFrom) && alike(c.to, o.to)
}
