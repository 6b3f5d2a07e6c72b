package check

// warm reads what the check of a part's gaps is about to: the judge would otherwise spend most of its time waiting for
// one reading after another to come from memory. In loops this short, the processor waits for many at once.
func (j *judge) warm(p *part) {
	var sum uint64
	sensors := j.warmed[:0]
	for i := range p.gaps {
		sensors = append(sensors, j.history.sensor(p.gaps[i].Sensor))
	}
	for _, s := range sensors {
		if sum += s.gap + uint64(s.captured); s.found < len(s.times) {
			sum += uint64(s.times[s.found]) + s.slots[s.found].row
		}
	}
	j.warmed, j.warmth = sensors, sum
}
