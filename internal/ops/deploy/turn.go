package deploy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// This is the root's side of a turn to amend the plan: see revision.Claim.

const (
	// quorumPatience is how long a quorum may take to form. It covers a control process's restart.
	quorumPatience = 15 * time.Second
	// absencePatience is how long it waits for the one that it can do without. Two such waits must leave growth its notice.
	absencePatience = 8 * time.Second
	// clockDoubt is more than a control clock can be ahead of the sensors' while it passes for right.
	clockDoubt = 5 * time.Second
)

// quorum is who must have the root's revisions, and have told theirs.
type quorum struct {
	// plan has the control processes. All must answer, but for one that next removes.
	plan, next *roster.Plan
	// excuses, if set, says of the revisions whether it is enough that every shard holds them.
	excuses func(*revision.State) bool
	// Most storage nodes must agree, of every edition from the last settled one to this. They
	// remember for control processes that have lost their disks.
	edition int
	// shared demands that the storage nodes have all that the control processes have, and that replicas have the same kept answers.
	shared bool
}

// votes are by control process.
type votes map[int]revision.Vote

// amendInTurn returns once the network has taken an amendment. Only then does this directory
// have it, so a command that is killed leaves none behind that could come into force late.
func (r *Root) amendInTurn(ctx context.Context, next *roster.Plan, action *api.Action, change revision.Change) error {
	q := quorum{plan: r.Plan, next: next, edition: r.Plan.Edition(), shared: next.Replicas < r.Plan.Replicas}
	if change.Amend.Displaceable() {
		q.excuses = (*revision.State).ExcusesFromClaim
	}
	change.Turn = &revision.Turn{After: r.State().Editions()}
	voted, err := r.claim(ctx, q, change.Turn)
	if err != nil {
		return unchanged(err)
	}
	change.Turn.Voters = slices.Sorted(maps.Keys(voted))
	key, err := r.key()
	if err != nil {
		return err
	}
	signed, err := r.State().Sign(key, action, change)
	if err != nil {
		return err
	}
	if err := r.propose(context.WithoutCancel(ctx), q.plan, voted, signed); err != nil {
		return err
	}
	return r.Learn([]revision.Signed{signed})
}

func unchanged(why error) error {
	return fmt.Errorf("nothing was changed, since %w\nOnce that is over, %w", why, ErrUnfinished)
}

// claim takes the turn, and fills in its Claim.
func (r *Root) claim(ctx context.Context, q quorum, turn *revision.Turn) (votes, error) {
	outdated := func() bool { return !slices.Equal(r.State().Editions(), turn.After) }
	// A claim that is bound to fail would still end another's turn.
	if _, err := r.canvass(ctx, q); err != nil {
		return nil, err
	} else if outdated() {
		return nil, revision.ErrOutOfTurn
	}
	if err := r.Revise(nil, revision.NewClaim(q.next)); err != nil {
		return nil, err
	}
	turn.Claim, _ = r.State().OpenClaim()
	voted, err := r.canvass(ctx, q)
	if last, _ := r.State().OpenClaim(); outdated() || last != turn.Claim {
		return nil, revision.ErrOutOfTurn
	}
	return voted, err
}

