package cli

import (
	"bufio"
	"fmt"
	"math"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/world/logfile"
	"example.com/levee/internal/world/scenario"
)

func scenarioCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "scenario",
		Short:   "List the built-in scenarios",
		Example: "  levee scenario\n  levee scenario show peak --subregions 20 > mine.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, name := range scenario.Builtins() {
				s, err := scenario.Load(name, scenario.Overrides{})
				if err != nil {
					return err
				}
				fmt.Fprintf(out, "%s\t%s\n", name, s.Description)
			}
			return out.Flush()
		},
	}
	cmd.AddCommand(scenarioShowCommand(), scenarioReplayCommand())
	return cmd
}

func scenarioShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "show [SCENARIO]",
		Short:   "Check a scenario and print every setting as YAML",
		Example: "  levee scenario show masking --subregions 20 --set witnesses=4",
		Args:    cobra.MaximumNArgs(1),
	}
	flags := addScenarioFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := flags.load(args)
		if err != nil {
			return err
		}
		text, err := s.YAML()
		if err != nil {
			return err
		}
		_, err = cmd.OutOrStdout().Write(text)
		return err
	}
	return cmd
}

func scenarioReplayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "replay SCENARIO",
		Short:   "Print a scenario's logger files as it reads them: CSV in UTC, kPa and percent",
		Example: "  levee scenario replay mine.yaml",
		Args:    cobra.ExactArgs(1),
	}
	flags := addScenarioFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := flags.load(args)
		if err != nil {
			return err
		}
		if len(s.Values.Replays) == 0 {
			return usagef("%s replays no file: list one under values.replays", args[0])
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		fmt.Fprintln(out, "replay,kind,time,value")
		for i, r := range s.Values.Replays {
			series, err := logfile.ReadFile(r.File, r.Spec)
			if err != nil {
				return err
			}
			for _, sample := range series.Samples {
				value := ""
				if !math.IsNaN(sample.Value) {
					value = strconv.FormatFloat(sample.Value, 'f', 3, 64)
				}
				fmt.Fprintf(out, "%d,%s,%s,%s\n", i, r.Kind(), api.TimeOf(sample.Time), value)
			}
		}
		return out.Flush()
	}
	return cmd
}
