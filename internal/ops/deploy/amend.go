package deploy

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// An amendment has four steps, and no failure after any of them makes a label wrong:
//
//  1. The root takes a turn, and the control processes take the amendment: see revision.Claim. It has seats for
//     the processes that it adds. From here on it spreads by itself, and the control processes reopen under it in turn.
//  2. The machines start the added processes, but no added sensor has keys.
//  3. Once every control process has reopened, the root settles it, and the added sensors get their keys.
//  4. Once all are ready, and storage has all that they have, removed replicas lose their stores.
//
// Step 1 is why no past answer changes: growth is taken well before its first period, or never. Step 3 is why `complete`
// stays true: no reading of an added sensor can exist while a control process that would pass over it still reads logs.

// reopenPatience is how long the control processes may go without any more of them taking up a plan.
const reopenPatience = 90 * time.Second

const publishPatience, askEvery = 15 * time.Second, 250 * time.Millisecond

// PlanChange amends the plan of a running network. It keeps no record of its
// progress but the revisions, so after any failure it is simply made again.
type PlanChange struct {
	HostChange
	// Draft returns the amendment and its entry in the operator log, or no entry if the plan is as wanted.
	// now is by the control center's checked clock.
	Draft func(r *Root, now roster.Time) (roster.Amendment, *api.Action, error)
	// OnlySettings says that the draft changes no more than those, so that no process reopens, and one that is out is not waited for.
	OnlySettings bool
	// OnlyReserves says that it adds no more than standbys and gateways. The processes reopen, but one that is out is not waited for.
	OnlyReserves bool
	// Local gives a network on one machine its Update.
	Local func(context.Context, Update) error

	// now goes on from the control center's checked clock.
	now func() roster.Time
	// before is the layout that the command found.
	before Layout
	// needsNoMachine is set if only settings are to change, and no earlier change is to be finished. The revisions then tell all.
	needsNoMachine bool
	// wereReady has the replicas that were ready before a change of the reserves.
	wereReady []int
}

// Apply returns once every process has what it needs of the plan.
func (c *PlanChange) Apply(ctx context.Context) error {
	held, err := lockChanges(c.Dir)
	if err != nil {
		return fmt.Errorf("the network is being changed already: %w", err)
	}
	defer func() { _ = held.Close() }()
	c.silent, c.left = map[string]error{}, map[string][]message.Addr{}
	w, err := c.revise(func(r *Root) error { return c.Publish(ctx, r) })
	if err != nil {
		return err
	}
	c.switchboards, c.before = w.dialled(), w.Layout
	c.needsNoMachine = c.OnlySettings && w.settled()
	if c.OnlyReserves {
		c.wereReady = c.readyReplicas(ctx, w.Plan)
	}
	if !w.settled() && !w.holdsKeysBack() { // the processes that an interrupted change has added must take part in the next
		_ = c.tellNeedy(ctx, w, nil) // it is tried again
	}
	now, err := checkedTime(ctx, c.Dir)
	if err != nil {
		return err
	}
	asked, known := time.Now(), w.Plan.Edition()
	c.now = func() roster.Time { return now.Add(time.Since(asked)) }
	if w, err = c.revise(func(r *Root) error { return c.sign(ctx, w, r) }); err != nil {
		return err
	}
	if err := c.carryOut(ctx, w); err != nil || w.Plan.Edition() > known {
		return err
	}
	// The plan seemed to be as wanted, but the process that said so may have been cut off.
	if w, err = c.revise(func(r *Root) error { return c.Publish(ctx, r) }); err == nil && w.Plan.Edition() > known {
		return unchanged(revision.ErrOutOfTurn)
	}
	return err
}

// checkedTime keeps a slow clock on this machine from dating growth in the past.
func checkedTime(ctx context.Context, dir string) (roster.Time, error) {
	control, err := client.Open(dir)
	if err != nil {
		return 0, err
	}
	defer control.Close()
	status, err := control.Status(ctx, 0)
	if err != nil {
		return 0, err
	}
	if status.Clock.Reason != "" {
		return 0, fmt.Errorf("nothing was changed, since %s: %w", status.Clock.Reason, ErrUnfinished)
	}
	return roster.TimeOf(status.Now.UTC()), nil
}

