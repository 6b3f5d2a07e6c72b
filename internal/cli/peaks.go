package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

type peaksFlags struct {
	window     windowFlags
	subregions placesValue
	narrow     narrowFlags
	by, top    string
	json, csv  bool
	query      api.PeaksQuery
}

// stormWindow is how far back a question about a storm looks by default.
const stormWindow = "24h"

func peaksCommand() *cobra.Command {
	var f peaksFlags
	cmd := &cobra.Command{
		Use:   "peaks [KIND | 'KIND > LIMIT']",
		Short: "Show where a storm was worst: places by peak, time over the limit, or rise",
		Long: `Show where a window was worst. For each subregion this gives its highest reading, the
100 m that were over the limit for longest, and the 100 m that rose most. The limit is
the network's alarm limit unless one is given. Gaps that could hide a higher peak are listed.

The label is that of a query for all values in the window.
Exit status: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable, 1 error, 2 usage.`,
		Example: `  levee peaks --from '2027-01-05 18:00' --to '2027-01-08 18:00'
  levee peaks 'pressure > 100' --by over --last 30d --district North
  levee peaks moisture --by rise --last 7d --csv`,
		ValidArgsFunction: cobra.FixedCompletions([]string{"pressure", "moisture"}, cobra.ShellCompDirectiveNoFileComp),
		Args:              func(_ *cobra.Command, args []string) error { return f.parse(args) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.by, "by", "", "rank by `peak` (the default), over (the time over the limit) or rise")
	flags.StringVar(&f.top, "top", "", "only the `N` worst, or all (default: 10 in text, otherwise all)")
	f.window.add(cmd, stormWindow)
	f.subregions.add(cmd, "where")
	f.narrow.add(cmd)
	flags.BoolVar(&f.json, "json", false, "print JSON")
	flags.BoolVar(&f.csv, "csv", false, "print CSV")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	completeFlag(cmd, "by", string(api.ByPeak), string(api.ByTimeOver), string(api.ByRise))
	cmd.RunE = withClient(clusterFlags(cmd), f.run)
	return cmd
}

func (f *peaksFlags) parse(args []string) error {
	q, err := api.ParseCondition(cmp.Or(strings.Join(args, " "), "pressure"))
	if err != nil {
		return err
	}
	if q.Below != nil || q.Min != nil || q.Max != nil {
		return fmt.Errorf("peaks take only a limit to be over, such as '%s > 80'", q.Kind)
	}
	if f.top == "all" {
		f.top = ""
	} else if !f.json && !f.csv {
		f.top = cmp.Or(f.top, "10")
	}
	given, err := f.narrow.with(map[string]string{"by": f.by, "top": f.top})
	if err != nil {
		return err
	}
	f.window.lastByDefault(stormWindow)
	f.query, err = api.ParsePeaksQuery(setGiven(f.window.narrow(q), given))
	return err
}

func (f *peaksFlags) run(cmd *cobra.Command, _ []string, c *client.Client) (err error) {
	if f.query.Subregions, err = f.subregions.resolve(cmd.Context(), c); err != nil {
		return err
	}
	if f.csv {
		reply, err := c.ExportPeaks(cmd.Context(), f.query, "csv")
		return printLabelled(cmd, reply, err)
	}
	peaks, err := c.Peaks(cmd.Context(), f.query)
	switch {
	case err != nil:
		return err
	case f.json:
		err = printJSON(cmd, peaks)
	default:
		err = printPeaks(cmd.OutOrStdout(), peaks)
	}
	return cmp.Or(err, labelStatus(peaks.Label))
}

// printLabelled prints a reply as the server wrote it, unless asking has failed. It returns the status of its label.
func printLabelled(cmd *cobra.Command, reply *client.Reply, err error) error {
	if err != nil {
		return err
	}
	_, err = cmd.OutOrStdout().Write(reply.Body)
	return cmp.Or(err, labelStatus(api.Label(reply.Header.Get(api.LabelHeader))))
}

// printReview prints the head of a reply about a past window.
func printReview(w io.Writer, r *api.Review) {
	meaning := meanings[r.Label]
	if r.Label == api.GapsExplained {
		meaning = "some readings are missing; a query lists each"
	}
	printLabelAs(w, r.Answer(), meaning)
	printDoubtfulParts(w, r.Subregions)
	if excused := excusedIn(r.Subregions); excused != "" {
		fmt.Fprintf(w, "retired    %s\n", excused)
	}
}

var rankings = map[api.Ranking]string{api.ByPeak: "peak", api.ByTimeOver: "time over the limit", api.ByRise: "rise"}

func printPeaks(out io.Writer, p *api.Peaks) error {
	w := bufio.NewWriter(out) // it keeps the first error for Flush
	printReview(w, &p.Review)
	if len(p.Hiding) > 0 {
		fmt.Fprintf(w, "unlisted   gaps in %s could hide a higher peak than some of these\n", p.Hiding.Named(nil))
	}
	over := "TIME OVER"
	if p.Query.Above != nil {
		over += fmt.Sprint(" ", *p.Query.Above)
	}
	t := nextSection(w, newTable(w), fmt.Sprintf("%s subregions by %s, in %s", someOf(len(p.Places), len(p.Subregions)), rankings[p.By], plain(p.Query.Unit)),
		"SUBREGION", "PEAK", "KM", "TIME", over, "RISE", "COULD BE HIGHER", "LABEL")
	var gaps []api.Gap
	for _, place := range p.Places {
		peak, km, at := "-", "-", "-"
		if r := place.Peak; r != nil {
			peak, km, at = figure(&r.Value, 1, ""), kmText(&r.KM), r.Time.UTC().Format(time.DateTime)
		}
		t.row(subregionsCell([]int{place.Subregion}, place.Stretches, place.Protects),
			peak, km, at, timeOverText(place.Over), riseText(place.Rise), hiddenText(&place), place.Label)
		if place.Hidden != nil && len(place.Hidden.Gaps) > 0 {
			gaps = append(gaps, place.Hidden.Gaps[0])
		}
	}
	if gaps != nil {
		t = addGapsUnder(w, t, "The worst gap of each, which could hide a higher peak", p.Query.Kind, gaps)
	}
	_ = t.flush()
	return w.Flush()
}

// subregionsCell is as in "12 (Pump house), protects Eastwick".
func subregionsCell(subregions api.Subregions, stretches, protects []string) string {
	_, numbers, _ := strings.Cut(subregions.Named(stretches), " ")
	return numbers + api.Whereabouts{Protects: protects}.Words()
}

func timeOverText(o *api.TimeOver) string {
	if o == nil {
		return "-"
	}
	return fmt.Sprintf("%v at km %v", api.Duration(time.Duration(o.Seconds)*time.Second), &o.KM)
}

func riseText(r *api.Rise) string {
	if r == nil {
		return "-"
	}
	return fmt.Sprintf("%+.1f in %v at km %v", r.Amount, api.Duration(r.To.UTC().Sub(r.From.UTC()).Round(time.Minute)), &r.KM)
}

func hiddenText(p *api.PeakPlace) string {
	h := p.Hidden
	if h == nil {
		return "no"
	}
	var words []string
	if h.Above != nil {
		words = append(words, fmt.Sprint("was above ", *h.Above))
	}
	switch {
	case h.AtMost != nil:
		words = append(words, fmt.Sprint("up to ", *h.AtMost))
	case p.Silent > 0:
		words = append(words, "yes: "+count(p.Silent, "silent slot"))
	case h.Above == nil:
		words = append(words, "yes")
	}
	return strings.Join(words, ", ")
}
