package detect

import "math"

// Luck is what decides how much more often than ordinary readings alarming ones
// may be lost, with nobody dropping them.
//
// Water raises pressure and loss together, and does so in patches smaller than a
// cell. An alarming reading is itself a sign of water where it was taken. If all
// loss came from water, and a puddle held m alarming sensors on average, then an
// alarming reading's would hold m+1. So the excess is at most 1/m of the loss:
// much in a quiet subregion, and little in a flood.
type Luck struct {
	// Loss is the share of the controls that are lost.
	Loss float64
	// Alarming and Ordinary are how many sensors have such readings in one Puddle.
	Alarming, Ordinary float64
	// Urgent is the alarming readings a second in the subregion.
	Urgent float64
	// Patchiness is how much more the alarming readings' own spots are under water: see census.patchiness.
	Patchiness float64
}

const (
	// Puddle is the length of levee, in metres, that shares its water.
	Puddle = 100
	// underWater is the most loss that water adds. It is reached when half of all
	// readings, which is every pressure reading, are alarming.
	underWater = 0.3
	// leeway is the least excess allowed, since urgent reports pick other relays than ordinary ones.
	leeway = 0.1
	// inPatch weighs Patchiness. It is over 1, since urgent reports suffer more from a patch's water.
	inPatch = 1.5
	// fullToll is the toll, in nats, from an Urgent of fullLoad and with no more than lightLoss.
	fullToll, fullLoad, lightLoss = 0.008, 2, 0.025
	// leastLoss keeps the odds finite in a calm.
	leastLoss = 0.005
)

// odds returns the odds ratio of dropping a share of the targets on top of honest luck.
func (l Luck) odds(share float64) float64 {
	loss := max(leastLoss, l.Loss)
	ownWater := underWater * 2 / max(2, l.Alarming+l.Ordinary)
	return 1 + max(leeway, min(1/l.Alarming, ownWater/loss)) + inPatch*l.Patchiness + share/(1-share)/loss
}

// toll returns what a standing bet pays for each target sent, in nats. No gauge is exact, and over an
// hour of flood a small error would add up to an alarm. Among heavy losses the same error wins less.
func (l Luck) toll() float64 {
	return fullToll * min(1, l.Urgent/fullLoad) * lightLoss / max(lightLoss, l.Loss)
}

// Tolerated returns how many times as often as ordinary readings alarming ones
// can be lost without any bet gaining in the long run.
func (l Luck) Tolerated() float64 {
	honest, mildest := l.odds(0), l.odds(dropRates[0].share)
	return (mildest - honest + l.toll()/max(leastLoss, l.Loss)) / math.Log(mildest/honest)
}
