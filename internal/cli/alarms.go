package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func alarmsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "alarms",
		Short:   "List alarms; acknowledge or clear one",
		Example: "  levee alarms\n  levee alarms --open\n  levee alarms --last 12h --subregions 'Pump house' --history\n  levee alarms ack ID --comment 'patrol sent'",
		Args:    cobra.NoArgs,
	}
	find, asJSON := clusterFlags(cmd), addJSONFlag(cmd)
	open := cmd.Flags().Bool("open", false, "leave out closed alarms")
	history := cmd.Flags().Bool("history", false, "show how each danger alarm has gone")
	scope := addScopeFlags(cmd, "all", "only alarms that have covered one of these")
	page := pageFlags(cmd, "closed alarms, the unacknowledged first")
	cmd.MarkFlagsMutuallyExclusive("open", "limit")
	cmd.MarkFlagsMutuallyExclusive("open", "before")
	cmd.RunE = withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
		window, subregions, err := scope.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		q := api.AlarmQuery{Subregions: subregions, Window: window, Page: page(window, *asJSON)}
		if *open {
			q.Page = new(api.Page)
		}
		list, err := c.FindAlarms(cmd.Context(), q)
		if err != nil {
			return err
		}
		if *open {
			list.More = nil
		}
		if *asJSON {
			return errors.Join(printJSON(cmd, list), partial(list.Coverage))
		}
		printAlarms(cmd.OutOrStdout(), list.Alarms, *history)
		printMore(cmd.OutOrStdout(), list.More)
		return partial(list.Coverage)
	})
	cmd.AddCommand(
		alarmActionCommand(find, asJSON, api.VerbAck, "Record that an operator has seen an alarm", "patrol sent"),
		alarmActionCommand(find, asJSON, api.VerbClear, "Close an alarm, and lift the flag from a proven cheat", "node replaced"),
		webhookSecretCommand(find, asJSON))
	return cmd
}

func alarmActionCommand(find func() (client.Config, error), asJSON *bool, what, short, comment string) *cobra.Command {
	cmd := &cobra.Command{
		Use: what + " ID", Short: short, Args: cobra.ExactArgs(1),
		Example: fmt.Sprintf("  levee alarms %s ID --comment '%s'", what, comment),
	}
	note := noteFlags(cmd)
	requestIDFlag(cmd, note)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, args []string, c *client.Client) error {
		done, err := c.AnswerAlarm(cmd.Context(), args[0], what, *note)
		if err != nil {
			return err
		}
		// The action covers what was shown, so show it.
		log := api.Actions{Actions: []api.Action{done.Action}}
		if *asJSON {
			warnUnconfirmed(cmd, done.Action)
			return printJSON(cmd, struct {
				api.Actions
				Alarm *api.Alarm `json:"alarm,omitempty"`
			}{log, done.Alarm})
		}
		if done.Alarm != nil {
			printAlarm(cmd.OutOrStdout(), done.Alarm)
		}
		return printDone(cmd, false, done.Action)
	})
	return cmd
}

func webhookSecretCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use: "webhook-secret", Short: "Print the key with which a webhook's receiver checks signatures", Args: cobra.NoArgs,
		Example: "  levee alarms webhook-secret",
		RunE: withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
			key, err := c.WebhookSecret(cmd.Context())
			if err != nil {
				return err
			}
			if *asJSON {
				return printJSON(cmd, key)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), key.Secret)
			return err
		}),
	}
}

func printAlarms(out io.Writer, alarms []api.Alarm, history bool) {
	fmt.Fprintln(out, count(len(alarms), "alarm"))
	for i := range alarms {
		fmt.Fprintln(out)
		printAlarm(out, &alarms[i])
		if history {
			printStages(out, alarms[i].History)
		}
	}
}

func printStages(out io.Writer, stages []api.Stage) {
	for _, s := range stages {
		if s.Level == "" {
			fmt.Fprintf(out, "  %v  over\n", s.At)
		} else {
			fmt.Fprintf(out, "  %v  %-7s  peak %5.1f  in %s\n", s.At, plain(string(s.Level)), s.Peak, plain(s.Subregions))
		}
	}
}

func printAlarm(out io.Writer, a *api.Alarm) {
	state := "OPEN"
	if a.Closed != nil {
		state = "closed " + a.Closed.String()
	}
	fmt.Fprintf(out, "%s  %s in %s, opened %v, %s\n  %s\n", a.ID, a.Title(), plain(a.Place()), a.Opened, state, plain(a.Reason))
	if p := a.Peak; p != nil {
		fmt.Fprintf(out, "  peak: %v, from sensor %d at %v\n", p, p.Sensor, p.Time)
	}
	if len(a.Rules) > 0 {
		fmt.Fprintln(out, "  rules:", plain(strings.Join(a.Rules, ", ")))
	}
	if recovered := slices.DeleteFunc(slices.Clone(a.Affected), func(s int) bool { return slices.Contains(a.Subregions, s) }); len(recovered) > 0 {
		fmt.Fprintln(out, "  recovered:", api.Subregions(recovered))
	}
	if len(a.Suspects) > 0 {
		fmt.Fprintln(out, "  suspects:", strings.Join(a.Suspects, ", "))
	}
	if len(a.Proven) > 0 {
		fmt.Fprintln(out, "  proven:", strings.Join(a.Proven, ", "))
	}
	for _, ack := range a.Acknowledgements {
		fmt.Fprintf(out, "  acknowledged by %s at %v: %s\n", plain(ack.By), ack.At, plain(ack.Comment))
	}
	if a.Acknowledged == nil && len(a.Acknowledgements) > 0 {
		fmt.Fprintf(out, "  NOT ACKNOWLEDGED since it asked again at %v\n", a.Raised)
	}
}
