package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show the watermark, and the processes that need attention",
		Long:    "Shows the watermark, and the processes that need attention. More than 400 subregions are summed up by district.",
		Example: "  levee status\n  levee status --district Zeeland\n  levee status --all\n  levee status --json",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(cmd)
	all := cmd.Flags().Bool("all", false, "list every node, healthy ones too")
	var places placesValue
	places.add(cmd, "only the nodes of these")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		subregions, err := places.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		status, err := fetchStatus(cmd.Context(), c, subregions, *all || *asJSON || subregions != nil)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, status)
		}
		defer warnOfRecoveryKey(cmd, cmd.Flag("dir").Value.String())
		return printStatus(cmd.OutOrStdout(), status, *all)
	})
	return cmd
}

// fetchStatus returns the short form for a large network, unless the whole one is wanted.
func fetchStatus(ctx context.Context, c *client.Client, subregions []int, whole bool) (*api.Status, error) {
	if !whole {
		if status, err := c.StatusByDistrict(ctx); err != nil || status.Subregions > mostListedWhole {
			return status, err
		}
	}
	return c.Status(ctx, subregions...)
}

func printStatus(out io.Writer, status *api.Status, all bool) error {
	fmt.Fprintf(out, "watermark  %v (%.1f s ago, from %s)\n", status.Watermark, float64(status.Now-status.Watermark)/1000, giverOf(status))
	if status.Clock.Reason != "" {
		fmt.Fprintf(out, "clock      %s\n", status.Clock.Reason)
	}
	fmt.Fprintf(out, "network    %s, %s, reporting since %v\n", count(status.Subregions, "subregion"), count(status.Sensors, "sensor"), status.Start)
	if status.ByDistrict != nil {
		return printBriefStatus(out, status)
	}
	states := map[string]int{}
	listed := map[int]bool{}
	for _, n := range status.Nodes {
		states[n.State]++
		listed[n.Subregion] = true
	}
	for _, s := range status.Stretches {
		if slices.ContainsFunc(s.Subregions, func(n int) bool { return listed[n] }) {
			fmt.Fprintf(out, "stretch    %s: %s, km %v-%v\n", plain(s.Name), s.Subregions.Named(nil),
				float64(slices.Min(s.Subregions))*status.Length/1000, float64(slices.Max(s.Subregions)+1)*status.Length/1000)
		}
	}
	printControls(out, status)
	printGateways(out, status)
	printDropped(out, status.Nodes)
	fmt.Fprintf(out, "storage    %s\n", counted(states, api.StateUp))
	printTroubles(out, status)
	t := newTable(out, "STORAGE", "STATE", "COPIES", "AUDITED TO", "CHALLENGES", "DISK FREE", "VERSION", "REASON")
	for _, n := range status.Nodes {
		if all || n.State != api.StateUp || n.Copies < min(3, status.Subregions) || n.DiskLow() {
			t.row(n.Subregion, n.State, n.Copies, timeOrNever(&n.Audited), n.Challenges, diskFree(n.Vitals), n.Version, n.Reason)
		}
	}
	return t.flush()
}

// giverOf names the process that has given a status.
func giverOf(status *api.Status) string {
	if status.Gateway != nil {
		return fmt.Sprint("gateway ", *status.Gateway)
	}
	return fmt.Sprint("control ", status.Control)
}

func printControls(out io.Writer, status *api.Status) {
	replicas := slices.DeleteFunc(slices.Clone(status.Controls), func(c api.Control) bool { return c.Standby })
	unwell := slices.DeleteFunc(slices.Clone(replicas), func(c api.Control) bool { return c.State == api.ControlUp })
	fmt.Fprintf(out, "control    %d of %d up\n", len(replicas)-len(unwell), len(replicas))
	for _, c := range unwell {
		fmt.Fprintf(out, "           control %d is %s: %s\n", c.Control, c.State, plain(c.Reason))
	}
	if status.Gateway == nil {
		fmt.Fprintf(out, "           control %d runs %s, with %s free\n", status.Control, plain(status.Version), diskFree(status.Vitals))
	}
	printStandbys(out, status)
	if w := status.Webhook; w != nil {
		fmt.Fprintf(out, "webhook    %s waiting, %d refused\n", count(w.Waiting, "event"), w.Refused)
		if w.Failure != "" {
			fmt.Fprintf(out, "           the last attempt failed: %s\n", plain(w.Failure))
		}
	}
}

func printStandbys(out io.Writer, status *api.Status) {
	standbys := slices.DeleteFunc(slices.Clone(status.Controls), func(c api.Control) bool { return !c.Standby })
	others := slices.DeleteFunc(slices.Clone(standbys), func(c api.Control) bool { return c.State == api.ControlAsleep })
	if len(standbys) > 0 {
		fmt.Fprintf(out, "standby    %d of %d asleep\n", len(standbys)-len(others), len(standbys))
	}
	for _, c := range others {
		switch {
		case c.State == api.ControlUp:
			fmt.Fprintf(out, "           shard %d is on its standby, control %d, and has no other left\n", c.Shard, c.Control)
		case slices.Contains(status.NoStandbyLeft, c.Shard):
			fmt.Fprintf(out, "           shard %d has no standby left, and control %d is %s: %s\n", c.Shard, c.Control, c.State, plain(c.Reason))
		default:
			fmt.Fprintf(out, "           control %d, the standby of shard %d, is %s: %s\n", c.Control, c.Shard, c.State, plain(c.Reason))
		}
	}
}

// printTroubles gives each a line, since one machine's may strike hundreds of processes.
func printTroubles(out io.Writer, status *api.Status) {
	for trouble := range (^api.Troubles(0)).Each {
		var processes []string
		var storage api.Subregions
		for _, c := range status.Controls {
			if c.Troubles&trouble != 0 {
				processes = append(processes, fmt.Sprint("control ", c.Control))
			}
		}
		for _, n := range status.Nodes {
			if n.Troubles&trouble != 0 && n.State != api.StateDown {
				storage = append(storage, n.Subregion)
			}
		}
		if len(storage) > 0 {
			processes = append(processes, fmt.Sprint("storage ", storage))
		}
		if len(processes) > 0 {
			fmt.Fprintf(out, "trouble    at %s, %s\n", strings.Join(processes, ", "), trouble.Advice())
		}
	}
}

func printDropped(out io.Writer, nodes []api.Node) {
	var homes api.Subregions
	dropped := 0
	for _, n := range nodes {
		if n.Dropped > 0 {
			homes, dropped = append(homes, n.Subregion), dropped+n.Dropped
		}
	}
	if dropped > 0 {
		fmt.Fprintf(out, "dropped    %s, from the flash of sensors of %s\n", count(dropped, "reading"), homes.Named(nil))
	}
}

func diskFree(v api.Vitals) string {
	if v.DiskSize <= 0 {
		return "unknown"
	}
	return fmt.Sprintf("%.2f GiB (%.0f%%)", float64(v.DiskFree)/(1<<30), 100*float64(v.DiskFree)/float64(v.DiskSize))
}

func timeOrNever(t *api.Time) string {
	if t == nil || *t <= 0 {
		return "never"
	}
	return t.String()
}
