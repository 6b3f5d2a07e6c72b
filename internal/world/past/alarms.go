package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/world/scenario"
)

// writeAlarms puts the alarms of the past in the office logs. An operator has acknowledged each, and all have closed.
func (w *Writer) writeAlarms(ctx context.Context, progress func(share float64)) error {
	incidents, err := w.incidents(ctx)
	if err != nil {
		return err
	}
	records := make([][]office.Record, len(w.offices))
	for _, in := range incidents {
		var asked, closed roster.Time
		for i := range in {
			asked, closed = max(asked, in[i].AskedAt()), max(closed, in[i].Closed)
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
	total := 0
	for _, own := range records {
		total += len(own)
	}
	return inParallel(ctx, len(records), func(s int) {
		const perBatch = 3 // a brief alarm's
		for some := range slices.Chunk(records[s], perBatch) {
			if ctx.Err() != nil {
				return
			}
			var entries [][]byte
			for _, r := range some {
				entries = append(entries, codec.Encode(r))
			}
			appendTo(w.offices[s], w.signer, author, entries...)
			progress(float64(len(some)) / float64(total))
		}
	})
}

// incidents returns every alarm, the oldest first.
func (p *Past) incidents(ctx context.Context) ([]alarm.Incident, error) {
	rules, err := danger.First(p.plan)
	if err != nil {
		return nil, err
	}
	floods := make([][]pastEvent, len(p.events.Floods))
	err = inParallel(ctx, len(floods), func(i int) {
		for s := range p.events.Floods[i].All {
			for _, ev := range p.judgeFlood(p.events.Floods[i], s, rules.In(s)) {
				floods[i] = append(floods[i], pastEvent{s, ev})
			}
		}
	})
	all := slices.Concat(floods...)
	for _, e := range p.events.Outages {
		all = append(all, trouble(e, api.NodeDown)...)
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
		all = append(all, trouble(e, kind)...)
	}
	return p.place(all), err
}

// pastEvent is an alarm's event in one subregion.
type pastEvent struct {
	subregion int
	alarm.Event
}

// place makes alarms of some events, as a control process would have that recorded them in turn.
func (p *Past) place(events []pastEvent) []alarm.Incident {
	slices.SortStableFunc(events, func(a, b pastEvent) int { return cmp.Compare(a.At, b.At) })
	logs := make([]*alarm.Log, p.plan.Subregions())
	for s := range logs {
		logs[s] = alarm.NewLog(s)
	}
	// Only what is open bears on a new event, so a log is begun afresh whenever all of it has closed.
	var episodes []alarm.Episode
	for _, ev := range events {
		block, log := alarm.Block{Block: p.plan.InForce().BlockAt(ev.subregion, ev.At), Log: func(s int) *alarm.Log { return logs[s] }}, logs[ev.subregion]
		block.Place(ev.subregion, &ev.Event)
		if log.Add(ev.Event); len(log.Open()) == 0 {
			episodes, logs[ev.subregion] = append(episodes, log.Episodes()...), alarm.NewLog(ev.subregion)
		}
	}
	return alarm.Incidents(episodes)
}

var reasons = map[api.AlarmKind]string{
	api.NodeDown: "Storage %d is not answering.",
	api.Clock:    "The clock of storage %d is wrong.",
	api.Disk:     "The disk of storage %d is nearly full.",
}

// trouble returns the events of an alarm about the storage nodes of one.
func trouble(e scenario.PastEvent, kind api.AlarmKind) (events []pastEvent) {
	for s := range e.All {
		f := alarm.Finding{Kind: kind, Reason: fmt.Sprintf(reasons[kind], s)}
		if kind == api.NodeDown {
			f.Level = alarm.LevelDown
		}
		events = append(events, pastEvent{s, alarm.Event{At: e.From, Step: alarm.Raise, Finding: f}},
			pastEvent{s, alarm.Event{At: e.Until, Step: alarm.End, Finding: alarm.Finding{Kind: kind}}})
	}
	return events
}

// floodLooks is how often the rules are tried during a flood. To try them each second would take longer than all else.
const floodLooks = 48

// judgeFlood returns the events by which a subregion's rules were first met during a flood, and last ceased to be.
func (p *Past) judgeFlood(flood scenario.PastEvent, s int, rules []*danger.Rule) (events []alarm.Event) {
	step := (flood.Until.Sub(flood.From) / floodLooks).Truncate(time.Millisecond)
	for _, r := range rules {
		survey := p.Survey(roster.Span{First: s, Last: s}, r.Measures)
		var raise *alarm.Event
		var last roster.Time
		for at := flood.From; at < flood.Until; at = at.Add(step) {
			window := alarm.Span{From: at.Add(-r.Window()), To: at}
			heard := survey.heard(window)
			if !r.Met(heard) {
				continue
			}
			if last = at; raise == nil {
				raise = &alarm.Event{At: at, Step: alarm.Raise, During: window, Measure: &alarm.Measure{Rule: new(r.Threshold)}}
			}
			if peak := r.Peak(p.plan, s, heard); at == raise.At || peak.Beats(raise.Measure.Peak) {
				raise.Measure.Peak, raise.Finding = peak, alarm.Finding{Kind: api.Danger, Cause: r.Description(), Name: r.Name, Class: r.Class(),
					Reason: r.Explain(s, heard), KM: r.Where(p.plan, s, heard), Extent: alarm.DangerExtent(r.Level, peak)}
			}
		}
		if raise != nil {
			events = append(events, *raise, alarm.Event{At: last.Add(step), Step: alarm.End, Finding: alarm.Finding{Kind: api.Danger, Cause: raise.Cause}})
		}
	}
	return events
}

// heard returns the readings of a window that arrived.
func (v *Survey) heard(window alarm.Span) (all []danger.Reading) {
	plan := v.past.plan
	for _, r := range v.InOrder(max(0, plan.PeriodAt(window.From)), plan.PeriodAt(window.To)) {
		if taken := plan.TimeOf(r.Slot); r.Fate == Delivered && window.From < taken && taken <= window.To {
			all = append(all, danger.Reading{Taken: taken, Sensor: r.Sensor, Value: roster.Range{Min: r.Value, Max: r.Value}, X: r.X, Placed: true})
		}
	}
	return all
}
