package cli

import (
	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func maintenanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "maintenance",
		Short:   "List the lone silent sensors, which need a visit and raise no alarm",
		Example: "  levee maintenance\n  levee maintenance --subregions 40-55 --json",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(cmd)
	var subregions api.Subregions
	cmd.Flags().Var(subregionsValue{&subregions}, "subregions", "only sensors last heard in one of these, such as 3,40-55")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		list, err := c.Maintenance(cmd.Context(), subregions...)
		if err != nil {
			return err
		}
		return printSensors(cmd, *asJSON, list, "lone silent sensor")
	})
	return cmd
}
