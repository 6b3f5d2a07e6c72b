package control

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// A process has one plan for life, but for its settings. When an amendment replaces that, its host reopens it.
// Replicas go in turn, by rank, so that one always answers.
//
// It may go on reading logs while it waits, because no added sensor is given its keys until
// every control process runs under the plan that has it. That does not cover a process that
// has since started from an old disk. So one that is outdated from the start reads nothing, none takes
// readings from a process with a later plan, and what it may have passed over is read again: see readAgain.

const (
	// reopenAhead is how long before added subregions begin it stops waiting, since a query that names none covers them.
	reopenAhead = 10 * time.Second
)

// reopening knows whether the process's plan is the latest, and when to give it up.
type reopening struct {
	plan    *roster.Plan
	index   int
	clock   *timekeeping
	peers   *peers
	startup *startup
	gossip  *catchup.Gossip

	// newcomer is set for a process that has been added, and has started with an empty disk.
	newcomer bool
	// keptDisk is set for one that had read some log before this start.
	keptDisk bool
	// upToDate is set once the process has known all revisions, and had their plan.
	upToDate bool
	// since is when it first saw a later plan.
	since steady.Time
	// leaving is set once its turn has come, and saved once its ledger is then on disk.
	leaving, saved bool
}

// latest returns the process's own plan if no more than its settings have changed.
func (r *reopening) latest() *roster.Plan {
	state, inForce := r.gossip.Book().State(), r.plan.InForce() // in this order, since the revisions may grow in between
	if next := state.Plan(inForce); next != inForce {
		return next
	}
	return r.plan
}

func (r *reopening) mayRead() bool {
	r.upToDate = r.upToDate || r.gossip.Current() && r.latest() == r.plan
	return r.upToDate && !r.outgrown()
}

// outgrown reports whether sensors that the plan lacks may have begun. The process may have been misled
// at its start, by nodes that had missed the growth too, and so cannot count on their having no keys.
func (r *reopening) outgrown() bool {
	all := r.gossip.Book().State().Amendments
	return slices.ContainsFunc(all[min(len(all), r.plan.Edition()):], func(a roster.Amendment) bool {
		return a.Growth != nil && (r.clock.Verdict() != clock.InStep || r.plan.PeriodStart(a.Growth.From) <= r.clock.Now())
	})
}

// awaitsNetwork keeps a newcomer from being ready before anybody has called it. They may have yet to hear of it.
func (r *reopening) awaitsNetwork() bool { return r.newcomer && !r.upToDate }

// MustReopen reports whether the plan has been amended, and it is this process's turn to stop.
// Once the revisions have an amendment, the host asks a few times a second.
func (n *Node) MustReopen(now roster.Time) bool {
	n.lock(now)
	defer n.mu.Unlock()
	if r := &n.reopening; !r.leaving && r.due() {
		// Carried digests are in no log, and every replica is about to go.
		r.leaving = true
		n.reader.checkpoint()
		n.office.AfterSync(func() { r.saved = true })
	}
	return n.reopening.saved
}

func (r *reopening) due() bool {
	next := r.latest()
	if next == r.plan {
		return false
	}
	if r.since == 0 {
		r.since = r.clock.Steady()
	}
	rank := r.plan.Rank(r.index)
	if !r.upToDate || r.outgrown() || !r.startup.ready.Load() || !next.HasControl(r.index) || min(r.plan.Replicas, next.Replicas) == 1 ||
		next.SubregionsAt(r.clock.Now().Add(reopenAhead)) > r.plan.Subregions() {
		return true
	}
	impatient, covered, missing := r.clock.Steady().Sub(r.since) >= time.Duration(rank+1)*view.TurnPatience, false, false
	for other, c := range r.plan.ReplicasOf(r.plan.Serves(r.index)) {
		i := slices.IndexFunc(r.peers.all, func(p *peer) bool { return p.addr.Index == c })
		if i < 0 || !next.HasControl(c) {
			continue
		}
		p := r.peers.all[i]
		wasDown := r.since.Sub(p.heardAt) > heartbeat
		if !impatient && other < rank && !wasDown && (!p.said.Ready || p.edition < next.Edition()) {
			return false
		}
		// Whatever keeps away one that has had its turn would keep this one away too.
		away := r.clock.Steady().Sub(p.heardAt) > heartbeat
		starting := !p.said.Ready && p.edition >= next.Edition()
		covered, missing = covered || p.said.Ready && !away, missing || (away || starting) && p.heardAt != 0 && r.since.Sub(p.heardAt) < view.TurnPatience
	}
	return covered || impatient && !missing
}

// growthKey holds the most steps of growth that the store has been opened under, and the first period of the last.
// Earlier releases left that out.
var growthKey = []byte("Growth")

// markGrowth refuses a plan that lacks sensors whose readings the store may have. They would be passed over for good.
// The sensors of void growth have never had keys, so a store can go back from that.
func markGrowth(d disk.Disk, plan *roster.Plan, book *revision.Book) error {
	steps, held, blob := len(plan.Growth), 0, d.Get(growthKey)
	if blob != nil {
		held = int(binary.BigEndian.Uint32(blob))
	}
	if steps < held {
		if steps+1 < held || len(blob) < 8 || book == nil || !book.State().Voids(roster.Period(binary.BigEndian.Uint32(blob[4:]))) {
			return errors.New("the store is of a network that has grown since its plan and keys were written: give this machine its share again")
		}
		d.Write(readUnder(min(steps, stepsRead(d))))
	}
	mark := binary.BigEndian.AppendUint32(nil, uint32(steps))
	if steps > 0 {
		mark = binary.BigEndian.AppendUint32(mark, uint32(plan.Growth[steps-1].From))
	}
	if max(steps, held) > 0 && !bytes.Equal(mark, blob) {
		d.Write(disk.Change{Key: growthKey, Value: mark})
	}
	return nil
}

// addedAt returns when a subregion begins, or 0 if it began with the network.
func addedAt(plan *roster.Plan, s int) roster.Time {
	if start := plan.StartOf(s); start > plan.Start {
		return start
	}
	return 0
}