func (c *PlanChange) sign(ctx context.Context, w shareWriter, r *Root) error {
	c.callEach(w, r.Hosts(), map[string][]message.Addr{}, func(machine remote) ([]message.Addr, error) { return machine.running(ctx) })
	a, action, err := c.Draft(r, c.now())
	if action == nil || err != nil {
		return err
	}
	if r.OnTrial() && (a.Standby || a.Gateways > 0) {
		return errors.New("nothing was changed, since the last release would not know the standbys and gateways: give 'levee upgrade' first")
	}
	next := *r.Directory
	if next.Plan, err = r.Plan.Amended(a); err != nil {
		return err
	}
	// Growth waits for every control process, and its first period does not. To lower the replicas, those that stay must do.
	if a.Growth != nil || next.Plan.Replicas < r.Plan.Replicas {
		staying := slices.DeleteFunc(r.Plan.ActiveControls(), func(i int) bool { return !next.Plan.HasControl(i) })
		if _, err := c.askControls(ctx, r.Plan, staying, onlyReady); err != nil {
			return unchanged(err)
		}
	}
	for n := r.Plan.Subregions(); n < next.Plan.Subregions(); n++ {
		if a.Keys == nil {
			a.Keys = map[int]ed25519.PublicKey{}
		}
		a.Keys[n] = r.storageKeys(r.issuer, n, 0).Signer.Public().(ed25519.PublicKey)
	}
	change := revision.Change{Amend: &a}
	if r.Spread() && !a.OnlySettings() {
		if change.Place, err = next.seatAdded(r.Layout, r.State(), c.answers); err != nil {
			return errors.Join(err, c.silenceOf(r.Hosts()))
		}
	}
	if err := r.amendInTurn(ctx, next.Plan, action, change); err != nil {
		return err
	}
	c.Report("Revision %d: %s %s.", action.Revision, action.What, action.Subject)
	return nil
}

func (c *PlanChange) carryOut(ctx context.Context, w shareWriter) (err error) {
	// The amendment is in force, so no interruption keeps its processes from starting. This step has a time
	// limit of its own. A machine that is needed and silent is tried again below.
	settling := ctx
	if w.holdsKeysBack() {
		settling = context.WithoutCancel(ctx) // each step has a time limit, and wide requests may be waiting for a gateway
	} else if err := c.tellNeedy(context.WithoutCancel(ctx), w, nil); err != nil && !w.Spread() {
		return err
	}
	displaceable := w.issuer.book.State().OnlyDisplaceableUnsettled()
	if w, err = c.settle(settling, w); err != nil {
		return err
	}
	if w.Spread() { // settling has told the root all that the control processes know
		if err := w.checkAdded(func(string) bool { return true }); err != nil {
			return err
		}
	}
	switch {
	case c.OnlySettings && displaceable:
		err = c.checkHeld(ctx)
	case c.OnlyReserves && displaceable:
		err = c.awaitControls(ctx, w.Plan, c.wereReady, onlyReady)
	default:
		err = c.awaitControls(ctx, w.Plan, w.Plan.ActiveControls(), onlyReady)
	}
	if err != nil {
		return err
	}
	spent, err := c.spent(ctx, w)
	if err = errors.Join(err, c.tellNeedy(ctx, w, spent)); err == nil {
		err = c.awaitReserves(ctx, w)
	}
	for _, h := range w.Hosts() {
		err = errors.Join(err, w.refreshShare(h.Name))
	}
	return errors.Join(err, files.WriteJSON(w.File(publicFile), w.issuer.public))
}

// checkHeld returns nil once every shard holds the settings and their settlement, and names the processes that have yet to hear.
func (c *PlanChange) checkHeld(ctx context.Context) error {
	_, err := c.revise(func(r *Root) error {
		voted, err := r.canvass(ctx, quorum{plan: r.Plan, next: r.Plan, edition: r.Plan.Edition(), excuses: func(*revision.State) bool { return true }})
		if err != nil {
			return fmt.Errorf("the change is under way, but %w\nOnce that is over, %w", err, ErrUnfinished)
		}
		absent := slices.DeleteFunc(r.Plan.ActiveControls(), func(control int) bool { _, heard := voted[control]; return heard })
		if len(absent) > 0 {
			c.Report("Control %v did not take part. Each takes the settings from its shard when it is back.", api.Subregions(absent))
		}
		return nil
	})
	return err
}

