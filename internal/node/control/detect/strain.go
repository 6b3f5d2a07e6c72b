package detect

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Strain is how hard pressed the radio is. An urgent report gives up on a hop
// sooner than an ordinary one, and keeps to its lane. So under strain it is lost
// several times as often, with nobody dropping it. Dropping alarming readings
// moves neither gauge.
type Strain struct {
	// Urgent is the alarming readings a second, in a subregion or as if all of it were like one cell.
	Urgent float64
	// Echoes is the share of ordinary readings that had arrived and were sent again,
	// since their receipts were lost or late.
	Echoes float64
}

const (
	// fullLoad is the Urgent that a subregion's radio carries without favour.
	// Each further reading a second may cost overload of them all.
	fullLoad, overload = 2, 0.005
	// usualEchoes is the share that a healthy radio stays under.
	usualEchoes = 0.025

	// echoEvery is how many periods a sensor is left out after an echo, so that
	// captured ones cannot feign much strain.
	echoEvery = 16
	// fewReadings is too few to take a share of.
	fewReadings = 10
)

func (s Strain) load() float64 { return min(1, s.Urgent/fullLoad) }

// excess returns the share of urgent reports that may be lost on top of the ordinary
// ones' loss. Under a light load echoes mean slow receipts, and cost nothing.
func (s Strain) excess() float64 {
	return overload*max(0, s.Urgent-fullLoad) + s.load()*s.load()*max(0, s.Echoes-usualEchoes)
}

func (s Strain) worse(o Strain) Strain {
	return Strain{max(s.Urgent, o.Urgent), max(s.Echoes, o.Echoes)}
}

// gaugeEcho takes a sending of an ordinary reading, before the census has learnt of it.
func (s *sensor) gaugeEcho(c *census, first *sending, period roster.Period, attempt uint8) {
	row := c.row(first.at)
	if row == nil || period < s.echoed {
		return
	}
	switch n := &row.strips[first.from.strip()]; {
	case first.lost && attempt == 0:
		n.arrived++
	case !first.lost && attempt > 0:
		n.echoed++
		s.echoed = period + echoEvery
	}
}

// strain returns the subregion's over lookBack, or over the last quarter of that if it stands out.
func (c *census) strain(until roster.Time) Strain {
	const errors = 2
	return c.strainIn(until, lookBack, 0, strips, 0).worse(c.strainIn(until, lookBack/4, 0, strips, errors))
}

// cellStrain returns that of the cell which begins with a strip, as far as it is beyond doubt.
func (c *census) cellStrain(until roster.Time, first int) Strain {
	const errors = 1.5
	return c.strainIn(until, lookBack, first, cellStrips, errors)
}

// strainIn takes a number of standard errors off each count.
func (c *census) strainIn(until roster.Time, back time.Duration, first, width int, errors float64) Strain {
	var arrived, echoed float64
	for row := range c.between(until.Add(-back), until) {
		for _, n := range row.strips[first : first+width] {
			arrived, echoed = arrived+float64(n.arrived), echoed+float64(n.echoed)
		}
	}
	atLeast := func(count float64) float64 { return max(0, count-errors*math.Sqrt(count)) }
	urgent := float64(c.sum(until.Add(-back), until, first, first+width-1, alarmingReadings).Sent)
	return Strain{atLeast(urgent) / back.Seconds() * strips / float64(width), atLeast(echoed) / max(arrived, fewReadings)}
}
