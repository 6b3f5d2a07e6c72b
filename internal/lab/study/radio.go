// Package study runs the comparisons behind the figures and plots in docs/ and journal/.
package study

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
)

// Variant is one way to carry witness records. With no witnesses it has no encoding.
type Variant struct {
	Routing   string `json:"routing"`
	Encoding  string `json:"encoding,omitempty"`
	Witnesses int    `json:"witnesses"`
}

// RadioVariants returns every routing with no witnesses, and with every
// encoding at each of the given numbers.
func RadioVariants(witnesses []int) []Variant {
	var variants []Variant
	for _, routing := range roster.Routings {
		variants = append(variants, Variant{Routing: routing})
		for _, encoding := range roster.Encodings {
			for _, n := range witnesses {
				variants = append(variants, Variant{routing, encoding, n})
			}
		}
	}
	return variants
}

// RadioRow is what one variant cost and achieved. The busiest sensor and the
// first death are those of the worst seed.
type RadioRow struct {
	Variant
	Busiest radiosim.Busiest `json:"busiest_sensor"`
	// Ratio is the busiest sensor's bytes over those with the same routing and no
	// witnesses, and EnergyRatio the same for its steady current.
	Ratio          float64            `json:"ratio"`
	EnergyRatio    float64            `json:"energy_ratio"`
	RadioOn        radiosim.RadioOn   `json:"radio_on"`
	FirstDeathDays float64            `json:"first_death_days"`
	ByHop          []radiosim.HopLoad `json:"by_hop"`

	Delivered      check.Ratio `json:"delivered_by_watermark"`
	TwoWitnesses   check.Ratio `json:"two_witnesses"`
	Surface        check.Took  `json:"time_to_surface_p99_ms"`
	BrokenPromises int         `json:"broken_promises"`
}

// RadioCost is the study's result, in the order of RadioVariants.
type RadioCost []RadioRow

// Radio runs each of RadioVariants on the same seeds, a given number of runs at a time: one a core
// if workers is 0.
func Radio(ctx context.Context, sc *scenario.Scenario, o sim.Options, witnesses []int, seeds, workers int) (RadioCost, error) {
	variants := RadioVariants(witnesses)
	scenarios := make([]scenario.Scenario, len(variants))
	for i, v := range variants {
		scenarios[i] = *sc
		p := &scenarios[i].Protocol
		p.Routing, p.Witnesses, p.Encoding = v.Routing, v.Witnesses, cmp.Or(v.Encoding, p.Encoding)
	}
	results, err := runEach(ctx, scenarios, o, seeds, workers)
	if err != nil {
		return nil, err
	}
	rows := make(RadioCost, len(variants))
	var none *sim.Result
	for i, r := range results {
		if variants[i].Witnesses == 0 {
			none = r
		}
		rows[i] = RadioRow{
			Variant: variants[i], Busiest: r.Busiest, RadioOn: r.RadioOn, FirstDeathDays: r.FirstDeathDays, ByHop: r.ByHop,
			Ratio: float64(r.Busiest.Bytes) / float64(max(1, none.Busiest.Bytes)), Delivered: r.Delivered, TwoWitnesses: r.TwoWitnesses,
			Surface: check.Took(r.Surface.All.Quantile(0.99)), BrokenPromises: r.BrokenPromises,
		}
		if r.FirstDeathDays > 0 {
			rows[i].EnergyRatio = none.FirstDeathDays / r.FirstDeathDays
		}
	}
	return rows, nil
}

// runEach returns the merged figures of each scenario's seeds. It runs so many
// scenarios at a time: one a core if workers is 0.
func runEach(ctx context.Context, scenarios []scenario.Scenario, o sim.Options, seeds, workers int) ([]*sim.Result, error) {
	merged := make([]*sim.Result, len(scenarios))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(workers, runtime.GOMAXPROCS(0)))
	for i := range scenarios {
		group.Go(func() error {
			results, err := sim.Seeds(ctx, &scenarios[i], o, seeds, 1)
			if err == nil {
				merged[i] = sim.Merged(results)
			}
			return err
		})
	}
	return merged, group.Wait()
}

