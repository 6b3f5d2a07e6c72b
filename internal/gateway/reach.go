package gateway

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// A shard that does not answer may be dead, or only out of this process's reach. Clients gain by asking another server only
// in the second case. So each control process says in its pulse which shards it reaches, and is a witness for those.

// Reach is what a core knew at one moment of the processes that it watches, in order of their indexes.
type Reach struct {
	States []State
	// NoticedWithin is how much later than this process another may find that a shard has died.
	NoticedWithin time.Duration
}

// State is what a core knows of one control process.
type State struct {
	Control, Shard int
	// Pulse is the last that came. Its rank is Silent if the process does not answer.
	message.Pulse
	// Heard is false until the process has answered or failed to.
	Heard bool
	// PulseAge is how long ago that pulse was asked for. OutFor is how long the process has not been serving, if it is not.
	PulseAge, OutFor time.Duration
}

func (s State) serves() bool { return s.Heard && s.Rank < message.CutOff }

// Reach returns what the core knows now.
func (c *Core) Reach(now steady.Time) Reach {
	reach := Reach{NoticedWithin: silentAfterDeadlines*c.Deadline + 2*watchIdleEvery}
	for _, r := range c.replicas {
		if r != nil {
			state := State{Control: r.index, Shard: r.shard, Pulse: r.pulse, Heard: r.contact != untried, PulseAge: now.Sub(r.pulseAt), OutFor: now.Sub(r.servedAt)}
			state.Rank = r.rank()
			reach.States = append(reach.States, state)
		}
	}
	return reach
}

// Reached returns the shards that have a process which serves, in order.
func (r Reach) Reached() (shards []int) {
	for _, s := range r.States {
		if s.serves() {
			shards = append(shards, s.Shard)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// Silent returns the processes that do not answer, in order.
func (r Reach) Silent() (controls []int) {
	for _, s := range r.States {
		if s.Rank == message.Silent {
			controls = append(controls, s.Control)
		}
	}
	return controls
}

// TwinsAreLostToAll reports whether a shard has only one process that answers, and every witness has lost the others too. No other server
// can then have a better reply. A witness that does not answer may be on the other side of a cut, together with them.
func (r Reach) TwinsAreLostToAll(shard int, isWitness func(s State, shard int) bool) bool {
	var witnesses, answering, silent []State
	for _, s := range r.States {
		switch {
		case s.Rank == message.Asleep:
		case s.Shard == shard && s.Rank == message.Silent:
			silent = append(silent, s)
		case s.Shard == shard:
			answering = append(answering, s)
		case isWitness(s, shard):
			witnesses = append(witnesses, s)
		}
	}
	mayReach := func(witness State) bool {
		return witness.Rank == message.Silent || slices.ContainsFunc(silent, func(twin State) bool { return !slices.Contains(witness.Lost, twin.Control) })
	}
	return len(answering) == 1 && len(silent) > 0 && len(witnesses) > 0 && !slices.ContainsFunc(witnesses, mayReach)
}

// lost returns for how long each shard has been so that none of its processes serves, and one of them does not answer.
func (r Reach) lost() map[int]time.Duration {
	lost := map[int]time.Duration{}
	for _, s := range r.States {
		if s.Rank == message.Silent {
			lost[s.Shard] = s.OutFor
		}
	}
	for _, s := range r.States {
		if since, silent := lost[s.Shard]; silent && (s.serves() || !s.Heard) {
			delete(lost, s.Shard)
		} else if silent {
			lost[s.Shard] = min(since, s.OutFor)
		}
	}
	return lost
}

// outlasts reports whether a process has reached a shard well after this one lost it.
func (r Reach) outlasts(witness State, shard int, lostFor time.Duration) bool {
	return witness.serves() && slices.Contains(witness.Reaches, shard) && lostFor-witness.PulseAge > r.NoticedWithin
}

// Severed returns the shards that this process has lost, and that may yet be alive: a witness reaches them, or they have witnesses and none of those answers.
func (r Reach) Severed(isWitness func(s State, shard int) bool) (shards []int) {
	for shard, lostFor := range r.lost() {
		witnesses := slices.DeleteFunc(slices.Clone(r.States), func(s State) bool { return s.Rank == message.Asleep || !isWitness(s, shard) })
		answers := func(s State) bool { return s.Rank != message.Silent }
		reaches := func(s State) bool { return r.outlasts(s, shard, lostFor) }
		if len(witnesses) > 0 && !slices.ContainsFunc(witnesses, answers) || slices.ContainsFunc(witnesses, reaches) {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// TwinGivesMore reports whether another replica of a process's shard has just said that it is fit, reaches all of some shards that
// the process does, and either reaches more of them or has the history that the process lacks.
// No two replicas find that of each other, and a dead one says nothing. So a proxy can be sent on from this one, and will still get an answer.
func (r Reach) TwinGivesMore(self, own int, wanted []int, lacksHistory bool) bool {
	lost, reached := r.lost(), r.Reached()
	return slices.ContainsFunc(r.States, func(twin State) bool {
		if twin.Shard != own || twin.Control == self || !twin.Heard || twin.Rank != message.Fit {
			return false
		}
		more := lacksHistory && twin.HasHistory
		for _, shard := range wanted {
			lostFor, isLost := lost[shard]
			switch {
			case shard == own:
			case isLost && r.outlasts(twin, shard, lostFor):
				more = true
			case slices.Contains(reached, shard) && !slices.Contains(twin.Reaches, shard):
				return false
			}
		}
		return more
	})
}
