package carried

import (
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/routing"
)

// Rolls say which sensors their neighbours have heard. They travel as digests do, but are kept only in memory: a
// process that has missed some has newer ones within a period.

// rollsKept is how long a page is remembered after its last roll.
const rollsKept = time.Hour

// register is what the rolls of one page have said.
type register struct {
	// run is the dates of the latest rolls that came with no break. answered has that of the newest which names each sensor.
	run      alarm.Span
	answered [report.RollNames]roster.Time
}

// note reports whether a roll is news. One missing roll is no break.
func (g *register) note(roll *report.Roll, sealed roster.Time, every time.Duration) (news bool) {
	if sealed.Sub(g.run.To) > 5*every/2 {
		g.run.From = sealed
	}
	g.run.To = max(g.run.To, sealed)
	for place := range g.answered {
		if roll.Names(place) && g.answered[place] < sealed {
			g.answered[place], news = sealed, true
		}
	}
	return news
}

// TakeRolls takes those that have come out at one of the storage nodes. It checks their tags.
func (t *Receiver) TakeRolls(rolls []report.Roll) { t.takeRolls(nil, rolls) }

// takeRolls is given the peer that passed them on, or nil.
func (t *Receiver) takeRolls(from *peer, rolls []report.Roll) {
	now := t.clock.Date()
	var news []report.Roll
	for _, roll := range rolls {
		if !roll.Possible(t.plan) || t.ledger.Revoked(roll.Sealer()) {
			continue
		}
		sealed, genuine := t.ledger.OpenRoll(&roll, now)
		// A captured sealer could otherwise date one ahead, and make every true roll seem old.
		if !genuine || sealed > now {
			continue
		}
		if t.registers[roll.Page()] == nil {
			maps.DeleteFunc(t.registers, func(_ report.Page, g *register) bool { return now.Sub(g.run.To).Abs() > rollsKept })
			t.registers[roll.Page()] = new(register)
		}
		if t.registers[roll.Page()].note(&roll, sealed, routing.RollEvery(t.plan)) {
			news = append(news, roll)
		}
	}
	for _, p := range t.linked {
		onward := slices.DeleteFunc(slices.Clone(news), func(roll report.Roll) bool { return !t.passesTo(p, from) || !t.goesTo(p, roll.Page().Home) })
		if len(onward) > 0 {
			t.out.Send(p.addr, &message.Message{Rolls: onward})
		}
	}
}

// Answered returns the date of the newest roll that names a sensor, or 0.
func (t *Receiver) Answered(id roster.SensorID) roster.Time {
	page, place := report.PageOf(t.plan, id)
	if g := t.registers[page]; g != nil {
		return g.answered[place]
	}
	return 0
}

// Called returns the dates of a page's latest rolls that came with no break, if any.
func (t *Receiver) Called(page report.Page) (run alarm.Span) {
	if g := t.registers[page]; g != nil {
		return g.run
	}
	return run
}
