package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/world/scenario"
)

func rulesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rules",
		Short:   "Show the rules of danger alarms, try others on the past, or change them",
		Example: "  levee rules\n  levee rules --yaml > rules.yaml\n  levee rules try rules.yaml --last 7d\n  levee rules apply rules.yaml --comment 'spring tide'",
		Args:    cobra.NoArgs,
	}
	find, asJSON := clusterFlags(cmd), addJSONFlag(cmd)
	asYAML := cmd.Flags().Bool("yaml", false, "print a file that apply reads")
	cmd.PersistentFlags().String("district", "", "the rules of the district with this `name` (default: the token's district, or else the network's)")
	cmd.MarkFlagsMutuallyExclusive("json", "yaml")
	cmd.RunE = withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
		rules, err := rulesInForce(cmd, c)
		if err != nil {
			return err
		}
		if warnIfOld(cmd, c); !*asYAML {
			return printRules(cmd, c, *asJSON, rules)
		}
		warnOfRules(cmd, rules)
		text, err := scenario.RulesYAML(rules.Rules)
		if err == nil {
			_, err = cmd.OutOrStdout().Write(text)
		}
		return err
	})
	cmd.AddCommand(applyRulesCommand(find, asJSON), tryRulesCommand(find, asJSON))
	return cmd
}

// ruledDistrict returns the district that a command is about, or "" for the network.
func ruledDistrict(cmd *cobra.Command, status *api.Status) (string, error) {
	flag := cmd.Flag("district")
	if !flag.Changed {
		return status.TokenDistrict, nil
	}
	d, err := status.Districts.Named(flag.Value.String())
	if err != nil {
		return "", usageError(err)
	}
	return d.Name, nil
}

func rulesInForce(cmd *cobra.Command, c *client.Client) (*api.Rules, error) {
	status, err := c.Status(cmd.Context(), 0)
	if err != nil {
		return nil, err
	}
	district, err := ruledDistrict(cmd, status)
	switch {
	case err != nil:
		return nil, err
	case district == "":
		return c.Rules(cmd.Context())
	}
	return c.RulesOf(cmd.Context(), district)
}

func applyRulesCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the rules of a running network by a file's danger list",
		Long: `Replace the rules of a running network by the danger list of a YAML file, which
may be a scenario. 'danger: []' brings back the default rules.

With --district, or with a token that is limited to one, replace only that district's
own rules. 'danger: []' then brings back the network's.`,
		Example: "  levee rules apply rules.yaml --comment 'spring tide'",
		Args:    cobra.ExactArgs(1),
	}
	note := noteFlags(cmd)
	requestIDFlag(cmd, note)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, args []string, c *client.Client) error {
		rules, status, err := readRules(cmd.Context(), c, args[0])
		if err != nil {
			return err
		}
		district, err := ruledDistrict(cmd, status)
		if err != nil {
			return err
		}
		applied, err := c.ApplyRulesOf(cmd.Context(), district, rules, *note)
		if err != nil {
			return pendingIfUnstored(err)
		}
		warnUnreached(cmd, applied.Reach)
		if err := printRules(cmd, c, *asJSON, applied); err != nil || len(applied.Lacking) == 0 {
			return err
		}
		return pendingIfLacking(applied.Reach, repeatOf(applied.Applied))
	})
	return cmd
}

// readRules returns the danger list of a file, and the status of the network that it was read for.
func readRules(ctx context.Context, c *client.Client, path string) ([]api.Rule, *api.Status, error) {
	text, err := readUpTo(path, scenario.MaxFileSize)
	if err != nil {
		return nil, nil, usageError(err)
	}
	status, err := c.Status(ctx, 0)
	if err != nil {
		return nil, nil, err
	}
	rules, err := scenario.ParseRules(path, text, status)
	if err != nil {
		return nil, nil, usageError(err)
	}
	return rules, status, nil
}

func printRules(cmd *cobra.Command, c *client.Client, asJSON bool, rules *api.Rules) error {
	defer warnOfRules(cmd, rules)
	if asJSON {
		return printJSON(cmd, rules)
	}
	status, err := c.Status(cmd.Context(), 0)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	if rules.District == "" || len(rules.Districts) == 0 {
		heading := count(len(rules.Rules), "rule")
		if rules.District != "" {
			heading = fmt.Sprintf("%s has the network's %s", plain(rules.District), heading)
		}
		err = printRuleList(out, status, heading, "everywhere", rules.Rules, rules.Applied)
	}
	for _, own := range rules.Districts {
		if rules.District == "" {
			fmt.Fprintln(out)
		}
		heading := fmt.Sprintf("%s has %s of its own, in place of the network's in subregions %s", plain(own.District), count(len(own.Rules), "rule"), cmp.Or(own.Subregions, "(none)"))
		err = cmp.Or(err, printRuleList(out, status, heading, "the district", own.Rules, &own.Applied))
	}
	return err
}

func printRuleList(out io.Writer, status *api.Status, heading, everywhere string, rules []api.Rule, applied *api.Action) error {
	origin := "from the scenario"
	if applied != nil {
		origin = fmt.Sprintf("applied by %s at %v", plain(applied.By), applied.At)
	}
	fmt.Fprintf(out, "%s, %s\n\n", heading, origin)
	t := newTable(out, "RULE", "LEVEL", "WHERE", "MET BY")
	for _, r := range rules {
		where := cmp.Or(r.Subregions, everywhere)
		if subregions, err := status.Stretches.Parse(r.Subregions); err == nil {
			where = status.Stretches.Name(subregions)
		}
		t.row(r.Name, r.Level, where, r.Threshold)
	}
	return t.flush()
}

// warnOfRules says where the rules in force are not what an operator may take them for.
func warnOfRules(cmd *cobra.Command, rules *api.Rules) {
	if rules.Unreadable != "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "Apply the rules again: %s.\n", plain(rules.Unreadable))
	}
	if len(rules.Unwatched) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "No rule covers %s, so no reading there raises an alarm.\n", api.Subregions(rules.Unwatched).Named(nil))
	}
}

// checkRules is warnOfRules for those in force.
func checkRules(cmd *cobra.Command, _ []string, c *client.Client) error {
	rules, err := c.Rules(cmd.Context())
	if err == nil {
		warnOfRules(cmd, rules)
	}
	return err
}
