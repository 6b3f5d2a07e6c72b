package check

import "slices"

// While a storage node is out, its subregion's alarming readings must come out along the levee. The radio
// promises no single reading, so the rule is about most of many, and only where nothing else is wrong.
const (
	// It judges those taken from carriedWithin ago, back to twice that, if there are enoughCarried.
	carriedWithin = minute
	enoughCarried = 12
	// It wants a sound node within carriedSurely subregions.
	carriedSurely = 5
)

func (j *judge) carried(p *part) {
	h, taken := j.history, interval{p.flight.from - 2*carriedWithin, p.flight.from - carriedWithin}
	since := interval{taken.from, p.flight.to}
	if !h.options.Carries || !p.own || h.options.Covers != nil || h.downThroughout(p.Subregion, since) == nil {
		return
	}
	var shown Ratio
	for _, r := range j.wanted(p) {
		if r.alarming() && taken.from < r.time && r.time <= taken.to {
			shown.add(r.shown != 0)
		}
	}
	if shown.Of < enoughCarried || slices.ContainsFunc(h.controls, func(f *fault) bool { return f.overlaps(interval{since.from - recovery, since.to}) }) ||
		!h.wayOut(p.Subregion, -1, since) && !h.wayOut(p.Subregion, +1, since) {
		return
	}
	if 4*shown.Count < 3*shown.Of {
		j.broke(alarmingComesOut, p, "only %d of the %d alarming readings from %v to %v have been shown", shown.Count, shown.Of, taken.from, taken.to)
	}
}

// wayOut reports whether a sound node is near in one direction, with nothing on the way but storage nodes that are out.
func (h *history) wayOut(from, direction int, during interval) bool {
	lately := interval{during.from - recovery, during.to}
	begun := max(h.existing(during.from), h.addedWith(from).Last+1) // by the first reading
	for s := from; h.levee(from).Contains(s) && s < begun && (s-from)*direction <= carriedSurely; s += direction {
		here, sound := &h.subregions[s], true
		for _, f := range here.faults {
			if f.overlaps(lately) && (f.deafens || !slices.Contains(here.node, f)) {
				return false
			}
			sound = sound && !f.overlaps(lately)
		}
		if h.attackerNear(s) {
			return false
		}
		if sound {
			return true
		}
	}
	return false
}
