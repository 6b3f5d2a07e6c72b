package detect

import "example.com/levee/internal/proto/roster"

// A boil is narrower than a cell. Its alarming readings set out from one spot, with its
// water and its path, and most of the cell's ordinary ones do not. So the census also
// counts readings by spot.
const spotsPerStrip, spots = 4, 4 * strips

type spotCounts struct {
	readings, alarming uint16
	counts             [classes]count
}

func (p position) spot() int { return int(p.x) / (256 / strips / spotsPerStrip) }

// byChance is a Pearson's statistic that a cell's eight spots pass one time in a thousand, if the water is even.
const byChance = 24

// patchiness returns by what factor, less one, the spots of a cell's alarming readings are wetter than
// those of its ordinary ones. A spot is as wet as the share of its readings that are alarming.
// It is 0 unless those bunch more than chance would have them. Only the given spots count.
func (c *census) patchiness(until roster.Time, firstStrip int, counts func(spot int) bool) float64 {
	var cell [cellStrips * spotsPerStrip]struct{ all, wet float64 }
	var all, wet float64
	for row := range c.between(until.Add(-lookBack), until) {
		for i := range cell {
			spot := firstStrip*spotsPerStrip + i
			if !counts(spot) {
				continue
			}
			n := &row.spots[spot]
			cell[i].all, cell[i].wet = cell[i].all+float64(n.readings), cell[i].wet+float64(n.alarming)
			all, wet = all+float64(n.readings), wet+float64(n.alarming)
		}
	}
	if wet == 0 || wet == all {
		return 0
	}
	share, pearson := wet/all, 0.0
	for _, s := range cell {
		off := s.wet - share*s.all
		pearson += off * off / (max(1, s.all) * share * (1 - share))
	}
	// The statistic over the number of readings is the difference in wetness, and the
	// ordinary readings' spots are as wet as share*(1-wetter).
	wetter := max(0, pearson-byChance) / all
	return wetter / max(share*(1-wetter), 1/all)
}

func everySpot(int) bool { return true }

// That leeway is a guess, and water may take far more. So where alarming readings lie in a patch,
// both tests hold them against the ordinary readings of its own spots. Those are few, which costs evidence.
const (
	// A spot is in a patch if those within patchReach have lately had patchReadings alarming
	// ones, and those are patchShare of their readings, and twice the subregion's share.
	patchReach, patchReadings, patchShare = 2, 4, 0.15
	// patchTime is how long that is, and how long a spot counts as wet after an alarming reading.
	patchTime = 8 * rowTime
	// mostPatchLoss leaves a node that drops all to be found where every reading is alarming.
	mostPatchLoss = 0.7
)

// wetness counts each spot's readings over the patchTime up to some moment.
type wetness [spots]struct{ all, wet float64 }

func (c *census) wetness(until roster.Time) (w wetness) {
	for row := range c.between(until.Add(-patchTime), until) {
		for i := range row.spots {
			w[i].all, w[i].wet = w[i].all+float64(row.spots[i].readings), w[i].wet+float64(row.spots[i].alarming)
		}
	}
	return w
}

func (w *wetness) isWet(spot int) bool { return w[spot].wet > 0 }

func spotsNear(spot int) (first, end int) {
	return max(0, spot-patchReach), min(spot+patchReach+1, spots)
}

func (w *wetness) inPatch(spot int) bool {
	count := func(first, end int) (all, wet float64) {
		for _, n := range w[first:end] {
			all, wet = all+n.all, wet+n.wet
		}
		return all, wet
	}
	near, nearWet := count(spotsNear(spot))
	if nearWet < max(patchReadings, near*patchShare) {
		return false
	}
	all, wet := count(0, spots)
	return nearWet >= near*2*wet/all
}

func (s *spotCounts) sum(of []class) (sum sample) {
	for _, class := range of {
		sum = sum.plus(sample{int(s.counts[class].sent), int(s.counts[class].lost)})
	}
	return sum
}

// wetPart is the last of the two parts that split returns.
const wetPart = 1

// split counts the cell that begins at a time and a strip. If that touches a patch, its wet spots are counted apart, as its wetPart.
func (c *census) split(w *wetness, from roster.Time, firstStrip int, of []class) (parts [2]sample) {
	first, end, patchy := firstStrip*spotsPerStrip, (firstStrip+cellStrips)*spotsPerStrip, false
	for i := first; i < end; i++ {
		patchy = patchy || w.isWet(i) && w.inPatch(i)
	}
	for row := range c.between(from, from.Add(cellTime)) {
		for i := first; i < end; i++ {
			part := &parts[0]
			if patchy && w.isWet(i) {
				part = &parts[wetPart]
			}
			*part = part.plus(row.spots[i].sum(of))
		}
	}
	return parts
}

// patchLoss bounds the honest loss of a sending made at t from a spot, if that is in a patch, and is
// otherwise 0. It starts high, and falls as ordinary readings come from there. The log is complete up to known.
func (c *census) patchLoss(t, known roster.Time, spot int) float64 {
	until := min(known, t.Add(patchTime/2))
	if w := c.wetness(until); !w.inPatch(spot) {
		return 0
	}
	var controls sample
	var wetUntil [spots]int64
	first, end := spotsNear(spot)
	for row := range c.between(t.Add(-lookBack), until) {
		for i := first; i < end; i++ {
			if row.spots[i].alarming > 0 {
				wetUntil[i] = row.number + int64(patchTime/rowTime)
			}
			if row.number < wetUntil[i] {
				controls = controls.plus(row.spots[i].sum(gauged))
			}
		}
	}
	share, noise := controls.share()
	return min(mostPatchLoss, share+noise)
}
