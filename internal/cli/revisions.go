package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// reviseAtRoot makes changes that only the root key may sign. It first learns what
// the network knows, and afterwards publishes all that the root has ever signed, so
// it also finishes a change that was interrupted. A network that is stopped is told later.
func reviseAtRoot(cmd *cobra.Command, dir string, change func(*deploy.Root) error) (err error) {
	d, err := deploy.Open(dir)
	if err != nil {
		return err
	}
	root, err := d.OpenRoot()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, root.Close()) }()
	ctx := cmd.Context()
	_, unlisted := client.ReadConfig(dir)
	if unlisted == nil {
		if err := learnRevisions(ctx, root); errors.Is(err, deploy.ErrOtherEra) {
			return fmt.Errorf("nothing was changed, since %w", err)
		} else if err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The network's revisions could not be read, so this builds on those in %s: %v\n", dir, plainLines(err.Error()))
		}
	}
	checked, before := unlisted == nil && root.CheckTime(ctx) == nil, root.State().Len()
	if err := change(root); err != nil {
		return err
	}
	if !checked && root.State().Len() > before {
		fmt.Fprintf(cmd.ErrOrStderr(), "No control process could vouch for the time, so the change is dated by this machine's clock, %v, or by the last action on record if that is later. "+
			"A token that it replaces ends when the control center learns of it.\n", api.TimeOf(time.Now()))
	}
	if unlisted != nil && root.Stopped() {
		return exitError{statusPending, fmt.Errorf("the change is signed, but nobody is locked out yet: the network is not running in %s, and takes it when it starts there. "+
			"If it runs from a copy, give the command in that", dir)}
	}
	reach, err := publishRevisions(ctx, root)
	if errors.Is(err, client.ErrOldCertificate) {
		return fmt.Errorf("the change is signed and kept in %s, but is not in force: a control process with old keys is not trusted with it. "+
			"Start one with its new share, which brings the change in, and then confirm that with 'levee revisions publish'\n%w", dir, err)
	} else if err != nil {
		return fmt.Errorf("the change is signed and kept in %s, but no control process has confirmed it: publish it with 'levee revisions publish'\n%w", dir, err)
	}
	warnUnreached(cmd, *reach)
	if reach.Unstored && !root.RunsHere() && root.HasUncheckedLockouts() {
		return exitError{statusPending, errors.New("the change is in force, but storage is out, so a control process that loses its disk may forget it: " +
			"confirm it with 'levee revisions publish' once a storage node is back")}
	}
	if root.HasUncheckedLockouts() && len(reach.Lacking) > 0 {
		return pendingIfLacking(*reach, "give 'levee revisions publish'")
	}
	return root.CheckLockouts(func() error { return learnRevisions(ctx, root) })
}

// statusPending is for a change that is signed and goes on by itself, but is not confirmed.
const statusPending = 3

func isPending(err error) bool {
	exit, ok := errors.AsType[exitError](err)
	return ok && exit.status == statusPending
}

// pendingIfUnstored gives statusPending to a change that any of the control processes that were asked has put in force.
func pendingIfUnstored(err error) error {
	if saysUnstored(err) {
		return exitError{statusPending, err}
	}
	return err
}

// errLacking is part of the error of a change that some shard does not hold.
var errLacking = errors.New("may go on without it until it hears, which it does by itself")

// pendingIfLacking gives statusPending to a change that some shard does not hold. It takes the way to ask again.
func pendingIfLacking(reach api.Reach, how string) error {
	if len(reach.Lacking) == 0 {
		return nil
	}
	return exitError{statusPending, fmt.Errorf("the change is made, but shard %v does not have it on enough disks, and %w. To confirm that, %s",
		api.Subregions(reach.Lacking), errLacking, how)}
}

// repeatOf says how to repeat the command that made an entry of the operator log.
func repeatOf(a *api.Action) string { return "repeat the command with --request-id " + a.RequestID }

func saysUnstored(err error) bool {
	if tries, several := err.(interface{ Unwrap() []error }); several { //nolint:errorlint // errors.As would stop at the first problem
		return slices.ContainsFunc(tries.Unwrap(), saysUnstored)
	}
	p, refused := errors.AsType[*api.Problem](err)
	return refused && p.Type == api.UnstoredProblem
}

