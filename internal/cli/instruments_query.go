package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ledger/instrument"
)

const unwitnessed = "No witness stands behind these readings: they are what was posted."

func queryInstrumentsCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "query [NAME...]",
		Short: "Show instruments' readings, and each one that is missing",
		Long: `Show the readings of the named instruments, or else of all, and each one that is missing.

Exit status: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable, 1 error, 2 usage.`,
		Example: `  levee instruments query river --last 2d
  levee instruments query --quantity level --last 30d --step 1d
  levee instruments query river --from 2014-01-01 --csv > river.csv
  levee instruments query --district Harbour --follow`,
	}
	scope := addScopeFlags(cmd, "1d", "where")
	quantity := cmd.Flags().String("quantity", "", "only instruments that measure this, such as level")
	step := cmd.Flags().String("step", "", "sum the readings up in steps of this `length`, such as 15m, 1d, 1w or 1mo")
	zone := cmd.Flags().String("zone", "", "end the steps at the hours and midnights of this time `zone`, and read --from and --to in it (default UTC)")
	asCSV := cmd.Flags().Bool("csv", false, "print a row for each reading and each missing one, with its label")
	follow := cmd.Flags().Bool("follow", false, "go on to print what is new")
	for _, other := range []string{"step", "csv", "from", "to"} {
		cmd.MarkFlagsMutuallyExclusive("follow", other)
	}
	cmd.RunE = withClient(find, func(cmd *cobra.Command, names []string, c *client.Client) error {
		q, err := api.ParseInstrumentQuery(setGiven(url.Values{}, map[string]string{"names": strings.Join(names, ","), "quantity": *quantity, "step": *step, "zone": *zone}))
		if err != nil {
			return usageError(err)
		}
		if in, err := api.ParseZone(*zone); err == nil { // a bad one has just been refused
			scope.from.in(in)
			scope.to.in(in)
		}
		if q.Window, q.Subregions, err = scope.resolve(cmd.Context(), c); err != nil {
			return err
		}
		if q.Window == (api.Window{}) {
			q.Last = day
		}
		switch {
		case *asCSV && *asJSON:
			return usagef("give --csv or --json, but not both")
		case *follow:
			return followInstruments(cmd, c, q, *asJSON)
		case *asCSV:
			return printInstrumentsCSV(cmd, c, q)
		}
		a, err := c.InstrumentReadings(cmd.Context(), q)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd, a)
		} else {
			err = printInstrumentAnswer(cmd.OutOrStdout(), a)
		}
		return cmp.Or(err, labelStatus(a.Label))
	})
	return cmd
}

// printInstrumentsCSV prints any number of readings. What is too much for one answer it asks for in halves, and each row has its half's label.
func printInstrumentsCSV(cmd *cobra.Command, c *client.Client, q api.InstrumentQuery) error {
	header, label := q.CSVHeader(), api.Label("")
	err := eachInstrumentAnswer(cmd.Context(), c, q, func(a *api.InstrumentAnswer) error {
		_, err := cmd.OutOrStdout().Write(a.AppendCSV([]byte(header), q.Step != ""))
		header = ""
		for _, p := range a.Instruments {
			label = cmp.Or(label, p.Label).Worse(p.Label)
		}
		return err
	})
	return cmp.Or(err, labelStatus(cmp.Or(label, api.Unavailable)))
}

