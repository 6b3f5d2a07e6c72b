package trial

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Alarms joins the spells of some subregions. As in the present, an alarm opens with the
// first rule that is met in its block, and closes when the last ends. The plan has the settings in force.
func Alarms(plan *roster.Plan, outcomes []Outcome) []api.TriedAlarm {
	var spells []Spell
	labels := map[int]api.Label{}
	for i := range outcomes {
		spells, labels[outcomes[i].Part.Subregion] = append(spells, outcomes[i].Spells...), outcomes[i].Part.Label
	}
	slices.SortStableFunc(spells, func(a, b Spell) int { return cmp.Compare(a.From, b.From) })
	alarms, latest := []api.TriedAlarm{}, map[roster.Block]int{}
	for _, spell := range spells {
		block := plan.BlockAt(spell.Subregion, query.Instant(spell.From))
		i, had := latest[block]
		if !had || alarms[i].Closed != nil && *alarms[i].Closed < spell.From {
			i, alarms = len(alarms), append(alarms, api.TriedAlarm{Opened: spell.From, Closed: spell.Until, Level: spell.Level})
			latest[block] = i
		}
		addSpell(plan, &alarms[i], &spell)
		alarms[i].Label = labels[spell.Subregion].Worse(alarms[i].Label)
	}
	drawing := plan.Map()
	for i := range alarms {
		a := &alarms[i]
		slices.Sort(a.Subregions)
		a.Cells, a.Stretches, a.Whereabouts = alarm.JoinCells(a.Cells), plan.Stretches.Holding(a.Subregions...), drawing.Whereabouts(a.Subregions, &a.KM)
	}
	return alarms
}

func addSpell(plan *roster.Plan, a *api.TriedAlarm, spell *Spell) {
	a.Spells, a.KM = append(a.Spells, spell.Spell), a.KM.Join(spell.KM)
	if spell.Until == nil || a.Closed != nil && *spell.Until > *a.Closed {
		a.Closed = spell.Until
	}
	if spell.Level == api.LevelAction {
		a.Level = spell.Level
	}
	if spell.Peak.Beats(a.Peak) {
		a.Peak = spell.Peak
	}
	if !slices.Contains(a.Subregions, spell.Subregion) {
		a.Subregions = append(a.Subregions, spell.Subregion)
	}
	if !slices.Contains(a.Rules, spell.Rule) {
		a.Rules = append(a.Rules, spell.Rule)
	}
	for place, step := range spell.Cells.Open() {
		run := api.CellRun{Level: spell.Level, Step: int(step), Unplaced: place == cell.Whole}
		if run.Unplaced {
			run.KM.From, _ = plan.CellKM(spell.Subregion, 0)
			_, run.KM.To = plan.CellKM(spell.Subregion, plan.Cells()-1)
		} else {
			run.KM.From, run.KM.To = plan.CellKM(spell.Subregion, place-1)
		}
		a.Cells = append(a.Cells, run)
	}
}
