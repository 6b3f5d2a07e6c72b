package detect

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// The relay test finds a few relays that lose too much, sooner than their drops show in the
// whole subregion's figures.
//
// A hypothesis is a set of culprits, their habit, and a start: one culprit's part in one
// trial. Its evidence is the likelihood ratio, against honest loss, of the culprits' parts
// from that start on. That is a valid bet (see budget.go) as long as each part's Chance bounds
// its honest rate of failure. The hypotheses that start at one part share that part's stake.
// Searching only some hypotheses, and capping what one accuser can add, can only make false
// alarms rarer.

// part is one hand-off in a trial, and whether the sending then arrived. It is a stored
// format.
type part struct {
	_ struct{} `cbor:",toarray"`
	// Accuser says that it handed the sending to Who.
	Who, Accuser transceiver.Addr
	// LastHolder is the last sensor known to have had it after Who, or Who itself. It is
	// transceiver.Broadcast for a delay that notes cannot place.
	LastHolder transceiver.Addr
	// Chance bounds the probability of failure if Who is honest.
	Chance float32
	// Failed says that the sending came late or never, and Passed that Who claims to have handed it
	// on.
	Failed, Passed bool
	// Stage numbers the sending. Parts with one Stage are adjacent, and may share one fate.
	Stage uint8
}

// trial is one observation for the tests: a reading, a courier's report or a block of witness
// records, with the nodes that handled it. A hypothesis bets once on each stage in which any
// of its culprits took part. It is a stored format.
type trial struct {
	_      struct{} `cbor:",toarray"`
	At     roster.Time
	Origin transceiver.Addr
	// Bar is minus the log of each part's stake. A courier's report has no stake.
	Bar float32
	// A trial that is neither of these is a reading.
	Courier, Block bool
	// Crowd is how many alarming readings the subregion had in the minute before.
	Crowd int32
	Parts []part
}

// habits is the attackers that the test is sharpest against: the share of their
// trials that they spoil, whether couriers' reports are among those, and their priors.
var habits = [...]struct {
	share    float64
	couriers bool
	prior    float64
}{{0.9, false, 0.3}, {0.5, false, 0.12}, {0.2, false, 0.08}, {0.9, true, 0.3}, {0.5, true, 0.12}, {0.2, true, 0.08}}

// evidence returns a part's log likelihood ratio, in nats.
func (t *trial) evidence(p *part, habit int) float64 {
	switch {
	case t.Courier && !habits[habit].couriers:
		return 0
	case p.Failed:
		return math.Log1p(habits[habit].share * (1/float64(p.Chance) - 1))
	}
	return deliveredNats[habit]
}

var deliveredNats = func() (nats [len(habits)]float64) {
	for i, h := range habits {
		nats[i] = math.Log1p(-h.share)
	}
	return nats
}()

const (
	// maxTeam bounds the culprits of one hypothesis.
	maxTeam = 8

	// shortlist is how many nodes are tried in combination, with the starts and
	// habits of the worst maxLeaders.
	shortlist, maxLeaders = 14, 4

	maxTrials = 2048
	keepFor   = 2 * time.Hour
)

// trialWindow is one subregion's recent trials of one kind, oldest first.
type trialWindow struct {
	// trials is sorted by At. It has at most maxTrials, and those older than keepFor are
	// dropped.
	trials []*trial
	// stale says that a failure has come in since the last search.
	stale bool
	// searched is when the whole window was last searched.
	searched roster.Time
	// found is the hypothesis behind the verdict, if this process found it.
	found hypothesis
}

// since returns the trials from a time on.
func (d *trialWindow) since(t roster.Time) []*trial {
	i, _ := slices.BinarySearchFunc(d.trials, t, func(o *trial, t roster.Time) int { return cmp.Compare(o.At, t) })
	return d.trials[i:]
}

func (d *trialWindow) add(t *trial) {
	i := len(d.trials)
	for i > 0 && d.trials[i-1].At > t.At {
		i--
	}
	d.trials = slices.Insert(d.trials, i, t)
	for len(d.trials) > maxTrials || d.trials[0].At < t.At.Add(-keepFor) {
		d.trials[0] = nil
		d.trials = d.trials[1:]
	}
}

// hypothesis says that some nodes have been dropping, by one habit, since some time.
type hypothesis struct {
	culprits []transceiver.Addr
	since    roster.Time
	habit    int
	// margin is the evidence less what this hypothesis needs for an alarm.
	margin float64
}

// search holds what one search of a trial window shares.
type search struct {
	trials []*trial
	// bar is the Bar of the trial at which the hypotheses now being tried start.
	bar float64
	// sensors is how many sensors there were to choose culprits from.
	sensors int
}

// teamPriors is the prior of 1 to maxTeam sensors at work.
var teamPriors = [maxTeam]float64{0.2, 0.2, 0.2, 0.1, 0.1, 0.08, 0.06, 0.06}

// price returns the evidence, in nats, that a hypothesis needs for an alarm: minus the log of
// its share of the stake. Its start names one culprit, and the rest are a choice among the
// sensors. A storage node is only ever tried alone.
func (s *search) price(culprits []transceiver.Addr, habit int) float64 {
	price := s.bar + liarsPrice - math.Log(habits[habit].prior)
	if _, storage := culprits[0].Storage(); storage {
		return price
	}
	price -= math.Log(teamPriors[len(culprits)-1])
	for i := 1; i < len(culprits); i++ {
		price += math.Log(float64(s.sensors-i) / float64(i))
	}
	return price
}

