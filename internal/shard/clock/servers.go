package clock

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// leapRation is how often one server's leap can make the others be asked again. It may be captured.
const leapRation = 10 * time.Minute

// opinion is what another server's clock says of the wall clock.
type opinion struct {
	// verdict is Unchecked once the opinion has been taken back. The rest stays, to show what has changed by the next.
	verdict Verdict
	// lead is how far its clock was ahead of the wall clock, at least, when that read wall.
	lead time.Duration
	wall roster.Time
	// sent is when it was asked, by Now.
	sent roster.Time
	// settled is the lead at which it last began to dissent, give or take play.
	settled, play time.Duration
	// fell is set while it stays where it fell behind by itself.
	fell bool
	// leapt is the sent of its last leap ahead that was acted on.
	leapt roster.Time
}

// peer is the opinion of another control process, and what that knows of its own clock.
type peer struct {
	opinion
	own Standing
	// drifted is set if the two clocks have parted little by little, and nothing has shown which is to blame.
	drifted bool
}

// Standing is what a process knows of its own clock.
type Standing struct {
	Verdict Verdict
	// Jumped is set from a jump until the clock is next found InStep.
	Jumped bool
}

// voice is what the peers say between them.
type voice struct {
	// verdict is that of most of those that are in step. They are sure if it is InStep.
	verdict Verdict
	sure    bool
	// agree is set if they are sure, or have no verdict and one whose clock has not jumped agrees.
	agree, drifted bool
}

// Compare takes a storage node's clock, as it read in reply to a probe that
// was sent at a time given by Now.
func (k *Keeper) Compare(node int, sent, theirs roster.Time) {
	o, ok := k.follow(k.storage[node], sent, theirs)
	if !ok {
		return
	}
	if k.votes[Unchecked] == k.voters {
		k.firstVote = k.now
	}
	before := k.storage[node]
	k.count(node, o)
	k.noteChange(before, &k.storage[node])
	k.decide()
}

// ComparePeer is Compare for another control process. Those are numbered from 0.
func (k *Keeper) ComparePeer(index int, sent, theirs roster.Time, own Standing) {
	for len(k.peers) <= index {
		k.peers = append(k.peers, peer{})
	}
	p := &k.peers[index]
	o, ok := k.follow(p.opinion, sent, theirs)
	if !ok {
		return
	}
	before := p.opinion
	gradual := (before.verdict == InStep || p.drifted) && (o.lead-before.lead).Abs() <= Tolerance
	blamed := own.Jumped || own.Verdict.Wrong() && k.Seconded()
	*p = peer{o, own, o.verdict.Wrong() && gradual && !blamed}
	if own.Verdict == InStep && (o.verdict == Slow || p.drifted) {
		k.noteChange(before, &p.opinion)
	}
	k.decide()
}

// Forget takes back the opinion of a storage node that has stopped answering. It says nothing of
// what the wall clock has done since, and in an outage such opinions would outvote the fresh ones.
func (k *Keeper) Forget(node int) {
	o := k.storage[node]
	o.verdict = Unchecked
	k.count(node, o)
}

// ForgetPeer is Forget for another control process.
func (k *Keeper) ForgetPeer(index int) {
	if index < len(k.peers) {
		k.peers[index].verdict = Unchecked
	}
}

// count puts a node's opinion in the place of its last.
func (k *Keeper) count(node int, o opinion) {
	tally := func(o opinion, by int) {
		if k.votes[o.verdict] += by; o.verdict == Fast && o.fell {
			k.fallen += by
		}
	}
	tally(k.storage[node], -1)
	tally(o, +1)
	k.storage[node] = o
}

// follow returns a server's next opinion, if its reply gives one.
func (k *Keeper) follow(before opinion, sent, theirs roster.Time) (_ opinion, ok bool) {
	if sent < k.doubted {
		return before, false
	}
	trip := k.now.Sub(sent)
	doubt := trip
	if trip <= Tolerance && k.creep.marked() {
		doubt = 0 // by the next reply it will be further off
	}
	o := before
	o.verdict, o.lead, o.wall, o.sent = InStep, theirs.Sub(k.wall), k.wall, sent
	switch {
	case o.lead > Tolerance-k.setBack: // windows are set by the last reading
		o.verdict = Slow
	case o.lead < -Tolerance-doubt:
		o.verdict = Fast
	case trip > Tolerance:
		return before, false // so slow a reply can show the clock to be wrong, but not to be right
	}
	switch {
	case o.verdict == InStep:
		o.settled, o.play, o.fell, k.race.unvouched = 0, 0, false, 0
	case o.settled == 0, apart(o.lead, o.settled, Tolerance/2+max(trip, o.play)):
		o.settled, o.play = o.lead, trip
		o.fell = before.wall != 0 && o.lead < before.lead && apart(o.lead, before.lead, Tolerance+trip+k.wall.Sub(before.wall))
	}
	return o, true
}

