package study

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"example.com/levee/internal/check"
	"example.com/levee/internal/plot"
)

// Masking is the outcomes of the masking study, in any order.
type Masking []Outcome

func (m Masking) where(keep func(Outcome) bool) Masking {
	return slices.DeleteFunc(slices.Clone(m), func(o Outcome) bool { return !keep(o) })
}

func (m Masking) of(attacker string) Masking {
	return m.where(func(o Outcome) bool { return o.Attacker == attacker })
}

// headline is the attacks that the target is about: relays that drop every
// alarming reading, in both storms and both layouts.
func (m Masking) headline() Masking {
	return m.where(func(o Outcome) bool {
		return (o.Attacker == everyAlarming || o.Attacker == withDigests) && isMain(o.Condition)
	})
}

func isMain(name string) bool {
	return slices.ContainsFunc(conditions, func(c condition) bool { return c.name == name && c.main })
}

// score is how one detector did against some attacks.
type score struct {
	attacks, alarms, culprits int
	// judged leaves out the attacks that ended, unnoticed, short of enoughDrops.
	// inTime is those alarmed by then, and found those with a culprit named too.
	judged, inTime, found int
	// drops, readings and seconds are those of the alarms, ascending.
	drops, readings, seconds []float64
}

func (m Masking) score(detector string) (s score) {
	for _, o := range m {
		c, caught := o.Catches[detector]
		if s.attacks++; caught || o.Drops >= enoughDrops {
			s.judged++
		}
		if !caught {
			continue
		}
		s.alarms++
		s.drops, s.seconds = append(s.drops, float64(c.Drops)), append(s.seconds, c.Seconds)
		if s.readings = append(s.readings, float64(c.Readings)); c.Culprit {
			s.culprits++
		}
		if c.Drops <= enoughDrops {
			if s.inTime++; c.Culprit {
				s.found++
			}
		}
	}
	slices.Sort(s.drops)
	slices.Sort(s.readings)
	slices.Sort(s.seconds)
	return s
}

// spreadOf returns the median, the 95th percentile and the worst.
func spreadOf(sorted []float64) string {
	if len(sorted) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f / %.0f / %.0f", check.Quantile(sorted, 0.5), check.Quantile(sorted, 0.95), check.Quantile(sorted, 1))
}

func percent(count, of int) string {
	if of == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%% of %d", 100*float64(count)/float64(of), of)
}

func (m Masking) surface() (all, attacked check.Spread) {
	for _, o := range m {
		if o.Surface != nil {
			all.Merge(&o.Surface.All)
			attacked.Merge(&o.Surface.Attacked)
		}
	}
	return all, attacked
}

// rate is false alarms over network-days.
type rate struct {
	alarms int
	days   float64
}

func (m Masking) falseAlarms(detector string) (r rate) {
	for _, o := range m {
		if n, watched := o.FalseAlarms[detector]; watched {
			r.alarms, r.days = r.alarms+n, r.days+o.Hours/networkDay
		}
	}
	return r
}

// interval returns the exact 95% confidence interval of a Poisson rate.
func (r rate) interval() (low, high float64) {
	if r.alarms > 0 {
		low = distuv.Gamma{Alpha: float64(r.alarms), Beta: r.days}.Quantile(0.025)
	}
	return low, distuv.Gamma{Alpha: float64(r.alarms + 1), Beta: r.days}.Quantile(0.975)
}

func (r rate) String() string {
	if r.days == 0 {
		return "- | -"
	}
	low, high := r.interval()
	return fmt.Sprintf("%d in %.2f days | %.5g (%.5g to %.5g)", r.alarms, r.days, round(float64(r.alarms)/r.days), round(low), round(high))
}

// round keeps two decimals of a small rate, and none of a large one.
func round(x float64) float64 {
	if x >= 10 {
		return math.Round(x)
	}
	return math.Round(100*x) / 100
}

func (m Masking) row(b *strings.Builder, name string) {
	if len(m) == 0 {
		return
	}
	s := m.score(product)
	_, attacked := m.surface()
	surface := "-"
	if attacked.Count() > 0 {
		surface = fmt.Sprintf("%v / %v", check.Took(attacked.Quantile(0.99)), check.Took(attacked.Quantile(1)))
	}
	fmt.Fprintf(b, "| %s | %d | %d | %d | %s | %s | %s | %s | %s |\n",
		name, s.attacks, s.alarms, s.culprits, percent(s.found, s.judged), spreadOf(s.drops), spreadOf(s.readings), spreadOf(s.seconds), surface)
}

