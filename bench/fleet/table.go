package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/lab/usage"
)

// columns are in cores, unless they say otherwise.
var columns = []struct {
	name string
	of   func(usage.Rates) float64
}{
	{"has", func(r usage.Rates) float64 { return float64(r.Machine.Cores) }},
	{"Levee computing", ofRoles(func(r usage.Role) float64 { return r.Computing })},
	{"in the kernel", ofRoles(func(r usage.Role) float64 { return r.Kernel })},
	{"waiting for a core", ofRoles(func(r usage.Role) float64 { return r.Queued })},
	{"all else", func(r usage.Rates) float64 {
		return r.Machine.Computing + r.Machine.Kernel - ofRoles(func(r usage.Role) float64 { return r.Cores })(r)
	}},
	{"disk", func(r usage.Rates) float64 { return r.Machine.Disk }},
	{"withheld", func(r usage.Rates) float64 { return r.Machine.Withheld }},
	{"idle", func(r usage.Rates) float64 { return r.Machine.Idle }},
	{"sent MB/s", func(r usage.Rates) float64 { return r.Machine.SentMB }},
	{"GB", ofRoles(func(r usage.Role) float64 { return r.Megabytes / 1000 })},
	{"lock held", func(r usage.Rates) float64 {
		if held := r.BusiestControl.LockHeld; held != nil {
			return *held
		}
		return 0
	}},
}

func ofRoles(figure func(usage.Role) float64) func(usage.Rates) float64 {
	return func(r usage.Rates) (sum float64) {
		for _, role := range r.Roles {
			sum += figure(role)
		}
		return sum
	}
}

// table prints the median and the highest of each column, for the machines of each sort.
func table(to io.Writer, from, until time.Time, paths []string) error {
	sorts := map[string][]usage.Rates{}
	for _, path := range paths {
		samples, err := readSamples(path, from, until)
		if err != nil {
			return err
		}
		if len(samples) < 2 {
			return fmt.Errorf("%s has %d samples from %v to %v, and it takes two", path, len(samples), from.UTC(), until.UTC())
		}
		rates := usage.Over(samples)
		sort := strings.Join(slices.Sorted(maps.Keys(rates.Roles)), "+")
		sorts[sort] = append(sorts[sort], rates)
	}
	out := tabwriter.NewWriter(to, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(out, "median; highest\t")
	for _, c := range columns {
		fmt.Fprint(out, c.name, "\t")
	}
	for _, sort := range slices.Sorted(maps.Keys(sorts)) {
		fmt.Fprintf(out, "\n%d %s\t", len(sorts[sort]), sort)
		for _, c := range columns {
			var values []float64
			for _, rates := range sorts[sort] {
				values = append(values, c.of(rates))
			}
			slices.Sort(values)
			fmt.Fprintf(out, "%.2f; %.2f\t", check.Quantile(values, 0.5), check.Quantile(values, 1))
		}
	}
	fmt.Fprintln(out)
	return out.Flush()
}

// readSamples leaves out a last line that is still being written.
func readSamples(path string, from, until time.Time) (samples []usage.Sample, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var s usage.Sample
		if err := json.Unmarshal(line, &s); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if !s.At.Before(from) && !s.At.After(until) {
			samples = append(samples, s)
		}
	}
	return samples, nil
}