func (w shareWriter) settled() bool {
	state := w.issuer.book.State()
	return state.Settled == len(state.Amendments)
}

// settle makes the plan final, with whatever another operator has since added to it, and gives out the added sensors' keys.
func (c *PlanChange) settle(ctx context.Context, w shareWriter) (_ shareWriter, err error) {
	wanted := w.issuer.book.State().Editions()
	for !w.settled() {
		plan := w.Plan
		if !w.issuer.book.State().OnlyDisplaceableUnsettled() {
			// One that runs under the plan is enough for its sensors' keys, even while an outage keeps it from being ready.
			if err := c.awaitControls(ctx, plan, w.awake(), anyState); err != nil {
				return w, err
			}
		}
		if w, err = c.revise(func(r *Root) error {
			if err := r.settle(ctx, plan, c.now()); !errors.Is(err, revision.ErrOutOfTurn) {
				return err
			}
			return nil
		}); err != nil {
			return w, fmt.Errorf("the change is under way, but %w\nOnce that is over, %w", err, ErrUnfinished)
		}
		// The settlement says that the sensors owe their slots, so no interruption keeps their keys from them. Both steps have time limits.
		sure := context.WithoutCancel(ctx)
		if err := c.publishPatiently(sure); err != nil {
			return w, fmt.Errorf("the change is under way, but no control process has confirmed it: %w\nOnce one answers, %w", err, ErrUnfinished)
		}
		_ = c.tellNeedy(sure, w, nil) // it is tried again
	}
	if got := w.issuer.book.State().Editions(); len(got) < len(wanted) || !slices.Equal(got[:len(wanted)], wanted) {
		return w, unchanged(revision.ErrOutOfTurn)
	}
	return w, nil
}

// spent returns the removed replicas whose stores can go.
func (c *PlanChange) spent(ctx context.Context, w shareWriter) ([]message.Addr, error) {
	if !w.Spread() {
		c.left[""] = w.LeftBehind()
	}
	left := slices.Concat(slices.Collect(maps.Values(c.left))...)
	left = slices.DeleteFunc(left, func(who message.Addr) bool {
		unheard := !w.Has(who) && !w.handedOver(who.Index)
		if unheard {
			c.Report("%s took no part in its removal, so its folder is kept. Adding it again brings back whatever only it has.", who)
		}
		return unheard || w.Has(who)
	})
	if len(left) == 0 {
		return nil, nil
	}
	if err := c.handOverAll(ctx, w, left); err != nil {
		return nil, err
	}
	if _, err := c.revise(func(r *Root) error {
		_, err := r.canvass(ctx, quorum{plan: w.Plan, next: w.Plan, edition: w.Plan.Edition(), shared: true})
		return err
	}); err != nil {
		c.Report("The stores of removed replicas are kept until this command is given again, since %v.", err)
		return nil, nil
	}
	return left, nil
}

// handedOver reports whether a removed replica showed, when it last had to go, that storage had all that it had.
func (w shareWriter) handedOver(control int) bool {
	amendments := w.Plan.Amendments()
	for edition := len(amendments); edition > 0; edition-- {
		if w.Plan.Origin().Under(amendments[:edition-1]).HasControl(control) {
			return w.issuer.book.State().Voted(control, edition)
		}
	}
	return false
}

// publishPatiently tries for a while, since a process that has just reopened has yet to reach a second disk.
func (c *PlanChange) publishPatiently(ctx context.Context) error {
	for began := time.Now(); ; {
		err := c.publish(ctx)
		if err == nil || ctx.Err() != nil || time.Since(began) > publishPatience {
			return err
		}
		time.Sleep(askEvery)
	}
}

