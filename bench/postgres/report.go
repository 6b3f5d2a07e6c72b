//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/levee/internal/judge/check"
)

// cell is what one line of the report is about.
type cell struct {
	workload, storage string
	clients           int
}

type result struct {
	cell
	system     string
	rows, gaps int
	// leads is how many storage nodes the replica led afterwards.
	leads     string
	perSecond float64
	// cpu is all that the system's processes used, for each query, and busiest one process's part.
	p50, p99, cpu, busiest time.Duration
	// probes is about how many there were for each query.
	probes float64
	// clientLoad is the share of their cores that the clients used, and networkLoad likewise for the rest of the network.
	clientLoad, networkLoad float64
	// memory is the most that any one of its processes had resident.
	memory int
	// failures counts errors, refusals and wrong answers.
	failures     int
	firstFailure error
	// notes say how a crowd fared meanwhile.
	notes []string
}

func (r result) String() string {
	text := fmt.Sprintf("%s, storage %s, %s: %.0f/s, %d clients, %d rows, %d gaps, p50 %.2f, p99 %.2f ms, CPU %d µs (%d in one process), %.2f probes, %d MB, clients %.0f%% busy, network %.0f%%",
		r.workload, r.storage, r.system, r.perSecond, r.clients, r.rows, r.gaps, ms(r.p50), ms(r.p99), r.cpu.Microseconds(), r.busiest.Microseconds(), r.probes, r.memory>>20, 100*r.clientLoad, 100*r.networkLoad)
	if r.failures > 0 {
		text += fmt.Sprintf("; %d FAILED, first: %v", r.failures, r.firstFailure)
	}
	return text
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

type report []result

func perSecond(r result) float64 { return r.perSecond }
func cpuMicros(r result) float64 { return 1000 * ms(r.cpu) }
func p99(r result) float64       { return ms(r.p99) }

// print gives the medians over the rounds, beside those of PostgreSQL's best index. It fails if any query did.
func (all report) print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	fmt.Fprintln(w, "workload\tstorage\tclients\tleads\tgaps\t/s\tp99 ms\tCPU µs\tprobes\tMB\tfailed\tbest index\t/s\tp99 ms\tCPU µs\tratio\troofline\tshare\tnet/http")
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
		var leads []string
		for _, round := range ours {
			failures, notes, leads = failures+round.failures, append(notes, round.notes...), append(leads, round.leads)
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%d\t%s\t%s\t%.0f\t%.2f\t%.0f\t%d", r.workload, r.storage, r.clients, strings.Join(slices.Compact(leads), ","), ours[0].gaps,
			ours.spread("%.0f", perSecond), ours.spread("%.1f", p99),
			ours.median(cpuMicros), ours.median(func(r result) float64 { return r.probes }),
			slices.Max(ours.sorted(func(r result) float64 { return float64(r.memory >> 20) })), failures)
		if best := all.ofPostgres(r.cell); len(best) > 0 {
			fmt.Fprintf(w, "\t%s\t%s\t%s\t%.0f", best[0].system, best.spread("%.0f", perSecond), best.spread("%.1f", p99), best.median(cpuMicros))
			if r.clients > 0 { // at a fixed rate both answer as many
				fmt.Fprintf(w, "\t%.2f", ours.median(perSecond)/best.median(perSecond))
			}
		} else {
			fmt.Fprint(w, "\t\t\t\t\t")
		}
		if roof := all.of(r.cell, rooflineName); len(roof) > 0 {
			fmt.Fprintf(w, "\t%s\t%.0f%%\t%.0f", roof.spread("%.0f", perSecond), 100*ours.median(perSecond)/roof.median(perSecond), all.of(r.cell, libraryName).median(perSecond))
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

func (all report) ofPostgres(c cell) (rounds report) {
	for _, index := range indexes {
		rounds = append(rounds, all.of(c, index.name)...)
	}
	return rounds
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
