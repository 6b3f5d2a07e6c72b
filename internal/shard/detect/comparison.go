package detect

import (
	"fmt"
	"math"
	"time"

	"gonum.org/v1/gonum/mathext"

	"example.com/levee/internal/proto/roster"
)

// comparison is one contrast's bets in one subregion. It is a stored format.
type comparison struct {
	Bets    [len(dropRates)]bet
	Savings budget
	// UsualSent and UsualLost count the targets and controls of the rounds before
	// the recent ones, and fade over usualFor.
	UsualSent, UsualLost float64
	// recent is the latest rounds, oldest first.
	recent [recentRounds]round
}

// bet is the wealth of all the stakes on one drop rate, and the facts since the stake that
// makes up most of it.
type bet struct {
	Wealth float64
	Facts  facts
}

// A fifth of the allowance is staked as it comes, and the rest is saved for a
// surge: more losses, of targets and controls together, than the usual rate
// explains. The bets are given those numbers, so the stakes may follow them.
const (
	steadyShare = 0.2
	usualFor    = 10 * time.Minute
	// A surge is looked for over recentRounds, and over a half, a quarter and an eighth of them.
	recentRounds = 16
	// One that has a chance of p draws surgeChance/p of the savings, and at most surgeStake.
	surgeChance, surgeStake = 5e-5, 0.25
)

// tollFree is how many targets a bet may see before it pays the toll, which is against errors that take long to add up.
const tollFree = 600

// play stakes on a round and settles the bets.
func (c *comparison) play(r round, income allowance) {
	oldest, fade := c.recent[0].all(), 1-float64(cellTime)/float64(usualFor)
	c.UsualSent, c.UsualLost = c.UsualSent*fade+float64(oldest.Sent), c.UsualLost*fade+float64(oldest.Lost)
	copy(c.recent[:], c.recent[1:])
	c.recent[recentRounds-1] = r
	for i := range c.Bets {
		b := &c.Bets[i]
		if b.settle(&r, i); b.Facts.Targets.Sent > tollFree {
			b.Wealth *= math.Exp(-r.toll)
		}
	}
	c.stake(steadyShare*income.over(cellTime), r)
	c.Savings.save(cellTime)
	for rounds := recentRounds / 8; rounds <= recentRounds; rounds *= 2 {
		latest := c.latest(rounds)
		sum := c.Savings.share(min(surgeStake, surgeChance/latest.all().chance(c.usualLoss(rounds))))
		c.Savings.spend(sum)
		c.stake((1-steadyShare)*income.over(sum), latest)
	}
}

func (b *bet) settle(r *round, rate int) {
	const mostNats = 100
	b.Wealth, b.Facts = math.Exp(min(mostNats, math.Log(b.Wealth)+r.nats[rate])), b.Facts.plus(r.facts)
}

// stake adds a sum that was bet on a round.
func (c *comparison) stake(sum float64, r round) {
	for i, g := range dropRates {
		fresh, b := bet{Wealth: sum * g.prior}, &c.Bets[i]
		fresh.settle(&r, i)
		if fresh.Wealth > b.Wealth || b.Facts.First == 0 {
			b.Facts = fresh.Facts
		}
		b.Wealth += fresh.Wealth
	}
}

// latest returns a given number of the latest rounds as one.
func (c *comparison) latest(rounds int) (sum round) {
	for n := recentRounds - rounds; n < recentRounds; n++ {
		sum.facts = sum.plus(c.recent[n].facts)
		for i, nats := range c.recent[n].nats {
			sum.nats[i] += nats
		}
	}
	return sum
}

// usualLoss returns the share that was lost before a given number of the latest rounds.
func (c *comparison) usualLoss(rounds int) float64 {
	sent, lost := c.UsualSent+1/leastLoss, c.UsualLost+1
	for n := range recentRounds - rounds {
		all := c.recent[n].all()
		sent, lost = sent+float64(all.Sent), lost+float64(all.Lost)
	}
	return lost / sent
}

// chance returns the chance of at least a given number of losses at the given rate.
func (s sample) chance(loss float64) float64 {
	if s.Lost == 0 {
		return 1
	}
	return mathext.GammaIncReg(float64(s.Lost), float64(s.Sent)*loss)
}

