package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/export"
)

func alarmsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "alarms",
		Short:   "List alarms, the gravest first; acknowledge or clear some",
		Example: "  levee alarms\n  levee alarms --open --full\n  levee alarms --district Harbour\n  levee alarms --last 12h --subregions 'Pump house' --history\n  levee alarms ack ID --comment 'patrol sent'",
		Args:    cobra.NoArgs,
	}
	find, asJSON := clusterFlags(cmd), addJSONFlag(cmd)
	open := cmd.Flags().Bool("open", false, "leave out closed alarms")
	format := cmd.Flags().String("format", "text", "text, json or geojson")
	completeFlag(cmd, "format", "text", "json", export.GeoJSON)
	var view alarmView
	cmd.Flags().BoolVar(&view.full, "full", false, "show all that is known of each alarm, and not just two lines")
	cmd.Flags().BoolVar(&view.history, "history", false, "show how each danger alarm has gone")
	scope := addScopeFlags(cmd, "all", "only alarms that have covered one of these")
	page := pageFlags(cmd, "closed alarms, the unacknowledged first")
	cmd.MarkFlagsMutuallyExclusive("open", "limit")
	cmd.MarkFlagsMutuallyExclusive("open", "before")
	cmd.RunE = withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
		if !slices.Contains([]string{"text", "json", export.GeoJSON}, *format) || *asJSON && cmd.Flags().Changed("format") {
			return usagef("--format %s: use text, json or geojson, and not with --json", *format)
		}
		window, subregions, err := scope.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		q := api.AlarmQuery{Subregions: subregions, Window: window, Page: page(window, *asJSON || *format != "text")}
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
		if *format == export.GeoJSON {
			return errors.Join(printAlarmsOnMap(cmd, c, list), partial(list.Coverage))
		}
		if *asJSON || *format == "json" {
			return errors.Join(printJSON(cmd, list), partial(list.Coverage))
		}
		view.onlyGravest = subregions == nil && page(window, false) != nil && !cmd.Flags().Changed("limit") && !cmd.Flags().Changed("before")
		if err := view.print(cmd.OutOrStdout(), list.Alarms); err != nil {
			return err
		}
		printMore(cmd.OutOrStdout(), list.More)
		return partial(list.Coverage)
	})
	cmd.AddCommand(
		alarmActionCommand(find, asJSON, api.VerbAck, "Record that an operator has seen some alarms", "patrol sent"),
		alarmActionCommand(find, asJSON, api.VerbClear, "Close some alarms, and lift the flag from a proven cheat", "node replaced"),
		webhookSecretCommand(find, asJSON))
	return cmd
}

func alarmActionCommand(find func() (client.Config, error), asJSON *bool, what, short, comment string) *cobra.Command {
	cmd := &cobra.Command{
		Use: what + " ID...", Short: short, Args: cobra.MinimumNArgs(1),
		Example: fmt.Sprintf("  levee alarms %s ID --comment '%s'", what, comment),
	}
	note := noteFlags(cmd)
	requestIDFlag(cmd, note)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, ids []string, c *client.Client) error {
		done, failure := answerAlarms(cmd.Context(), c, ids, what, *note)
		if len(done) == 0 {
			return failure
		}
		// An action covers what was shown, so show it.
		if *asJSON {
			return errors.Join(printAnswersAsJSON(cmd, done, len(ids) == 1), failure)
		}
		for _, d := range done {
			if d.Alarm != nil {
				alarmView{full: len(ids) == 1}.printOne(cmd.OutOrStdout(), d.Alarm)
			}
			failure = errors.Join(printDone(cmd, false, d.Action), failure)
		}
		return failure
	})
	return cmd
}

// answerAlarms acts on some alarms side by side, since each needs only its own shard. One that fails stops no other.
func answerAlarms(ctx context.Context, c *client.Client, ids []string, what string, note api.Note) ([]*api.AlarmAction, error) {
	const atOnce = 8
	done, failures := make([]*api.AlarmAction, len(ids)), make([]error, len(ids))
	var acting errgroup.Group
	acting.SetLimit(atOnce)
	for i, id := range ids {
		if slices.Index(ids, id) < i {
			continue
		}
		acting.Go(func() error {
			if done[i], failures[i] = c.AnswerAlarm(ctx, id, what, note); failures[i] != nil && len(ids) > 1 {
				failures[i] = fmt.Errorf("%s: %w", plain(id), failures[i])
			}
			return nil
		})
	}
	_ = acting.Wait() // each failure is in the list
	return slices.DeleteFunc(done, func(d *api.AlarmAction) bool { return d == nil }), errors.Join(failures...)
}

// printAnswersAsJSON gives what was covered as alarm if one id was given, and otherwise as alarms.
func printAnswersAsJSON(cmd *cobra.Command, done []*api.AlarmAction, single bool) error {
	var all struct {
		api.Actions
		Alarm  *api.Alarm   `json:"alarm,omitempty"`
		Alarms []*api.Alarm `json:"alarms,omitempty"`
	}
	for _, d := range done {
		warnUnconfirmed(cmd, d.Action)
		if all.Actions.Actions = append(all.Actions.Actions, d.Action); single {
			all.Alarm = d.Alarm
		} else if d.Alarm != nil {
			all.Alarms = append(all.Alarms, d.Alarm)
		}
	}
	return printJSON(cmd, all)
}

func webhookSecretCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	var district string
	cmd := &cobra.Command{
		Use: "webhook-secret", Short: "Print the key with which a webhook's receiver checks signatures", Args: cobra.NoArgs,
		Example: "  levee alarms webhook-secret\n  levee alarms webhook-secret --district Harbour",
		RunE: withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
			fetch := c.WebhookSecret
			if cmd.Flags().Changed("district") {
				fetch = func(ctx context.Context) (*api.WebhookSecret, error) { return c.DistrictWebhookSecret(ctx, district) }
			}
			key, err := fetch(cmd.Context())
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
	cmd.Flags().StringVar(&district, "district", "", "print the key of the district with this `name` (default: your token's, or else the network's)")
	return cmd
}
