package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/levee/internal/judge/check"
)

// comparedColumn is one figure of a comparison. That is NaN where there is none, and infinite for "never".
type comparedColumn struct {
	heading, unit string
	decimals      int
	of            func(*comparedFigures) float64
}

var comparedColumns = []comparedColumn{
	{"BATTERY", " days", 0, func(f *comparedFigures) float64 { return f.BatteryDays }},
	{"RADIO", " kB", 2, func(f *comparedFigures) float64 { return f.RadioBytes / 1000 }},
	{"BUSIEST", " kB", 1, func(f *comparedFigures) float64 { return f.BusiestBytes / 1000 }},
	{"SURFACE P50", " s", 2, func(f *comparedFigures) float64 { return secondsAt(f.Surface, 0.5) }},
	{"P99", " s", 2, func(f *comparedFigures) float64 { return secondsAt(f.Surface, 0.99) }},
	{"ATTACKED", " s", 1, func(f *comparedFigures) float64 { return secondsAt(f.SurfaceAttacked, 0.99) }},
	{"COMPLETE", "%", 1, func(f *comparedFigures) float64 { return percentOrNaN(f.labels) }},
	{"DETECTED", "%", 0, func(f *comparedFigures) float64 { return percentOrNaN(f.Detected) }},
	{"AFTER", " s", 0, func(f *comparedFigures) float64 { return secondsAt(f.Detection, 0.5) }},
	{"FALSE ALARMS", "", 0, func(f *comparedFigures) float64 { return float64(f.FalseAlarms) }},
}

func percentOrNaN(r check.Ratio) float64 { return 100 * float64(r.Count) / float64(r.Of) }

func secondsAt(s *check.Spread, quantile float64) float64 {
	switch took := s.Quantile(quantile); {
	case s.Count() == 0:
		return math.NaN()
	case took == check.Infinite:
		return math.Inf(1)
	default:
		return took.Seconds()
	}
}

// span writes the lowest and highest of some figures, or the one figure if they look alike.
func (c comparedColumn) span(all ...*comparedFigures) string {
	var values []float64
	for _, f := range all {
		if x := c.of(f); !math.IsNaN(x) {
			values = append(values, x)
		}
	}
	if values == nil {
		return "-"
	}
	low, high := strconv.FormatFloat(slices.Min(values), 'f', c.decimals, 64), strconv.FormatFloat(slices.Max(values), 'f', c.decimals, 64)
	switch {
	case math.IsInf(slices.Min(values), 1):
		return "never"
	case math.IsInf(slices.Max(values), 1):
		return low + c.unit + "-never"
	case low == high:
		return low + c.unit
	}
	return low + "-" + high + c.unit
}

// printComparisonTable gives each combination a line, and another with the range of its seeds if it has several.
func printComparisonTable(out io.Writer, first []string, lines []compared, seeds int) error {
	var keys []string
	var header []any
	for _, pair := range first {
		key, _, _ := strings.Cut(pair, "=")
		keys, header = append(keys, key), append(header, strings.ToUpper(key))
	}
	for _, c := range comparedColumns {
		header = append(header, c.heading)
	}
	t := newTable(out, append(header, "BROKEN", "GB A MONTH, EACH NODE")...)
	var unfinished []string
	for _, line := range lines {
		var cells, ranges []any
		var settings []string
		for _, key := range keys {
			cells, ranges, settings = append(cells, line.Settings[key]), append(ranges, ""), append(settings, key+"="+line.Settings[key])
		}
		if lack := line.lack(seeds); lack != "" {
			unfinished = append(unfinished, plain(strings.Join(settings, " "))+": "+lack+"\n")
		}
		if line.counted == nil {
			continue
		}
		var each []*comparedFigures
		for _, run := range line.counted {
			each = append(each, run.Compared)
		}
		for _, c := range comparedColumns {
			cells, ranges = append(cells, c.span(line.comparedFigures)), append(ranges, c.span(each...))
		}
		t.row(append(cells, line.BrokenPromises, line.bills())...)
		if ranges[0] = "  " + count(len(each), "seed"); len(each) > 1 {
			t.row(ranges...)
		}
	}
	if err := t.flush(); err != nil || unfinished == nil {
		return err
	}
	_, err := fmt.Fprint(out, "\nInterrupted:\n", strings.Join(unfinished, ""))
	return err
}

// lack says how a line falls short of so many whole runs, or is empty.
func (c *compared) lack(seeds int) string {
	switch {
	case c.counted == nil:
		return "not begun"
	case len(c.counted) < seeds || c.counted[0].Interrupted:
		return fmt.Sprint(len(c.counted), " of ", count(seeds, "seed"), cutShort(c.counted[0].Result))
	}
	return ""
}

func (f *comparedFigures) bills() string {
	var bills []string
	for _, kind := range slices.Sorted(maps.Keys(f.Links)) {
		bills = append(bills, fmt.Sprintf("%.2f on %s", f.Links[kind].GBAMonth, kind))
	}
	return cmp.Or(strings.Join(bills, "; "), "no backhaul")
}
