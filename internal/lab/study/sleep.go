package study

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
)

// SleepRow is what one schedule of the radios cost and achieved.
type SleepRow struct {
	MAC roster.MAC `json:"mac"`
	// WakeInterval is 0 for radios that are always on.
	WakeInterval   check.Took       `json:"wake_interval_ms"`
	RadioOn        radiosim.RadioOn `json:"radio_on"`
	FirstDeathDays float64          `json:"first_death_days"`
	TransmitShare  float64          `json:"transmit_share"`

	// The times to surface are through a stream.
	SurfaceP50     check.Took  `json:"time_to_surface_p50_ms"`
	SurfaceP99     check.Took  `json:"time_to_surface_p99_ms"`
	Delivered      check.Ratio `json:"delivered_by_watermark"`
	TwoWitnesses   check.Ratio `json:"two_witnesses"`
	BrokenPromises int         `json:"broken_promises"`
}

// SleepCost is the study's result: radios that are always on, then each wake interval.
type SleepCost []SleepRow

// Sleep runs a scenario with radios always on, and asleep with each wake
// interval, on the same seeds.
func Sleep(ctx context.Context, sc *scenario.Scenario, o sim.Options, intervals []time.Duration, seeds, workers int) (SleepCost, error) {
	variants := make([]scenario.Scenario, 1+len(intervals))
	for i := range variants {
		variants[i] = *sc
		p := &variants[i].Protocol
		p.MAC, p.WakeInterval = roster.AlwaysOn, 0
		if i > 0 {
			p.MAC, p.WakeInterval = roster.LowPower, intervals[i-1]
		}
		if err := variants[i].Check(); err != nil {
			return nil, err
		}
	}
	results, err := runEach(ctx, variants, o, seeds, workers)
	if err != nil {
		return nil, err
	}
	rows := make(SleepCost, len(results))
	for i, r := range results {
		p, surface := &variants[i].Protocol, &r.StreamSurface.All
		rows[i] = SleepRow{
			MAC: p.MAC, WakeInterval: check.Took(p.WakeInterval), RadioOn: r.RadioOn, FirstDeathDays: r.FirstDeathDays,
			TransmitShare: r.Busiest.TransmitShare, SurfaceP50: check.Took(surface.Quantile(0.5)), SurfaceP99: check.Took(surface.Quantile(0.99)),
			Delivered: r.Delivered, TwoWitnesses: r.TwoWitnesses, BrokenPromises: r.BrokenPromises,
		}
	}
	return rows, nil
}

// String returns a Markdown table.
func (c SleepCost) String() string {
	var b strings.Builder
	b.WriteString("| Wake interval | Radio on, mean | Busiest | First battery, days | Time to surface, p50 | p99 | Transmit time | Delivered | Two witnesses |\n" +
		"|---|--:|--:|--:|--:|--:|--:|--:|--:|\n")
	for _, r := range c {
		name := string(r.MAC)
		if r.WakeInterval > 0 {
			name = time.Duration(r.WakeInterval).String()
		}
		fmt.Fprintf(&b, "| %s | %.2f%% | %.2f%% | %.0f | %v | %v | %.3f%% | %.3f%% | %.2f%% |\n", name, 100*r.RadioOn.Mean, 100*r.RadioOn.Busiest,
			r.FirstDeathDays, r.SurfaceP50, r.SurfaceP99, 100*r.TransmitShare, 100*r.Delivered.Value(), 100*r.TwoWitnesses.Value())
	}
	return b.String()
}

// SaveCharts writes time to surface against battery life into a directory. It leaves
// out a time that is infinite, because readings never surfaced.
func (c SleepCost) SaveCharts(dir string) error {
	chart := Chart{
		Title: "Time to surface against battery life, from always on to the longest wake interval", Markers: true, LegendLeft: true,
		X: Axis{Label: "days until the first battery is flat"}, Y: Axis{Label: "seconds"},
		Series: []Series{{Name: "99th percentile"}, {Name: "median"}},
	}
	for _, r := range c {
		for i, took := range []check.Took{r.SurfaceP99, r.SurfaceP50} {
			if s, d := &chart.Series[i], time.Duration(took); d < time.Hour {
				s.X, s.Y = append(s.X, r.FirstDeathDays), append(s.Y, d.Seconds())
			}
		}
	}
	return chart.Save(filepath.Join(dir, "radio-sleep.json"))
}
