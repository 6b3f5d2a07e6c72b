package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/export/manifest"
)

func exportCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "export --out DIR",
		Short: "Save a window's readings, gaps, labels, alarms and operator log as Parquet",
		Long: `Save a window's readings, gaps, labels, alarms and operator log as Parquet, with a
signed manifest that 'levee verify DIR' checks offline. The files hold no secret.

After a break, the same command goes on where it stopped. With only --out, it also
mends a finished export: it asks again for what was unavailable or is damaged, and
for the alarms and the operator log.

Exit status: 0 complete, 3 gaps-explained, 4 suspect, 5 unavailable or alarms and
actions may be missing, 1 error, 2 usage.`,
		Example: `  levee export --from '2027-01-04 06:00' --to '2027-01-07 06:00' --out storm
  levee verify storm
  duckdb -c "SELECT km, max(value) FROM 'storm/readings*.parquet' WHERE kind = 'pressure' GROUP BY km"`,
		Args: cobra.NoArgs,
	}
	scope := addScopeFlags(cmd, "that of the export in --out", "where")
	cmd.Flags().StringVar(&out, "out", "", "the `directory` to write")
	_ = cmd.MarkFlagRequired("out") // it exists
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		window, subregions, err := scope.resolve(cmd.Context(), c)
		switch {
		case err != nil:
			return err
		case out == "":
			return usagef("--out is empty: name a directory")
		case window.From == 0 && window.Last == 0 && !isExport(out):
			return usagef("say what to export with --from or --last")
		}
		m, err := c.SaveExport(cmd.Context(), out, client.ExportRequest{Window: window, Subregions: subregions, Progress: newMeter(cmd.ErrOrStderr(), 1).Add})
		if err != nil && hasFile(out, manifest.UnfinishedFile) {
			return fmt.Errorf("%w\nThe export is not finished. Go on with: levee export --out %s", err, out)
		} else if err != nil {
			return err
		}
		if !*asJSON {
			printExport(cmd.OutOrStdout(), m)
		} else if err := printJSON(cmd, m); err != nil {
			return err
		}
		if len(m.Unreachable) > 0 || m.Label == api.Unavailable {
			fmt.Fprintf(cmd.ErrOrStderr(), "Unless it has expired, ask again later for what is unavailable: levee export --out %s\n", plain(out))
			return labelStatus(api.Unavailable)
		}
		return labelStatus(m.Label)
	})
	return cmd
}

func hasFile(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

func isExport(dir string) bool {
	tables, _ := manifest.TablesIn(dir) // a file has none
	return len(tables) > 0 || hasFile(dir, api.ManifestFile) || hasFile(dir, manifest.UnfinishedFile)
}

func printExport(out io.Writer, m *api.Manifest) {
	fmt.Fprintf(out, "export      subregions %s of network %s, from %v to %v\n", m.Subregions, m.Network, m.From, m.To)
	fmt.Fprintf(out, "label       %s", m.Label)
	if m.Label != api.Complete {
		fmt.Fprint(out, ": labels*.parquet says where, when and why")
	}
	fmt.Fprintf(out, "\ntables      %s, %s, %s, %s\n",
		count(m.Rows["readings"], "reading"), count(m.Rows["gaps"], "gap"), count(m.Rows["alarms"], "alarm"), count(m.Rows["actions"], "action"))
	if m.Rows["instrument_labels"] > 0 {
		fmt.Fprintf(out, "instruments %s, %s, with their labels in instrument_labels*.parquet\n", count(m.Rows["instrument_readings"], "reading"), count(m.Rows["instrument_gaps"], "gap"))
	}
	if len(m.Unreachable) > 0 {
		fmt.Fprintf(out, "lacking     alarms and actions of %s may be missing: their records or readings were out of reach, expired or not yet judged\n", api.Subregions(m.Unreachable).Named(nil))
	}
}
