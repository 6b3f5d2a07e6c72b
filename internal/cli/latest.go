package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/export"
)

type latestFlags struct {
	query                 api.LatestQuery
	subregions            placesValue
	window                windowFlags
	narrow                narrowFlags
	top, by, gaps, format string
	json, csv             bool
	coordinates           bool
}

func latestCommand() *cobra.Command {
	var f latestFlags
	cmd := &cobra.Command{
		Use:   "latest [KIND]",
		Short: "Show where it is worst now: each sensor's last value, or each place and its trend",
		Long: `Show each sensor's last pressure or moisture and its age, highest first. Silent
sensors are listed apart, and retired and revoked ones are only counted. With
--by place, show lengths of the levee, worst first, and whether each is rising.

The label is that of a query for all values in the window.
Exit status: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable, 1 error, 2 usage.`,
		Example: `  levee latest pressure --top 10
  levee latest pressure --by place --top 5
  levee latest moisture --subregions 'Pump house' --csv
  levee latest pressure --by place --to 4:30`,
		ValidArgsFunction: cobra.FixedCompletions([]string{"pressure", "moisture"}, cobra.ShellCompDirectiveNoFileComp),
		Args:              func(_ *cobra.Command, args []string) error { return f.parse(args) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.top, "top", "", "only the `N` highest, and as many that are silent (default all)")
	flags.StringVar(&f.by, "by", "", "list each `sensor` (the default), or each place")
	f.subregions.add(cmd, "where")
	f.window.add(cmd, "2m")
	f.narrow.add(cmd)
	flags.StringVar(&f.gaps, "gaps", "", "list `all` gaps, or only count them (default: count in text, otherwise all)")
	flags.StringVar(&f.format, "format", "text", "text, json, csv or geojson")
	coordinatesFlag(cmd, &f.coordinates)
	flags.BoolVar(&f.json, "json", false, "the same as --format json")
	flags.BoolVar(&f.csv, "csv", false, "the same as --format csv")
	cmd.MarkFlagsMutuallyExclusive("format", "json", "csv")
	completeFlag(cmd, "by", "sensor", "place")
	completeFlag(cmd, "gaps", "all", "count")
	completeFlag(cmd, "format", "text", "json", "csv", export.GeoJSON)
	cmd.RunE = withClient(clusterFlags(cmd), f.run)
	return cmd
}

func (f *latestFlags) parse(args []string) error {
	if f.json {
		f.format = "json"
	} else if f.csv {
		f.format = "csv"
	}
	if f.coordinates && f.format == "text" {
		return errCoordinatesInText
	} else if f.format == "text" {
		f.gaps = cmp.Or(f.gaps, "count")
	} else if export.LocatedLatest(f.format, nil) == nil {
		return fmt.Errorf("--format %s: use text, json, csv or geojson", f.format)
	}
	kind := cmp.Or(strings.Join(args, " "), "pressure")
	if strings.ContainsAny(kind, "<>=") {
		return fmt.Errorf("%q has a bound: give only pressure or moisture, and --top N for the highest", kind)
	}
	given, err := f.narrow.with(map[string]string{"kind": strings.ToLower(kind), "top": f.top, "by": f.by, "gaps": f.gaps})
	if err != nil {
		return err
	}
	f.query, err = api.ParseLatestQuery(setGiven(f.window.params(), given))
	return err
}

func (f *latestFlags) run(cmd *cobra.Command, _ []string, c *client.Client) (err error) {
	if f.query.Subregions, err = f.subregions.resolve(cmd.Context(), c); err != nil {
		return err
	}
	if f.format == "text" {
		l, err := c.Latest(cmd.Context(), f.query)
		if err != nil {
			return err
		}
		return cmp.Or(printLatest(cmd.OutOrStdout(), l), labelStatus(l.Label))
	}
	f.query.Coordinates = f.coordinates
	reply, err := c.ExportLatest(cmd.Context(), f.query, f.format)
	return printLabelled(cmd, reply, err)
}
