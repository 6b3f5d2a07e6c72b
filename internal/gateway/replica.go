package gateway

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

const (
	// A replica is asked for its pulse every watchIdleEvery, and every watchBusyEvery while its shard is being asked questions.
	watchIdleEvery = time.Second
	watchBusyEvery = 50 * time.Millisecond
	// For wide requests that would be more pulses than questions, from every process. Their replicas are asked every watchWideEvery, until they straggle.
	watchWideEvery = 250 * time.Millisecond
	// unwantedAfter is how long a link is kept after the last question on it.
	unwantedAfter = 2 * time.Minute
	// A replica is silent once it has owed a pulse for so many deadlines, and has sent nothing else.
	silentAfterDeadlines = 3
	// One replica is quicker than another if it lags by half as much, and by noticeableLag less.
	noticeableLag = 5 * time.Millisecond
)

// contact says whether a replica answers.
type contact uint8

const (
	// untried has neither answered nor failed to.
	untried contact = iota
	answering
	// broken has lost its link. It is asked last, since it has either just restarted or will refuse the call at once.
	broken
	// silent has let a pulse become overdue. It is not asked until it is heard again.
	silent
)

// replica is what the core knows of one control process.
type replica struct {
	index, shard int
	contact      contact
	// pulse is the last that came on the present link, or the zero Pulse.
	pulse message.Pulse
	// pulseAt is when that was asked for. servedAt is when the replica was last known to serve, or else first watched.
	pulseAt, servedAt steady.Time
	// watchedAt is when the last Watch was sent, and owesPulse says that it has yet to be answered.
	watchedAt steady.Time
	owesPulse bool
	heardAt   steady.Time
	// wantedAt is when its shard was last asked. One that is followed keeps its link however long ago that was.
	wantedAt steady.Time
	followed bool
	// delay is about how long its pulses take to come.
	delay time.Duration
	// racesAt is when its twin may next be raced against it, and outrunUntil is set when it has lost such a race.
	racesAt, outrunUntil steady.Time
	// open counts the questions that it has been asked and has yet to answer.
	open int
	// unacknowledged counts the bytes of pieces for which it has been given no credit.
	unacknowledged int
}

// Offer returns the earliest of the watermarks that some shards offer in their pulses, each by the replica that would be asked. It is 0 unless all offer one.
func (c *Core) Offer(now steady.Time, shards []int) roster.Time {
	earliest := roster.Never
	for _, shard := range shards {
		unasked := leg{replicas: c.replicasOf(now, shard)}
		r := unasked.nextReplica(now)
		if r == nil {
			return 0
		}
		earliest = min(earliest, r.pulse.Offer)
	}
	return earliest
}

// RoundTrip returns the longest that any process which is watched has to a storage node.
func (c *Core) RoundTrip() (longest time.Duration) {
	for _, r := range c.replicas {
		if r != nil {
			longest = max(longest, r.pulse.RoundTrip)
		}
	}
	return longest
}

// replicasOf returns a shard's, in the order of preference.
func (c *Core) replicasOf(now steady.Time, shard int) []*replica {
	indexes := c.Replicas(shard)
	all := make([]*replica, len(indexes))
	for i, index := range indexes {
		if missing := index + 1 - len(c.replicas); missing > 0 {
			c.replicas = append(c.replicas, make([]*replica, missing)...)
		}
		if c.replicas[index] == nil {
			c.replicas[index] = &replica{index: index, shard: shard, servedAt: now}
		}
		all[i] = c.replicas[index]
		all[i].wantedAt = now
	}
	return all
}

// watch asks for a pulse, unless one is owed or has been asked for within some time.
func (c *Core) watch(now steady.Time, r *replica, every time.Duration) {
	if !r.owesPulse && now.Sub(r.watchedAt) >= every {
		r.watchedAt, r.owesPulse = now, true
		c.Links.Send(r.index, &message.Down{Watch: true})
	}
}

// lookAfter finds a replica silent, gives up a link that has been so for long, and asks for the next pulse.
func (c *Core) lookAfter(now steady.Time, r *replica) {
	if c.isUnwanted(now, r) {
		c.hangUp(now, r)
		c.replicas[r.index] = nil
		return
	}
	patience := silentAfterDeadlines*c.Deadline + 2*r.delay
	switch quiet := r.quietFor(now); {
	case quiet >= patience+steady.Lapse:
		r.contact = silent
		c.hangUp(now, r) // a new connection finds a mended network sooner than an old one does
	case quiet >= patience && r.contact != silent:
		r.contact = silent
		c.abandon(now, r)
	}
	c.watch(now, r, watchIdleEvery)
	if r.owesPulse {
		c.wakeBy(now.Add(steady.Moment))
	} else {
		c.wakeBy(r.watchedAt.Add(watchIdleEvery))
	}
}

