package campaign

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/scenario"
)

// Options say which seeds to run.
type Options struct {
	First uint64
	Seeds int
	// Outage, unless it is 0, has every seed begin with an outage of so long.
	Outage time.Duration
	// Overload has each seed's overload run in place of its mix of faults.
	Overload bool
	// Takeover does the same with its takeover.
	Takeover bool
	// Breaks gives every seed's network several levees.
	Breaks bool
	// Divided plays each network in parts, as the simulator does a large one. It is off because links between parts are slower,
	// and so is the campaign. Turn it on after changing the simulator. See journal/simulating-in-parts.md.
	Divided bool
	// Posts has instruments post and ask under every seed's faults, but an overload's. It is off because the
	// traffic makes each seed another run than the one that was saved. Turn it on after changing the office logs. See journal/instruments.md.
	Posts bool
	// Saved scenarios, if there are any, are run in place of the seeds. See Load.
	Saved []*scenario.Scenario
	// Workers is how many seeds run side by side: one a core if 0.
	Workers int
	// StopAfter ends the campaign once so many seeds have failed, unless it is 0.
	StopAfter int
	// Done, if set, gets each seed's outcome. Calls do not overlap.
	Done func(Outcome)
}

// Report sums up a campaign.
type Report struct {
	Seeds  int       `json:"seeds"`
	Failed []Outcome `json:"failed"`
	// Drawn counts the faults and attackers, by kind.
	Drawn map[string]int `json:"drawn"`
	// The rest counts what was checked.
	Answers        int               `json:"answers"`
	StreamLabels   int               `json:"stream_labels"`
	Rows           int               `json:"rows"`
	Parts          map[api.Label]int `json:"parts"`
	PartsWhileDown int               `json:"parts_while_down"`
	Withheld       int               `json:"withheld_gaps"`
	Receipts       int               `json:"receipts"`
	Posts          PostCounts        `json:"posts,omitzero"`
	// FalseAlarms lists the seeds with a misbehaviour alarm far from any
	// attacker. The detector is statistical, so these are no failures.
	FalseAlarms []uint64 `json:"seeds_with_false_alarms"`
}