func eachInstrumentAnswer(ctx context.Context, c *client.Client, q api.InstrumentQuery, take func(*api.InstrumentAnswer) error) error {
	a, err := c.InstrumentReadings(ctx, q)
	if err == nil {
		return take(a)
	}
	now := api.TimeOf(time.Now())
	q.Window = q.At(now)
	middle := (q.From + min(cmp.Or(q.To, now), now)) / 2
	if p := refusal(err); p == nil || p.Type != api.TooManyProblem || middle <= q.From || q.Step != "" { // a cut would split a step
		return err
	}
	early, late := q, q
	early.To, late.From = middle, middle
	for _, half := range []api.InstrumentQuery{early, late} {
		err := eachInstrumentAnswer(ctx, c, half, func(a *api.InstrumentAnswer) error {
			// The other half speaks for an instrument that is not in service in this one.
			a.Instruments = slices.DeleteFunc(a.Instruments, func(p api.InstrumentPart) bool { return !instrument.Overlaps(&p.Instrument, a.From, a.To) })
			return take(a)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func printInstrumentAnswer(out io.Writer, a *api.InstrumentAnswer) error {
	fmt.Fprintf(out, "label       %s\nwindow      %v to %v\n%s\n", a.Label, a.From, a.To, unwitnessed)
	if len(a.Instruments) == 0 {
		fmt.Fprintln(out, "No such instrument is in service in this window.")
	}
	for i := range a.Instruments {
		p := &a.Instruments[i]
		fmt.Fprintf(out, "\n%s, %s in %s at km %v: %s\n", p.Name, plain(p.Quantity), plain(p.Unit), *p.KM, describePart(p, a.To))
		t := newTable(out, "TIME", "VALUE")
		if p.Steps != nil {
			t = newTable(out, "FROM", "TO", "LABEL", "READINGS", "MISSING", "MIN", "MEAN", "MAX")
		}
		for _, step := range p.Steps {
			if step.Count == 0 {
				t.row(step.From, step.To, step.Label, 0, step.Missing, "-", "-", "-")
			} else {
				t.row(step.From, step.To, step.Label, step.Count, step.Missing, *step.Min, fmt.Sprintf("%.6g", *step.Mean), *step.Max)
			}
		}
		gaps := p.Gaps
		for _, r := range p.Readings {
			for ; len(gaps) > 0 && gaps[0].From < r.Time; gaps = gaps[1:] {
				t.row(gaps[0].From, describeInstrumentGap(gaps[0]))
			}
			t.row(r.Time, r.Value)
		}
		for _, gap := range gaps {
			t.row(gap.From, describeInstrumentGap(gap))
		}
		if err := t.flush(); err != nil {
			return err
		}
	}
	return nil
}

func describePart(p *api.InstrumentPart, to api.Time) string {
	if p.Label == api.Complete {
		return fmt.Sprintf("complete up to %v", min(p.Watermark, to))
	}
	return fmt.Sprintf("%s: %s", p.Label, plain(p.Reason))
}

func describeInstrumentGap(gap api.InstrumentGap) string {
	if gap.Missing == 1 {
		return fmt.Sprintf("missing (%s)", gap.Cause)
	}
	return fmt.Sprintf("%d missing, up to %v (%s)", gap.Missing, gap.To, gap.Cause)
}

// followInstruments asks as a stream does, so that it moves on from a control process that fails.
func followInstruments(cmd *cobra.Command, c *client.Client, q api.InstrumentQuery, asJSON bool) error {
	var news api.InstrumentNews
	out, said := cmd.OutOrStdout(), map[string]string{}
	cmd.PrintErrln(unwitnessed)
	for {
		a, err := persist(cmd, forever, func() (*api.InstrumentAnswer, error) { return c.InstrumentReadings(cmd.Context(), q) })
		if cmd.Context().Err() != nil {
			return nil //nolint:nilerr // that is how it ends
		} else if err != nil {
			return err
		}
		if a = news.Of(a); asJSON {
			err = json.NewEncoder(out).Encode(a)
		} else {
			err = printInstrumentNews(out, a, said)
		}
		if err != nil {
			return err
		}
		pause(cmd.Context(), api.InstrumentStreamPace)
	}
}

// printInstrumentNews gives an instrument's label if it differs from what has been said.
func printInstrumentNews(out io.Writer, a *api.InstrumentAnswer, said map[string]string) error {
	var text strings.Builder
	for i := range a.Instruments {
		p := &a.Instruments[i]
		for _, r := range p.Readings {
			fmt.Fprintf(&text, "%v  %s  %v %s\n", r.Time, p.Name, r.Value, plain(p.Unit))
		}
		if state := fmt.Sprint(p.Label, p.Missing); state != said[p.Name] {
			said[p.Name] = state
			fmt.Fprintf(&text, "%s is %s\n", p.Name, describePart(p, a.To))
		}
	}
	_, err := io.WriteString(out, text.String())
	return err
}
