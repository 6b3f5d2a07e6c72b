//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"example.com/levee/internal/judge/check"
)

// cell is what one line of the report is about.
type cell struct {
	workload string
	clients  int
}

type result struct {
	cell
	system    string
	rows      int
	perSecond float64
	// cpu is all that the system's processes used, for each query, and busiest one process's part.
	p50, p99, cpu, busiest time.Duration
	// clientLoad is the share of their cores that the clients used.
	clientLoad float64
	// memory is the most that any one of its processes had resident.
	memory int
	// failures counts errors, refusals and wrong answers.
	failures     int
	firstFailure error
	// notes say how a crowd fared meanwhile.
	notes []string
}

func (r result) String() string {
	text := fmt.Sprintf("%s, %s: %.0f/s, %d clients, %d rows, p50 %.2f, p99 %.2f ms, CPU %d µs (%d in one process), %d MB, clients %.0f%% busy",
		r.workload, r.system, r.perSecond, r.clients, r.rows, ms(r.p50), ms(r.p99), r.cpu.Microseconds(), r.busiest.Microseconds(), r.memory>>20, 100*r.clientLoad)
	if r.failures > 0 {
		text += fmt.Sprintf("; %d FAILED, first: %v", r.failures, r.firstFailure)
	}
	return text
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

type report []result

func perSecond(r result) float64 { return r.perSecond }
func p99(r result) float64       { return ms(r.p99) }

// print gives the medians over the rounds, beside those of PostgreSQL's best index. It fails if any query did.
func (all report) print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprintln(w, "workload\tclients\t/s\tp99 ms\tCPU µs\tMB\tfailed\tbest index\t/s\tp99 ms\tratio")
	var failure error
	var notes []string
	var printed []cell
	for _, r := range all {
		failure = cmp.Or(failure, r.firstFailure)
		if r.clientLoad > 0.75 {
			notes = append(notes, fmt.Sprintf("%s, %s, %d clients: the clients used %.0f%% of their cores, and may have been the limit", r.workload, r.system, r.clients, 100*r.clientLoad))
		}
		if slices.Contains(printed, r.cell) {
			continue
		}
		printed = append(printed, r.cell)
		ours, failures := all.of(r.cell, leveeName), 0
		for _, round := range ours {
			failures, notes = failures+round.failures, append(notes, round.notes...)
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%.0f\t%.0f\t%d", r.workload, r.clients, ours.spread("%.0f", perSecond), ours.spread("%.1f", p99),
			ours.median(func(r result) float64 { return ms(r.cpu) * 1000 }), slices.Max(ours.sorted(func(r result) float64 { return float64(r.memory >> 20) })), failures)
		if best := all.bestIndex(r.cell); best != nil {
			fmt.Fprintf(w, "\t%s\t%s\t%s", best[0].system, best.spread("%.0f", perSecond), best.spread("%.1f", p99))
			if r.clients > 0 { // at a fixed rate both answer as many
				fmt.Fprintf(w, "\t%.2f", ours.median(perSecond)/best.median(perSecond))
			}
		}
		fmt.Fprintln(w)
	}
	for _, note := range notes {
		fmt.Fprintln(w, note)
	}
	return errors.Join(w.Flush(), failure)
}

func (all report) of(c cell, system string) report {
	return slices.DeleteFunc(slices.Clone(all), func(r result) bool { return r.cell != c || r.system != system })
}

// bestIndex returns the rounds of the index that answered most, or at a fixed rate soonest.
func (all report) bestIndex(c cell) (best report) {
	merit := func(rounds report) float64 {
		if c.clients == 0 {
			return -rounds.median(p99)
		}
		return rounds.median(perSecond)
	}
	for _, index := range indexes {
		if rounds := all.of(c, index.name); len(rounds) > 0 && (best == nil || merit(rounds) > merit(best)) {
			best = rounds
		}
	}
	return best
}

func (all report) median(figure func(result) float64) float64 {
	return check.Quantile(all.sorted(figure), 0.5)
}

// spread gives a figure's median, and its range if there was more than one round.
func (all report) spread(format string, figure func(result) float64) string {
	if len(all) == 1 {
		return fmt.Sprintf(format, all.median(figure))
	}
	sorted := all.sorted(figure)
	return fmt.Sprintf(format+" ("+format+"-"+format+")", all.median(figure), sorted[0], sorted[len(sorted)-1])
}

func (all report) sorted(figure func(result) float64) (figures []float64) {
	for _, r := range all {
		figures = append(figures, figure(r))
	}
	slices.Sort(figures)
	return figures
}