// canvass returns once a quorum has the root's revisions, and the root has theirs. It ends early if they bring another plan.
func (r *Root) canvass(ctx context.Context, q quorum) (votes, error) {
	own, editions := r.Own(), r.State().Editions()
	for began := time.Now(); ; {
		voted, failures, err := askEach[revision.Vote](ctx, r, q.plan, q.voters(r.State()), revision.CanvassPath,
			func(int) any { return revision.Canvass{Revisions: own, Have: r.State().IDs()} })
		for control, vote := range voted {
			if err = errors.Join(err, r.Learn(vote.Revisions)); vote.Control != control {
				failures[control] = fmt.Errorf("control %d answers at its address", vote.Control)
				delete(voted, control)
			}
		}
		if err != nil {
			return nil, err
		}
		if !slices.Equal(editions, r.State().Editions()) {
			return nil, revision.ErrOutOfTurn
		}
		maps.DeleteFunc(failures, func(absent int, _ error) bool { return q.sleepsSafely(absent, voted, r.State()) })
		excused, absence := q.excuses != nil && q.excuses(r.State()), q.checkControls(failures)
		if excused {
			absence = q.checkShards(voted, failures)
		}
		err = cmp.Or(absence, q.checkStorage(voted, r.State().Settled), q.checkShared(voted))
		if waited := time.Since(began); err == nil && (len(failures) == 0 || excused || waited > absencePatience) || waited > quorumPatience {
			return voted, err
		}
		if sleep(ctx, askEvery); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// voters returns the replicas, and the standbys that a settled plan has. Any other standby gets the revisions with its keys.
func (q quorum) voters(state *revision.State) []int {
	settled := q.plan.Origin().Under(q.plan.Amendments()[:min(state.Settled, q.plan.Edition())])
	return append(q.plan.ActiveControls(), settled.Standbys()...)
}

// sleepsSafely reports whether a process that is absent is a standby, and will hear of the change from the nodes that wake it.
func (q quorum) sleepsSafely(absent int, voted votes, state *revision.State) bool {
	return q.plan.IsStandby(absent) && !state.OnStandby(q.plan.Serves(absent)) && q.storageStandsIn(absent, voted)
}

// storageStandsIn reports whether most of the nodes that a process reaches have the revisions, as does another process of its shard.
func (q quorum) storageStandsIn(absent int, voted votes) bool {
	nodes := 0
	for n := range q.plan.Widen(q.plan.Followed(absent), roster.StorageReach).All {
		if q.plan.Reaches(absent, n) {
			nodes++
		}
	}
	return slices.ContainsFunc(q.plan.ProcessesOf(q.plan.Serves(absent)), func(twin int) bool { return 2*len(voted[twin].Storage) > nodes })
}

// checkControls excuses only one, since what two have confirmed between them may be nowhere else.
func (q quorum) checkControls(failures map[int]error) error {
	failed := slices.Sorted(maps.Keys(failures))
	if len(failed) == 0 || len(failed) == 1 && !q.next.HasControl(failed[0]) {
		return nil
	}
	if q.excuses != nil {
		return fmt.Errorf("another change of the plan has been begun and not finished, so this needs every control process, and control %v cannot take part: %w", api.Subregions(failed), failures[failed[0]])
	}
	return fmt.Errorf("a change of the plan needs every control process, but for one that it removes, and control %v cannot take part: %w", api.Subregions(failed), failures[failed[0]])
}

// checkShards requires that each holds the revisions: all its replicas have them, or one and most of its storage nodes.
// A replica that is out deletes nothing before it has asked most of those nodes, so it will meet a longer retention.
func (q quorum) checkShards(voted votes, failures map[int]error) error {
	for _, absent := range slices.Sorted(maps.Keys(failures)) {
		if shard := q.plan.Serves(absent); !q.storageStandsIn(absent, voted) {
			return fmt.Errorf("a change of settings needs all the control processes of shard %d, or one and most of its storage nodes, and control %d cannot take part: %w", shard, absent, failures[absent])
		}
	}
	return nil
}

func (q quorum) checkStorage(voted votes, settled int) error {
	level := map[int]bool{}
	for _, vote := range voted {
		for _, n := range vote.Storage {
			level[n] = true
		}
	}
	for edition := min(settled, q.edition); edition <= q.edition; edition++ {
		nodes, count := q.plan.Origin().Under(q.plan.Amendments()[:edition]).Subregions(), 0
		for n := range nodes {
			if level[n] {
				count++
			}
		}
		if 2*count <= nodes {
			return fmt.Errorf("a change of the plan needs most of storage 0-%d, and only %d of those can take part", nodes-1, count)
		}
	}
	return nil
}

func (q quorum) checkShared(voted votes) error {
	if !q.shared {
		return nil
	}
	lastOf := map[int]int{} // by shard
	for _, control := range slices.Sorted(maps.Keys(voted)) {
		if q.plan.IsStandby(control) { // it stays, with all that it has
			continue
		}
		if unshared := voted[control].Unshared; len(unshared) > 0 {
			return fmt.Errorf("a replica may have the only copy of something: control %d does not see all copies of %s", control, api.Subregions(unshared).Named(nil))
		}
		shard := q.plan.Serves(control)
		if twin, found := lastOf[shard]; found && !maps.EqualFunc(voted[twin].Kept, voted[control].Kept, bytes.Equal) {
			return fmt.Errorf("a replica may have the only copy of a kept answer: control %d and %d have yet to exchange theirs", twin, control)
		}
		lastOf[shard] = control
	}
	return nil
}

// propose returns nil once any control process has taken an amendment. All are asked, so that it does not rest on one disk.
func (r *Root) propose(ctx context.Context, plan *roster.Plan, voted votes, signed revision.Signed) error {
	taken, failures, err := askEach[api.Reach](ctx, r, plan, slices.Sorted(maps.Keys(voted)), revision.ProposePath,
		func(control int) any { return revision.Proposal{Life: voted[control].Life, Amendment: signed} })
	if err != nil || len(failures) == 0 {
		return err
	}
	if len(taken) > 0 { // it is decided, so the others take it as any revision
		_, _, err := askEach[revision.Vote](ctx, r, plan, slices.Sorted(maps.Keys(failures)), revision.CanvassPath,
			func(int) any { return revision.Canvass{Revisions: append(r.Own(), signed), Have: r.State().IDs()} })
		return err
	}
	var refusal *api.Problem
	for _, failure := range failures {
		if !errors.As(failure, &refusal) || refusal.Temporary() {
			err = failure
		}
	}
	if err == nil {
		return unchanged(errors.New(refusal.Detail))
	}
	// A process with no replica reopens at once, and may do so before it has replied.
	_, _ = r.canvass(ctx, quorum{plan: plan, next: plan, edition: plan.Edition()})
	if !r.State().Lacks(revision.IDsOf([]revision.Signed{signed})) {
		return nil
	}
	return fmt.Errorf("no control process has said whether it took the change: %w\nOnce they answer, %w", err, ErrUnfinished)
}

// settle makes the amendments final, unless there are more than a plan has. That lets
// their sensors have keys, so every control process must run under the plan, unless only settings have changed.
func (r *Root) settle(ctx context.Context, plan *roster.Plan, now roster.Time) error {
	if r.State().Plan(plan) != plan {
		return revision.ErrOutOfTurn
	}
	q := quorum{plan: plan, next: plan, edition: plan.Edition() - 1}
	if r.State().OnlyDisplaceableUnsettled() {
		q.excuses = (*revision.State).ExcusesFromSettlement
	}
	if _, err := r.canvass(ctx, q); err != nil {
		return err
	}
	return r.Revise(nil, r.State().Settlement(plan, now.Add(-clockDoubt)))
}