// isUnwanted reports whether a replica can be forgotten: the plan no longer has it, or its shard has not been asked for long. So one wide report
// does not leave a shard linked to all. None is forgotten while a request may still ask it.
func (c *Core) isUnwanted(now steady.Time, r *replica) bool {
	idle := !r.followed && now.Sub(r.wantedAt) >= unwantedAfter
	if !idle && slices.Contains(c.Replicas(r.shard), r.index) {
		return false
	}
	mayAsk := func(l *leg) bool { return slices.Contains(l.replicas, r) }
	return !slices.ContainsFunc(c.flights, func(f *flight) bool { return slices.ContainsFunc(f.legs, mayAsk) })
}

func (c *Core) hangUp(now steady.Time, r *replica) {
	c.Links.HangUp(r.index)
	c.Disconnected(now, r.index)
}

// hear notes any message. pulse is nil unless the message is one.
func (r *replica) hear(now steady.Time, pulse *message.Pulse) {
	if pulse != nil && r.owesPulse {
		r.noteDelay(now.Sub(r.watchedAt))
		r.pulse, r.pulseAt, r.owesPulse = *pulse, r.watchedAt, false
	}
	r.contact, r.heardAt = answering, now
	if r.pulse.Rank < message.CutOff {
		r.servedAt = now
	}
}

// noteDelay takes the time that a pulse has taken. One stall counts against a replica for some dozens of pulses.
func (r *replica) noteDelay(took time.Duration) {
	switch {
	case r.contact == untried, r.contact == broken: // the pulse has waited for the link to be opened
	case r.delay == 0:
		r.delay = took
	default:
		r.delay += (took - r.delay) / 8
	}
}

func (r *replica) disconnect() {
	if r.contact != silent {
		r.contact = broken
	}
	r.pulse, r.owesPulse, r.unacknowledged = message.Pulse{}, false, 0
}

// excuse lets some time pass without counting it against the replica.
func (r *replica) excuse(now steady.Time, absent time.Duration) {
	if r.owesPulse {
		r.watchedAt = min(now, r.watchedAt.Add(absent))
	}
}

// quietFor returns how long the replica has owed a pulse without sending anything.
func (r *replica) quietFor(now steady.Time) time.Duration {
	if !r.owesPulse {
		return 0
	}
	return now.Sub(max(r.watchedAt, r.heardAt))
}

func (r *replica) rank() message.Rank {
	if r.contact == broken || r.contact == silent {
		return message.Silent
	}
	return r.pulse.Rank
}

func (r *replica) mayBeAsked() bool { return r.contact != silent && r.pulse.Rank != message.Asleep }

// lag returns about how long a question would take to reach the replica and be taken up. It rises as soon as a pulse is late.
func (r *replica) lag(now steady.Time) time.Duration {
	delay := r.delay
	if r.owesPulse {
		delay = max(delay, now.Sub(r.watchedAt))
	}
	return delay + r.pulse.Backlog
}

// quickerThan reports whether the replica lags by half as much as another, and by some margin less.
func (r *replica) quickerThan(other *replica, now steady.Time, margin time.Duration) bool {
	return 2*r.lag(now)+margin < other.lag(now)
}

// betterThan reports whether the replica should be asked before another that is otherwise preferred.
func (r *replica) betterThan(other *replica, now steady.Time) bool {
	switch {
	case r.rank() != other.rank():
		return r.rank() < other.rank()
	case r.isOutrun(now) && !r.quickerThan(other, now, worthAskingLag):
		return false
	case other.isOutrun(now) && !other.quickerThan(r, now, worthAskingLag):
		return true
	case r.quickerThan(other, now, noticeableLag):
		return true
	case other.quickerThan(r, now, noticeableLag):
		return false
	case r.pulse.Load != other.pulse.Load:
		return r.pulse.Load < other.pulse.Load
	}
	// Successive answers of two replicas can seem to step back, so questions are shared out only under load.
	return r.pulse.Load != message.Light && r.open < other.open
}