// comparisons is all of a subregion's.
type comparisons [len(contrasts)]comparison

// best returns the wealth of all the bets together, and the richest of them.
func (cs *comparisons) best() (wealth float64, best bet, by *contrast) {
	for i := range cs {
		for _, b := range cs[i].Bets {
			wealth += b.Wealth
			if b.Wealth > best.Wealth {
				best, by = b, &contrasts[i]
			}
		}
	}
	return wealth, best, by
}

func (cs *comparisons) scale(by float64) {
	for i := range cs {
		for n := range cs[i].Bets {
			cs[i].Bets[n].Wealth *= by
		}
	}
}

// dismiss gives up the bets that rest on losses up to a time.
func (cs *comparisons) dismiss(until roster.Time) {
	for i := range cs {
		clear(cs[i].recent[:])
		for n, b := range cs[i].Bets {
			if b.Facts.First <= until {
				cs[i].Bets[n] = bet{}
			}
		}
	}
}

// comparator runs a subregion's comparisons. A courier whose every sending was lost is known
// only from its next report, so a round is final only a period later. Meanwhile the newer
// rounds are played on a copy. Later news can only add to the targets lost, so an alarm on the
// copy is sound.
type comparator struct {
	settled, ahead comparisons
	// These are the starts of the next rounds.
	settledTo, aheadTo roster.Time
}

func cellAfter(t roster.Time) roster.Time { return (t - t%roster.Time(cellTime)).Add(cellTime) }

// skipTo leaves out the rounds that begin by the given time.
func (b *comparator) skipTo(t roster.Time) {
	if b.settledTo <= t {
		b.settled, b.settledTo = b.ahead, max(b.aheadTo, cellAfter(t))
		b.aheadTo = b.settledTo
	}
}

func (b *comparator) dismiss(until roster.Time) {
	b.skipTo(until)
	b.settled.dismiss(until)
	b.ahead.dismiss(until)
}

// rewind undoes a skip into the future.
func (b *comparator) rewind(now roster.Time) {
	if next := cellAfter(now.Add(settle)); b.aheadTo > next {
		b.settledTo, b.aheadTo = min(b.settledTo, next), next
	}
}

// compare plays the rounds that the log has completed, and gives the verdict if the
// bets have won. They then go on from stillGoing nats short, so that a little more
// evidence keeps the alarm open.
func (d *Detector) compare(s *subregion) {
	b := &s.comparator
	// Nothing counts from the storage node's last trouble, or from a log that was read late.
	b.skipTo(max(s.troubled.Add(settle), s.logged.Add(-traceFor)))
	play := func(cs *comparisons, next *roster.Time, wait time.Duration) {
		for ; next.Add(cellTime+wait) <= s.logged; *next = next.Add(cellTime) {
			for i := range contrasts {
				k := contrasts[i]
				if s.sheds(*next) {
					k.targets = []class{alarming}
				}
				cs[i].play(k.round(d.plan, &s.census, *next), d.income*k.share)
			}
		}
	}
	if b.aheadTo.Add(cellTime+cellSettle) > s.logged {
		return
	}
	play(&b.settled, &b.settledTo, min(d.plan.Period, time.Minute)+cellSettle)
	b.ahead, b.aheadTo = b.settled, b.settledTo
	play(&b.ahead, &b.aheadTo, cellSettle)
	wealth, best, by := b.ahead.best()
	if wealth < 1 {
		return
	}
	b.settled.scale(math.Exp(-stillGoing) / wealth)
	b.ahead.scale(math.Exp(-stillGoing) / wealth)
	f := best.Facts
	s.verdicts[byComparison].renew(verdict{Since: f.First, Latest: f.Latest, Reason: fmt.Sprintf(
		"Something is dropping alarming readings. Since %s, %d of %d %s were lost or late at the first try, against %d of %d %s.",
		clock(f.First), f.Targets.Lost, f.Targets.Sent, by.targetsName, f.Controls.Lost, f.Controls.Sent, by.controlsName)})
}
