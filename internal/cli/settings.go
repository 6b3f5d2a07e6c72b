package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

func settingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "settings",
		Short:   "Show the settings that can change while the network runs, or change them",
		Example: "  levee settings\n  levee settings set retention=60d",
		Args:    cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = withClient(clusterFlags(cmd), showSettings(asJSON))
	cmd.AddCommand(setSettingsCommand())
	return cmd
}

func showSettings(asJSON *bool) clientRun {
	return func(cmd *cobra.Command, _ []string, c *client.Client) error {
		s, err := c.Settings(cmd.Context())
		if err != nil {
			return err
		}
		if warnIfOld(cmd, c); *asJSON {
			return printJSON(cmd, s)
		}
		m, err := c.Map(cmd.Context())
		if err != nil {
			return err
		}
		t := newTable(cmd.OutOrStdout(), "SETTING", "VALUE")
		t.row("retention", s.Retention)
		t.row("seal_after", s.SealAfter)
		t.row("remind", s.Remind)
		t.row("layout.stretches", cmp.Or(stretchesText(s.Stretches), "none"))
		t.row("map", mapText(m))
		t.row("layout.districts", cmp.Or(stretchesText(s.Districts.AsStretches()), "none"))
		t.row("webhook", map[bool]string{true: "set", false: "none"}[s.Webhook])
		if len(s.DistrictWebhooks) > 0 {
			t.row("districts' webhooks", strings.Join(s.DistrictWebhooks, ", "))
		}
		t.row("subregions", s.Subregions)
		if len(s.Breaks) > 0 {
			t.row("breaks", "before "+api.Subregions(s.Breaks).Named(nil))
		}
		t.row("spares", s.Spares)
		t.row("replicas", s.Replicas)
		for _, g := range s.Growth {
			added := fmt.Sprintf("sensors %d-%d from %v", g.FirstSensor, g.LastSensor, g.From)
			if len(g.Subregions) > 0 {
				added = g.Subregions.Named(nil) + " and " + added
			}
			t.row("added", added)
		}
		return t.flush()
	}
}

func stretchesText(stretches api.Stretches) string {
	var all []string
	for _, s := range stretches {
		text := fmt.Sprintf("%s: %v", s.Name, s.Subregions)
		if s.KM != nil {
			text += fmt.Sprintf(", from km %v", *s.KM)
		}
		if s.Protects != "" {
			text += ", protects " + s.Protects
		}
		all = append(all, text)
	}
	return strings.Join(all, "; ")
}

func setSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set KEY=VALUE...",
		Short: "Change retention, seal_after, remind, layout.stretches, layout.districts or the webhook",
		Long: `Set needs the directory that has operator.json. No process restarts.
Shortening the retention says what it will delete, and asks first.
It cannot be shorter than the over of a danger rule that you have given.

The webhook is a URL, or none. If it is a secret, give webhook=- and set LEVEE_WEBHOOK,
since any user can list a command line.

Exit status: 0 done, 3 a control process or half of the storage nodes are out, or
another operator came first, so give it again, 1 error, 2 usage.`,
		Example: `  levee settings set retention=60d seal_after=8h
  levee settings set 'layout.stretches=[{name: Pump house, subregions: 12-13}]'
  levee settings set 'layout.stretches=[{name: Mill reach, subregions: 2-6, line: dikes.geojson, km: 41.5, protects: Eastwick}]'
  levee settings set webhook=https://pager.example/harbour --district Harbour
  levee settings set webhook=none`,
		Args: cobra.MinimumNArgs(1),
	}
	note := noteFlags(cmd)
	// This lets a script shorten the retention, which has no gain to measure. It is off because that
	// deletes readings for good. Turn it on where nobody is there to answer. See journal/growth.md.
	yes := cmd.Flags().Bool("yes", false, "shorten the retention without asking")
	district := cmd.Flags().String("district", "", "set the webhook of the district with this `name`, which gets its alarms beside the network's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flag("server").Changed {
			return usagef("a change of settings is signed with the root key, so it needs --dir and not --server")
		}
		return amend(cmd, dirOf(cmd), &deploy.PlanChange{OnlySettings: true, Draft: func(r *deploy.Root, now roster.Time) (roster.Amendment, *api.Action, error) {
			a := roster.Amendment{Edition: r.Plan.Edition() + 1}
			for _, pair := range args {
				var err error
				if cmd.Flags().Changed("district") {
					err = readDistrictSetting(&a, r, *district, pair)
				} else {
					err = readSetting(&a, r, pair, now)
				}
				if err != nil {
					return a, nil, usageError(err)
				}
			}
			next, err := r.Plan.Amended(a)
			if err != nil {
				return a, nil, usageError(err)
			}
			if next.Retention < r.Plan.Retention {
				if err := checkRulesFit(r, next); err != nil {
					return a, nil, err
				}
				if err := confirmDeletion(cmd, *yes, r.Plan, next, now); err != nil {
					return a, nil, err
				}
			}
			action, err := amendmentAction(note, api.VerbSettings, r.Plan, next)
			return a, action, err
		}})
	}
	return cmd
}

