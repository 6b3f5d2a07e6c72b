package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

var askers = map[string]loadgen.Asker{"staff": loadgen.Staff, "viewers": loadgen.Viewers, "center": loadgen.Center}

func loadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Send a cluster open-loop query load, and record it for levee check",
		Long: `Load sends the query mix of the cluster's scenario, each query at its own time
whether or not earlier ones are answered. Waits count from that time, and an
error counts as infinitely slow. It holds the mix's streams meanwhile. Every
query and answer, and the events of the first 16 streams, are recorded in the
directory's load folder. Ctrl-C ends it early and keeps the recording.`,
		Example: `  levee load --for 12m
  levee load --for 1m --rate 20000 --set example=1
  levee load --set streams=10000
  levee load --set 'bursts=[{at: 10s, queries: 500, subregion: 48}]'`,
		Args: cobra.NoArgs,
	}
	find, asJSON := clusterFlags(cmd), addJSONFlag(cmd)
	var subregions placesValue
	flags := cmd.Flags()
	length := flags.Duration("for", time.Minute, "how long to send")
	seed := flags.Uint64("seed", 1, "the seed of the queries")
	rate := flags.Float64("rate", 0, "queries a second (default: the scenario's)")
	set := flags.StringArray("set", nil, "override one of the scenario's queries settings, as `KEY=VALUE`; repeatable")
	only := flags.StringSlice("only", nil, "play only these `askers`, and leave the rest to other loads: staff, viewers or center")
	flags.Var(&subregions, "subregions", "keep the queries to one run of subregions, such as 40-59 or a stretch")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		o := loadgen.Options{Seed: *seed, For: *length, Dir: cmd.Flag("dir").Value.String()}
		if o.For <= 0 {
			return usagef("--for must be positive")
		}
		for _, name := range *only {
			asker, known := askers[name]
			if !known {
				return usagef("--only %s: use staff, viewers or center", name)
			}
			o.Askers = append(o.Askers, asker)
		}
		o.Scope, err = subregions.scopeIn(o.Dir)
		if err != nil {
			return err
		}
		o.Config, err = find()
		if err != nil {
			return err
		}
		var settings []string
		for _, setting := range *set {
			settings = append(settings, "queries."+setting)
		}
		if flags.Changed("rate") {
			settings = append(settings, fmt.Sprint("queries.rate=", *rate))
		}
		sc, plan, err := scenarioIn(o.Dir, settings)
		if err != nil {
			return err
		}
		o.Mix = sc.Queries
		if plan != nil {
			o.Mix = sc.Mix(plan, time.Since(sc.Present(plan).UTC()))
		}
		if info, err := deploy.ReadInfo(o.Dir); err == nil { // without it, only a crowd of viewers is refused
			o.ViewerToken = info.ViewerToken
		}
		if plan != nil && !cmd.Flag("server").Changed {
			controls := plan.ActiveControls()
			o.Owned = func(place int) roster.Span { return plan.Owned(controls[min(place, len(controls)-1)]) }
		}
		tally := newLoadTally(cmd.ErrOrStderr())
		o.Each, o.EachStreamed, o.EachCall = tally.add, tally.Streams.Add, tally.Askers.AddCall
		if err := loadgen.Run(cmd.Context(), o); err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, tally)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), plainLines(tally.String()))
		return err
	}
	return cmd
}

// scenarioIn returns a cluster's scenario and layout. A directory without one,
// as on a machine that only sends queries, gives the defaults and no Plan.
func scenarioIn(dir string, set []string) (*scenario.Scenario, *roster.Plan, error) {
	name := filepath.Join(dir, "scenario.yaml")
	_, err := os.Stat(name)
	missing := errors.Is(err, fs.ErrNotExist)
	if missing {
		name = "storm"
	}
	sc, err := scenario.Load(name, scenario.Overrides{Set: set, Established: !missing})
	if err != nil {
		return nil, nil, usageError(err)
	} else if missing {
		return sc, nil, nil
	}
	// A story, a surge and a past count from the plan's start. So only a simulation's recording, which holds no network, gets the simulator's.
	d, err := deploy.Open(dir)
	if errors.Is(err, deploy.ErrNoNetwork) {
		plan, err := sc.LastPlan(sim.Start.Add(-sc.Past.Length()))
		return sc, plan, err
	} else if err != nil {
		return nil, nil, err
	}
	return sc, d.Plan, nil
}

// scopeIn returns the flag's subregions as one run. Names are those of the directory's scenario, since no cluster need be running.
func (v *placesValue) scopeIn(dir string) (*roster.Span, error) {
	if len(*v) == 0 {
		return nil, nil //nolint:nilnil // no subregions means the whole levee
	}
	_, plan, err := scenarioIn(dir, nil)
	if err != nil {
		return nil, err
	}
	var stretches api.Stretches
	if plan != nil {
		stretches = plan.Names()
	}
	list, err := stretches.Parse(v.String())
	if err != nil {
		return nil, usagef("--subregions: %v", err)
	}
	for i, s := range list {
		if s != list[0]+i {
			return nil, usagef("--subregions: use one unbroken run, such as 40-59")
		}
	}
	return &roster.Span{First: list[0], Last: list[len(list)-1]}, nil
}

// loadTally is what the load can tell without the truth.
type loadTally struct {
	PerSecond float64           `json:"answers_per_second"`
	Answers   int               `json:"answers"`
	Rows      int               `json:"rows"`
	Wait      check.Spread      `json:"query_wait"`
	Askers    check.Askers      `json:"askers"`
	Labels    map[api.Label]int `json:"labels"`
	Streams   check.Streams     `json:"streams"`
	LastError string            `json:"last_error,omitempty"`

	progress    io.Writer
	began, told roster.Time
}

func newLoadTally(progress io.Writer) *loadTally {
	now := roster.TimeOf(time.Now())
	return &loadTally{Streams: check.NewStreams(), Labels: map[api.Label]int{}, progress: progress, began: now, told: now}
}

func (t *loadTally) add(x *loadgen.Exchange, rows int) {
	if x.Query.Class == loadgen.Odd { // many are rightly refused or unavailable
		return
	}
	wait := x.Received.Sub(x.Due)
	if x.Answer == nil {
		wait, t.LastError = check.Infinite, x.Error
	} else {
		t.Answers++
		t.Rows += rows
		t.Labels[x.Answer.Label]++
	}
	t.Askers.AddQuery(&x.Query, wait)
	if x.Query.Asker == loadgen.Staff {
		t.Wait.Add(wait)
	}
	elapsed := x.Received.Sub(t.began)
	t.PerSecond = float64(t.Answers) / max(elapsed.Seconds(), 0.001)
	if x.Received.Sub(t.told) >= 30*time.Second {
		t.told = x.Received
		fmt.Fprintf(t.progress, "%v: query wait %v\n", elapsed.Round(time.Second), &t.Wait)
	}
}

func (t *loadTally) String() string {
	text := check.Line("answered", "%.0f a second, %d rows each", t.PerSecond, t.Rows/max(1, t.Answers)) +
		check.Line("query wait", "%v", &t.Wait) + t.Askers.String() + check.Line("answers", "%s", check.LabelShares(t.Labels)) + t.Streams.String()
	if t.LastError != "" {
		text += check.Line("last error", "%s", t.LastError)
	}
	return text
}