// Load reads a seed's scenario from a file. A seed draws another scenario once the
// campaign has changed, so only the file keeps a failure for later.
func Load(path string) (*scenario.Scenario, error) {
	sc, err := scenario.Load(path, scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	for _, step := range scenario.Timeline(sc.Faults) {
		if step.At > endOf(sc)-clearBefore {
			return nil, fmt.Errorf("%s: the run lasts for queries.max_window (%v), and its last %v must have no fault, but one comes at %v",
				path, endOf(sc), clearBefore, step.At)
		}
	}
	if endOf(sc) < end {
		return nil, fmt.Errorf("%s: the run lasts for queries.max_window (%v): use %v or more", path, endOf(sc), end)
	}
	return sc, nil
}

// Draw returns the scenario that the campaign runs for a seed.
func (o Options) Draw(ctx context.Context, seed uint64) (*scenario.Scenario, error) {
	switch {
	case o.Takeover:
		return DrawTakeover(seed)
	case o.Breaks:
		return DrawApart(seed)
	case o.Overload, o.Outage == 0 && seed%overloadEvery == overloadEvery-1:
		return DrawOverload(ctx, seed)
	case o.Outage == 0 && seed%takeoverEvery == takeoverEvery-2:
		return DrawTakeover(seed)
	case o.Outage == 0 && seed%breaksEvery == breaksEvery-1:
		return DrawApart(seed)
	}
	return DrawAfter(seed, o.Outage)
}

// stretch returns a seed's sim.Options.Stretch.
func (o Options) stretch(seed uint64) int {
	if !o.Divided {
		return 0
	}
	return 1 + int(seed%2)
}

// Run tries each seed.
func Run(ctx context.Context, o Options) (*Report, error) {
	r := &Report{Failed: []Outcome{}, Drawn: map[string]int{}, Parts: map[api.Label]int{}, FalseAlarms: []uint64{}}
	var mu sync.Mutex
	enough := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return o.StopAfter > 0 && len(r.Failed) >= o.StopAfter
	}
	draw := func(i int) (*scenario.Scenario, error) { return o.Draw(ctx, o.First+uint64(i)) }
	if len(o.Saved) > 0 {
		o.Seeds, draw = len(o.Saved), func(i int) (*scenario.Scenario, error) { return o.Saved[i], nil }
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(o.Workers, runtime.GOMAXPROCS(0)))
	for i := 0; i < o.Seeds && running.Err() == nil && !enough(); i++ {
		group.Go(func() error {
			sc, err := draw(i)
			if err != nil {
				return err
			}
			outcome, err := o.Try(running, sc)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			r.add(sc, outcome)
			if o.Done != nil {
				o.Done(outcome)
			}
			return nil
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	slices.SortFunc(r.Failed, func(a, b Outcome) int { return cmp.Compare(a.Seed, b.Seed) })
	slices.Sort(r.FalseAlarms)
	return r, err
}

func (r *Report) add(sc *scenario.Scenario, o Outcome) {
	r.Seeds++
	if len(o.Violations) > 0 {
		r.Failed = append(r.Failed, o)
	}
	for _, f := range sc.Faults {
		r.Drawn[fmt.Sprint(fault.Name(f), " ", f.Who.Role)]++
	}
	for _, a := range sc.Attackers {
		r.Drawn[string(a.Kind)]++
	}
	v := o.Verdict
	if v == nil {
		return
	}
	r.Answers += v.Answers
	r.StreamLabels += v.StreamLabels
	r.Rows += v.Rows
	r.PartsWhileDown += v.PartsWhileDown
	r.Withheld += v.Withheld
	r.Receipts += o.Receipts
	r.Posts.add(o.Posts)
	for label, n := range v.Parts {
		r.Parts[label] += n
	}
	if v.FalseAlarms > 0 {
		r.FalseAlarms = append(r.FalseAlarms, o.Seed)
	}
}

func (r *Report) String() string {
	var b strings.Builder
	seeds := map[check.Rule][]uint64{}
	for _, o := range r.Failed {
		for _, v := range o.Violations {
			seeds[v.Rule] = append(seeds[v.Rule], o.Seed)
		}
	}
	for _, rule := range slices.Sorted(maps.Keys(seeds)) {
		fmt.Fprintf(&b, "BROKEN in %d seeds: %s %v\n", len(seeds[rule]), rule, firstFew(seeds[rule]))
	}
	drawn := 0
	for _, n := range r.Drawn {
		drawn += n
	}
	b.WriteString(check.Line("seeds", "%d run, %d failed", r.Seeds, len(r.Failed)))
	b.WriteString(check.Line("drawn", "%d faults and attackers of %d kinds", drawn, len(r.Drawn)))
	b.WriteString(check.Line("checked", "%d answers, %d stream labels, %d rows, %d receipts, %d parts of nodes that were down, %d withheld gaps",
		r.Answers, r.StreamLabels, r.Rows, r.Receipts, r.PartsWhileDown, r.Withheld))
	if p := r.Posts; p.Confirmed > 0 {
		b.WriteString(check.Line("posts", "%d confirmed, %d of them lost beyond the promises; %d answers, and %d unavailable", p.Confirmed, p.Excused, p.Answers, p.Doubted))
	}
	b.WriteString(check.Line("parts", "%s", check.LabelShares(r.Parts)))
	b.WriteString(check.Line("false alarms", "in %d seeds %v", len(r.FalseAlarms), firstFew(r.FalseAlarms)))
	return b.String()
}

func firstFew(seeds []uint64) []uint64 { return seeds[:min(len(seeds), 12)] }

func (o Outcome) String() string {
	var b strings.Builder
	for _, v := range o.Violations {
		fmt.Fprintf(&b, "seed %d: %s\n  %v %s\n", o.Seed, v.Rule, v.At, v.Detail)
	}
	return b.String()
}

// Shrink drops faults and attackers from a failing scenario, one at a time, as
// long as it still breaks the same first rule. It changes sc.
func (o Options) Shrink(ctx context.Context, sc *scenario.Scenario) (Outcome, error) {
	best, err := o.Try(ctx, sc)
	if err != nil || len(best.Violations) == 0 {
		return best, err
	}
	rule := best.Violations[0].Rule
	stillFails := func() bool {
		outcome, _ := o.Try(ctx, sc)
		fails := slices.ContainsFunc(outcome.Violations, func(v check.Violation) bool { return v.Rule == rule })
		if fails {
			best = outcome
		}
		return fails
	}
	thin(&sc.Attackers, stillFails)
	thin(&sc.Faults, stillFails)
	return best, ctx.Err()
}

func thin[T any](list *[]T, stillFails func() bool) {
	for i := len(*list) - 1; i >= 0; i-- {
		whole := *list
		*list = slices.Concat(whole[:i], whole[i+1:])
		if !stillFails() {
			*list = whole
		}
	}
}
