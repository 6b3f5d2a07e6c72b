package study

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
)

// ByChance counts the alarms in a day of the storm scenario for each seed, by the rule that opened them.
// It leaves out the radio, so that weeks take minutes. Every reading counts at once, and the
// rules are tried at each one that is over the limit.
func (o Danger) ByChance(ctx context.Context) (map[string]int, error) {
	alarms := map[string]int{}
	for day := range uint64(o.Seeds) {
		sc, err := scenario.Load("storm", scenario.Overrides{Subregions: o.Subregions, Seed: new(o.Seed + day)})
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(countDay(sc, alarms), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return alarms, nil
}

func countDay(sc *scenario.Scenario, alarms map[string]int) error {
	plan, err := sc.Plan(0)
	if err != nil {
		return err
	}
	ground, err := sc.Field(plan)
	if err != nil {
		return err
	}
	book, err := danger.NewBook(plan, nil)
	if err != nil {
		return err
	}
	var ids []roster.SensorID
	sensors := make([]*field.Sensor, plan.Enrolled())
	for id := range roster.SensorID(plan.Enrolled()) {
		if plan.Kind(id) == roster.Pressure {
			ids, sensors[id] = append(ids, id), ground.Sensor(id)
		}
	}
	slices.SortFunc(ids, func(a, b roster.SensorID) int { return cmp.Compare(plan.Phase(a), plan.Phase(b)) })
	recent, alarmedUntil := make([][]danger.Reading, plan.Subregions()), make([]roster.Time, plan.Subregions())
	for period := range roster.Period(24 * time.Hour / plan.Period) {
		for _, id := range ids {
			now := plan.TimeOf(roster.Slot{Sensor: id, Period: period})
			v, _ := sensors[id].Measure(period)
			x := sensors[id].Locate(now).X
			s := plan.SubregionAt(x)
			recent[s] = append(recent[s], danger.Reading{Taken: now, Value: roster.Range{Min: v, Max: v}, X: plan.Cell(s, x/1000), Placed: true})
			if plan.Scales[roster.Pressure].Normal.Contains(v) || now < alarmedUntil[s] {
				continue
			}
			recent[s] = takenAfter(recent[s], now.Add(-longestRule))
			if i := slices.IndexFunc(book.In(s), func(r *danger.Rule) bool { return r.Met(takenAfter(recent[s], now.Add(-r.Window()))) }); i >= 0 {
				alarms[book.In(s)[i].Name]++
				alarmedUntil[s] = now.Add(longestRule)
			}
		}
	}
	return nil
}

func takenAfter(readings []danger.Reading, t roster.Time) []danger.Reading {
	i, _ := slices.BinarySearchFunc(readings, t+1, func(r danger.Reading, t roster.Time) int { return cmp.Compare(r.Taken, t) })
	return readings[i:]
}

// longestRule is the longest window of the default rules.
const longestRule = 2 * time.Minute