// apart reports whether two leads differ by more than so much. A captured node's may be so large that their difference overflows.
func apart(a, b, by time.Duration) bool { return a/2-b/2 > by/2 || b/2-a/2 > by/2 }

// noteChange acts on a server that has begun to dissent, or dissents by another amount.
func (k *Keeper) noteChange(before opinion, o *opinion) {
	if !o.verdict.Wrong() || o.settled == before.settled || o.fell || before.wall == 0 && !k.checked {
		return
	}
	// One that leaps again and again, and alone, is at fault itself. Had this clock stopped, the others would say so too.
	rationed := o.leapt > k.rationedFrom && o.sent.Sub(o.leapt) < leapRation
	if rationed && before.verdict == InStep && k.votes[InStep] > 0 && k.dissenters() == 1 {
		return
	}
	// Reports that came on time a moment ago cannot show that the clock has not gained a few seconds since.
	if before.settled != 0 && !apart(o.lead, before.lead, Tolerance) && (o.verdict == Slow || o.lead < -overdueAfter) {
		k.heard.from = k.wall.Add(-driftMemory)
	} else {
		k.heard.restart()
	}
	if o.lead < before.lead {
		return
	}
	k.mayHaveStopped = true
	if rationed {
		return
	}
	// The older opinions would go on vouching for a clock that has stopped, until their nodes are next asked. While they
	// are a majority, it takes two leaps, and fewer replies in step since. A complete answer rests on so many.
	previous := k.lastLeap
	o.leapt, k.lastLeap = o.sent, o.sent
	if k.mostNodes() != InStep {
		k.askAgain(o.sent)
	} else if since := min(previous, o.sent); previous != 0 && k.inStepSince(since) < 2 {
		k.askAgain(since)
	}
}

// opinions yields those of the storage nodes and the peers, that have not been taken back.
func (k *Keeper) opinions(yield func(opinion) bool) {
	for _, o := range k.storage {
		if o.verdict != Unchecked && !yield(o) {
			return
		}
	}
	for _, p := range k.peers {
		if p.verdict != Unchecked && !yield(p.opinion) {
			return
		}
	}
}

func (k *Keeper) dissenters() (count int) {
	for o := range k.opinions {
		if o.verdict.Wrong() {
			count++
		}
	}
	return count
}

// inStepSince counts the servers that were asked at a time or later, and agreed.
func (k *Keeper) inStepSince(since roster.Time) (count int) {
	for o := range k.opinions {
		if o.verdict == InStep && o.sent >= since {
			count++
		}
	}
	return count
}

// askAgain takes back what was said for the clock before a time.
func (k *Keeper) askAgain(since roster.Time) {
	for node, o := range k.storage {
		if o.verdict == InStep && o.sent < since {
			k.Forget(node)
		}
	}
	for index, p := range k.peers {
		if p.verdict == InStep && p.sent < since {
			k.ForgetPeer(index)
		}
	}
	k.askedAgain = k.now
}

// AskedAgain returns the Now at which opinions were last taken back. Every node should then be asked for a new one.
func (k *Keeper) AskedAgain() roster.Time { return k.askedAgain }

// RepliesSince reports whether a server that was asked at a time or later has answered, and whether one has agreed with the wall clock.
func (k *Keeper) RepliesSince(since roster.Time) (answered, agreed bool) {
	for o := range k.opinions {
		if o.sent >= since {
			answered, agreed = true, agreed || o.verdict == InStep
		}
	}
	return answered, agreed
}

// Agreed reports whether a storage node's latest reply agreed with the wall clock.
func (k *Keeper) Agreed(node int) bool { return k.storage[node].verdict == InStep }

// PeerAgreed is Agreed for any peer.
func (k *Keeper) PeerAgreed() bool {
	return slices.ContainsFunc(k.peers, func(p peer) bool { return p.verdict == InStep })
}

