package detect

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"example.com/levee/internal/air"
)

// Once a test has found that something is wrong, blame asks who. Each node is
// honest or has one of the habits. What arrived acquits those who carried it, and
// a loss is explained by luck or by any culprit among those who had it last. A
// node's weight is the probability that it is a culprit, summed over every set of
// culprits by Gibbs sampling, so a bystander is cleared by the culprit beside it.

// suspect is a node and the probability that it is a culprit.
type suspect struct {
	who    air.Addr
	weight float64
}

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

	// bystanders is how many honest nodes the prior expects for the first culprit.
	bystanders = 200
	// blameTrials bounds the work, to a few milliseconds.
	blameTrials            = 1024
	chains, burnIn, sweeps = 12, 3, 2
)

// defendant is a node under one sampled account of the losses.
type defendant struct {
	suspect
	// acquittal is the log likelihood of each habit, given what arrived.
	acquittal [len(habits)]float64
	charges   []charge
	// habit indexes habits, or is honest.
	habit int
}

const honest = -1

// loss is one failure under a sampled account. Its likelihood, as a multiple of
// what luck alone gives it, is 1 plus what the culprits add, up to the most that
// one of them could: a report is lost only once.
type loss struct{ added, most float64 }

func (l *loss) likelihood(more float64) float64 { return 1 + min(l.most, l.added+more) }

// charge is a defendant's place in one loss.
type charge struct {
	*loss
	// odds is what a habit of dropping everything adds to that.
	odds    float64
	courier bool
}

func (c charge) adds(habit int) float64 {
	if habit == honest || c.courier && !habits[habit].couriers {
		return 0
	}
	return habits[habit].share * c.odds
}

// blame returns the weight of each node that may have caused a loss, the heaviest first.
func blame(trials []*trial) []suspect {
	defendants := indict(trials[max(0, len(trials)-blameTrials):])
	random := rand.New(rand.NewPCG(0, 0))
	for range chains {
		sampleChain(random, defendants)
	}
	suspects := make([]suspect, len(defendants))
	for i, d := range defendants {
		suspects[i] = d.suspect
	}
	slices.SortFunc(suspects, heavierFirst)
	return suspects
}

func heavierFirst(a, b suspect) int {
	return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.who, b.who))
}

// sampleChain adds one chain's share to the weights. Of two nodes that explain
// the same losses, a chain keeps the first that it meets, so each begins afresh
// in another order.
func sampleChain(random *rand.Rand, defendants []*defendant) {
	random.Shuffle(len(defendants), func(i, j int) { defendants[i], defendants[j] = defendants[j], defendants[i] })
	for _, d := range defendants {
		d.habit = honest
		for _, c := range d.charges {
			c.added = 0
		}
	}
	culprits := 0
	for sweep := range burnIn + sweeps {
		for _, d := range defendants {
			if d.habit != honest {
				culprits--
			}
			guilt := d.resample(random, float64(culprits+1)/bystanders)
			if d.habit != honest {
				culprits++
			}
			if sweep >= burnIn {
				d.weight += guilt / (chains * sweeps)
			}
		}
	}
}

// resample draws the defendant's habit, given everyone else's, and returns the
// probability that it is not honest.
func (d *defendant) resample(random *rand.Rand, priorOdds float64) (guilt float64) {
	const certain = 1e100
	for _, c := range d.charges {
		c.added = max(0, c.added-c.adds(d.habit))
	}
	var odds [len(habits)]float64
	nats, most := d.acquittal, 0.0
	_, storage := d.who.Storage()
	for h := range habits {
		product := priorOdds * habits[h].prior
		for _, c := range d.charges {
			product *= c.likelihood(c.adds(h)) / c.likelihood(0)
			if product > certain {
				nats[h], product = nats[h]+math.Log(product), 1
			}
		}
		// Relays that each claim to have reached storage must not add up to a case against it.
		nats[h] += math.Log(product)
		if storage && habits[h].share < habits[0].share {
			nats[h] = math.Inf(-1)
		}
		most = max(most, nats[h])
	}
	sum := 0.0
	for h := range odds {
		odds[h] = math.Exp(nats[h] - most)
		sum += odds[h]
	}
	total := sum + math.Exp(-most)
	d.habit = honest
	for h, draw := 0, random.Float64()*total; h < len(odds) && d.habit == honest; h++ {
		draw -= odds[h]
		if draw < 0 {
			d.habit = h
		}
	}
	for _, c := range d.charges {
		c.added += c.adds(d.habit)
	}
	return sum / total
}

// accusations counts who blames whom for the losses that ended with them.
type accusations struct {
	// handed is each accuser's hand-overs, and byPair its accusations of each node.
	handed map[air.Addr]int
	byPair map[[2]air.Addr]int
	// hearsay is the origin of each accusation of a node that rests on that origin's word alone.
	hearsay map[air.Addr][]air.Addr
}

func countAccusations(trials []*trial) accusations {
	a := accusations{map[air.Addr]int{}, map[[2]air.Addr]int{}, map[air.Addr][]air.Addr{}}
	for _, t := range trials {
		for i := range t.Parts {
			p := &t.Parts[i]
			a.handed[p.Accuser]++
			if p.Failed && !p.Passed {
				a.byPair[[2]air.Addr{p.Accuser, p.Who}]++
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
	luck, repeats := 1/float64(p.Chance)-1, a.byPair[[2]air.Addr{p.Accuser, p.Who}]
	oneSided := p.Accuser != p.Who && repeats >= oneSidedLosses && float64(repeats) >= oneSidedShare*float64(a.handed[p.Accuser])
	switch {
	case p.Heir != p.Who:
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

// indict returns the nodes that have a loss to answer for.
func indict(trials []*trial) []*defendant {
	var all []*defendant
	index := map[air.Addr]*defendant{}
	of := func(who air.Addr) *defendant {
		if index[who] == nil {
			index[who] = &defendant{suspect: suspect{who: who}, habit: honest}
			all = append(all, index[who])
		}
		return index[who]
	}
	accusations := countAccusations(trials)
	// An accomplice's good word goes only so far.
	words := map[[2]air.Addr][len(habits)]word{}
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
			d, pair := of(p.Who), [2]air.Addr{p.Accuser, p.Who}
			w := words[pair]
			for h := range habits {
				d.acquittal[h] += w[h].add(t.evidence(p, h))
			}
			words[pair] = w
		}
	}
	return slices.DeleteFunc(all, func(d *defendant) bool { return len(d.charges) == 0 })
}

// charge adds a charge, unless it is empty or the defendant has one for that loss.
func (d *defendant) charge(c charge) {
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
