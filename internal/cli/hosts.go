package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
)

func hostsCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "hosts",
		Short:   "List the machines and what each runs, or change them",
		Example: "  levee hosts --dir authority\n  levee hosts apply hosts.txt --dir authority",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := catchUpHosts(cmd.Context(), dir); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "The network's revisions could not be read, so this list lacks what has been added or moved from another copy of %s: %v\n", dir, plainLines(err.Error()))
			}
			return listHosts(cmd.OutOrStdout(), dir)
		},
	}
	dirFlag(cmd, &dir)
	cmd.AddCommand(applyHostsCommand())
	return cmd
}

// catchUpHosts has a directory learn what other copies of it have changed. It leaves one that has no list to listHosts.
func catchUpHosts(ctx context.Context, dir string) error {
	d, err := deploy.Open(dir)
	if err != nil || !d.Spread() {
		return nil //nolint:nilerr // listHosts reports it
	}
	root, err := d.OpenRoot()
	if errors.Is(err, deploy.ErrInBackup) {
		return nil // it is the backup's list that is wanted
	} else if err != nil {
		return err
	}
	return errors.Join(learnRevisions(ctx, root), root.Close())
}

func listHosts(out io.Writer, dir string) error {
	d, err := deploy.Open(dir)
	if err != nil {
		return err
	}
	if !d.Spread() {
		return fmt.Errorf("%s was made for one machine", dir)
	}
	return writeHosts(out, d, func(numbers api.Subregions) any { return numbers })
}

// writeHosts prints a row for each machine, with what show makes of the numbers of its processes in each role.
// The columns that a network without standbys, gateways or sites lacks come last.
func writeHosts(out io.Writer, d *deploy.Directory, show func(numbers api.Subregions) any) error {
	hosts, processes := d.Hosts(), d.ByHost()
	roles := []message.Role{message.Control, message.Storage, message.Radio, message.Sensors}
	if d.Plan.Standby {
		roles = append(roles, deploy.Standby)
	}
	if d.Plan.Gateways > 0 {
		roles = append(roles, message.Gateway)
	}
	heading := []any{"HOST", "ADDRESS", "PORTS"}
	for _, role := range roles {
		heading = append(heading, strings.ToUpper(string(role)))
	}
	namesSites := slices.ContainsFunc(hosts, func(h deploy.Host) bool { return h.Site != "" })
	if namesSites {
		heading = append(heading, "SITE")
	}
	t, ports := newTable(out, heading...), d.PortCounts(hosts)
	for _, h := range hosts {
		runs := map[message.Role]api.Subregions{}
		for _, who := range processes[h.Name] {
			runs[d.ListedRole(who)] = append(runs[d.ListedRole(who)], who.Index)
		}
		row := []any{h.Name, h.Address, fmt.Sprintf("%d-%d", h.Port, h.Port+ports[h.Name]-1)}
		for _, role := range roles {
			row = append(row, show(runs[role]))
		}
		if namesSites {
			row = append(row, h.Site)
		}
		t.row(row...)
	}
	if err := t.flush(); err != nil {
		return err
	}
	for _, doubt := range d.Doubts() {
		fmt.Fprintf(out, "\n%s\n", doubt)
	}
	return nil
}

func readHosts(path string) ([]deploy.Host, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	hosts, err := deploy.ParseHosts(file)
	if err != nil {
		return nil, usagef("%s: %w", path, err)
	}
	if len(hosts) == 0 {
		return nil, usagef("%s lists no machine", path)
	}
	return hosts, nil
}

func applyHostsCommand() *cobra.Command {
	change := deploy.HostChange{Field: cluster.ReadField}
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Add, remove and re-address machines while the network runs",
		Long: `Apply takes the network to the machines in FILE, which has the form that 'levee init'
reads. It needs the directory that has operator.json, and must reach every machine.
One whose roles are only storage or sensors may be behind NAT: it is called through a
control machine, whose last port it must be able to reach.
It moves processes off machines that are no longer listed, and onto emptier ones.
Where FILE names sites, it parts replicas that share one, and refuses a list that cannot.

For a new machine it first only writes the share. Start that, and give the command again.
It is safe to interrupt and to repeat.

Exit status: 0 done, 3 a listed machine does not answer yet or a subregion is not up again, 1 error, 2 usage.`,
		Example: "  levee hosts apply hosts.txt --dir authority --comment 'east-2 is flooded'",
		Args:    cobra.ExactArgs(1),
	}
	dirFlag(cmd, &change.Dir)
	cmd.Flags().BoolVar(&change.Force, "force", false, "move a process whose store cannot be copied, even if that may hold the only copy of some readings or kept answers")
	cmd.Flags().BoolVar(&change.IgnoreDown, "ignore-down", false, "go on while a subregion that was up is not up again; this loses no reading")
	cmd.Flags().BoolVar(&change.Anew, "anew", false, "place the storage nodes by shard, as 'levee init' would; this may copy every store")
	note := noteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if change.Wanted, err = readHosts(args[0]); err != nil {
			return err
		}
		d, err := deploy.Open(change.Dir)
		if err != nil {
			return err
		}
		if err := errors.Join(note.Check(), d.CheckHosts(change.Wanted)); err != nil {
			return usageError(err)
		}
		lacks, err := lacksReserves(d, change.Wanted)
		if err != nil {
			return usageError(err)
		}
		change.Report = reporter(cmd)
		change.Action = func(what, subject string) *api.Action {
			action, _ := rootAction(note, what, subject) // the note is checked
			return action
		}
		change.Learn, change.Publish = learnRevisions, levelRevisions
		if err = change.Apply(cmd.Context()); err == nil && lacks && !d.OnTrial() {
			err = addReserves(cmd.Context(), change.Dir, note, change.Report)
		}
		if err != nil {
			return unfinished(cmd, err)
		}
		return listHosts(cmd.OutOrStdout(), change.Dir)
	}
	return cmd
}

func reporter(cmd *cobra.Command) func(format string, args ...any) {
	return func(format string, args ...any) {
		fmt.Fprintln(cmd.OutOrStdout(), plainLines(fmt.Sprintf(format, args...)))
	}
}

// unfinished gives a change that must be made again its exit status.
func unfinished(cmd *cobra.Command, err error) error {
	if !errors.Is(err, deploy.ErrUnfinished) {
		return err
	}
	reporter(cmd)("%v.", err)
	return exitError{status: 3}
}

// levelRevisions gives the root and the network each what the other knows.
func levelRevisions(ctx context.Context, root *deploy.Root) error {
	if err := learnRevisions(ctx, root); err != nil || len(root.Own()) == 0 {
		return err
	}
	_, err := publishRevisions(ctx, root)
	return err
}
