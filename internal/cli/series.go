package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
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
	step, zone string
	format     string
	json, csv  bool
	query      api.SeriesQuery
}

func seriesCommand() *cobra.Command {
	var f seriesFlags
	cmd := &cobra.Command{
		Use:   "series [KIND | 'KIND > LIMIT']",
		Short: "Show the trend: each subregion's lowest, mean and highest, step by step",
		Long: `Show the trend of pressure or moisture: for each subregion and step, the count,
lowest, mean and highest, the rate of rise, the readings over the limit, and that
step's label. The limit is the network's alarm limit unless one is given. A rate
that chance could explain is "steady", or "unclear" if a fast one could hide in it.

Steps count from the network's start. With --zone they follow its clocks and calendar,
and --from and --to are read in it.

Exit status, by the worst label: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable; 1 error, 2 usage.`,
		Example: `  levee series --subregions 'Pump house' --last 30m --step 1m
  levee series 'pressure > 100' --km 20.1-20.4 --last 6h
  levee series moisture --subregions 40-41 --last 30d --step 1d --zone Europe/Amsterdam --csv
  levee series --from 2027-01-01 --step 1mo --format arrow > months.arrow`,
		ValidArgsFunction: cobra.FixedCompletions([]string{"pressure", "moisture"}, cobra.ShellCompDirectiveNoFileComp),
		Args:              func(_ *cobra.Command, args []string) error { return f.parse(args) },
	}
	f.window.add(cmd, "10m")
	f.subregions.add(cmd, "where")
	cmd.Flags().StringVar(&f.step, "step", "", "the `duration` of a step, or 1w, 1mo or 1y (default: a round one, 1m or more, that gives at most 360)")
	cmd.Flags().StringVar(&f.zone, "zone", "", "end the steps at the hours and midnights of this time `zone`, such as Europe/Amsterdam or UTC")
	f.narrow.add(cmd)
	cmd.Flags().StringVar(&f.format, "format", "text", "text, json, csv or arrow")
	cmd.Flags().BoolVar(&f.json, "json", false, "the same as --format json")
	cmd.Flags().BoolVar(&f.csv, "csv", false, "the same as --format csv")
	cmd.MarkFlagsMutuallyExclusive("format", "json", "csv")
	completeFlag(cmd, "format", seriesFormats...)
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) (err error) {
		f.query.Subregions, err = f.subregions.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		if f.format == "csv" || f.format == "arrow" {
			reply, err := c.ExportSeries(cmd.Context(), f.query, f.format)
			return printLabelled(cmd, reply, err)
		}
		series, err := c.Series(cmd.Context(), f.query)
		switch {
		case err != nil:
			return err
		case f.format == "json":
			err = printJSON(cmd, series)
		default:
			err = printSeries(cmd.OutOrStdout(), series)
		}
		return cmp.Or(err, labelStatus(series.Label))
	})
	return cmd
}

var seriesFormats = []string{"text", "json", "csv", "arrow"}

func (f *seriesFlags) parse(args []string) error {
	if f.json {
		f.format = "json"
	} else if f.csv {
		f.format = "csv"
	}
	if !slices.Contains(seriesFormats, cmp.Or(f.format, "text")) {
		return fmt.Errorf("--format %s: use text, json, csv or arrow", f.format)
	}
	if zone, err := api.ParseZone(f.zone); err == nil { // the query's parser refuses a bad one
		f.window.from.in(zone)
		f.window.to.in(zone)
	}
	q, err := api.ParseCondition(cmp.Or(strings.Join(args, " "), "pressure"))
	if err != nil {
		return err
	}
	params, err := f.narrow.with(map[string]string{"step": f.step, "zone": f.zone})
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

// riseCell gives a figure only for a rate that chance could not explain.
func riseCell(r *api.Rate) string {
	if r == nil {
		return "-"
	}
	text, decimals := string(r.Direction), api.RateDecimals(r.Margin)
	if r.Clear() {
		text = fmt.Sprintf("%+.*f ±%.*f", decimals, r.PerMinute, decimals, r.Margin)
	}
	return fmt.Sprintf("%s (%v)", text, api.Duration(r.To.UTC().Sub(r.From.UTC()).Round(10*time.Second)))
}

func placeOfWorst(s *api.Series, worst *api.Trend) string {
	if len(s.Subregions) == 1 {
		return "At the end, the mean"
	}
	if s.Unrated() != nil {
		return fmt.Sprintf("At the end, the worst known trend was in subregion %d. Its mean", worst.Subregion)
	}
	return fmt.Sprintf("At the end, the worst trend was in subregion %d. Its mean", worst.Subregion)
}

func printSeries(out io.Writer, s *api.Series) error {
	length, timeText := api.Duration(s.StepSeconds*float64(time.Second)).String(), api.Time.String
	if zone, err := api.ParseZone(s.Zone); err == nil {
		length = cmp.Or(s.Step, length) + " in " + s.Zone
		timeText = func(t api.Time) string { return t.UTC().In(zone).Format(time.RFC3339) }
	}
	fmt.Fprintf(out, "%s: %s in %s, in steps of %s up to %s\n", strings.ToUpper(string(s.Label)), s.Query.Kind, s.Query.Unit, plain(length), timeText(s.To))
	if s.Zone == "" && s.StepSeconds >= day.Seconds() {
		fmt.Fprintln(out, "Note that these steps count from the network's start. --zone ends them at midnight.")
	}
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
	if worst := s.Worst(); worst != nil {
		fmt.Fprintf(out, "%s was %s.\n", placeOfWorst(s, worst), worst.Rate.Text(s.Query.Unit))
	}
	if unrated := s.Unrated(); unrated != nil {
		fmt.Fprintf(out, "The trend at the end is unknown in %s: too few readings have arrived to rule out a rise.\n", unrated.Named(nil))
	}
	fmt.Fprintf(out, "OVER is readings %s. RISE is the mean's gain in a minute, and the time that it was measured over.\n\n", s.Query.Limits())
	t := newTable(out, "SUBREGION", "UP TO", "COUNT", "LOWEST", "MEAN", "HIGHEST", "RISE", "OVER", "MISSING", "LABEL")
	for _, trend := range s.Subregions {
		for _, step := range trend.Steps {
			rise, over := riseCell(step.Rate), strconv.Itoa(step.Over)
			if step.OverByBand > 0 {
				over += fmt.Sprintf(" +%d by band", step.OverByBand)
			}
			t.row(trend.Subregion, timeText(step.To), step.Count, figure(step.Lowest, 1, "-"), figure(step.Mean, 1, "-"), figure(step.Highest, 1, "-"), rise, over, step.Missing, step.Label)
		}
	}
	return t.flush()
}
