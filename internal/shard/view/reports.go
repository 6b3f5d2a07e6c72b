package view

import (
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// WitnessPeriods is how many periods later a neighbour may carry a digest.
const WitnessPeriods = 2

// Sources returns the logs that hold the reports behind an answer about the subregions.
func Sources(plan *roster.Plan, subregions []int) (logs []int) {
	for _, s := range subregions {
		for log := range plan.LogsOf(roster.Span{First: s, Last: s}).All {
			if len(logs) == 0 || log > logs[len(logs)-1] {
				logs = append(logs, log)
			}
		}
	}
	return logs
}

// SlotsIn returns the slots that a batch's reports tell of, unchecked.
func SlotsIn(plan *roster.Plan, b *signedlog.Batch) []roster.Slot {
	const usually = 12 // in a report
	slots := make([]roster.Slot, 0, usually*len(b.Entries))
	for _, entry := range b.Entries {
		r, err := report.Parse(plan, entry)
		if err != nil {
			continue
		}
		if r.HasReading {
			slots = append(slots, r.Slot)
		}
		for _, claims := range [...][]report.Claim{r.Earlier, r.Block.Claims()} {
			for _, claim := range claims {
				slots = append(slots, claim.Slot)
			}
		}
	}
	return slots
}