// needsShare returns whether a process cannot learn from the revisions all that it needs of the plan.
func (w shareWriter) needsShare() func(who message.Addr) bool {
	grown, state := len(w.Plan.Growth) > 0, w.issuer.book.State()
	// Standbys and gateways count only if the last change of the processes added them, so that one dead machine holds up no later change.
	amendments, earlier := w.Plan.Amendments(), w.Layout
	for len(amendments) > 0 && amendments[len(amendments)-1].OnlySettings() {
		amendments = amendments[:len(amendments)-1]
	}
	earlier.Plan = w.Plan.Origin().Under(amendments[:max(0, len(amendments)-1)])
	return func(who message.Addr) bool {
		if w.IsReserve(who) {
			return !earlier.Has(who)
		}
		return !w.origin().Has(who) || grown && (!HasStore(who) || who.Role == message.Storage && state.Rekeys(who.Process()) > 0)
	}
}

// tellNeedy sends shares to the machines that answer. It fails for a silent one only if the revisions
// cannot tell it enough, since a storage machine may take no calls at all.
func (c *PlanChange) tellNeedy(ctx context.Context, w shareWriter, discard []message.Addr) error {
	if !w.Spread() {
		u, err := w.update("")
		if err != nil {
			return err
		}
		u.Discard = discard
		return c.Local(ctx, u)
	}
	needsShare := w.needsShare()
	needy := slices.DeleteFunc(w.Hosts(), func(h Host) bool { return c.needsNoMachine || !slices.ContainsFunc(w.processes[h.Name], needsShare) })
	c.tell(ctx, w, slices.DeleteFunc(w.Hosts(), func(h Host) bool {
		return !c.answers(h.Name) && !slices.ContainsFunc(needy, func(n Host) bool { return n.Name == h.Name })
	}), discard)
	if err := c.silenceOf(needy); err != nil {
		return fmt.Errorf("%w\n%w", err, ErrMachinesAway)
	}
	return nil
}

// awaitControls waits until some control processes run under the plan, and pass a check.
func (c *PlanChange) awaitControls(ctx context.Context, plan *roster.Plan, controls []int, check string) error {
	const reportEvery = 10 * time.Second
	for most, progressAt, reported := 0, time.Now(), time.Now(); ; {
		ready, err := c.askControls(ctx, plan, controls, check)
		switch {
		case err == nil:
			return nil
		case ready > most:
			most, progressAt = ready, time.Now()
		case time.Since(progressAt) > reopenPatience:
			return fmt.Errorf("the change is under way, but %w\nOnce it is ready, or is off the list, %w", err, ErrUnfinished)
		case time.Since(reported) > reportEvery:
			reported = time.Now()
			c.Report("Waiting: %v", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(askEvery):
		}
	}
}

// askControls counts those of the control processes that pass a check under a plan, and says why the first of the others is not.
func (c *PlanChange) askControls(ctx context.Context, plan *roster.Plan, controls []int, check string) (ready int, _ error) {
	config, err := readControls(c.Dir, plan)
	if err != nil {
		return 0, err
	}
	failures := make([]error, len(controls))
	var asking sync.WaitGroup
	for i, control := range controls {
		asking.Go(func() {
			if err := callControl(ctx, config, plan, control, func(ctx context.Context, one *client.Client) error {
				return askControl(ctx, one, control, plan.Edition(), check)
			}); err != nil {
				failures[i] = fmt.Errorf("control %d is not ready: %w", control, err)
			}
		})
	}
	asking.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return len(controls) - len(failures), cmp.Or(failures...)
}

func askControl(ctx context.Context, one *client.Client, control, edition int, check string) error {
	settings, err := one.Settings(ctx)
	if err != nil {
		return err
	}
	if settings.Control != control || settings.Edition < edition {
		return errors.New("it has yet to take up the new plan")
	}
	_, err = one.Do(ctx, http.MethodGet, check, nil)
	return err
}

// SealWebhook returns Amendment.Webhook.
func (r *Root) SealWebhook(address string) []byte { return r.issuer.authority.SealWebhook(address) }

// Webhook returns the address that an amendment has given a district, or the network for no district, or else "".
func (r *Root) Webhook(of roster.DistrictID) string {
	sealed := r.Plan.Webhook()
	if !of.None() {
		sealed = r.Plan.WebhookOf(of)
	}
	address, _ := r.issuer.authority.OpenWebhook(sealed) // with none there is none
	return address
}
