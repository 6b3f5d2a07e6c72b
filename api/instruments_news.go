package api

import "slices"

// InstrumentNews turns the answers to one standing query into the events of a stream. The zero InstrumentNews is ready.
type InstrumentNews struct {
	last map[string]InstrumentPart
}

// Of returns an answer with only the parts that differ from the last. Each has only the readings that are new, and all of its gaps.
func (n *InstrumentNews) Of(a *InstrumentAnswer) *InstrumentAnswer {
	news, now := *a, make(map[string]InstrumentPart, len(a.Instruments))
	news.Instruments = []InstrumentPart{}
	for _, p := range a.Instruments {
		last, known := n.last[p.Name]
		fresh := readingsBeyond(p.Readings, last.Readings)
		whole := p
		if p.Label == Unavailable && len(fresh) == 0 { // or the readings that it lacks for now would all be sent again
			whole.Readings = last.Readings
		}
		now[p.Name] = whole
		if p.Readings = fresh; !known || len(fresh) > 0 || p.Label != last.Label || !slices.Equal(p.Gaps, last.Gaps) {
			news.Instruments = append(news.Instruments, p)
		}
	}
	n.last = now
	return &news
}

// readingsBeyond returns those that are not among some others. Both are in order of time, and then of value.
func readingsBeyond(readings, others []InstrumentReading) []InstrumentReading {
	beyond := []InstrumentReading{}
	for _, r := range readings {
		for len(others) > 0 && (others[0].Time < r.Time || others[0].Time == r.Time && others[0].Value < r.Value) {
			others = others[1:]
		}
		if len(others) == 0 || others[0] != r {
			beyond = append(beyond, r)
		}
	}
	return beyond
}
