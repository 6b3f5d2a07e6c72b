package detect

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"example.com/levee/internal/proto/transceiver"
)

// Once a test has found that something is wrong, blame works out who did it. In its model each
// node is honest or drops by one of the habits. A report that arrived is evidence for the
// nodes that carried it. A loss is explained by chance, or by any culprit among the nodes that
// had it last.
//
// A node's weight is the probability that it is a culprit, over all sets of culprits,
// estimated by Gibbs sampling. So once a culprit explains some losses, the honest nodes beside
// it are cleared.

// suspect is a node and the probability that it is a culprit.
type suspect struct {
	who    transceiver.Addr
	weight float64
}

const (
	// bystanders is how many honest nodes the prior expects for the first culprit.
	bystanders = 200
	// blameTrials bounds the work, to a few milliseconds.
	blameTrials            = 1024
	chains, burnIn, sweeps = 12, 3, 2
)

// candidate is a node that may be a culprit, with its state in the current sample.
type candidate struct {
	suspect
	// deliveredNats is the log likelihood ratio of each habit, given the reports that the node
	// carried and that arrived.
	deliveredNats [len(habits)]float64
	charges       []charge
	// habit indexes habits, or is honest.
	habit int
}

const honest = -1

// loss is one lost sending in the current sample. Its likelihood, as a multiple of that under
// chance alone, is 1 plus what the culprits add. That is capped at the most that one of them
// could add, since a report is lost only once.
type loss struct{ added, most float64 }

func (l *loss) likelihood(more float64) float64 { return 1 + min(l.most, l.added+more) }

// charge links a candidate to a loss that it may have caused.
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
	candidates := candidatesIn(trials[max(0, len(trials)-blameTrials):])
	random := rand.New(rand.NewPCG(0, 0))
	for range chains {
		sampleChain(random, candidates)
	}
	suspects := make([]suspect, len(candidates))
	for i, d := range candidates {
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
func sampleChain(random *rand.Rand, candidates []*candidate) {
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, d := range candidates {
		d.habit = honest
		for _, c := range d.charges {
			c.added = 0
		}
	}
	culprits := 0
	for sweep := range burnIn + sweeps {
		for _, d := range candidates {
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

// resample draws the candidate's habit, given everyone else's, and returns the
// probability that it is not honest.
func (d *candidate) resample(random *rand.Rand, priorOdds float64) (guilt float64) {
	const certain = 1e100
	for _, c := range d.charges {
		c.added = max(0, c.added-c.adds(d.habit))
	}
	var odds [len(habits)]float64
	nats, most := d.deliveredNats, 0.0
	_, storage := d.who.Storage()
	for h := range habits {
		product := priorOdds * habits[h].prior
		for _, c := range d.charges {
			product *= c.likelihood(c.adds(h)) / c.likelihood(0)
			if product > certain {
				nats[h], product = nats[h]+math.Log(product), 1
			}
		}
		nats[h] += math.Log(product)
		// Relays that each claim to have reached storage must not add up to a case against it.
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
