package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/roster"
)

// These are the exit statuses of a run that broke a promise, and of one that missed a guard that was required.
const (
	statusBroken = 3
	statusMissed = 4
)

// addGuardsFlag adds --require-guards. The function that it returns fails if that is set and any guard was missed.
func addGuardsFlag(cmd *cobra.Command) func(missed []string) error {
	required := cmd.Flags().Bool("require-guards", false, "exit with status 4 if a guard is missed")
	return func(missed []string) error {
		if !*required || len(missed) == 0 {
			return nil
		}
		return exitError{statusMissed, fmt.Errorf("missed guards: %s", strings.Join(missed, ", "))}
	}
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check DIR...",
		Short: "Hold a recorded run against the five promises and the guards",
		Long: `Check compares every answer that levee load recorded with the truth that
levee up --record wrote, and prints the figures. It also reads what levee sim
--record wrote. Several directories are read as one run. A missed guard is
reported; a broken promise gives exit status 3.

On many machines, check each zone where its truth is, with --json, and
--merge the results.`,
		Example: `  levee check levee-data
  levee check levee-data --subregions 40-59 --local --skew 5ms --json > 40.json
  levee check --merge 0.json 20.json 40.json`,
		Args: cobra.MinimumNArgs(1),
	}
	var o check.Options
	var subregions placesValue
	asJSON, flags := addJSONFlag(cmd), cmd.Flags()
	flags.Var(&subregions, "subregions", "check only one run of subregions, such as 40-59 or a stretch")
	local := flags.Bool("local", false, "the truth holds only the sensors whose home is in those subregions")
	flags.DurationVar(&o.Skew, "skew", 0, "how far the machines' clocks may differ")
	flags.DurationVar(&o.Warmup, "warmup", 0, "leave this much of the load's start out of guards and figures (default: none, or until a surge's height)")
	merge := flags.Bool("merge", false, "the arguments are the --json results of separate subregions")
	requireGuards := addGuardsFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("merge", "subregions")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		o.Scope, err = subregions.scopeIn(args[0])
		if err != nil {
			return err
		}
		if *local && o.Scope == nil || min(o.Skew, o.Warmup) < 0 || o.Skew > time.Minute {
			return usagef("--local needs --subregions, --warmup must not be negative, and --skew must be 0 to 1m")
		}
		var result *check.Result
		if *merge {
			result, err = mergeResults(args)
		} else {
			result, err = checkDirs(cmd, args, o, *local)
		}
		if err != nil {
			return err
		}
		return cmp.Or(printVerdict(cmd, *asJSON, result, result), requireGuards(result.MissedGuards()))
	}
	return cmd
}

func checkDirs(cmd *cobra.Command, dirs []string, o check.Options, local bool) (*check.Result, error) {
	files, err := check.Find(dirs...)
	if err != nil {
		return nil, err
	}
	sc, plan, err := scenarioIn(dirs[0], nil)
	if err != nil {
		return nil, err
	}
	if plan != nil {
		o.Network = check.NetworkOf(sc, plan)
		if sc.Surge.Happens() && !cmd.Flags().Changed("warmup") {
			o.Since = sc.Present(plan).Add(sc.Surge.HeightBegins())
		}
	}
	if local {
		if plan == nil {
			return nil, fmt.Errorf("--local needs the cluster's scenario.yaml in %s", dirs[0])
		}
		o.Covers = func(id int) bool {
			if id < 0 || id >= roster.MaxSensors || !plan.Exists(roster.SensorID(id)) {
				return true // nobody's, so its rows are forged
			}
			home, _ := plan.Home(roster.SensorID(id))
			return o.Scope.Contains(home)
		}
	}
	return check.Recorded(cmd.Context(), files, o)
}

func mergeResults(paths []string) (*check.Result, error) {
	results := make([]*check.Result, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		results[i] = new(check.Result)
		if err := json.Unmarshal(text, results[i]); err != nil || results[i].Guards == nil {
			return nil, errors.Join(fmt.Errorf("%s is not the output of levee check --json", path), err)
		}
	}
	return check.Merged(results...), nil
}

// printVerdict prints a report that holds the result, and fails on a broken
// promise. So does a run without one answer, which kept none.
func printVerdict(cmd *cobra.Command, asJSON bool, report fmt.Stringer, result *check.Result) (err error) {
	if asJSON {
		err = printJSON(cmd, report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), plainLines(report.String()))
	}
	switch {
	case err != nil:
		return err
	case result.BrokenPromises > 0:
		return exitError{statusBroken, fmt.Errorf("%d broken promises", result.BrokenPromises)}
	case storyLoss(result.Story) != nil:
		return exitError{statusBroken, storyLoss(result.Story)}
	case result.Answers == 0:
		return errors.New("no query was answered, so nothing was checked")
	}
	return nil
}
