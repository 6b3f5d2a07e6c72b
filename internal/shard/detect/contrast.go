package detect

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

// The comparison test asks whether something is dropping alarming readings, and
// needs no culprit.
//
// No sensor gives up an alarming first sending that it would have carried had it been
// ordinary: see routing/fairness.go. So among the first sendings of one cell, a few
// seconds of a quarter of a subregion, which ones are lost has little to do with which
// ones are alarming: Luck says how little. Given how many were lost, the alarming ones
// among them follow Fisher's noncentral hypergeometric law, however bad the weather
// was and however it came in bursts. The test bets that the odds are higher than luck's.

const (
	// cellTime and cellStrips are the size of a cell.
	cellTime   = 2 * rowTime
	cellStrips = 2
	// cellSettle is how long after a cell its resends have shown what was in the lost sendings.
	cellSettle = 3 * time.Second

	// lookBack is how much of the past sets the odds.
	lookBack = 16 * cellTime
)

// contrast is what a comparison holds against what.
type contrast struct {
	targets, controls []class
	// share is its part of the allowance.
	share allowance
	// The names are for the alarm.
	targetsName, controlsName string
}

// The first suits a flood, where nearly every report carries an alarming digest.
// The second sees four times the drops of an attacker that is after the digests too.
var contrasts = [...]contrast{
	{[]class{alarming}, []class{plain, witnessing}, 0.4, "alarming readings", "ordinary readings"},
	{[]class{alarming, courier}, []class{plain}, 0.3, "alarming readings and their couriers' reports", "reports with nothing alarming in them"},
}

// dropRates is the shares of the targets that the bets are sharpest against, and their priors.
var dropRates = [...]struct{ share, prior float64 }{{0.04, 0.2}, {0.15, 0.55}, {0.5, 0.25}}

// facts is what an alarm says of some rounds. It is a stored format.
type facts struct {
	Targets, Controls sample
	// First and Latest are the rounds in which targets were lost.
	First, Latest roster.Time
}

func (f facts) plus(later facts) facts {
	if f.First == 0 {
		f.First = later.First
	}
	return facts{f.Targets.plus(later.Targets), f.Controls.plus(later.Controls), f.First, max(f.Latest, later.Latest)}
}

func (f *facts) all() sample { return f.Targets.plus(f.Controls) }

// round is the cells of one time, and the log likelihood ratio of each drop rate over them.
type round struct {
	facts
	nats [len(dropRates)]float64
	// toll is what the bets that were staked before the round pay for it, in nats.
	toll float64
}

// round compares the cells that begin at the given time.
func (k *contrast) round(plan *roster.Plan, c *census, from roster.Time) (r round) {
	loss, _ := c.sum(from.Add(-lookBack), from, 0, strips-1, k.controls).share()
	// perPuddle counts the sensors that made some sendings, other than the one in hand.
	perPuddle := func(of []class, back time.Duration, first, width int) float64 {
		sent := c.sum(from.Add(cellTime-back), from.Add(cellTime), first, first+width-1, of).Sent
		return float64(max(0, sent-1)) * plan.Period.Seconds() / back.Seconds() * Puddle / (plan.Length * float64(width) / strips)
	}
	urgent, wet := c.urgent(from.Add(cellTime)), c.wetness(from.Add(cellTime))
	usual, ordinary := perPuddle(alarmingReadings, lookBack, 0, strips), perPuddle(gauged, lookBack, 0, strips)
	for first := 0; first < strips; first += cellStrips {
		luck := Luck{
			Loss: loss, Alarming: max(usual, perPuddle(alarmingReadings, lookBack/4, first, cellStrips)), Ordinary: ordinary,
			Urgent: urgent, Patchiness: c.patchiness(from.Add(cellTime), first, everySpot),
		}
		allControls := c.split(&wet, from, first, k.controls)
		for part, targets := range c.split(&wet, from, first, k.targets) {
			controls := allControls[part]
			if part == wetPart && targets.Sent > 0 {
				// No control comes from a dry spot, so only differences among the wet ones need leeway.
				luck.Patchiness = c.patchiness(from.Add(cellTime), first, wet.isWet)
			}
			r.Targets, r.Controls = r.Targets.plus(targets), r.Controls.plus(controls)
			r.toll += luck.toll() * float64(targets.Sent)
			honest := surprise(targets, controls, luck.odds(0))
			for i, g := range dropRates {
				r.nats[i] += honest - surprise(targets, controls, luck.odds(g.share))
			}
		}
	}
	if r.Targets.Lost > 0 {
		r.First, r.Latest = from, from.Add(cellTime)
	}
	return r
}

// surprise returns minus the log of the chance that a cell's losses split as they
// did, if targets are lost at so many times the odds of controls.
func surprise(targets, controls sample, odds float64) float64 {
	// side weighs the splits in which a has more of the losses, taking the real one as 1.
	side := func(a, b sample, odds float64) (sum float64) {
		for weight := 1.0; a.Lost < a.Sent && b.Lost > 0; a.Lost, b.Lost = a.Lost+1, b.Lost-1 {
			weight *= odds * float64((a.Sent-a.Lost)*b.Lost) / float64((a.Lost+1)*(b.Sent-b.Lost+1))
			sum += weight
		}
		return sum
	}
	return math.Log(min(math.MaxFloat64, 1+side(targets, controls, odds)+side(controls, targets, 1/odds)))
}
