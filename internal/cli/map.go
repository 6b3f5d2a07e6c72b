package cli

import (
	"fmt"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/atlas"
)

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