// readSetting takes a key by its name in a scenario, with or without the section.
func readSetting(a *roster.Amendment, r *deploy.Root, pair string, now roster.Time) (err error) {
	key, value, found := strings.Cut(pair, "=")
	if !found {
		return errors.New("use KEY=VALUE, such as retention=60d") // the argument may be a secret
	}
	switch key = strings.ReplaceAll(strings.TrimSpace(key), "-", "_"); key {
	case "retention", "protocol.retention":
		a.Retention, err = positiveDuration(value)
	case "seal_after", "protocol.seal_after":
		a.SealAfter, err = positiveDuration(value)
	case "remind", "protocol.remind":
		a.Remind, err = positiveDuration(value)
	case "stretches", "layout.stretches":
		a.Stretches = new(api.Stretches)
		*a.Stretches, a.Lines, err = scenario.ParseStretches(value, r.Plan)
	case "districts", "layout.districts":
		a.Redraw, err = readDistricts(r, value, now)
	case "webhook", "deployment.webhook":
		err = readWebhook(a, r, roster.DistrictID{}, value)
	case "subregions", "layout.subregions", "spares", "layout.spares", "replicas", "deployment.replicas":
		err = errors.New("change that with 'levee grow'")
	case "breaks", "layout.breaks":
		err = errors.New("a break is fixed when the subregions beside it are made: 'levee grow --new-levee' adds a levee")
	case "danger":
		err = errors.New("change that with 'levee rules apply'")
	default:
		err = errors.New("only retention, seal_after, remind, layout.stretches, layout.districts and webhook can change on a running network. " +
			"The rest, such as the period, is fixed in the sensors and in what has been stored, and takes a new network")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

// readDistrictSetting takes the one setting that a district has of its own.
func readDistrictSetting(a *roster.Amendment, r *deploy.Root, district, pair string) error {
	of, err := r.Plan.DistrictNamed(district)
	if err != nil {
		return err
	}
	address, found := strings.CutPrefix(pair, "webhook=")
	if !found {
		return errors.New("--district takes only webhook=URL: the other settings are the whole network's")
	}
	return readWebhook(a, r, of, address)
}

func readWebhook(a *roster.Amendment, r *deploy.Root, of roster.DistrictID, address string) error {
	if address == "-" {
		address = os.Getenv("LEVEE_WEBHOOK")
	}
	if address != webhook.None {
		if err := webhook.CheckURL(address); err != nil {
			return err
		}
	}
	switch {
	case address == r.Webhook(of):
	case of.None():
		a.Webhook = r.SealWebhook(address)
	default:
		a.Webhooks = map[string][]byte{of.Name: r.SealWebhook(address)}
	}
	return nil
}

// setWebhooks gives districts theirs in one change, by name, and the network the one with no name.
func setWebhooks(ctx context.Context, dir string, urls map[string]string) error {
	draft := func(r *deploy.Root, _ roster.Time) (roster.Amendment, *api.Action, error) {
		a := roster.Amendment{Edition: r.Plan.Edition() + 1, Webhooks: map[string][]byte{}}
		for district, address := range urls {
			if district == "" {
				a.Webhook = r.SealWebhook(address)
			} else {
				a.Webhooks[district] = r.SealWebhook(address)
			}
		}
		action, err := rootAction(&api.Note{}, api.VerbSettings, "the webhooks")
		return a, action, err
	}
	return applyPlanChange(ctx, dir, func(string, ...any) {}, &deploy.PlanChange{OnlySettings: true, Draft: draft})
}

func positiveDuration(text string) (time.Duration, error) {
	d, err := scenario.ParseDuration(text)
	if err == nil && d <= 0 {
		err = errors.New("use a positive time, such as 60d")
	}
	return d, err
}

// checkRulesFit refuses a plan whose retention is too short for the danger rules in force.
func checkRulesFit(r *deploy.Root, next *roster.Plan) error {
	rules, err := danger.InForce(r.Plan, r.State())
	if err != nil {
		return err
	}
	if err := rules.CheckWindows(next.Retention); err != nil {
		return usageError(fmt.Errorf("nothing was changed, since a flood could be missed: %w", err))
	}
	return nil
}

func confirmDeletion(cmd *cobra.Command, yes bool, before, after *roster.Plan, now roster.Time) error {
	from, to := max(before.Start, now.Add(-before.Retention)), now.Add(-after.Retention)
	if from < to {
		readings := 0
		for s, sensors := range before.Sensors {
			readings += sensors * int(max(0, to.Sub(max(from, before.StartOf(s))))/before.Period)
		}
		cmd.PrintErrf("This deletes the readings from %v to %v, about %d, from every disk and for good. Only a backup would still have them.\n", from, to, readings)
	} else {
		cmd.PrintErrf("No reading is that old yet. From %v on, each is deleted %v after it was taken.\n", before.Start.Add(after.Retention), api.Duration(after.Retention))
	}
	if yes {
		return nil
	}
	if yes, _ := ask(cmd, "Shorten the retention? [y/N] "); !yes {
		return errors.New("nothing was changed: answer y, or give --yes")
	}
	return nil
}
