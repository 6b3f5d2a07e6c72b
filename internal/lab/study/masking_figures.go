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

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/attack"
)

// Masking is the outcomes of the masking study, in any order.
type Masking []Outcome

func (m Masking) where(keep func(Outcome) bool) Masking {
	return slices.DeleteFunc(slices.Clone(m), func(o Outcome) bool { return !keep(o) })
}

func (m Masking) of(cases ...Case) Masking {
	return m.where(func(o Outcome) bool { return slices.Contains(cases, o.Case) })
}

// score is how one detector did against some attacks.
type score struct {
	// drops and minutes are those until each alarm, ascending.
	drops, minutes []float64
	// missed is the drops of each attack that raised none.
	missed []int
}

func (m Masking) score(detector string) (s score) {
	for _, o := range m {
		if c, caught := o.Catches[detector]; caught {
			s.drops, s.minutes = append(s.drops, float64(c.Drops)), append(s.minutes, c.Seconds/60)
		} else {
			s.missed = append(s.missed, o.Drops)
		}
	}
	slices.Sort(s.drops)
	slices.Sort(s.minutes)
	return s
}

// by returns how many attacks had raised an alarm by a drop, and out of how many.
// That leaves out those that ended, unnoticed, short of it.
func (s score) by(drop int) (alarmed, judged int) {
	alarmed, _ = slices.BinarySearch(s.drops, float64(drop)+0.5)
	judged = len(s.drops)
	for _, drops := range s.missed {
		if drops >= drop {
			judged++
		}
	}
	return alarmed, judged
}

func (s score) percentBy(drop int) float64 {
	alarmed, judged := s.by(drop)
	return 100 * float64(alarmed) / float64(max(1, judged))
}

// spreadOf returns the median, the 95th percentile and the worst.
func spreadOf(sorted []float64, decimals int) string {
	if len(sorted) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.*f / %.*f / %.*f", decimals, check.Quantile(sorted, 0.5), decimals, check.Quantile(sorted, 0.95), decimals, check.Quantile(sorted, 1))
}

func percent(count, of int) string {
	if of == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%% of %d", math.Floor(100*float64(count)/float64(of)), of)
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
	for _, o := range m.of(Case{}) {
		if n, watched := o.FalseAlarms[detector]; watched {
			r.alarms, r.days = r.alarms+n, r.days+o.Hours/networkDay
		}
	}
	return r
}

func (r rate) interval() (low, high float64) { return poissonInterval(r.alarms, r.days) }