// rootClient shows the root's pass, and tries each control process, not only those of one shard.
func rootClient(root *deploy.Root) (*client.Client, error) {
	config, err := client.ReadConfig(root.Path)
	if err != nil {
		return nil, err
	}
	config.ShardSize = 0
	config.Token, err = root.Token()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

func learnRevisions(ctx context.Context, root *deploy.Root) error {
	c, err := rootClient(root)
	if err != nil {
		return err
	}
	defer c.Close()
	known, err := c.Revisions(ctx)
	if p, ok := errors.AsType[*api.Problem](err); ok && p.Status == http.StatusPreconditionFailed {
		return fmt.Errorf("%w: %w", deploy.ErrOtherEra, p)
	} else if err != nil {
		return err
	}
	epoch := root.State().RootEpoch()
	if err := root.Learn(known.Revisions); err != nil || root.State().RootEpoch() == epoch {
		return err
	}
	return learnRevisions(ctx, root) // that pass was outdated, and got only the rekeys
}

func publishRevisions(ctx context.Context, root *deploy.Root) (*api.Reach, error) {
	c, err := rootClient(root)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.AddRevisions(ctx, api.Revisions{Revisions: root.Own()})
}

func warnUnreached(cmd *cobra.Command, reach api.Reach) {
	if len(reach.Unreached) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Control %v did not confirm it. Each learns of it from the first node that it reaches.\n", api.Subregions(reach.Unreached))
	}
}

// rootAction returns the entry for the operator log of a change that the root signs.
func rootAction(note *api.Note, what, subject string) (*api.Action, error) {
	if err := note.Check(); err != nil {
		return nil, usageError(err)
	}
	return new(note.Action(roster.TimeOf(time.Now()).Stamp(), what, subject)), nil
}

func revisionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "revisions",
		Short:   "List the changes to the network's keys, tokens and machines",
		Example: "  levee revisions\n  levee revisions publish",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		log, err := c.FindActions(cmd.Context(), api.ActionQuery{Only: api.OnlyRevisions})
		if err != nil {
			return err
		}
		changes := log.Actions
		slices.SortStableFunc(changes, func(a, b api.Action) int { return cmp.Compare(a.Revision, b.Revision) })
		if *asJSON {
			return errors.Join(printJSON(cmd, api.Actions{Actions: changes, Coverage: log.Coverage}), partial(log.Coverage))
		}
		t := newTable(cmd.OutOrStdout(), "REVISION", "AT", "ACTION", "SUBJECT", "BY", "COMMENT")
		for _, a := range changes {
			t.row(a.Revision, a.At, a.What, a.Subject, a.By, a.Comment)
		}
		return errors.Join(t.flush(), partial(log.Coverage))
	})
	cmd.AddCommand(&cobra.Command{
		Use:     "publish",
		Example: "  levee revisions publish --dir authority",
		Short:   "Send the network the changes that were signed in --dir and may not have reached it",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return reviseAtRoot(cmd, dirOf(cmd), func(root *deploy.Root) error {
				if len(root.Own()) == 0 {
					return errors.New("no change has been signed here")
				}
				return nil
			})
		},
	}, dateBackupCommand())
	return cmd
}

func dateBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "date-backup TIME",
		Short: "Say when the backup was made that 0.3.0 restored this network from",
		Long: `That release kept no date, so no window before its restore is complete until you
give one. TIME is "began" in the backup's backup.json. If in doubt, give an earlier one.`,
		Example: "  levee revisions date-backup '2026-11-02 03:00' --dir authority",
		Args:    cobra.ExactArgs(1),
	}
	note := noteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var made timeValue
		if err := made.Set(args[0]); err != nil || made.at.Year() <= 1 {
			return usagef("give a date and a time, such as '2026-11-02 03:00' in UTC, or RFC 3339")
		}
		return reviseAtRoot(cmd, dirOf(cmd), func(root *deploy.Root) error {
			// The backup is that of the first restore after it.
			for _, r := range slices.Backward(root.State().Restores()) {
				if at := api.TimeOf(made.at); at <= api.Time(r.Era) && !r.Marked {
					action, err := rootAction(note, api.VerbSettings, fmt.Sprintf("the backup that was restored at %v is of %v", api.Time(r.Era), at))
					if err != nil {
						return err
					}
					return root.Revise(action, revision.Change{BackupDate: &revision.BackupDate{Era: r.Era, At: roster.TimeOf(made.at)}})
				}
			}
			return errors.New("no backup needs that date: 0.3.0 has not restored this network since then")
		})
	}
	return cmd
}

// dirOf returns the --dir that clusterFlags has added.
func dirOf(cmd *cobra.Command) string { return cmd.Flag("dir").Value.String() }
