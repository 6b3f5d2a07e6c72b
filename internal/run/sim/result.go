package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
)

// Result is the checker's verdict and figures, with the radio's meter. Nothing
// in it depends on the machine or on real time.
type Result struct {
	Scenario   string   `json:"scenario"`
	Seeds      []uint64 `json:"seeds"`
	Subregions int      `json:"subregions"`
	// Interrupted says that a run was stopped before its time.
	Interrupted bool `json:"interrupted,omitempty"`
	*check.Result
	radiosim.Figures
	// Backhaul is left out if no storage node has one.
	Backhaul Traffic `json:"backhaul_bytes_a_day,omitzero"`
	// Bills has each kind of link, by name.
	Bills map[string]Bill `json:"backhaul_by_link,omitempty"`
}

// Result returns the figures so far.
func (s *Simulation) Result() *Result {
	s.look()
	verdict := s.Checker().Result()
	if verdict.Story != nil {
		verdict.Story.Memory = maps.Clone(s.memory)
	}
	return &Result{
		Scenario: s.scenario.Name, Seeds: []uint64{s.scenario.Seed}, Subregions: s.Plan.Subregions(),
		Result: verdict, Figures: s.radioFigures(), Backhaul: s.traffic(), Bills: s.bills(),
	}
}

func (s *Simulation) radioFigures() (all radiosim.Figures) {
	for _, stretch := range s.stretches() {
		all.Merge(s.partOf(stretch.First).medium.Figures())
	}
	return all
}

func (r *Result) String() string {
	seeds := fmt.Sprint("seed ", r.Seeds[0])
	if len(r.Seeds) > 1 {
		seeds = fmt.Sprintf("seeds %d to %d", r.Seeds[0], r.Seeds[len(r.Seeds)-1])
	}
	if r.Interrupted {
		seeds += ", interrupted"
	}
	var b strings.Builder
	b.WriteString(r.Details())
	b.WriteString(check.Line("simulated", "%s, %d subregions, %s, %.0f s", r.Scenario, r.Subregions, seeds, r.Seconds))
	b.WriteString(r.Summary())
	for line := range strings.Lines(r.Figures.String()) {
		name, rest, _ := strings.Cut(strings.TrimSpace(line), ": ")
		b.WriteString(check.Line(name, "%s", rest))
	}
	if r.Backhaul != (Traffic{}) {
		b.WriteString(check.Line("backhaul", "%v", r.Backhaul))
	}
	return b.String() + r.Timeline()
}

// Merged returns the figures of several runs of one scenario together. The
// busiest sensor is that of the worst run.
func Merged(results []*Result) *Result {
	all := &Result{Scenario: results[0].Scenario, Subregions: results[0].Subregions}
	verdicts := make([]*check.Result, len(results))
	for i, r := range results {
		verdicts[i] = r.Result
		all.Seeds, all.Interrupted = append(all.Seeds, r.Seeds...), all.Interrupted || r.Interrupted
		all.Merge(r.Figures)
		all.Backhaul.add(r.Backhaul, len(results))
		for kind, bill := range r.Bills {
			if all.Bills == nil {
				all.Bills = map[string]Bill{}
			}
			all.Bills[kind] = Bill{bill.Nodes, all.Bills[kind].GBAMonth + bill.GBAMonth/float64(len(results))}
		}
	}
	all.Result = check.Merged(verdicts...)
	return all
}

// Seeds runs a scenario with count seeds, from its own upwards, on so many
// goroutines: one a core if that is 0. The hooks in o are called from all of them.
func Seeds(ctx context.Context, sc *scenario.Scenario, o Options, count, workers int) ([]*Result, error) {
	results, err := SideBySide(ctx, []*scenario.Scenario{sc}, o, count, workers)
	return results[0], err
}

// SideBySide is Seeds for several scenarios, which share the goroutines. They take each seed in turn, so
// what an interruption leaves can be compared. With an error, a run that failed or never began is nil.
func SideBySide(ctx context.Context, scenarios []*scenario.Scenario, o Options, count, workers int) ([][]*Result, error) {
	if workers == 0 {
		workers = runtime.GOMAXPROCS(0)
	}
	results := make([][]*Result, len(scenarios))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for n := range scenarios {
		results[n] = make([]*Result, count)
	}
	for run := range count * len(scenarios) {
		if err := ctx.Err(); err != nil {
			return results, cmp.Or(group.Wait(), err)
		}
		n, i := run%len(scenarios), run/len(scenarios)
		seeded := *scenarios[n]
		seeded.Seed += uint64(i)
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				results[n][i], err = Run(ctx, &seeded, o)
			}
			return err
		})
	}
	return results, group.Wait()
}
