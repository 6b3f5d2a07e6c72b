package campaign

import (
	"context"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/scenario"
)

// replacePause is the least time between the replaced disks of one log.
const replacePause = 90 * time.Second

// lookEvery is how often the operator looks at a recovery.
const lookEvery = time.Second

// replaceEveryDisk wipes each process once after the storm, with a recovery
// between any two that hold the same log, and lengthens the run to match.
func (d *dice) replaceEveryDisk() {
	const rounds = 3
	// The holders of a log are three neighbours, so every third node can go at once.
	order := d.Perm(rounds)
	for n := range d.plan.Subregions() {
		d.replaceDisk(storage(n), stormUntil+time.Duration(1+order[n%rounds])*replacePause)
	}
	// The replicas go half at a time.
	order = d.Perm(d.plan.Replicas)
	for c := range d.plan.Controls() {
		at := stormUntil + time.Duration(1+order[c%d.plan.Replicas]%2)*replacePause + replacePause/2
		d.replaceDisk(scenario.Target{Role: scenario.Control, Index: c}, at)
	}
	d.Queries.MaxWindow += rounds * replacePause
}

// stormEnd returns when a drawn scenario's storm is over.
func stormEnd(sc *scenario.Scenario) time.Duration {
	return (endOf(sc) - end).Truncate(leadStep) + stormUntil
}

// isReplacement reports whether a step is one of replaceEveryDisk's wipes.
func isReplacement(sc *scenario.Scenario, step scenario.Fault) bool {
	return step.What == scenario.Wipe && step.At >= stormEnd(sc)+replacePause
}

// awaitRecovery has the operator do as the runbook says before the next disks are replaced: wait
// until status shows every node up with all its copies. The rest of the run is put off by as long.
// From the last fault, the network has no longer for that than it has at the end of a run, unless a link is too narrow.
// Of refill, it gets only as much as some link has been busy meanwhile.
func (t *trial) awaitRecovery(ctx context.Context, lastFault, refill time.Duration) error {
	began, before, busy := t.Elapsed(), t.ofLinks(t.Fetched), t.ofLinks(t.Busy)
	for t.unrecovered() != "" {
		if late := t.Elapsed() - lastFault - min(refill, t.busiestSince(busy)) - (end - stormUntil); late >= 0 && (late >= clearBefore || !t.linkFull(began, before)) {
			t.breach(LabelsReturn, "the next disk cannot be replaced: %s", t.unrecovered())
			return nil
		}
		t.PutOff(lookEvery)
		if err := t.RunUntil(ctx, t.Elapsed()+lookEvery); err != nil {
			return err
		}
	}
	return nil
}

// runRefilling runs until a time of the scenario. It puts that off by as long as some link is busy while
// the network has yet to recover, and takes that from what is left of refill.
func (t *trial) runRefilling(ctx context.Context, until time.Duration, refill *time.Duration) error {
	for *refill > 0 && t.Elapsed() < t.When(until) {
		busy := t.ofLinks(t.Busy)
		if err := t.RunUntil(ctx, min(t.Elapsed()+lookEvery, t.When(until))); err != nil {
			return err
		}
		if t.unrecovered() != "" {
			earned := min(*refill, lookEvery, t.busiestSince(busy))
			t.PutOff(earned)
			*refill -= earned
		}
	}
	return t.RunUntil(ctx, t.When(until))
}

// busiestSince returns the most that any link's busy time has grown.
func (t *trial) busiestSince(before []time.Duration) (most time.Duration) {
	for n := range before {
		most = max(most, t.Busy(n)-before[n])
	}
	return most
}

// outageRefill returns how long the links take to bring a new disk what a long outage has added to the logs.
// The times allowed for a recovery are for a few minutes of readings, so this comes on top.
func (t *trial) outageRefill(sc *scenario.Scenario, who scenario.Target) (longest time.Duration) {
	if who.Role == scenario.Storage {
		return t.timeOnLink(sc, who.Index)
	}
	for n := range t.Plan.Subregions() { // a log's holders share the work, which each of its readers may ask for
		longest = max(longest, t.timeOnLink(sc, n)*time.Duration(len(t.Plan.ControlsOf(n)))/time.Duration(t.Plan.Replicas*len(t.Plan.Holders(n))))
	}
	return longest
}

// timeOnLink returns how long a storage node's link takes to carry a long outage's share of the logs and segments that it holds.
func (t *trial) timeOnLink(sc *scenario.Scenario, n int) time.Duration {
	outage, bytes := stormEnd(sc)-stormUntil, 0
	if !slices.ContainsFunc(sc.Faults, func(f scenario.Fault) bool { return f.At < outage && f.For > outage/2 }) {
		return 0
	}
	for s := range t.Plan.Subregions() {
		for _, log := range []signedlog.Log{{Subregion: s}, {Subregion: s, Office: true}} {
			for b := range t.syncedLog(n, log).Since(nil) {
				bytes += len(codec.Encode(b))
			}
		}
		sealed := segment.Store{Disk: t.Disk(n)}
		for span := segment.IntervalAt(t.Plan, s, 0); t.Plan.PeriodStart(span.Last) < t.Now(); span = segment.IntervalAt(t.Plan, s, span.Last+1) {
			for _, id := range sealed.In(span) {
				bytes += len(sealed.Get(id))
			}
		}
	}
	return time.Duration(float64(t.TimeToFetch(n, bytes)) * float64(outage) / float64(t.Elapsed()))
}

func (t *trial) ofLinks(of func(n int) time.Duration) (busy []time.Duration) {
	for n := range t.Plan.Subregions() {
		busy = append(busy, of(n))
	}
	return busy
}

// linkFull reports whether each subregion that lacks copies has a holder whose link has been full since a time, so that it could not have been refilled sooner.
func (t *trial) linkFull(since time.Duration, before []time.Duration) bool {
	busy := t.ofLinks(t.Fetched)
	full := func(n int) bool { return float64(busy[n]-before[n]) > 0.75*float64(t.Elapsed()-since) }
	for replica := range t.Plan.Replicas {
		o, serving := t.Observe(replica)
		if !serving || slices.ContainsFunc(o.Nodes, func(n api.Node) bool { return !t.whole(n) && !slices.ContainsFunc(t.Plan.Holders(n.Subregion), full) }) {
			return false
		}
	}
	return true
}
