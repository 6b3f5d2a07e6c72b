package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/atlas"
	"example.com/levee/internal/serve/export"
)

// coordinatesFlag gives a GIS what it needs of a CSV. It is off because that makes a flood's rows a third longer. See journal/map.md.
func coordinatesFlag(cmd *cobra.Command, wanted *bool) {
	cmd.Flags().BoolVar(wanted, "coordinates", false, "add lat and lon to each entry that has a km")
}

var errCoordinatesInText = errors.New("--coordinates needs a --format other than text, such as csv")

// fetchMap returns the whole map with its stretches, as a server has it.
func fetchMap(ctx context.Context, c *client.Client) (*api.Map, error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil, err
	}
	m, err := c.Map(ctx)
	if err != nil {
		return nil, err
	}
	m.Stretches = settings.Stretches
	return m, nil
}

func printLocated(out io.Writer, format string, a *api.Answer, m *api.Map) error {
	return export.Format(func(buf []byte, a *api.Answer, flush export.Flush) ([]byte, error) {
		return export.AppendLocated(buf, format, a, m, flush)
	}).To(out, a)
}

// mapText gives each line's ends and length, by which an operator can tell that it is the right one, the right way round.
func mapText(m *api.Map) string {
	if m.MadeUp {
		return "a made-up coast, since no stretch has a line"
	}
	var all []string
	for _, line := range m.Lines {
		points, km := line.Geometry.Coordinates, m.KMOf(line.Course.First, line.Course.Last)
		all = append(all, fmt.Sprintf("%s: %.2f km for %.2f km of subregions, from %v to %v",
			line.Course.Stretch, atlas.Metres(points)/1000, km.To-km.From, points[0], points[len(points)-1]))
	}
	return strings.Join(all, "; ")
}

func printAlarmsOnMap(cmd *cobra.Command, c *client.Client, list *api.Alarms) error {
	m, err := fetchMap(cmd.Context(), c)
	if err != nil {
		return err
	}
	flush := export.FlushTo(cmd.OutOrStdout())
	last, err := export.AlarmsGeoJSON(nil, list, m, flush)
	if err != nil {
		return err
	}
	return flush(last)
}