// nodeEvidence is one node's evidence alone, summed from the newest trial backwards.
type nodeEvidence struct {
	who  transceiver.Addr
	sums [len(habits)]float64
	// last and stage are the latest trial and stage counted, so that no stage counts twice.
	last  *trial
	stage uint8
	// account is the first of a list of its accusers' accounts.
	account int32
	// newest is the time of its latest trial.
	newest roster.Time
	// worst is the highest sum at any trial, and habit the one that gave it.
	worst float64
	habit int
	// since is the start whose sum is furthest above its trial's Bar. best is that sum, and
	// bar that Bar.
	best, bar float64
	since     roster.Time
}

// judge returns the hypothesis with the widest margin, if any has one.
func judge(trials []*trial, sensors int) (hypothesis, bool) {
	records := evidenceByNode(trials)
	s := search{sensors: max(sensors, maxTeam)}
	everyone := records
	records = records[:min(len(records), shortlist)]
	if !s.promising(records) {
		return hypothesis{}, false
	}
	names := make([]transceiver.Addr, len(records))
	for i, r := range records {
		names[i] = r.who
	}
	for _, t := range trials {
		if slices.ContainsFunc(t.Parts, func(p part) bool { return slices.Contains(names, p.Who) }) {
			s.trials = append(s.trials, t)
		}
	}
	var best hypothesis
	leaders := records[:min(len(records), maxLeaders)]
	for i, r := range leaders {
		if slices.ContainsFunc(records[:i], func(o nodeEvidence) bool { return o.since == r.since }) {
			continue
		}
		// Sensors come and go, so a long look back has more to choose from.
		s.bar, s.sensors = r.bar, 0
		for _, o := range everyone {
			if o.newest >= r.since {
				s.sensors++
			}
		}
		s.sensors = max(s.sensors, sensors, maxTeam)
		for habit := range habits {
			if !slices.ContainsFunc(leaders, func(o nodeEvidence) bool { return o.habit == habit }) {
				continue
			}
			if h := s.grow(names, r.since, habit); h.margin > best.margin {
				best = h
			}
		}
	}
	return best, best.margin > 0
}

// accuserAccount is what one accuser has said of one node. Each node's are a list within one
// slice, which ends at index 0.
type accuserAccount struct {
	accuser  transceiver.Addr
	next     int32
	evidence [len(habits)]accuserEvidence
}

// usualNodes is room for those that a subregion's recent trials name.
const usualNodes = 256

// evidenceByNode returns each node's record, the worst first.
func evidenceByNode(trials []*trial) []nodeEvidence {
	records := make([]nodeEvidence, 0, min(len(trials), usualNodes))
	index := make(map[transceiver.Addr]int, cap(records))
	accounts := make([]accuserAccount, 1, 2*len(trials)+1)
	for _, t := range slices.Backward(trials) {
		for i := range t.Parts {
			p := &t.Parts[i]
			n, known := index[p.Who]
			if !known {
				n, index[p.Who] = len(records), len(records)
				records = append(records, nodeEvidence{who: p.Who, newest: t.At, bar: math.Inf(1)})
			}
			r := &records[n]
			if r.last == t && r.stage == p.Stage {
				continue
			}
			r.last, r.stage = t, p.Stage
			a := r.account
			for a != 0 && accounts[a].accuser != p.Accuser {
				a = accounts[a].next
			}
			if a == 0 {
				a, accounts = int32(len(accounts)), append(accounts, accuserAccount{accuser: p.Accuser, next: r.account})
				r.account = a
			}
			w := &accounts[a].evidence
			for habit := range habits {
				r.sums[habit] += w[habit].add(t.evidence(p, habit))
				if sum := r.sums[habit]; !t.Courier && sum-float64(t.Bar) > r.best-r.bar {
					r.best, r.bar, r.since = sum, float64(t.Bar), t.At
				}
				if r.sums[habit] > r.worst {
					r.worst, r.habit = r.sums[habit], habit
				}
			}
		}
	}
	slices.SortStableFunc(records, func(a, b nodeEvidence) int { return cmp.Compare(b.worst, a.worst) })
	return records
}

// promising is a cheap upper bound on the search. It reports false, as it nearly always does,
// if no hypothesis could reach its price.
func (s *search) promising(records []nodeEvidence) bool {
	var team []transceiver.Addr
	sum := 0.0
	s.bar = math.Inf(1)
	for _, r := range records {
		s.bar = min(s.bar, r.bar)
	}
	for _, r := range records {
		if _, storage := r.who.Storage(); storage {
			if r.worst > s.price([]transceiver.Addr{r.who}, 0) {
				return true
			}
		} else if len(team) < maxTeam {
			team, sum = append(team, r.who), sum+r.worst
			if sum > s.price(team, 0) {
				return true
			}
		}
	}
	return false
}

// grow adds sensors one by one, the best first, and returns the best set on
// the way that is worth an alarm, or the storage node alone if that is better.
func (s *search) grow(names []transceiver.Addr, since roster.Time, habit int) hypothesis {
	var best hypothesis
	var team []transceiver.Addr
	last := math.Inf(-1)
	for range maxTeam {
		step := hypothesis{margin: math.Inf(-1)}
		for _, name := range names {
			_, storage := name.Storage()
			if storage && len(team) > 0 || slices.Contains(team, name) {
				continue
			}
			h := hypothesis{culprits: append(slices.Clone(team), name), since: since, habit: habit}
			// Sets are compared before any doubt: the cap on accusers grows with
			// the price, and would favour padding a set with bystanders.
			price := s.price(h.culprits, habit)
			h.margin = h.weigh(s.trials).sum - price
			if h.margin > best.margin && h.withstands(s.trials, price) {
				best = h
			}
			if !storage && h.margin > step.margin {
				step = h
			}
		}
		// A sensor that adds less evidence than it adds to the price is a bystander.
		if step.margin <= last {
			break
		}
		team, last = step.culprits, step.margin
	}
	return best
}