// MayDate reports whether a change may be dated by the wall clock. That takes the word of a server that was asked
// at a time or later, since the machine may just have woken. A process that has started
// while storage is out has no verdict, but a peer can check it.
func (k *Keeper) MayDate(since roster.Time) bool {
	if answered, agreed := k.RepliesSince(since); k.verdict == InStep {
		return agreed || answered && k.inStepSince(0) == 0
	} else if k.verdict.Wrong() || !agreed {
		return false
	}
	peers := k.peersSay()
	return !k.jumped && k.votes[Slow]+k.votes[Fast] == 0 && (peers.sure || peers.agree && !k.Checking() && k.wall.Add(Tolerance) >= k.passed)
}

// RoughLead is MayDate for a change that must go on while nothing can show which clock is right. It returns how far
// the date for that is ahead of the wall clock. A peer that is in step gives it. Otherwise it is the earliest by the clocks of the control
// processes, but for those that have been found slow, or are before what is known to have passed. So while one is right, no date is in the future.
// The latest change, which was dated logged, counts as passed unless no clock has reached it.
func (k *Keeper) RoughLead(since, logged roster.Time) (_ time.Duration, ok bool) {
	if k.MayDate(since) {
		return 0, true
	}
	leads, answered := []time.Duration{0}, false
	for _, p := range k.peers {
		if p.verdict == Unchecked {
			continue
		}
		if answered = answered || p.sent >= since; p.own.Verdict != Slow {
			leads = append(leads, p.lead)
		}
	}
	if k.verdict != Unchecked || !answered {
		return 0, false
	}
	if lead, sure := k.peersLead(); sure {
		return lead, true
	}
	slices.Sort(leads)
	passed := max(k.passed, k.seconded)
	for _, floor := range []roster.Time{max(passed, logged), passed} {
		if i := slices.IndexFunc(leads, func(lead time.Duration) bool { return k.wall.Add(lead+Tolerance) >= floor }); i >= 0 {
			// The date is taken when the change comes, and the log counts milliseconds.
			return max(leads[i], floor.Sub(k.WallAt(since))+2*time.Millisecond), true
		}
	}
	return passed.Sub(k.wall), true
}

// Latest returns the latest time by the clock of any control process, or by this one's if it is in step. While one is right, the present is no later.
func (k *Keeper) Latest() roster.Time {
	latest := k.wall
	for _, p := range k.peers {
		if k.verdict != InStep && p.verdict != Unchecked {
			latest = max(latest, k.wall.Add(p.lead))
		}
	}
	return latest
}

func (k *Keeper) peersSay() (v voice) {
	var votes [verdicts]int
	for _, p := range k.peers {
		if p.own.Verdict == InStep && p.verdict != Unchecked {
			votes[p.verdict]++
		}
		v.agree = v.agree || p.verdict == InStep && !p.own.Jumped
		v.drifted = v.drifted || p.verdict != Unchecked && p.drifted
	}
	for verdict := InStep; verdict < verdicts; verdict++ {
		if 2*votes[verdict] > votes[InStep]+votes[Slow]+votes[Fast] {
			v.verdict = verdict
		}
	}
	v.sure, v.agree = v.verdict == InStep, v.agree && !v.verdict.Wrong()
	return v
}

// othersLead returns how far the other clocks are ahead of the wall clock. Without a verdict it takes the latest,
// so that no single one can hold the date back.
func (k *Keeper) othersLead() (_ time.Duration, known bool) {
	var leads []time.Duration
	for o := range k.opinions {
		if k.verdict == Unchecked {
			leads = append(leads, o.lead)
		}
	}
	if leads != nil {
		return slices.Max(leads), true
	}
	lead, known := k.storageLead()
	if peers, sure := k.peersLead(); sure && k.mostNodes() != k.verdict {
		lead, known = peers, true
	}
	if k.sensors.verdict == Fast && lead >= -Tolerance {
		return k.sensors.lead, true
	}
	return lead, known
}

// storageLead returns a lead that most of the nodes that answered have reached.
func (k *Keeper) storageLead() (_ time.Duration, known bool) {
	var leads []time.Duration
	for _, o := range k.storage {
		if o.verdict != Unchecked {
			leads = append(leads, o.lead)
		}
	}
	return reachedByMost(leads)
}

// peersLead is storageLead for the peers that are in step.
func (k *Keeper) peersLead() (_ time.Duration, known bool) {
	var leads []time.Duration
	for _, p := range k.peers {
		if p.verdict != Unchecked && p.own.Verdict == InStep {
			leads = append(leads, p.lead)
		}
	}
	return reachedByMost(leads)
}

func reachedByMost(leads []time.Duration) (_ time.Duration, known bool) {
	if len(leads) == 0 {
		return 0, false
	}
	slices.Sort(leads)
	return leads[(len(leads)-1)/2], true
}
