package radiohost

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// A real field costs the servers nothing, but this one shares their cores. When those run short, receipts come late,
// sensors resend, and there is then several times as much to simulate and to log. So while a zone stays behind real time,
// its sensors find their radios congested. They keep their ordinary readings, which ride with later ones. See journal/collapse.md.
const (
	// MostLag is how far behind real time an event may be, in a simulation that can be believed.
	MostLag = 100 * time.Millisecond
	// A spell is late if over one event in lateOneIn is. It takes lateSpells in a row, so that a pause is no overload.
	spell, lateOneIn, lateSpells = reportEvery, 10, 3
	// congestionLasts outlasts a reading's quick attempts, which go on after the cause has gone.
	congestionLasts = 20 * time.Second
	// Meanwhile an event is late from stillLate on. The servers catch up last, and the resends must wait until there are cores to spare.
	stillLate = 3 * tick
)

// overload knows whether a radio and its sensors keep up.
type overload struct {
	// Of the events in the spell that ends at spellEnds, so many were late.
	events, late uint64
	spellEnds    roster.Time
	inRow        int
	// spells counts those at whose end the zone was overloaded, the last at foundAt.
	spells  int
	foundAt roster.Time
}

func (o *overload) note(now roster.Time, lag time.Duration, events uint32) {
	if now >= o.spellEnds || o.spellEnds.Sub(now) > spell {
		if o.inRow++; lateOneIn*o.late <= o.events {
			o.inRow = 0
		} else if o.inRow >= lateSpells {
			o.spells, o.foundAt = o.spells+1, now
		}
		o.events, o.late, o.spellEnds = 0, 0, now.Add(spell)
	}
	if o.events += uint64(events); lag > MostLag || lag > stillLate && o.lasts(now) {
		o.late += uint64(events)
	}
}

func (o *overload) lasts(now roster.Time) bool {
	return o.spells > 0 && now.Sub(o.foundAt).Abs() < congestionLasts
}

func (r *radio) noteLag(now roster.Time, lag time.Duration, events uint32) {
	recordLag(r.lag, lag, events)
	r.overload.note(now, lag, events)
}

// warn tells a host of sensors of each such spell.
func (c *caller) warn(now roster.Time) {
	if o := &c.radio.overload; c.warned != o.spells && o.lasts(now) {
		c.warned = o.spells
		c.send(&record{kind: overloaded})
	}
}

// Congested implements transceiver.Congestible.
func (p *port) Congested() bool {
	return p.host.warnedAt != 0 && p.host.now.Sub(p.host.warnedAt).Abs() < congestionLasts
}
