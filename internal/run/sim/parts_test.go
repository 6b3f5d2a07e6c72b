package sim_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// tiny returns a levee of few sensors, who roam across the borders of its parts, with more settings in YAML.
func tiny(t *testing.T, subregions, more string) *scenario.Scenario {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: `+subregions+`, sensors: 12, length: 60}
mobility: {roam: 50}
values: {pressure: {mean: 75}}
queries: {rate: 4, watch: 2, census: 1}
`+more))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

// CI also runs this with the race detector. So the cases are to reach each place where two parts meet.
func TestASeedGivesTheSameRunOnAnyNumberOfCores(t *testing.T) {
	for name, sc := range map[string]*scenario.Scenario{
		"gateways and standbys": tiny(t, "8", `
deployment: {shard_size: 2, sites: {between: {round_trip: 10ms, loss: 0.01, mbits: 50}}}
faults:
  - {what: kill, who: control 2, at: 20s, for: 60s}
  - {what: power-loss, who: control 3, at: 20s, for: 60s}
  - {what: slow, who: gateway 0, cpu: 0.3, at: 10s, for: 30s}
  - {what: kill, who: gateway 1, at: 30s, for: 5s}
  - {what: cut, who: control 6, at: 40s, for: 8s}
  - {what: degrade, who: site 0, at: 60s, for: 20s, loss: 0.1}
`),
		"backhauls, budgets and attackers": tiny(t, "6", `
deployment: {shard_size: 3, backhaul: cellular}
cpu: {control: 0.05, storage: 0.02}
attackers:
  - {kind: masking, subregions: 1, at: 10s}
  - {kind: hide, subregions: 4, at: 10s}
faults:
  - {what: retire, who: sensor 5, at: 20s, for: 30s}
  - {what: revoke, who: sensor 40, at: 25s}
  - {what: strand, who: subregion 2, share: 0.3, at: 20s, for: 40s}
  - {what: cut, who: storage 3, from: backhaul, at: 30s, for: 40s}
  - {what: kill, who: sensors 0, at: 70s, for: 2s}
  - {what: kill, who: radio 0, at: 80s, for: 2s}
`),
		"growth, rekeys and disks": tiny(t, "4", `
deployment: {shard_size: 4}
changes: [{at: 15s, subregions: 8}, {at: 75s, replicas: 3}]
faults:
  - {what: rekey, who: storage 1, at: 45s, for: 2s}
  - {what: corrupt, who: storage 2, at: 50s, for: 1s, file: "*.log", harm: flip}
  - {what: wipe, who: control 0, at: 55s, for: 2s}
  - {what: fill-disk, who: storage 0, at: 60s, for: 5s}
  - {what: skew-clock, who: control 1, offset: 1m, at: 80s, for: 5s}
`),
		"paused sensors": tiny(t, "4", "faults: [{what: pause, who: sensors 0, at: 40s, for: 5s}]"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			on := func(cores int) uint64 {
				calls := 0 // the hooks need no lock
				return fingerprint(t, sc, sim.Options{
					Stretch: 2, Cores: cores, Stragglers: true, AskPoor: true, Log: slog.New(slog.DiscardHandler),
					Labelled:  func(string, *api.Answer) { calls++ },
					Confirmed: func(int, api.Action) { calls++ },
					Logged:    func(roster.Time, *signedlog.Batch) { calls++ },
					News:      func([]query.News) { calls++ },
				})
			}
			const oneForEachPart = 100
			first := on(1)
			for _, cores := range []int{2, oneForEachPart} {
				if on(cores) != first {
					t.Errorf("the runs on one core and on %d differ", cores)
				}
			}
		})
	}
}

func TestPartsHearEachOtherAcrossTheirBorders(t *testing.T) {
	t.Parallel()
	var results [2]*sim.Result
	for stretch := range results {
		var err error
		if results[stretch], err = sim.Run(t.Context(), small(t, ""), sim.Options{For: 5 * time.Minute, Stretch: stretch, Cores: 1}); err != nil {
			t.Fatal(err)
		}
	}
	whole, divided := results[0], results[1]
	if divided.BrokenPromises > 0 || len(divided.MissedGuards()) > 0 {
		t.Fatal(divided)
	}
	for name, both := range map[string][2]uint64{
		"attempts": {whole.Attempts, divided.Attempts}, "receptions": {whole.Receptions, divided.Receptions}, "rows": {uint64(whole.Rows), uint64(divided.Rows)},
	} {
		if ratio := float64(both[1]) / float64(both[0]); ratio < 0.95 || ratio > 1.05 {
			t.Errorf("as one part there are %d %s, and with a part for each subregion %d", both[0], name, both[1])
		}
	}
}

func TestAPanicInADividedNetworkNamesItsSeed(t *testing.T) {
	for name, o := range map[string]sim.Options{
		"in a hook":            {Truth: sinkFunc(func(truth.Event) { panic("planted") })},
		"in a control process": {Log: slog.New(slog.NewTextHandler(panicsLate{new(int)}, nil))},
	} {
		o.Stretch, o.Cores = 1, 2
		_, err := sim.Run(t.Context(), small(t, "seed: 41\ndeployment: {replicas: 1}\nfaults: [{what: kill, who: storage 1, at: 5s}]"), o)
		if !errors.Is(err, sim.ErrPanic) || !strings.Contains(err.Error(), "seed 41") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// panicsLate takes the log of a start, which the conductor writes, and panics at what follows.
type panicsLate struct{ lines *int }

func (p panicsLate) Write(line []byte) (int, error) {
	if *p.lines++; *p.lines > 1 {
		panic("planted")
	}
	return len(line), nil
}
