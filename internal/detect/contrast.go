package detect

import (
	"math"
	"time"

	"example.com/levee/internal/network"
)

// The comparison test asks whether something is dropping alarming readings, and
// needs no culprit.
//
// The radio does not know what a reading says. So among the first sendings of
// one cell, a few seconds of a quarter of a subregion, which ones are lost has
// nothing to do with which ones are alarming. Given how many were lost, the
// alarming ones among them follow the hypergeometric law, whatever the weather
// was and however it came in bursts. The test bets that there are more, at the
// odds of Fisher's noncentral law, and so estimates nothing that the bound rests on.

const (
	// cellTime and cellStrips are the size of a cell.
	cellTime   = 2 * rowTime
	cellStrips = 2
	// cellSettle is how long after a cell its resends have shown what was in the lost sendings.
	cellSettle = 3 * time.Second

	// Urgent reports pick other relays than ordinary ones and retry less. So honest
	// luck may lose leeway more of them, or excess of them more if that is less.
	leeway, excess = 0.1, 0.003
	// leastLoss keeps the odds finite in a calm.
	leastLoss = 0.005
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

// greeds is the shares of the targets that the bets are sharpest against, and their priors.
var greeds = [...]struct{ share, prior float64 }{{0.04, 0.2}, {0.15, 0.55}, {0.5, 0.25}}

type facts struct {
	Targets, Controls sample
	// First and Latest are the rounds in which targets were lost.
	First, Latest network.Time
}

func (f facts) plus(later facts) facts {
	if f.First == 0 {
		f.First = later.First
	}
	return facts{f.Targets.plus(later.Targets), f.Controls.plus(later.Controls), f.First, max(f.Latest, later.Latest)}
}

func (f *facts) all() sample { return f.Targets.plus(f.Controls) }

// round is the cells of one time, and the log likelihood ratio of each greed over them.
type round struct {
	facts
	nats [len(greeds)]float64
}

// round compares the cells that begin at the given time.
func (k *contrast) round(c *census, from network.Time) (r round) {
	loss, _ := c.sum(from.Add(-2*time.Minute), from, 0, strips-1, k.controls).share()
	loss = max(leastLoss, loss)
	for first := 0; first < strips; first += cellStrips {
		cell := func(of []class) sample { return c.sum(from, from.Add(cellTime), first, first+cellStrips-1, of) }
		targets, controls := cell(k.targets), cell(k.controls)
		r.Targets, r.Controls = r.Targets.plus(targets), r.Controls.plus(controls)
		honest := surprise(targets, controls, oddsOf(0, loss))
		for i, g := range greeds {
			r.nats[i] += honest - surprise(targets, controls, oddsOf(g.share, loss))
		}
	}
	if r.Targets.Lost > 0 {
		r.First, r.Latest = from, from.Add(cellTime)
	}
	return r
}

// oddsOf returns the odds ratio of dropping a share of the targets on top of
// honest luck, where controls are lost at the given rate.
func oddsOf(share, loss float64) float64 {
	honest := 1 + min(leeway, excess/loss)
	return honest + share/(loss*(1-share))
}

// Tolerated returns how many times as often as ordinary readings, which are lost
// at the given rate, alarming ones can be lost without any bet gaining in the long run.
func Tolerated(loss float64) float64 {
	honest, odds := oddsOf(0, loss), oddsOf(greeds[0].share, loss)
	return (odds - honest) / math.Log(odds/honest)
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
