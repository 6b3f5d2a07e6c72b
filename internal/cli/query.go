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
	"example.com/levee/internal/serve/export"
)

type queryFlags struct {
	query            api.Query
	subregions       placesValue
	window           windowFlags
	narrow           narrowFlags
	gaps             string
	format, proof    string
	json, csv, watch bool
	coordinates      bool
	every            time.Duration
}

func queryCommand() *cobra.Command {
	var f queryFlags
	cmd := &cobra.Command{
		Use:   "query CONDITION",
		Short: "Ask for readings, with a label that says whether any are missing",
		Long: `Ask for readings. The answer's label and watermark come first, then its gaps,
then its rows. Pressure is in kPa (gauge) and moisture in percent. Quote the
condition, or the shell will take > for a redirection.

Exit status: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable, 1 error, 2 usage.`,
		Example: `  levee query 'pressure > 80' --subregions 40-55 --last 10m
  levee query '20 <= moisture < 35' --from 2027-01-04T10:00:00Z --to 2027-01-04T11:00:00Z --csv
  levee query pressure --last 1h --format arrow > hour.arrows
  levee query 'pressure > 80' --format geojson > flood.geojson
  levee query 'pressure > 80' --watch
  levee query 'pressure > 80' --subregions 2 --proof answer.json`,
		ValidArgsFunction: cobra.FixedCompletions([]string{"pressure", "moisture"}, cobra.ShellCompDirectiveNoFileComp),
		// Parsing here reports a bad query before a missing cluster.
		Args: func(_ *cobra.Command, args []string) error { return f.parse(args) },
	}
	flags := cmd.Flags()
	f.subregions.add(cmd, "where")
	f.window.add(cmd, "10m")
	f.narrow.add(cmd)
	flags.StringVar(&f.gaps, "gaps", "", "`all` also lists missing readings that are proven out of range")
	flags.StringVar(&f.format, "format", "text", "text, json, csv, arrow or geojson")
	coordinatesFlag(cmd, &f.coordinates)
	flags.BoolVar(&f.json, "json", false, "the same as --format json")
	flags.BoolVar(&f.csv, "csv", false, "the same as --format csv")
	flags.StringVar(&f.proof, "proof", "", "also save the answer, signed and with its evidence, in this `file`")
	flags.BoolVar(&f.watch, "watch", false, "stay connected, and print what changes as it comes")
	flags.DurationVar(&f.every, "every", time.Second, "how often --watch prints a JSON answer, or asks about a window with --from")
	cmd.MarkFlagsMutuallyExclusive("format", "json", "csv")
	cmd.MarkFlagsMutuallyExclusive("watch", "proof")
	cmd.MarkFlagsMutuallyExclusive("watch", "coordinates")
	completeFlag(cmd, "format", "text", "json", "csv", "arrow", export.GeoJSON)
	completeFlag(cmd, "gaps", "all")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) (err error) {
		f.query.Subregions, err = f.subregions.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		if f.watch {
			return f.follow(cmd, c)
		}
		var m *api.Map
		if f.coordinates || f.format == export.GeoJSON {
			if m, err = fetchMap(cmd.Context(), c); err != nil {
				return err
			}
		}
		if f.proof == "" {
			return f.print(cmd, c, m)
		}
		a, err := f.prove(cmd.Context(), c)
		if err != nil {
			return err
		}
		if m != nil {
			return cmp.Or(printLocated(cmd.OutOrStdout(), f.format, a, m), labelStatus(a.Label))
		}
		return cmp.Or(printAnswer(cmd.OutOrStdout(), f.format, f.query.Kind, a), labelStatus(a.Label))
	})
	return cmd
}

func (f *queryFlags) parse(args []string) error {
	if len(args) == 0 {
		return errors.New("say what to look for, such as 'pressure > 80'")
	}
	if f.json {
		f.format = "json"
	} else if f.csv {
		f.format = "csv"
	}
	switch {
	case f.format != "text" && export.ContentTypes[f.format] == "":
		return fmt.Errorf("--format %s: use text, json, csv, arrow or geojson", f.format)
	case f.watch && f.format != "text" && f.format != "json":
		return errors.New("--watch prints text or JSON lines, not CSV, Arrow or GeoJSON")
	case f.coordinates && f.format == "text":
		return errCoordinatesInText
	case f.every < 100*time.Millisecond:
		return fmt.Errorf("--every %v: use 100ms or more", f.every)
	}
	q, err := api.ParseCondition(strings.Join(args, " "))
	if err != nil {
		return err
	}
	params, err := f.narrow.with(map[string]string{"gaps": f.gaps})
	if err != nil {
		return err
	}
	f.query, err = api.ParseQuery(setGiven(f.window.narrow(q), params))
	return err
}

func (f *queryFlags) prove(ctx context.Context, c *client.Client) (*api.Answer, error) {
	reply, err := c.Proof(ctx, f.query)
	if err != nil {
		return nil, err
	}
	a := new(api.Answer) // a proof is an answer with more fields
	if err := client.Decode(reply.Body, a); err != nil {
		return nil, err
	}
	return a, os.WriteFile(f.proof, reply.Body, 0o600)
}

// labelStatus gives each label its exit status.
func labelStatus(label api.Label) error {
	switch label {
	case api.Complete:
		return nil
	case api.GapsExplained:
		return exitError{status: 3}
	case api.Suspect:
		return exitError{status: 4}
	case api.Unavailable:
		return exitError{status: 5}
	}
	return fmt.Errorf("the answer has the unknown label %q", label)
}