// poissonInterval returns the exact 95% confidence interval of the events in one unit of exposure.
func poissonInterval(events int, exposure float64) (low, high float64) {
	if events > 0 {
		low = distuv.Gamma{Alpha: float64(events), Beta: exposure}.Quantile(0.025)
	}
	return low, distuv.Gamma{Alpha: float64(events + 1), Beta: exposure}.Quantile(0.975)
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

const columns = "| Attacker | Water | Storm | Alarms | By drop 15 | By drop 25 | Drops | Minutes | Culprit named | Minutes | Names that are culprits " +
	"| Readings dropped | They surface: p99 / worst |\n|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n"

func (m Masking) row(b *strings.Builder, c Case) {
	if len(m) == 0 {
		return
	}
	var named, culprits, dropped, alarming int
	var namedAfter []float64
	for _, o := range m {
		for _, captured := range o.Named {
			named++
			if captured {
				culprits++
			}
		}
		if o.NamedAfter != nil {
			namedAfter = append(namedAfter, *o.NamedAfter/60)
		}
		dropped, alarming = dropped+o.Readings, alarming+o.Alarming
	}
	slices.Sort(namedAfter)
	surface := "-"
	if _, attacked := m.surface(); attacked.Count() > 0 {
		surface = fmt.Sprintf("%v / %v", check.Took(attacked.Quantile(0.99)), check.Took(attacked.Quantile(1)))
	}
	s := m.score(product)
	fmt.Fprintf(b, "| %s | %s | %s | %d of %d | %s | %s | %s | %s | %d | %s | %s | %d of %d | %s |\n", c.Attacker, c.Water, c.Storm,
		len(s.drops), len(m), percent(s.by(fewDrops)), percent(s.by(enoughDrops)), spreadOf(s.drops, 0), spreadOf(s.minutes, 1),
		len(namedAfter), spreadOf(namedAfter, 1), percent(culprits, named), dropped/len(m), alarming/len(m), surface)
}

// String returns Markdown tables.
func (m Masking) String() string {
	var b strings.Builder
	b.WriteString("| Detector | Alarm by drop 25 | False alarms | A day (95% interval) |\n|---|--:|--:|--:|\n")
	for _, r := range detectors() {
		fmt.Fprintf(&b, "| %s | %s | %v |\n", r.name(), percent(m.of(headline...).score(r.name()).by(enoughDrops)), m.falseAlarms(r.name()))
	}
	fmt.Fprintf(&b, "\nDrops and minutes are median / 95th percentile / worst. Readings dropped is the mean in %.0f minutes.\n", attackFor.Minutes())
	for _, t := range tables {
		if len(m.of(t.cases...)) > 0 {
			fmt.Fprintf(&b, "\n%s\n\n%s", t.title, columns)
		}
		for _, c := range t.cases {
			m.of(c).row(&b, c)
		}
	}
	fmt.Fprintf(&b, "\n%d runs, %d broken promises\n", len(m), m.BrokenPromises())
	for _, o := range m.of(Case{}) {
		for _, reason := range o.Reasons {
			fmt.Fprintf(&b, "False alarm with seed %d: %s\n", o.Seed, reason)
		}
	}
	return b.String()
}

// detectors returns the product and its rivals.
func detectors() []rival {
	return slices.Concat([]rival{{family: levee, setting: "as shipped"}}, rivals)
}

// BrokenPromises returns how many the checker found in all the runs.
func (m Masking) BrokenPromises() (n int) {
	for _, o := range m {
		n += o.BrokenPromises
	}
	return n
}

// SaveCharts writes the study's charts into a directory.
func (m Masking) SaveCharts(dir string) error {
	return errors.Join(
		m.tradeOff().Save(filepath.Join(dir, "masking-detection.json")),
		m.byDrops().Save(filepath.Join(dir, "masking-drops.json")),
		m.timeToSurface().Save(filepath.Join(dir, "masking-surface.json")),
	)
}

func (m Masking) tradeOff() Chart {
	chart := Chart{
		Title: "Detection against false alarms", Markers: true, LegendBottom: true, LegendLeft: true,
		X: Axis{Label: "false alarms a day among 40,000 sensors (95% upper bound)", Log: true, Min: 0.09, Max: 5e4},
		Y: Axis{Label: fmt.Sprintf("%% of attacks alarmed by drop %d", enoughDrops), Min: -2, Max: 102},
	}
	for _, r := range detectors() {
		s, falsely := m.of(headline...).score(r.name()), m.falseAlarms(r.name())
		if falsely.days == 0 {
			continue
		}
		if n := len(chart.Series); n == 0 || chart.Series[n-1].Name != r.family {
			chart.Series = append(chart.Series, Series{Name: r.family})
		}
		line := &chart.Series[len(chart.Series)-1]
		_, high := falsely.interval()
		line.X, line.Y = append(line.X, high), append(line.Y, s.percentBy(enoughDrops))
	}
	return chart
}

func (m Masking) byDrops() Chart {
	const most = 40
	chart := Chart{
		Title: "Masking by 1 to 40 relays", LegendBottom: true,
		X: Axis{Label: "targeted drops", Max: most}, Y: Axis{Label: "% of attacks alarmed", Max: 101},
	}
	for _, c := range []Case{{Water: seepage, Storm: frames}, {Water: flood, Storm: frames}, {Water: front, Storm: frames}, {Water: seepage, Storm: endToEnd}} {
		attacks := m.of(headline...).where(func(o Outcome) bool { return o.Water == c.Water && o.Storm == c.Storm })
		if len(attacks) == 0 {
			continue
		}
		s, line := attacks.score(product), Series{Name: c.Storm + " storm, " + c.Water}
		for drop := range most + 1 {
			line.X, line.Y = append(line.X, float64(drop)), append(line.Y, s.percentBy(drop))
		}
		chart.Series = append(chart.Series, line)
	}
	return chart
}

func (m Masking) timeToSurface() Chart {
	chart := Chart{
		Title: "Time to surface under masking",
		X:     Axis{Label: "seconds from the reading until a query shows it", Log: true, Min: 0.1, Max: 100},
		Y:     Axis{Label: "share not yet shown", Log: true, Min: 9e-5, Max: 1},
	}
	add := func(name string, s *check.Spread) {
		line := Series{Name: name}
		for left := 1.0; left*float64(s.Count()) >= 1 && left >= chart.Y.Min; left *= 0.9 {
			took := min(s.Quantile(1-0.99*left), time.Duration(chart.X.Max)*time.Second)
			line.X, line.Y = append(line.X, max(chart.X.Min, took.Seconds())), append(line.Y, left)
		}
		if len(line.X) > 0 {
			chart.Series = append(chart.Series, line)
		}
	}
	all, attacked := m.of(headline...).surface()
	add("all alarming readings", &all)
	add("those that masking dropped", &attacked)
	_, attacked = m.where(func(o Outcome) bool { return attackers[o.Attacker].Kind == attack.MaskQuietly }).surface()
	add("those that mask-quietly dropped", &attacked)
	return chart
}
