package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func tryRulesCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "try FILE",
		Short: "Show the alarms that a file's rules would have raised in a past window",
		Long: `Show the danger alarms that the rules of a file would have raised, in place of those
that were in force. The file is as for apply, and nothing is changed.

The label is that of a query for the values that the rules count.
Exit status: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable, 1 error, 2 usage.`,
		Example: `  levee rules try rules.yaml --from '2027-01-05 18:00' --to '2027-01-08 18:00'
  levee rules try rules.yaml --last 30d --subregions 'Pump house' --full`,
		Args: cobra.ExactArgs(1),
	}
	scope := addScopeFlags(cmd, stormWindow, "where")
	full := cmd.Flags().Bool("full", false, "also list when each rule stood in each subregion")
	cmd.RunE = withClient(find, func(cmd *cobra.Command, args []string, c *client.Client) (err error) {
		var q api.TrialQuery
		scope.lastByDefault(stormWindow)
		if q.Window, q.Subregions, err = scope.resolve(cmd.Context(), c); err != nil {
			return err
		}
		if q.Rules, _, err = readRules(cmd.Context(), c, args[0]); err != nil {
			return err
		}
		tried, err := c.TryRules(cmd.Context(), q)
		switch {
		case err != nil:
			return err
		case *asJSON:
			err = printJSON(cmd, tried)
		default:
			err = printTrial(cmd.OutOrStdout(), tried, reallyRaised(cmd.Context(), c, tried, q.Subregions), *full)
		}
		return cmp.Or(err, labelStatus(tried.Label))
	})
	return cmd
}

// reallyRaised says what the rules of the time did in a trial's window.
func reallyRaised(ctx context.Context, c *client.Client, tried *api.Trial, subregions []int) string {
	list, err := c.AlarmsIn(ctx, api.Window{From: tried.From, To: tried.To}, subregions...)
	if err != nil {
		return "not known: " + err.Error()
	}
	var levels []api.Level
	for _, a := range list.Alarms {
		if a.Kind == api.Danger {
			levels = append(levels, a.Level)
		}
	}
	if len(list.Unreachable) > 0 {
		return "at least " + alarmsByLevel(levels)
	}
	return alarmsByLevel(levels)
}

func alarmsByLevel(levels []api.Level) string {
	all := len(levels)
	if all == 0 {
		return "no danger alarm"
	}
	actions := len(slices.DeleteFunc(levels, func(l api.Level) bool { return l != api.LevelAction }))
	return fmt.Sprintf("%s, %d of them for action", count(all, "danger alarm"), actions)
}

func printTrial(out io.Writer, tried *api.Trial, really string, full bool) error {
	w := bufio.NewWriter(out) // it keeps the first error for Flush
	printReview(w, &tried.Review)
	var levels []api.Level
	for _, a := range tried.Alarms {
		levels = append(levels, a.Level)
	}
	fmt.Fprintf(w, "tried      %s: %s\nin force   %s\n", count(len(tried.Rules), "rule"), alarmsByLevel(levels), plain(really))
	if len(tried.Unwatched) > 0 {
		fmt.Fprintf(w, "unwatched  no rule covers %s\n", tried.Unwatched.Named(nil))
	}
	t := newTable(w)
	if len(tried.Alarms) > 0 {
		t = nextSection(w, t, "They would have raised", "OPENED", "FOR", "LEVEL", "SUBREGIONS", "KM", "PEAK", "RULES", "LABEL")
	}
	for _, a := range tried.Alarms {
		t.row(a.Opened.UTC().Format(time.DateTime), lastedText(a.Opened, a.Closed, tried.To)+heldText(&a, tried.To), a.Level, subregionsCell(a.Subregions, a.Stretches, a.Protects),
			&a.KM, a.Peak, strings.Join(a.Rules, ", "), a.Label)
	}
	if full && len(tried.Alarms) > 0 {
		t = nextSection(w, t, "Each rule stood", "FROM", "FOR", "LEVEL", "SUBREGION", "KM", "PEAK", "RULE")
		for _, a := range tried.Alarms {
			for _, s := range a.Spells {
				t.row(s.From.UTC().Format(time.DateTime), lastedText(s.From, s.Until, tried.To), s.Level, s.Subregion, &s.KM, s.Peak, s.Rule)
			}
		}
	}
	_ = addTrialGaps(w, t, tried).flush()
	return w.Flush()
}

func lastedText(from api.Time, until *api.Time, end api.Time) string {
	text := api.Duration(cmp.Or(until, &end).UTC().Sub(from.UTC()).Round(time.Second)).String()
	if until == nil {
		return text + ", still open"
	}
	return text
}

// heldText says if an alarm would have stayed open long after its rules were last met, as dead sensors can make it.
func heldText(a *api.TriedAlarm, end api.Time) string {
	lastMet := slices.MaxFunc(a.Spells, func(a, b api.Spell) int { return cmp.Compare(a.LastMet, b.LastMet) }).LastMet
	if cmp.Or(a.Closed, &end).UTC().Sub(lastMet.UTC()) < time.Hour {
		return ""
	}
	return " (met for " + lastedText(a.Opened, &lastMet, end) + ")"
}

// addTrialGaps lists the first gap of each of a few subregions, and returns the last table.
func addTrialGaps(w *bufio.Writer, t *table, tried *api.Trial) *table {
	const mostShown = 10
	firsts := slices.CompactFunc(slices.Clone(tried.Gaps), func(a, b api.TrialGap) bool { return a.Subregion == b.Subregion })
	var where api.Subregions
	for _, g := range firsts {
		where = append(where, g.Subregion)
	}
	if where == nil {
		return t
	}
	t = nextSection(w, t, fmt.Sprintf("Gaps in %s could have met a rule too. The first of %s:", where.Named(nil), count(min(mostShown, len(where)), "subregion")), gapColumns...)
	for _, g := range firsts[:min(mostShown, len(firsts))] {
		addGap(t, g.Kind, g.Gap)
	}
	return t
}