// String returns a Markdown table.
func (c RadioCost) String() string {
	var b strings.Builder
	b.WriteString("| Routing | Encoding | Witnesses | Busiest radio on | First battery, days | Energy against none | Bytes against none | Transmit time " +
		"| Delivered | Two witnesses | Time to surface, p99 |\n|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n")
	for _, r := range c {
		fmt.Fprintf(&b, "| %s | %s | %d | %.2f%% | %.0f | %.2f | %.2f | %.3f%% | %.3f%% | %.2f%% | %v |\n", r.Routing, r.encoding(), r.Witnesses,
			100*r.RadioOn.Busiest, r.FirstDeathDays, r.EnergyRatio, r.Ratio, 100*r.Busiest.TransmitShare,
			100*r.Delivered.Value(), 100*r.TwoWitnesses.Value(), r.Surface)
	}
	return b.String()
}

func (v Variant) encoding() string {
	if v.Witnesses == 0 {
		return "none"
	}
	return v.Encoding
}

// SaveCharts writes the study's charts into a directory. The one by hop count is for
// the given routing and number of witnesses.
func (c RadioCost) SaveCharts(dir string, routing string, witnesses int) error {
	return errors.Join(
		c.byWitnesses("Busiest sensor's bytes", "times those with no witnesses", func(r RadioRow) float64 { return r.Ratio }).
			Save(filepath.Join(dir, "radio-bytes.json")),
		c.byWitnesses("Busiest sensor's transmit time", "% of its worst five minutes", func(r RadioRow) float64 { return 100 * r.Busiest.TransmitShare }).
			Save(filepath.Join(dir, "radio-transmit.json")),
		c.battery().Save(filepath.Join(dir, "radio-battery.json")),
		c.byHop(routing, witnesses).Save(filepath.Join(dir, "radio-hops.json")),
	)
}

func (c RadioCost) battery() Chart {
	chart := c.byWitnesses("Until the first battery is flat", "days", func(r RadioRow) float64 { return r.FirstDeathDays })
	chart.LegendBottom = true
	return chart
}

// byWitnesses draws a line for each routing and encoding, from that routing's run with no witnesses.
func (c RadioCost) byWitnesses(title, label string, y func(RadioRow) float64) Chart {
	chart := Chart{Title: title, X: Axis{Label: "witnesses"}, Y: Axis{Label: label}, Markers: true, LegendLeft: true}
	for _, routing := range roster.Routings {
		for _, encoding := range roster.Encodings {
			s := Series{Name: encoding + ", " + routing}
			for _, r := range c {
				if r.Routing == routing && (r.Encoding == encoding || r.Witnesses == 0) {
					s.X, s.Y = append(s.X, float64(r.Witnesses)), append(s.Y, y(r))
				}
			}
			chart.Series = append(chart.Series, s)
		}
	}
	return chart
}

func (c RadioCost) byHop(routing string, witnesses int) Chart {
	chart := Chart{
		Title: fmt.Sprintf("Mean load by distance from storage, %d witnesses", witnesses), Markers: true,
		X: Axis{Label: "hops (radio ranges)"}, Y: Axis{Label: "bytes sent and received a second"},
	}
	for _, r := range c {
		if r.Routing != routing || r.Witnesses != witnesses && r.Witnesses != 0 {
			continue
		}
		s := Series{Name: r.encoding()}
		for _, h := range r.ByHop {
			s.X, s.Y = append(s.X, float64(h.Hops)), append(s.Y, float64(h.SentBytes+h.ReceivedBytes)/h.SensorSeconds)
		}
		chart.Series = append(chart.Series, s)
	}
	return chart
}
