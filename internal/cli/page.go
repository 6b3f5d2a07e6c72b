package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/levee/api"
)

// screenful is the limit for a person who has given neither a limit nor a window.
const screenful = 50

// pageFlags returns what gives the page that is asked for, or nil for a whole list.
func pageFlags(cmd *cobra.Command, what string) func(api.Window, bool) *api.Page {
	limit := cmd.Flags().Uint("limit", 0, fmt.Sprintf("list at most so many %s (default: %d on a terminal with no window, and otherwise all)", what, screenful))
	before := cmd.Flags().String("before", "", "go on from the `place` that the last page named")
	all := cmd.Flags().Bool("all", false, "list them all, on a terminal too")
	cmd.MarkFlagsMutuallyExclusive("all", "limit")
	cmd.MarkFlagsMutuallyExclusive("all", "before")
	return func(window api.Window, asJSON bool) *api.Page {
		out, isFile := fileOf(cmd.OutOrStdout())
		switch {
		case cmd.Flags().Changed("limit"):
			return &api.Page{Limit: int(*limit), Before: *before}
		case *before != "", !*all && !asJSON && window == api.Window{} && isFile && term.IsTerminal(int(out.Fd())):
			return &api.Page{Limit: screenful, Before: *before}
		}
		return nil
	}
}

func printMore(out io.Writer, more *api.More) {
	if more == nil {
		return
	}
	rest := "earlier actions"
	if more.Alarms > 0 {
		rest = fmt.Sprintf("%s, %d never acknowledged", count(more.Alarms, "closed alarm"), more.Unacknowledged)
	}
	fmt.Fprintf(out, "\nNot shown: %s. For the next page, add --before %s\n", rest, plain(more.Before))
}
