package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

func faultCommand() *cobra.Command {
	var (
		dir string
		f   scenario.Fault
	)
	cmd := &cobra.Command{
		Use:   "fault WHAT ROLE N",
		Short: "Break or repair a running process or sensor",
		Long: `Fault does something to a real process, and returns once it has taken effect.
ROLE is storage, control, gateway, radio or sensors; 'cluster', with no N, is all of them.
A standby is 'control', with a number after the replicas'.
For storage, N may be a run of neighbours, such as 5-14.

  kill        end it without warning
  restart     kill it if it runs, and start it
  pause       freeze it, until resume

For storage and control also:

  wipe        kill it and empty its data, not its keys
  power-loss  kill it, losing the writes that wait in it for a sync
  snapshot    copy its data, disturbing nothing
  rollback    kill it and put that copy back: an old disk
  corrupt     kill it and harm one file of its store; see --file and --harm
  cut         sever its links; see --from and --direction
  slow        starve it of CPU and disk; see --cpu and --delay
  fill-disk   fail its writes, which stops it
  skew-clock  set its clock wrong by --offset, or have it --stop for a time
  heal        end cut, slow, fill-disk and skew-clock

A gateway also takes cut, slow, skew-clock and heal.

ROLE 'site' is replica N of every shard. It takes kill, restart, pause, resume,
wipe, power-loss, cut, slow and heal, and:

  degrade     put it behind a poor link; see --round-trip, --loss and --mbits

ROLE may also be 'sensor', for one in the field, or 'subregion', for the sensors
whose home it is (see --share):

  kill        it is dead
  restart     it reboots, or comes back to life
  strand      it goes on measuring, out of everyone's radio reach
  heal        end strand`,
		Example: `  levee fault kill storage 43
  levee fault restart storage 43
  levee fault cut storage 7 --from control --direction out
  levee fault heal storage 7
  levee fault cut storage 5-14 --from backhaul
  levee fault degrade site 0 --round-trip 600ms --mbits 1
  levee fault skew-clock control 0 --offset -5h
  levee fault strand sensor 8101`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			f.What = scenario.Action(args[0])
			f.Who, err = scenario.ParseTarget(strings.Join(args[1:], " "))
			if err != nil {
				return usageError(err)
			}
			d, err := deploy.Open(dir)
			if err != nil {
				return err
			}
			if err := cluster.CheckCommand(d.Layout, f); err != nil {
				return usageError(err)
			}
			elsewhere, err := cluster.InjectEach(cmd.Context(), d, f)
			if err != nil {
				return err
			}
			if len(elsewhere) == 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: done\n", f)
				return nil
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s: done on this machine only\n", f)
			for _, who := range elsewhere {
				fmt.Fprintf(cmd.OutOrStdout(), "%s runs on %s: give the command there too\n", who, d.HostOf(who.Process()))
			}
			return nil
		},
	}
	dirFlag(cmd, &dir)
	flags := cmd.Flags()
	flags.StringVar((*string)(&f.From), "from", "", "the `links` to cut: all (the default), control, backup, backhaul (those two) or radio")
	flags.StringVar((*string)(&f.Direction), "direction", "", "the `way` to cut them: both (the default), in or out")
	flags.Float64Var(&f.CPU, "cpu", 0, "the `share` of time that a slow process runs (0.1 unless --delay is given)")
	flags.DurationVar(&f.Delay, "delay", 0, "what each sync of a slow process takes extra (200ms unless --cpu is given)")
	flags.DurationVar(&f.RoundTrip, "round-trip", 0, "what a degraded site's link adds to each round trip")
	flags.DurationVar(&f.Jitter, "jitter", 0, "the most that chance adds to that")
	flags.Float64Var(&f.Loss, "loss", 0, "the `share` of packets that a degraded site's link loses each way")
	flags.Float64Var(&f.Mbits, "mbits", 0, "the `rate` of a degraded site's link, in Mbit/s (no limit by default)")
	flags.Func("offset", "the `time` by which a skewed clock is ahead, such as 40d or -5h", func(text string) (err error) {
		f.Offset, err = scenario.ParseDuration(text)
		return err
	})
	flags.DurationVar(&f.Stop, "stop", 0, "how long a skewed clock stands still; pause the process meanwhile to suspend its machine")
	flags.StringVar(&f.File, "file", "", "corrupt the newest file that matches this `pattern`, such as 'MANIFEST-*', '*.log' or '*.sst' (any by default)")
	flags.StringVar((*string)(&f.Harm), "harm", "", "the `kind` of corruption: remove, empty, tear, truncate, flip or blank (any by default)")
	flags.Float64Var(&f.Share, "share", 0, "the `part` of a subregion's sensors to strike, from 0 to 1 (all by default)")
	return cmd
}
