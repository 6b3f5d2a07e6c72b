package cli

import (
	"github.com/spf13/cobra"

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
	var places placesValue
	places.add(cmd, "only sensors last heard in one of these")
	cmd.RunE = withClient(clusterFlags(cmd), func(cmd *cobra.Command, _ []string, c *client.Client) error {
		subregions, err := places.resolve(cmd.Context(), c)
		if err != nil {
			return err
		}
		list, err := c.Maintenance(cmd.Context(), subregions...)
		if err != nil {
			return err
		}
		return printSensors(cmd, *asJSON, list, "lone silent sensor")
	})
	return cmd
}
