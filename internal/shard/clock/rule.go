package clock

import "time"

// The rule. A wall clock can step, creep, or stop with its machine, and only a step shows in its own
// readings. Any other server's clock can do the same, and any storage node may lie. So:
//
//  1. Most of the roster, in one round, can find the clock wrong, whatever the servers say. So can what most of it has already reported.
//  2. Otherwise most of all the storage nodes decide. Only most of the roster can overrule them
//     in the clock's favour, and not against a peer that is in step.
//  3. Without such a majority, the nodes that answer have a vote each, and the peers have one between them.
//     A tie is no verdict, unless the peers agree with the clock. The sensors that are heard outweigh
//     those votes: for the clock if their reports come on time and no peer finds it slow, or slightly fast,
//     and against it if most come early, or all that have come for some seconds.
//  4. When another clock leaps ahead, this one may have stopped. What was said for it until then must be said again.
//  5. When another clock falls behind by more than this one has advanced, or a peer's does so while it is silent, that is its own fault.
//  6. With nobody to ask, the verdict stands, unless the clock gains on the monotonic clock.
//  7. No verdict lets a part be vouched for until the clock is Witnessed.

// quorumWait is how long after a jump it takes most of the storage nodes to
// give a verdict. From then on, those that have answered will do.
const quorumWait = 2 * time.Second

// longestWait bounds how long reading and judging wait for a verdict, however many jumps follow each other.
const longestWait = 10 * time.Second

func (k *Keeper) decide() {
	if k.verdict = k.weigh(); k.verdict == InStep && k.behindReports() {
		k.verdict = Slow
	}
	switch k.verdict {
	case Slow:
		k.checked, k.wasSlow = false, true
	case InStep:
		k.now, k.jumped, k.checked = max(k.now, k.wall), false, true
		if k.Seconded() {
			k.seconded = k.wall
		}
		if k.wasSlow {
			k.wasSlow, k.rationedFrom = false, k.now
		}
	case Fast:
		k.checked = false
	}
}

func (k *Keeper) weigh() Verdict {
	most, peers := k.mostNodes(), k.peersSay()
	switch {
	case k.sensors.verdict.Wrong():
		return k.sensors.verdict
	case most == Unchecked:
		return k.weighFew(peers)
	case most == InStep && k.arrears.contests(k.wall):
		return Unchecked
	case most == InStep, k.sensors.verdict != InStep, peers.verdict.Wrong():
		return most
	case !k.mayHaveStopped:
		return InStep
	case !k.heard.early() && k.now.Sub(k.askedAgain) < promptWithin:
		return Unchecked // the next reports will tell
	}
	return most
}

// behindReports reports whether the wall clock is before a time that most of the roster has reached.
// If they had dated their reports ahead, a round that is on time puts that right.
func (k *Keeper) behindReports() bool {
	return k.reached.Sub(k.wall) > Tolerance && k.sensors.verdict != InStep
}

// weighFew decides while no verdict has most of the storage nodes.
func (k *Keeper) weighFew(peers voice) Verdict {
	votes := k.votes
	if k.checked {
		votes[Fast] -= k.fallen
	}
	contested := k.heard.early() || k.arrears.contests(k.wall)
	switch {
	case peers.verdict == Unchecked && peers.agree && !contested:
		peers.verdict = InStep // enough to stop a verdict against the clock
	case peers.verdict == Fast && k.checked && !peers.drifted && votes[Fast] == 0:
		peers.verdict = Unchecked // they have just woken
	}
	votes[peers.verdict]++
	agree, against := votes[InStep], votes[Slow]+votes[Fast]
	waited := k.now.Sub(max(k.doubted, k.askedAgain)) >= quorumWait
	switch {
	case agree+against == 0 && peers.drifted:
		return Unchecked // one of two clocks creeps, and there is no third
	case agree+against == 0 && k.verdict == InStep && k.race.unvouched > Tolerance:
		return Unchecked
	case agree+against == 0:
		return k.verdict
	case !contested && peers.verdict != Slow && !k.slightlyFast(peers) && (waited || k.checked) && k.heard.vouches(k.votes[InStep] > 0 || peers.sure):
		return InStep
	case !contested && (agree > against || agree == against && peers.agree && waited) && k.mayTrustFew(peers, waited):
		return InStep
	case !waited && k.verdict.Wrong():
		return k.verdict
	case !waited:
		return Unchecked
	case votes[Slow] > agree+votes[Fast]:
		return Slow
	case votes[Fast] > agree+votes[Slow]:
		return Fast
	}
	return Unchecked
}

// slightlyFast reports whether the peers and every node that answers find the clock fast, by too little for reports to show.
// It takes two nodes, since one may be captured, and tell the time of a peer that is slow.
func (k *Keeper) slightlyFast(peers voice) bool {
	if peers.verdict != Fast || k.votes[Fast] < 2 || k.votes[InStep]+k.votes[Slow] > 0 {
		return false
	}
	lead, _ := k.peersLead()
	return lead >= -promptWithin
}

// mayTrustFew reports whether servers that are no majority can put the clock in step without the sensors.
// After a jump they may have been set wrong with it, and so may two control machines that have just started.
func (k *Keeper) mayTrustFew(peers voice, waited bool) bool {
	if k.checked || !waited {
		return k.checked
	}
	return peers.sure && k.votes[Unchecked] < k.voters || !k.jumped && k.votes[InStep] > 0 && k.now.Sub(k.firstVote) >= quorumWait/2
}

// mostNodes returns the verdict that most of all the storage nodes give, or Unchecked.
func (k *Keeper) mostNodes() Verdict {
	for v := InStep; v < verdicts; v++ {
		if 2*k.votes[v] > k.voters {
			return v
		}
	}
	return Unchecked
}

// Uncontested reports whether a clock that is Unchecked has not jumped, keeps its pace, and has no more against it than for it.
func (k *Keeper) Uncontested() bool {
	against := k.votes[Slow] + k.votes[Fast]
	peers := k.peersSay()
	return !k.jumped && k.race.dragged <= mostDrag && !k.heard.early() && !peers.verdict.Wrong() && (against == 0 || against == 1 && peers.agree && !k.arrears.contests(k.wall))
}
