package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func actionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "actions",
		Short: "Show the operator log: notes, and who acknowledged, cleared, retired, enrolled or changed what",
		Long: `Show the operator log, and what was known at each acknowledgement, clear, and note with --keep.

Exit status: 0; 3 if --save lacks an answer that the log names; 1 if the list is short, or on an error.`,
		Example: "  levee actions\n  levee actions --last 12h\n  levee actions --last 12h --save inquiry",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(cmd)
	var flags windowFlags
	flags.add(cmd, "all")
	page := pageFlags(cmd, "of the newest")
	dir := cmd.Flags().String("save", "", "write the listed actions' signed answers into this `directory`, for 'levee verify'")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		if cmd.Flags().Changed("save") && *dir == "" {
			return usagef("--save is empty: name a directory")
		}
		window, err := flags.window()
		if err != nil {
			return err
		}
		log, err := c.FindActions(cmd.Context(), api.ActionQuery{Window: window, Page: page(window, *asJSON || *dir != "")})
		if err != nil {
			return err
		}
		var saved string
		var lacking error
		kept, err := describeKept(cmd.Context(), c, log.Actions)
		if err != nil && *dir == "" {
			cmd.PrintErrln("warning:", plainLines(err.Error()))
			err = nil
		} else if err == nil && *dir != "" {
			if err = kept.save(cmd.Context(), c, log.Actions, *dir); err == nil {
				saved, lacking = kept.outcome(*dir)
			}
		}
		if *asJSON {
			err = errors.Join(err, printJSON(cmd, struct {
				*api.Actions
				Kept keptAnswers `json:"kept,omitempty"`
			}{log, kept}))
		} else {
			err = errors.Join(err, printLog(cmd.OutOrStdout(), log.Actions, kept))
			if printMore(cmd.OutOrStdout(), log.More); saved != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n", saved)
			}
		}
		return cmp.Or(errors.Join(err, partial(log.Coverage)), lacking)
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
	return printLog(cmd.OutOrStdout(), actions, nil)
}

// printDone prints what a command has done.
func printDone(cmd *cobra.Command, asJSON bool, done ...api.Action) error {
	warnUnconfirmed(cmd, done...)
	return printActions(cmd, asJSON, done)
}

// warnUnconfirmed leaves the status at 0: the action is on two disks, as the manual promises, and a flood must be acknowledged in an outage.
func warnUnconfirmed(cmd *cobra.Command, done ...api.Action) {
	if slices.ContainsFunc(done, func(a api.Action) bool { return a.AwaitsStorage }) {
		fmt.Fprintln(cmd.ErrOrStderr(), "This is in force and on two control disks, but storage is out, and has yet to confirm it. It goes there by itself.")
	}
	if slices.ContainsFunc(done, func(a api.Action) bool { return a.DateUnconfirmed }) {
		fmt.Fprintln(cmd.ErrOrStderr(), "Check this date: no sensor has confirmed the servers' clocks since they started or jumped.")
	}
}

func printLog(out io.Writer, actions []api.Action, kept keptAnswers) error {
	t := newTable(out, "AT", "ACTION", "SUBJECT", "BY", "COMMENT")
	if len(kept) > 0 {
		t.header = append(t.header, "KEPT ANSWER")
	}
	for _, a := range actions {
		if a.Pending {
			a.What += " (pending)"
		}
		cells := []any{a.At, a.What, a.Subject, a.By, a.Comment}
		if k, has := kept[a.Kept]; has {
			cells = append(cells, k)
		}
		t.row(cells...)
	}
	return t.flush()
}
