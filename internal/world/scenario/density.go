package scenario

import (
	"fmt"
	"slices"
)

// The readings a second that one storage node's radio can take: in any weather,
// and while there is no flood and no neighbour is down. Beyond them, senders
// hidden from each other collide there, and their resends keep it jammed.
// journal/radio-cost.md has the measurements.
const safeReadings, mostReadings = 10, 20

// DensityWarning says that the fullest subregion is too dense for its radio, or returns "".
func (s *Scenario) DensityWarning() string {
	sizes := s.sizes()
	most := slices.Max(sizes)
	return s.DensityWarningOf(slices.Index(sizes, most), most)
}

// DensityWarningOf says that a subregion with so many sensors is too dense for its radio, or returns "".
func (s *Scenario) DensityWarningOf(subregion, sensors int) string {
	period := s.Protocol.Period.Seconds()
	limit, when := int(safeReadings*period), "in a flood or an outage"
	if sensors <= limit {
		return ""
	}
	if float64(sensors) > mostReadings*period {
		when = "even in ordinary weather"
	}
	return fmt.Sprintf("subregion %d has %d sensors, and one storage node's radio serves %d at a period of %v: it can jam %s, and readings then become gaps. "+
		"Use more, shorter subregions or a longer period", subregion, sensors, limit, s.Protocol.Period, when)
}
