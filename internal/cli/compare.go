package cli

import (
	"cmp"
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
	// The figures are of the runs that ended or, if none did, of those that were cut short. They are nil if none began.
	*comparedFigures
	BrokenPromises int           `json:"broken_promises"`
	Runs           []comparedRun `json:"runs"`
	// counted are the runs that the figures are of.
	counted []comparedRun
}

// comparedRun is all that sim --json gives of one seed, and its line of the comparison.
type comparedRun struct {
	Compared *comparedFigures `json:"compared"`
	*sim.Result
}

type comparedFigures struct {
	// BatteryDays is until the first sensor's runs out.
	BatteryDays float64 `json:"battery_days"`
	// RadioBytes is what an honest sensor sends and receives in a minute, on average, and BusiestBytes the most that one does.
	RadioBytes      float64       `json:"radio_bytes_a_minute"`
	BusiestBytes    float64       `json:"busiest_bytes_a_minute"`
	Surface         *check.Spread `json:"time_to_surface"`
	SurfaceAttacked *check.Spread `json:"time_to_surface_attacked"`
	Complete        float64       `json:"complete"`
	// Detected is the attacks, one for each subregion and kind, that led to an alarm or a suspect label. Detection is how long that took.
	Detected    check.Ratio         `json:"detected"`
	Detection   *check.Spread       `json:"time_to_detect"`
	FalseAlarms int                 `json:"false_alarms"`
	Links       map[string]sim.Bill `json:"links"`
	// labels counts the answers after the warm-up, and how many are complete.
	labels check.Ratio
}

func figuresOf(r *sim.Result) *comparedFigures {
	f := &comparedFigures{BatteryDays: r.FirstDeathDays, BusiestBytes: 60 * float64(r.Busiest.Bytes) / max(1, r.Seconds),
		Surface: &r.Surface.All, SurfaceAttacked: &r.Surface.Attacked, Detection: new(check.Spread), FalseAlarms: r.FalseAlarms, Links: map[string]sim.Bill{}}
	maps.Copy(f.Links, r.Bills)
	var bytes, seconds float64
	for _, hop := range r.ByHop {
		bytes, seconds = bytes+float64(hop.SentBytes+hop.ReceivedBytes), seconds+hop.SensorSeconds
	}
	f.labels.Count = r.Labels[api.Complete]
	for _, n := range r.Labels {
		f.labels.Of += n
	}
	f.RadioBytes, f.Complete = 60*bytes/max(1, seconds), float64(f.labels.Count)/float64(max(1, f.labels.Of))
	attack := func(began api.Time, noticed *api.Time) {
		if f.Detected.Of++; noticed == nil {
			f.Detection.Add(check.Infinite)
			return
		}
		f.Detected.Count++
		f.Detection.Add(noticed.UTC().Sub(began.UTC()))
	}
	for _, m := range r.Masking {
		attack(m.FirstDrop, m.Alarm)
	}
	for _, liar := range r.Liars {
		attack(liar.FirstLie, liar.Suspect)
	}
	return f
}

func lineOf(variant []string, results []*sim.Result) compared {
	line := compared{Settings: map[string]string{}, Runs: []comparedRun{}}
	for _, pair := range variant {
		key, value, _ := strings.Cut(pair, "=")
		line.Settings[key] = value
	}
	// Beside whole runs, one that was cut short would count as having missed its attacks.
	someEnded := slices.ContainsFunc(results, func(r *sim.Result) bool { return !r.Interrupted })
	var counted []*sim.Result
	for _, r := range results {
		run := comparedRun{figuresOf(r), r}
		line.Runs, line.BrokenPromises = append(line.Runs, run), line.BrokenPromises+r.BrokenPromises
		if !r.Interrupted || !someEnded {
			line.counted, counted = append(line.counted, run), append(counted, r)
		}
	}
	if counted != nil {
		line.comparedFigures = figuresOf(sim.Merged(counted))
	}
	return line
}

func printComparison(cmd *cobra.Command, variants [][]string, results [][]*sim.Result, seeds int, asJSON bool) (err error) {
	var lines []compared
	for i, variant := range variants {
		lines = append(lines, lineOf(variant, results[i]))
	}
	if asJSON {
		err = printJSON(cmd, lines)
	} else {
		err = printComparisonTable(cmd.OutOrStdout(), variants[0], lines, seeds)
	}
	return cmp.Or(err, failureIn(slices.Concat(results...)))
}
