package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func instrumentsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "instruments",
		Short: "List fixed instruments such as river gauges, declare them, post their readings and query those",
		Example: `  levee instruments apply instruments.yaml
  levee instruments
  levee instruments query river --last 2d`,
		Args: cobra.NoArgs,
	}
	find, asJSON := clusterFlags(cmd), addJSONFlag(cmd)
	asYAML := cmd.Flags().Bool("yaml", false, "print a file that apply reads")
	var places placesValue
	places.add(cmd, "where")
	cmd.MarkFlagsMutuallyExclusive("json", "yaml")
	cmd.RunE = withClient(find, func(cmd *cobra.Command, _ []string, c *client.Client) error {
		subregions, err := places.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		list, err := c.Instruments(cmd.Context(), api.InstrumentQuery{Subregions: subregions})
		if err != nil {
			return err
		}
		switch warnIfOld(cmd, c); {
		case *asJSON:
			return printJSON(cmd, list)
		case *asYAML:
			_, err = fmt.Fprint(cmd.OutOrStdout(), instrumentsYAML(list))
			return err
		}
		return printInstruments(cmd, list)
	})
	cmd.AddCommand(applyInstrumentsCommand(find, asJSON), queryInstrumentsCommand(find, asJSON), postCommand(find, asJSON))
	return cmd
}

func printInstruments(cmd *cobra.Command, list *api.Instruments) error {
	if len(list.Instruments) == 0 {
		cmd.PrintErrln("No instrument is declared there. See 'levee instruments apply --help'.")
		return nil
	}
	t := newTable(cmd.OutOrStdout(), "NAME", "QUANTITY", "KM", "EVERY", "LIMITS", "STATE", "LATEST", "AT")
	for _, in := range list.Instruments {
		var limits []string
		if in.Above != nil {
			limits = append(limits, fmt.Sprint("above ", *in.Above))
		}
		if in.Below != nil {
			limits = append(limits, fmt.Sprint("below ", *in.Below))
		}
		if limits == nil {
			limits = []string{"none"}
		}
		latest, at := "none", "-"
		if in.Latest != nil {
			latest, at = fmt.Sprint(in.Latest.Value, " ", in.Unit), in.Latest.Time.String()
		}
		t.row(in.Name, in.Quantity, *in.KM, in.Interval, strings.Join(limits, ", "), in.State, latest, at)
	}
	return t.flush()
}

func applyInstrumentsCommand(find func() (client.Config, error), asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Declare the instruments of a YAML file, or change those of the same names",
		Long: `Declare the instruments of a YAML file, or change those of the same names:

  instruments:
    - name: river
      quantity: level
      unit: m
      km: 1.2
      interval: 15m           # a minute or more
      delay: 30m              # how late a reading may come (default two intervals)
      from: 2027-01-01 00:00  # its first reading, in UTC (default the next interval)
      above: 4.5              # with below, the limits that raise an alarm

Those that the file leaves out stay, unless --prune is given.`,
		Example: "  levee instruments apply instruments.yaml --comment 'new gauge at the sluice'",
		Args:    cobra.ExactArgs(1),
	}
	var change api.InstrumentsChange
	cmd.Flags().BoolVar(&change.Prune, "prune", false, "remove the instruments that the file leaves out; their readings are kept")
	cmd.Flags().StringVar(&change.District, "district", "", "change only the district with this `name` (default: the token's district, or else the network)")
	note := noteFlags(cmd)
	requestIDFlag(cmd, note)
	cmd.RunE = withClient(find, func(cmd *cobra.Command, args []string, c *client.Client) (err error) {
		if cmd.Flags().Changed("district") && change.District == "" {
			return usageError(errors.New("--district is empty: give a name that 'levee districts' lists"))
		}
		if change.Instruments, err = readInstruments(args[0]); err != nil {
			return usageError(err)
		}
		change.Note = *note
		applied, err := c.ApplyInstruments(cmd.Context(), change)
		if err != nil {
			return pendingIfUnstored(err)
		}
		if warnUnreached(cmd, applied.Reach); *asJSON {
			err = printJSON(cmd, applied)
		} else {
			printApplied(cmd, applied)
		}
		if err != nil {
			return err
		}
		return pendingIfLacking(applied.Reach, "give the command again")
	})
	return cmd
}

func printApplied(cmd *cobra.Command, applied *api.InstrumentsApplied) {
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "%s added, %d changed, %d removed\n", count(len(applied.Added), "instrument"), len(applied.Changed), len(applied.Removed))
	if len(applied.Removed) > 0 {
		fmt.Fprintf(out, "Removed: %s. Declare them again to get their readings back.\n", strings.Join(applied.Removed, ", "))
	}
	if applied.Unlisted > 0 {
		fmt.Fprintf(out, "The file leaves out %s, which --prune would remove.\n", count(applied.Unlisted, "other"))
	}
}
