package detect

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// refusals watches the readings that reached a neighbouring storage node. A
// healthy primary adopts them within seconds, so no radio
// loss excuses one that it lacks. A link that is broken or behind does. That is
// expected after an outage, and otherwise shows as other readings left behind.
type refusals struct {
	// overheard waits for the primary: ordinary readings, then alarming ones.
	overheard [2][]overheardReport
	// linkDoubted is when a reading was last left behind that a link could explain.
	linkDoubted roster.Time
	// accepted is the time of the newest alarming reading in the primary's log.
	accepted roster.Time
	// lacking rises with each alarming reading that a neighbour logs first, and falls with each that the primary logs.
	lacking int
	// count is the refusals of the present verdict, and others is the nodes that
	// could each have staged some of them.
	count  int
	others []transceiver.Addr
}

// overheardReport is a reading that is in a neighbour's log, and not yet in its primary's.
type overheardReport struct {
	slot   roster.Slot
	logger *subregion
	// seen is how far the logs had got when the neighbour's was seen to hold it.
	seen roster.Time
}

const (
	maxOverheard = 64
	// An alarming reading waits longer, so that a broken link shows first.
	ordinaryPatience = 10 * time.Second
	alarmingPatience = 20 * time.Second
	linkDoubtFor     = 5 * time.Minute
)

// A link that is behind leaves out only what the primary's own radio has lost, which is less than it hears. So from
// tooManyLacking on, further alarming readings that are left behind say nothing for the link.
const tooManyLacking = 8

// accept takes an alarming reading from the primary's log.
func (f *refusals) accept(taken roster.Time, news bool) {
	if f.accepted = max(f.accepted, taken); news {
		f.lacking = max(0, f.lacking-1)
	}
}

func (f *refusals) watch(s overheardReport, alarming bool) {
	list := &f.overheard[0]
	if alarming {
		list = &f.overheard[1]
	}
	if len(*list) < maxOverheard && !slices.ContainsFunc(*list, func(o overheardReport) bool { return o.slot == s.slot }) {
		*list = append(*list, s)
	}
}

// sift forgets the overheard reports that the primary has adopted or has an excuse for. It
// asks refused whether to forget those that it has had its time to adopt.
func (d *Detector) sift(s *subregion, list *[]overheardReport, patience time.Duration, refused func(overheardReport) bool) {
	*list = slices.DeleteFunc(*list, func(y overheardReport) bool {
		return d.sensors.Get(y.slot.Sensor).stored(y.slot.Period) || max(s.troubled, y.logger.troubled) >= d.plan.TimeOf(y.slot) ||
			s.logged >= y.seen.Add(patience) && refused(y)
	})
}

// inArrears reports whether an outage of either node may still hold the report up.
func (y overheardReport) inArrears(now roster.Time, primary *subregion) bool {
	return now < max(primary.arrears.Until, y.logger.arrears.Until)
}

// floodRate is the alarming readings a second from which a flood may fill a narrow link. Nothing
// need show that: nearly all ordinary readings then carry an alarming digest, and are not watched.
const floodRate = 0.75

func (s *subregion) flooded() bool { return s.census.urgent(s.logged) >= floodRate }

// linkInDoubt reports whether the link could explain why the primary lacks the report.
func (s *subregion) linkInDoubt(now roster.Time, y overheardReport) bool {
	return s.flooded() || y.inArrears(now, s) || s.refusals.linkDoubted != 0 && now.Sub(s.refusals.linkDoubted) < linkDoubtFor
}

// doubtLink notes a report that is left behind. One in arrears shows that the catching up is not over.
func (s *subregion) doubtLink(now roster.Time, y overheardReport) {
	s.refusals.linkDoubted = now
	if y.inArrears(now, s) {
		s.arrears.Until = max(s.arrears.Until, now.Add(linkDoubtFor))
	}
}

// unluckyRun is the greatest chance at which a run of lost readings is not put down to the weather.
const unluckyRun = 0.02

// refusesAll reports whether the primary has logged no alarming reading since this one. With no
// link to fall back on, it lacks whatever the radio loses, so some missing among many prove nothing.
// In arrears, where that is expected, the run must also be too long for the weather.
func (d *Detector) refusesAll(now roster.Time, s *subregion, y overheardReport) bool {
	taken, known := d.plan.TimeOf(y.slot), s.logged.Add(-settle)
	run := max(1, s.census.sum(taken, known, 0, strips-1, alarmingReadings).Sent)
	return s.refusals.accepted < taken &&
		(!y.inArrears(now, s) || math.Pow(s.census.weather(taken, known, d.sensors.Get(y.slot.Sensor).strip()), float64(run)) < unluckyRun)
}

func (d *Detector) checkRefusals(now roster.Time, s *subregion) {
	f := &s.refusals
	d.sift(s, &f.overheard[0], ordinaryPatience, func(y overheardReport) bool {
		s.doubtLink(now, y)
		return true
	})
	d.sift(s, &f.overheard[1], alarmingPatience, func(y overheardReport) bool {
		other := transceiver.OfStorage(y.logger.index)
		detail := fmt.Sprintf("The other explanation is that storage %d kept it back.", y.logger.index)
		if s.linkInDoubt(now, y) {
			if f.lacking < tooManyLacking {
				s.doubtLink(now, y)
			} else if s.flooded() {
				f.linkDoubted = now
			}
			// A primary can feign a broken link, but its radio has acknowledged
			// the reading's other copies.
			r := d.traceOf[traceID{Slot: y.slot}]
			if r == nil || r.handedToPrimaryBy() < 2 || !d.refusesAll(now, s, y) {
				return r == nil
			}
			other = transceiver.OfSensor(y.slot.Sensor)
			detail = fmt.Sprintf("That link may be broken, but %d sensors also handed the reading to its radio. "+
				"The other explanation is that sensor %d spoiled those copies.", r.handedToPrimaryBy(), y.slot.Sensor)
		}
		v, taken := &s.verdicts[byRefusal], d.plan.TimeOf(y.slot)
		if !v.given() {
			f.count, f.others, v.Since = 0, nil, taken
		}
		f.count++
		if !slices.Contains(f.others, other) && len(f.others) < MaxSuspects {
			f.others = append(f.others, other)
		}
		v.Latest = max(v.Latest, taken)
		v.Reason = fmt.Sprintf("Storage %d is refusing alarming readings, while it logs ordinary ones: %d since %s. The last, from sensor %d, "+
			"reached storage %d, which passes such readings on within seconds. %s", s.index, f.count, clock(v.Since), y.slot.Sensor, y.logger.index, detail)
		return true
	})
}

// stagedOdds is the odds that a refusal was staged by another node. That takes
// a captured sensor or relays too, since the origin keeps sending to the primary.
const stagedOdds = 0.11

// suspects weighs the primary against the others, who would all have to be captured.
func (f *refusals) suspects(primary int) []suspect {
	staged := math.Pow(stagedOdds, float64(len(f.others)))
	all := []suspect{{transceiver.OfStorage(primary), 1 / (1 + staged)}}
	for _, who := range f.others {
		all = append(all, suspect{who, staged / (1 + staged)})
	}
	return all
}

// handedToPrimaryBy counts the sensors that say the primary took a sending from them.
func (r *reportTrace) handedToPrimaryBy() (sensors int) {
	for i, h := range r.handoffs {
		if h.toPrimary && !slices.ContainsFunc(r.handoffs[:i], func(o handoff) bool { return o.toPrimary && o.from == h.from }) {
			sensors++
		}
	}
	return sensors
}