// String returns Markdown tables.
func (m Masking) String() string {
	const columns = " | Attacks | Alarms | Culprit named | Found by drop 25 | Drops | Readings dropped | Seconds " +
		"| Dropped readings surface: p99 / worst |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|\n"
	var b strings.Builder
	b.WriteString("| Detector | Alarm by drop 25 | With a culprit named | False alarms | A day (95% interval) |\n|---|--:|--:|--:|--:|\n")
	names := []string{product}
	for _, r := range rivals {
		names = append(names, r.name())
	}
	for _, name := range names {
		s := m.headline().score(name)
		fmt.Fprintf(&b, "| %s | %s | %s | %v |\n", name, percent(s.inTime, s.judged), percent(s.found, s.judged), m.falseAlarms(name))
	}
	b.WriteString("\nDrops, readings and seconds until the alarm are median / 95th percentile / worst.\n\n| Storm" + columns)
	for _, c := range conditions {
		m.of(everyAlarming).where(func(o Outcome) bool { return o.Condition == c.name }).row(&b, c.name)
	}
	b.WriteString("\n| Attacker" + columns)
	for _, a := range attackers {
		m.of(a.name).where(func(o Outcome) bool { return isMain(o.Condition) }).row(&b, a.name)
	}
	fmt.Fprintf(&b, "\n%d runs, %d broken promises\n", len(m), m.BrokenPromises())
	for _, o := range m.of("") {
		for _, reason := range o.Reasons {
			fmt.Fprintf(&b, "False alarm with seed %d: %s\n", o.Seed, reason)
		}
	}
	return b.String()
}

// BrokenPromises returns how many the checker found in all the runs.
func (m Masking) BrokenPromises() (n int) {
	for _, o := range m {
		n += o.BrokenPromises
	}
	return n
}

// Plot draws the study's charts into a directory.
func (m Masking) Plot(dir string) error {
	return errors.Join(
		m.tradeOff().Save(filepath.Join(dir, "masking-detection.svg")),
		m.byDrops().Save(filepath.Join(dir, "masking-drops.svg")),
		m.timeToSurface().Save(filepath.Join(dir, "masking-surface.svg")),
	)
}

func (m Masking) tradeOff() plot.Chart {
	chart := plot.Chart{
		Title: "Detection against false alarms", Markers: true, LegendBottom: true, LegendLeft: true,
		X: plot.Axis{Label: "false alarms a day among 40,000 sensors (95% upper bound)", Log: true, Min: 0.09, Max: 5e4},
		Y: plot.Axis{Label: fmt.Sprintf("%% of attacks alarmed by drop %d", enoughDrops), Min: -2, Max: 102},
	}
	for _, r := range slices.Concat([]rival{{family: sequential, setting: "as shipped"}}, rivals) {
		s, falsely := m.headline().score(r.name()), m.falseAlarms(r.name())
		if s.judged == 0 || falsely.days == 0 {
			continue
		}
		if n := len(chart.Series); n == 0 || chart.Series[n-1].Name != r.family {
			chart.Series = append(chart.Series, plot.Series{Name: r.family})
		}
		line := &chart.Series[len(chart.Series)-1]
		_, high := falsely.interval()
		line.X, line.Y = append(line.X, high), append(line.Y, 100*float64(s.inTime)/float64(s.judged))
	}
	return chart
}

func (m Masking) byDrops() plot.Chart {
	const most = 40
	chart := plot.Chart{
		Title: "Relays that drop every alarming reading", LegendBottom: true,
		X: plot.Axis{Label: "targeted drops", Max: most}, Y: plot.Axis{Label: "% of attacks alarmed", Max: 101},
	}
	for _, c := range conditions {
		s := m.headline().where(func(o Outcome) bool { return o.Condition == c.name }).score(product)
		if s.judged == 0 {
			continue
		}
		line := plot.Series{Name: c.name}
		for drops := 0.0; drops <= most; drops++ {
			alarmed, _ := slices.BinarySearch(s.drops, drops+0.5)
			line.X, line.Y = append(line.X, drops), append(line.Y, 100*float64(alarmed)/float64(s.judged))
		}
		chart.Series = append(chart.Series, line)
	}
	return chart
}

func (m Masking) timeToSurface() plot.Chart {
	chart := plot.Chart{
		Title: "Time to surface under masking",
		X:     plot.Axis{Label: "seconds from the reading until a query shows it", Log: true, Min: 0.1, Max: 100},
		Y:     plot.Axis{Label: "share not yet shown", Log: true, Min: 9e-5, Max: 1},
	}
	add := func(name string, s *check.Spread) {
		line := plot.Series{Name: name}
		for left := 1.0; left*float64(s.Count()) >= 1 && left >= chart.Y.Min; left *= 0.9 {
			took := min(s.Quantile(1-0.99*left), time.Duration(chart.X.Max)*time.Second)
			line.X, line.Y = append(line.X, max(chart.X.Min, took.Seconds())), append(line.Y, left)
		}
		if len(line.X) > 0 {
			chart.Series = append(chart.Series, line)
		}
	}
	for _, storm := range []string{"frames", "end-to-end"} {
		all, attacked := m.headline().where(func(o Outcome) bool { return strings.HasPrefix(o.Condition, storm) }).surface()
		add(storm+" storm, all alarming readings", &all)
		add(storm+" storm, those dropped", &attacked)
	}
	return chart
}
