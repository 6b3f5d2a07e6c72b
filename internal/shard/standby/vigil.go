package standby

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

// A storage node calls the standby once a second, while no replica of its shard probes it.

const (
	// Patience is for how long most nodes must have called, while no replica is heard.
	Patience = steady.Lapse
	// LongPatience takes its place if a replica is heard, which may be about to reach them. It also serves if no replica is
	// heard and only a few nodes call: the others may be behind towers that the same storm has taken.
	LongPatience = 30 * time.Second
	// Settling is how long a standby does not wake after its start or a pause. The replicas may have had the same.
	Settling = 20 * time.Second
	// fewCalls are more than one captured node can make.
	fewCalls = 2
)

// Vigil is what a sleeping standby has heard of its shard.
type Vigil struct {
	// calledAt has the last call of each of the shard's own storage nodes.
	calledAt []steady.Time
	// replicaAt is when a replica was last heard.
	replicaAt steady.Time
	// wantedSince is since when there has been some reason to wake, and needySince since when most nodes have called. Each is 0 while that is not so.
	wantedSince, needySince steady.Time
	// reviewedAt is the time of the last Review, and settledAt the end of Settling.
	reviewedAt, settledAt steady.Time
}

// NewVigil begins to listen for a shard of so many subregions.
func NewVigil(now steady.Time, subregions int) *Vigil {
	return &Vigil{calledAt: make([]steady.Time, subregions), reviewedAt: now, settledAt: now.Add(Settling)}
}

// Call takes that of a node, by its place in the shard.
func (v *Vigil) Call(now steady.Time, place int) { v.calledAt[place] = now }

// HearReplica takes a sign of life from one of the shard's replicas.
func (v *Vigil) HearReplica(now steady.Time) { v.replicaAt = now }

// HeldUp says that the process may have been paused, so that what it has heard may be old.
func (v *Vigil) HeldUp(now steady.Time) { v.settledAt = now.Add(Settling) }

// Calls returns how many nodes are calling.
func (v *Vigil) Calls(now steady.Time) (calls int) {
	for _, at := range v.calledAt {
		if now.Sub(at) < steady.Lapse {
			calls++
		}
	}
	return calls
}

// Review must be called about once a second. It reports whether the standby should wake, as soon as it has a turn.
func (v *Vigil) Review(now steady.Time) (wake bool) {
	if now.Sub(v.reviewedAt) > steady.Lapse {
		v.HeldUp(now)
	}
	v.reviewedAt = now

	calls, alone := v.Calls(now), now.Sub(v.replicaAt) >= steady.Lapse
	most := 2*calls > len(v.calledAt)
	needy := lasting(&v.needySince, now, most)
	wanted := lasting(&v.wantedSince, now, most || alone && calls >= fewCalls)
	return now >= v.settledAt && (alone && needy >= Patience || wanted >= LongPatience)
}

// lasting returns for how long something has held without a break, and keeps since when.
func lasting(since *steady.Time, now steady.Time, holds bool) time.Duration {
	if !holds {
		*since = 0
		return 0
	}
	if *since == 0 {
		*since = now
	}
	return now.Sub(*since)
}
