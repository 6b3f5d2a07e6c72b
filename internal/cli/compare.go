package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/run/sim"
)

// maxCombinations bounds --compare.
const maxCombinations = 256

// combinations returns each choice of one value for every KEY=A,B,C, as KEY=VALUE pairs. Given none, it returns one empty choice.
func combinations(compare []string) ([][]string, error) {
	all, keys := [][]string{nil}, map[string]bool{}
	for _, flag := range compare {
		key, list, _ := strings.Cut(flag, "=")
		values := splitValues(list)
		switch {
		case slices.Contains(values, ""):
			return nil, usagef("--compare %s: use KEY=A,B,C, such as witnesses=4,8", flag)
		case keys[key]:
			return nil, usagef("--compare names %s twice: list its values once", key)
		case len(all)*len(values) > maxCombinations:
			return nil, usagef("--compare makes more than %d combinations", maxCombinations)
		}
		keys[key] = true
		var longer [][]string
		for _, earlier := range all {
			for _, value := range values {
				longer = append(longer, append(slices.Clone(earlier), key+"="+value))
			}
		}
		all = longer
	}
	return all, nil
}

// splitValues splits at the commas outside brackets, so that a value may be a YAML list or map.
func splitValues(list string) (values []string) {
	depth, from := 0, 0
	for i, r := range list {
		switch {
		case r == '[' || r == '{':
			depth++
		case r == ']' || r == '}':
			depth--
		case r == ',' && depth == 0:
			values, from = append(values, strings.TrimSpace(list[from:i])), i+1
		}
	}
	return append(values, strings.TrimSpace(list[from:]))
}

// compared is one line of the comparison, with all its seeds.
type compared struct {
	Settings map[string]string `json:"settings"`
	// BatteryDays is until the first sensor's runs out.
	BatteryDays    float64             `json:"battery_days"`
	Surface        *check.Spread       `json:"time_to_surface"`
	Complete       float64             `json:"complete"`
	Links          map[string]sim.Bill `json:"links"`
	BrokenPromises int                 `json:"broken_promises"`
}

func printComparison(cmd *cobra.Command, variants [][]string, results [][]*sim.Result, asJSON bool) (err error) {
	var lines []compared
	broken := 0
	for i, variant := range variants {
		r := sim.Merged(results[i])
		line := compared{Settings: map[string]string{}, BatteryDays: r.FirstDeathDays, Surface: &r.Surface.All, Links: map[string]sim.Bill{}, BrokenPromises: r.BrokenPromises}
		for _, pair := range variant {
			key, value, _ := strings.Cut(pair, "=")
			line.Settings[key] = value
		}
		answers := 0
		for _, n := range r.Labels {
			answers += n
		}
		line.Complete = float64(r.Labels[api.Complete]) / float64(max(1, answers))
		maps.Copy(line.Links, r.Bills)
		lines, broken = append(lines, line), broken+r.BrokenPromises
	}
	if asJSON {
		err = printJSON(cmd, lines)
	} else {
		err = printComparisonTable(cmd.OutOrStdout(), variants[0], lines)
	}
	if err == nil && broken > 0 {
		err = fmt.Errorf("%d broken promises", broken)
	}
	return err
}

func printComparisonTable(out io.Writer, first []string, lines []compared) error {
	var keys []string
	var header []any
	for _, pair := range first {
		key, _, _ := strings.Cut(pair, "=")
		keys, header = append(keys, key), append(header, strings.ToUpper(key))
	}
	t := newTable(out, append(header, "BATTERY", "SURFACE P50", "P99", "COMPLETE", "BROKEN", "GB A MONTH, EACH NODE")...)
	for _, line := range lines {
		var cells []any
		for _, key := range keys {
			cells = append(cells, line.Settings[key])
		}
		var bills []string
		for _, kind := range slices.Sorted(maps.Keys(line.Links)) {
			bills = append(bills, fmt.Sprintf("%.2f on %s", line.Links[kind].GBAMonth, kind))
		}
		surface := func(q float64) string {
			switch took := line.Surface.Quantile(q); {
			case line.Surface.Count() == 0:
				return "-"
			case took == check.Infinite:
				return "never"
			default:
				return fmt.Sprintf("%.2f s", took.Seconds())
			}
		}
		t.row(append(cells, fmt.Sprintf("%.0f days", line.BatteryDays), surface(0.5), surface(0.99), fmt.Sprintf("%.1f%%", 100*line.Complete),
			line.BrokenPromises, cmp.Or(strings.Join(bills, "; "), "no backhaul"))...)
	}
	return t.flush()
}
