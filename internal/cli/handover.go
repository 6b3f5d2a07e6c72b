package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func noteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "note TEXT",
		Short:   "Add a note to the operator log, for the next shift and the report",
		Example: "  levee note 'river gauge at 4.2 m'\n  levee note 'boil at km 6.23 ringed with sandbags' --subregions 'Pump house'\n  levee note 'evacuation ordered' --subregions 40-55 --keep 'pressure > 80'",
		Args:    cobra.MinimumNArgs(1),
	}
	var note api.PlacedNote
	var subregions placesValue
	byFlag(cmd, &note.By)
	requestIDFlag(cmd, &note.Note)
	subregions.add(cmd, "what it is about")
	cmd.Flags().StringVar(&note.Keep, "keep", "", "keep with it the signed answer to this `condition`, for its place and the last 10 minutes")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, args []string, c *client.Client) error {
		if cmd.Flags().Changed("keep") && note.Keep == "" {
			return usagef("--keep is empty: give a condition such as 'pressure > 80'")
		}
		note.Comment, note.Subregions = strings.Join(args, " "), subregions.String()
		done, err := c.Note(cmd.Context(), note)
		if err != nil {
			return err
		}
		return printDone(cmd, *asJSON, *done)
	})
	return cmd
}

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Write one HTML page with a shift's timeline, peaks, labels and actions",
		Example: `  levee report --from 2027-01-04T18:00:00Z --to 2027-01-05T06:00:00Z > night.html
  levee report --last 8h --subregions 'Pump house' --out night.html`,
		Args: cobra.NoArgs,
	}
	scope := addScopeFlags(cmd, "12h", "where")
	out := cmd.Flags().StringP("out", "o", "", "write this `file`, and not standard output")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		window, subregions, err := scope.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		page, err := c.Report(cmd.Context(), window, subregions...)
		if err != nil {
			return err
		}
		if *out != "" {
			return os.WriteFile(*out, page, 0o600)
		}
		_, err = cmd.OutOrStdout().Write(page)
		return err
	})
	return cmd
}
