package sheet

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Add appends to a list the sheets of one subregion, with some of its readings put in. Both must be in order.
func Add(list, sheets []Sheet, readings []api.Reading, plan *roster.Plan) []Sheet {
	for len(readings) > 0 {
		subregion, period := readings[0].Subregion, plan.PeriodAt(roster.TimeOf(readings[0].Time.UTC()))
		began, next := plan.PeriodStart(period).Stamp(), plan.PeriodStart(period+1).Stamp()
		at := from(sheets, placeOf(subregion, period))
		list, sheets = append(list, sheets[:at]...), sheets[at:]
		var all []Row
		if len(sheets) > 0 && markOf(sheets[0]).first() == period {
			had := rowsOf(sheets[0])
			for i := range had.len() {
				all = append(all, had.at(i))
			}
			sheets = sheets[1:]
		}
		for ; len(readings) > 0 && readings[0].Time < next; readings = readings[1:] {
			r := &readings[0]
			all = append(all, RowOf(int64(r.Time-began), roster.SensorID(r.Sensor), roster.ValueOf(r.Value), plan.Cell(subregion, r.KM)))
		}
		slices.Sort(all)
		list = append(list, New(subregion, period, slices.Compact(all)))
	}
	return append(list, sheets...)
}
