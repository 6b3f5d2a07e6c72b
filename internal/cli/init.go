package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
)

type initFlags struct {
	dir, hostsFile, host, out string
	scenario                  *scenarioFlags
	record, shares            bool
	startIn                   time.Duration
}

func initCommand() *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init [SCENARIO] --hosts FILE",
		Short: "Plan a network on many machines, and make its keys",
		Long: `Init places the processes on the machines in FILE and writes each machine's
share to DIR/hosts/NAME. Copy a share to its machine and run 'levee up --host NAME'
there. DIR itself holds the Authority's secrets, and is the --dir of status, query and load.

Each line of FILE is NAME [ADDRESS[:PORT] [ROLE,...]] [site=NAME]. The address defaults
to the name, the first port to 7070, and the roles to control, storage, radio and sensors.
Standbys and gateways go to the control machines, unless some lines list the role standby
or gateway. Give each of these machines its site, so that no one site has a whole shard.

With --host instead of --hosts, init makes one share again, for a machine that was lost.`,
		Example: `  levee init storm --hosts hosts.txt --start-in 10m
  levee init --host east-3 --out /tmp/east-3`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if f.host == "" {
				return f.plan(cmd, args)
			}
			if len(args) > 0 {
				return usagef("--host takes no scenario: it uses the one in %s", f.dir)
			}
			return f.share(cmd)
		},
	}
	dirFlag(cmd, &f.dir)
	f.scenario = addScenarioFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.hostsFile, "hosts", "", "the `file` that lists the machines")
	flags.DurationVar(&f.startIn, "start-in", 2*time.Minute, "when sensors begin to owe readings; have every machine up by then")
	flags.BoolVar(&f.record, "record", false, "keep truth logs, for 'levee check'; radio processes then hold the Authority's secret")
	flags.BoolVar(&f.shares, "shares", true, "write every machine's share now")
	flags.StringVar(&f.host, "host", "", "write only this machine's share of the network in --dir")
	flags.StringVar(&f.out, "out", "", "the `directory` for that share (default DIR/hosts/NAME)")
	cmd.MarkFlagsOneRequired("hosts", "host")
	for _, planning := range []string{"hosts", "start-in", "record", "shares", "subregions", "seed", "set"} {
		cmd.MarkFlagsMutuallyExclusive("host", planning)
	}
	cmd.MarkFlagsMutuallyExclusive("hosts", "out")
	return cmd
}

func (f *initFlags) plan(cmd *cobra.Command, args []string) error {
	sc, err := f.scenario.load(args)
	if err != nil {
		return err
	}
	hosts, err := readHosts(f.hostsFile)
	if err != nil {
		return err
	}
	d, err := cluster.Create(f.dir, sc, deploy.Options{Hosts: hosts, Record: f.record, Start: time.Now().Add(f.startIn)})
	if err != nil {
		return err
	}
	if f.shares {
		if err := d.WriteShares(cmd.Context(), cluster.ReadField); err != nil {
			return err
		}
	}
	out := cmd.OutOrStdout()
	if err := writeHosts(out, d, func(numbers api.Subregions) any { return len(numbers) }); err != nil {
		return err
	}
	for _, note := range idleNotes(d.Layout, hosts, d.ByHost()) {
		fmt.Fprintf(out, "\n%s\n", note)
	}
	fmt.Fprintf(out, "\nThe network starts at %v. Copy %s to each machine, and run there:\n", d.Plan.Start, d.SharePath("NAME"))
	fmt.Fprintln(out, "  levee up --host NAME --dir SHARE")
	offerRecoveryKey(cmd, f.dir)
	return nil
}

// idleNotes names the machines that were listed for a role and given no process of it, or none at all.
func idleNotes(l deploy.Layout, hosts []deploy.Host, processes map[string][]message.Addr) (notes []string) {
	note := func(what, advice string, idle func(deploy.Host) bool) {
		var names []string
		for _, h := range hosts {
			if idle(h) {
				names = append(names, h.Name)
			}
		}
		if len(names) > 0 {
			notes = append(notes, fmt.Sprintf("No %s runs on %s: there are more machines than processes.%s", what, strings.Join(names, ", "), advice))
		}
	}
	advice := map[message.Role]string{message.Control: " To use them, raise deployment.replicas."}
	for _, role := range deploy.ListedRoles {
		note(string(role)+" process", advice[role], func(h deploy.Host) bool {
			return slices.Contains(h.Roles, role) && !slices.ContainsFunc(processes[h.Name], func(who message.Addr) bool { return l.ListedRole(who) == role })
		})
	}
	note("process", "", func(h deploy.Host) bool { return len(h.Roles) == 0 && len(processes[h.Name]) == 0 })
	return notes
}

func (f *initFlags) share(cmd *cobra.Command) error {
	d, err := deploy.Open(f.dir)
	if err != nil {
		return err
	}
	out := cmp.Or(f.out, d.SharePath(f.host))
	if err := d.WriteShare(f.host, out, cluster.ReadField); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. On its machine, run 'levee up --host %s' with that as --dir.\n", out, f.host)
	return nil
}
