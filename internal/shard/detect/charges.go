package detect

import (
	"math"
	"slices"

	"example.com/levee/internal/proto/transceiver"
)

// Nothing proves a sensor's note of a hand-off. These rules say how much each loss counts
// against whom, so that false notes accuse the liar sooner than its victim.
const (
	// How much likelier a loss is to leave these traces if the node dropped it, than by luck.
	// The last to take it says nothing more:
	blameSilent = 1.5
	// It says that it passed it on, and nobody confirms that:
	blamePasser = 0.4

	// An accuser is one-sided if it blames one node for so many losses, and they are
	// so much of all that it handed on. An honest router turns to other relays.
	oneSidedLosses, oneSidedShare = 3, 0.6

	// A captured origin can invent sendings at no risk. So what origins alone say
	// against one node counts for hearsayNats at most, and originNats for each of them.
	hearsayNats, originNats = 5, 0.75
)

// accusations counts who blames whom for the losses that ended with them.
type accusations struct {
	// handed is each accuser's hand-overs, and byPair its accusations of each node.
	handed map[transceiver.Addr]int
	byPair map[[2]transceiver.Addr]int
	// hearsay is the origin of each accusation of a node that rests on that origin's word alone.
	hearsay map[transceiver.Addr][]transceiver.Addr
}

func countAccusations(trials []*trial) accusations {
	a := accusations{map[transceiver.Addr]int{}, map[[2]transceiver.Addr]int{}, map[transceiver.Addr][]transceiver.Addr{}}
	for _, t := range trials {
		for i := range t.Parts {
			p := &t.Parts[i]
			a.handed[p.Accuser]++
			if p.Failed && !p.Passed {
				a.byPair[[2]transceiver.Addr{p.Accuser, p.Who}]++
			}
			if p.Failed && !p.Passed && t.hearsay(p) {
				a.hearsay[p.Who] = append(a.hearsay[p.Who], p.Accuser)
			}
		}
	}
	return a
}

// odds returns the odds of a failed part's charges against its node and its accuser.
func (a *accusations) odds(t *trial, p *part) (node, accuser float64) {
	luck, repeats := 1/float64(p.Chance)-1, a.byPair[[2]transceiver.Addr{p.Accuser, p.Who}]
	oneSided := p.Accuser != p.Who && repeats >= oneSidedLosses && float64(repeats) >= oneSidedShare*float64(a.handed[p.Accuser])
	switch {
	case p.LastHolder != p.Who:
		return 0, 0
	case p.Passed:
		node = blamePasser * luck
	case oneSided:
		node, accuser = blamePasser*luck/float64(repeats), blamePasser*luck
	default:
		node = blameSilent * luck
	}
	switch {
	case !t.traced(p):
		node = 0
	case !p.Passed && t.hearsay(p):
		all := a.hearsay[p.Who]
		origins := len(slices.Compact(slices.Sorted(slices.Values(all))))
		node = min(node, math.Expm1((hearsayNats+originNats*float64(origins))/float64(len(all))))
	}
	return node, accuser
}

// candidatesIn returns the nodes that may have caused a loss in the trials.
func candidatesIn(trials []*trial) []*candidate {
	var all []*candidate
	index := map[transceiver.Addr]*candidate{}
	of := func(who transceiver.Addr) *candidate {
		if index[who] == nil {
			index[who] = &candidate{suspect: suspect{who: who}, habit: honest}
			all = append(all, index[who])
		}
		return index[who]
	}
	accusations := countAccusations(trials)
	// An accomplice may vouch falsely, so what one accuser says in a node's favour is capped.
	byAccuser := map[[2]transceiver.Addr][len(habits)]accuserEvidence{}
	for _, t := range trials {
		var l *loss
		for i := range t.Parts {
			p := &t.Parts[i]
			if i == 0 || p.Stage != t.Parts[i-1].Stage {
				l = new(loss)
			}
			if p.Failed {
				node, accuser := accusations.odds(t, p)
				of(p.Who).charge(charge{l, node, t.Courier})
				of(p.Accuser).charge(charge{l, accuser, t.Courier})
				continue
			}
			d, pair := of(p.Who), [2]transceiver.Addr{p.Accuser, p.Who}
			w := byAccuser[pair]
			for h := range habits {
				d.deliveredNats[h] += w[h].add(t.evidence(p, h))
			}
			byAccuser[pair] = w
		}
	}
	return slices.DeleteFunc(all, func(d *candidate) bool { return len(d.charges) == 0 })
}

// charge adds a charge, unless it is empty or the candidate has one for that loss.
func (d *candidate) charge(c charge) {
	if n := len(d.charges); c.odds > 0 && (n == 0 || d.charges[n-1].loss != c.loss) {
		d.charges, c.most = append(d.charges, c), max(c.most, habits[0].share*c.odds)
	}
}

// hearsay reports whether only the origin says that a sending ever left it.
func (t *trial) hearsay(p *part) bool { return !t.Block && p.Accuser == t.Origin }

// traced reports whether notes lead from the trial's origin to the part's accuser.
// Any sensor can hear of a loss and claim that it handed the sending to its victim.
func (t *trial) traced(p *part) bool {
	for range t.Parts {
		if p.Accuser == t.Origin {
			return true
		}
		i := slices.IndexFunc(t.Parts, func(o part) bool { return o.Stage == p.Stage && o.Who == p.Accuser })
		if i < 0 {
			break
		}
		p = &t.Parts[i]
	}
	return false
}
