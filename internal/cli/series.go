package cli

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

type seriesFlags struct {
	window     windowFlags
	subregions placesValue
	narrow     narrowFlags
	step       string
	csv        bool
	query      api.SeriesQuery
}

func seriesCommand() *cobra.Command {
	var f seriesFlags
	cmd := &cobra.Command{
		Use:   "series [KIND | 'KIND > LIMIT']",
		Short: "Show the trend: each subregion's lowest, mean and highest, step by step",
		Long: `Show the trend of pressure or moisture: for each subregion and step, the count,
lowest, mean and highest, the readings over the limit, and that step's label. The
limit is the network's alarm limit unless one is given.

Exit status, by the worst label: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable; 1 error, 2 usage.`,
		Example: `  levee series --subregions 'Pump house' --last 30m --step 1m
  levee series 'pressure > 100' --km 20.1-20.4 --last 6h
  levee series moisture --subregions 40-41 --last 30d --step 1d --csv`,
		ValidArgsFunction: cobra.FixedCompletions([]string{"pressure", "moisture"}, cobra.ShellCompDirectiveNoFileComp),
		Args:              func(_ *cobra.Command, args []string) error { return f.parse(args) },
	}
	f.window.add(cmd, "10m")
	f.subregions.add(cmd, "where")
	cmd.Flags().StringVar(&f.step, "step", "", "the `duration` of a step (default: a round one, 1m or more, that gives at most 360)")
	f.narrow.add(cmd)
	cmd.Flags().BoolVar(&f.csv, "csv", false, "print CSV")
	asJSON := addJSONFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) (err error) {
		f.query.Subregions, err = f.subregions.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		series, err := c.Series(cmd.Context(), f.query)
		switch {
		case err != nil:
			return err
		case *asJSON:
			err = printJSON(cmd, series)
		case f.csv:
			err = printSeriesCSV(cmd.OutOrStdout(), series)
		default:
			err = printSeries(cmd.OutOrStdout(), series)
		}
		return cmp.Or(err, labelStatus(series.Label))
	})
	return cmd
}

func (f *seriesFlags) parse(args []string) error {
	q, err := api.ParseCondition(cmp.Or(strings.Join(args, " "), "pressure"))
	if err != nil {
		return err
	}
	params, err := f.narrow.with(map[string]string{"step": f.step})
	if err != nil {
		return err
	}
	f.query, err = api.ParseSeriesQuery(setGiven(f.window.narrow(q), params))
	return err
}

// figure writes a value that a step may lack.
func figure(x *float64, decimals int, none string) string {
	if x == nil {
		return none
	}
	return strconv.FormatFloat(*x, 'f', decimals, 64)
}

func printSeries(out io.Writer, s *api.Series) error {
	fmt.Fprintf(out, "%s: %s in %s, in steps of %v up to %v\n", strings.ToUpper(string(s.Label)), s.Query.Kind, s.Query.Unit,
		api.Duration(s.StepSeconds*float64(time.Second)), s.To)
	if caveat := s.Caveat(); caveat != "" {
		fmt.Fprintf(out, "Note that %s.\n", caveat)
	}
	var parts []api.Part
	for _, trend := range s.Subregions {
		parts = append(parts, api.Part{Subregion: trend.Subregion, Retired: trend.Retired})
	}
	if excused := excusedIn(parts); excused != "" {
		fmt.Fprintf(out, "Note that %s, once retired.\n", excused)
	}
	fmt.Fprintf(out, "OVER is readings %s. RISE is the mean's gain in a minute since the step before.\n\n", s.Query.Limits())
	t := newTable(out, "SUBREGION", "UP TO", "COUNT", "LOWEST", "MEAN", "HIGHEST", "RISE", "OVER", "MISSING", "LABEL")
	for _, trend := range s.Subregions {
		for i, step := range trend.Steps {
			rise, over := "-", strconv.Itoa(step.Over)
			if before := trend.Steps[max(0, i-1)]; i > 0 && before.Count > 0 && step.Count > 0 {
				// From the middle of one step to the middle of the next.
				rise = fmt.Sprintf("%+.1f", (*step.Mean-*before.Mean)/(step.To.UTC().Sub(before.From.UTC())/2).Minutes())
			}
			if step.OverByBand > 0 {
				over += fmt.Sprintf(" +%d by band", step.OverByBand)
			}
			t.row(trend.Subregion, step.To, step.Count, figure(step.Lowest, 1, "-"), figure(step.Mean, 1, "-"), figure(step.Highest, 1, "-"), rise, over, step.Missing, step.Label)
		}
	}
	return t.flush()
}

func printSeriesCSV(out io.Writer, s *api.Series) error {
	records := [][]string{{"subregion", "from", "to", "kind", "unit", "count", "lowest", "mean", "highest", "over", "over_by_band", "missing", "label", "reason", "retired"}}
	for _, trend := range s.Subregions {
		for _, step := range trend.Steps {
			if step.From+1 < trend.Started && trend.Started <= step.To {
				step.From = trend.Started - 1 // a row has only its times to say what its label covers
			}
			records = append(records, []string{strconv.Itoa(trend.Subregion), step.From.String(), step.To.String(), s.Query.Kind, s.Query.Unit,
				strconv.Itoa(step.Count), figure(step.Lowest, -1, ""), figure(step.Mean, -1, ""), figure(step.Highest, -1, ""),
				strconv.Itoa(step.Over), strconv.Itoa(step.OverByBand), strconv.Itoa(step.Missing), string(step.Label), step.Reason, strconv.Itoa(trend.Retired)})
		}
	}
	return csv.NewWriter(out).WriteAll(records)
}
