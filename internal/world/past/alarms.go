package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/office"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// writeAlarms puts the alarms of the past in the office logs. An operator has acknowledged each, and all have closed.
func (w *Writer) writeAlarms(ctx context.Context) error {
	incidents, err := w.incidents(ctx)
	if err != nil {
		return err
	}
	type series struct {
		subregion int
		kind      api.AlarmKind
	}
	counts, records := map[series]int{}, make([][]office.Record, len(w.offices))
	for _, in := range incidents {
		var asked, closed roster.Time
		for i := range in {
			e := &in[i]
			counts[series{e.Subregion, e.Kind}]++
			e.Number = counts[series{e.Subregion, e.Kind}]
			e.Events[0].Number, asked, closed = e.Number, max(asked, e.AskedAt()), max(closed, e.Closed)
		}
		at := asked.Add(min(2*time.Minute, closed.Sub(asked)/2).Truncate(time.Millisecond))
		action := &api.Action{At: at.Stamp(), What: api.VerbAck, Subject: in[0].ID(), By: "scenario", Comment: "looking into it"}
		for _, e := range in {
			for i := range e.Events {
				records[e.Subregion] = append(records[e.Subregion], office.Record{Event: e.Events[i]})
			}
			answer := &alarm.Event{At: at, Step: alarm.Acknowledge, Finding: alarm.Finding{Kind: e.Kind}, Of: e.Opened, Action: action}
			records[e.Subregion] = append(records[e.Subregion], office.Record{Event: answer, Action: action})
		}
	}
	return inParallel(ctx, len(records), func(s int) {
		for i := 0; i < len(records[s]) && ctx.Err() == nil; i++ {
			appendTo(w.offices[s], w.signer, author, codec.Encode(records[s][i]))
		}
	})
}

// incidents returns every alarm, the oldest first.
func (p *Past) incidents(ctx context.Context) ([]alarm.Incident, error) {
	rules, err := danger.First(p.plan)
	if err != nil {
		return nil, err
	}
	floods := make([][]alarm.Incident, len(p.events.Floods))
	err = inParallel(ctx, len(floods), func(i int) {
		var episodes []alarm.Episode
		for s := range p.events.Floods[i].All {
			episodes = append(episodes, alarm.Episodes(s, p.judgeFlood(p.events.Floods[i], s, rules.In(s)))...)
		}
		floods[i] = alarm.Incidents(episodes)
	})
	all := slices.Concat(floods...)
	for _, e := range p.events.Outages {
		all = append(all, trouble(e, api.NodeDown))
	}
	outages := p.events.Outages
	for _, e := range p.events.Alarms {
		const apart = time.Minute // or a node that is down would be part of the outage
		for len(outages) > 0 && outages[0].Until.Add(apart) < e.From {
			outages = outages[1:]
		}
		kind := [...]api.AlarmKind{api.NodeDown, api.NodeDown, api.Clock, api.Disk}[e.Draw%4]
		if kind == api.NodeDown && len(outages) > 0 && outages[0].From < e.Until.Add(apart) {
			kind = api.Disk
		}
		all = append(all, trouble(e, kind))
	}
	slices.SortStableFunc(all, func(a, b alarm.Incident) int { return cmp.Compare(a[0].Opened, b[0].Opened) })
	return all, err
}

var reasons = map[api.AlarmKind]string{
	api.NodeDown: "Storage %d is not answering.",
	api.Clock:    "The clock of storage %d is wrong.",
	api.Disk:     "The disk of storage %d is nearly full.",
}

// trouble returns an alarm about the storage nodes of an event.
func trouble(e scenario.PastEvent, kind api.AlarmKind) (in alarm.Incident) {
	for s := range e.All {
		f := alarm.Finding{Kind: kind, Reason: fmt.Sprintf(reasons[kind], s)}
		if kind == api.NodeDown {
			f.Level = alarm.LevelDown
		}
		in = append(in, alarm.Episodes(s, []alarm.Event{{At: e.From, Step: alarm.Raise, Finding: f}, {At: e.Until, Step: alarm.End, Finding: alarm.Finding{Kind: kind}}})...)
	}
	return in
}

// judgeFlood returns the events by which a subregion's rules were met during a flood, and then ceased to be.
func (p *Past) judgeFlood(flood scenario.PastEvent, s int, rules []*danger.Rule) (events []alarm.Event) {
	var heard [roster.Kinds][]danger.Reading
	for _, r := range p.Survey(roster.Span{First: s, Last: s}).InOrder(p.plan.PeriodAt(flood.From), p.plan.PeriodAt(flood.Until)) {
		if kind := p.plan.Kind(r.Sensor); r.Fate == Delivered {
			heard[kind] = append(heard[kind], danger.Reading{Taken: p.plan.TimeOf(r.Slot), Sensor: r.Sensor, Value: roster.Range{Min: r.Value, Max: r.Value}, X: r.X, Placed: true})
		}
	}
	alone := func(int) []danger.Reading { return nil }
	for _, r := range rules {
		spells, _ := r.Spells(heard[r.Measures], flood.From.Add(r.Window()), flood.Until, 0, func(roster.Time) danger.Neighbour { return alone })
		if len(spells) > 0 { // the control center holds an alarm through the lulls of a rising and a falling flood
			spell := slices.MaxFunc(spells, func(a, b danger.Spell) int { return cmp.Compare(a.Last-a.First, b.Last-b.First) })
			spell.First, spell.Last = spells[0].First, spells[len(spells)-1].Last
			m := &alarm.Measure{Peak: r.Peak(p.plan, s, spell.Worst), Rule: new(r.Threshold), Stirring: flood.Span}
			f := alarm.Finding{Kind: api.Danger, Cause: r.Description(), Name: r.Name, Reason: r.Explain(s, spell.Worst),
				KM: r.Where(p.plan, s, spell.Worst), Extent: alarm.DangerExtent(r.Level, m.Peak)}
			events = append(events, alarm.Event{At: spell.First, Step: alarm.Raise, Finding: f, Measure: m, During: alarm.Span{From: spell.First.Add(-r.Window()), To: spell.First}},
				alarm.Event{At: spell.Last.Add(time.Millisecond), Step: alarm.End, Finding: alarm.Finding{Kind: f.Kind, Cause: f.Cause}})
		}
	}
	return events
}
