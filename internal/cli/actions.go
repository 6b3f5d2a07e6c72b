package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func actionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "actions",
		Short:   "Show the operator log: notes, and who acknowledged, cleared, retired, enrolled or changed what",
		Example: "  levee actions\n  levee actions --last 12h",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(cmd)
	var flags windowFlags
	flags.add(cmd, "all")
	page := pageFlags(cmd, "of the newest")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		window, err := flags.window()
		if err != nil {
			return err
		}
		log, err := c.FindActions(cmd.Context(), api.ActionQuery{Window: window, Page: page(window, *asJSON)})
		if err != nil {
			return err
		}
		if *asJSON {
			return errors.Join(printJSON(cmd, log), partial(log.Coverage))
		}
		err = printActions(cmd, false, log.Actions)
		printMore(cmd.OutOrStdout(), log.More)
		return errors.Join(err, partial(log.Coverage))
	})
	return cmd
}

// noteFlags adds what the operator log records about an action.
func noteFlags(cmd *cobra.Command) *api.Note {
	note := new(api.Note)
	byFlag(cmd, &note.By)
	cmd.Flags().StringVarP(&note.Comment, "comment", "m", "", "why, for the operator log")
	return note
}

func requestIDFlag(cmd *cobra.Command, note *api.Note) {
	cmd.Flags().StringVar(&note.RequestID, "request-id", "", "any unique `text`: a command that is repeated with the same one is logged once")
}

func byFlag(cmd *cobra.Command, by *string) {
	cmd.Flags().StringVar(by, "by", os.Getenv("USER"), "your `name`, for the operator log")
}

func printActions(cmd *cobra.Command, asJSON bool, actions []api.Action) error {
	if asJSON {
		return printJSON(cmd, api.Actions{Actions: actions})
	}
	t := newTable(cmd.OutOrStdout(), "AT", "ACTION", "SUBJECT", "BY", "COMMENT")
	for _, a := range actions {
		if a.Pending {
			a.What += " (pending)"
		}
		t.row(a.At, a.What, a.Subject, a.By, a.Comment)
	}
	return t.flush()
}
