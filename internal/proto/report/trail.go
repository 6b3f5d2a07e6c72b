package report

import (
	"encoding/binary"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Trail is a sender's account of the relays that it used, and of its flash. It is under the
// sender's tag, so it is that sensor's word and no more.
type Trail struct {
	// Failed is the first hop of each earlier sending that earned no receipt.
	Failed []roster.SensorID
	// Notes is the alarming readings and couriers' reports, the sender's or others',
	// that it handed on since its last report. They are chosen before their fate is known.
	Notes []Note
	// Shedding says that it has lately refused to relay a report, of any kind.
	Shedding bool
	// Dropped, unless it is 0, is how many readings the sender has ever let go of with no receipt.
	Dropped uint32
}

// Note says who took one sending of a report that was bound for its primary.
type Note struct {
	roster.Slot
	Attempt uint8
	// Courier says that the report had no reading. Its slot is the courier's last.
	// Only its first sending is noted, with the Eighth of a period after that slot
	// in which it was handed on.
	Courier bool
	Eighth  uint8
	// To is the sensor whose radio acknowledged it, unless the primary's did.
	To        roster.SensorID
	ToPrimary bool
}

// Limits of a Trail. A Note must also fit: see Fits.
const (
	MaxFailed = hopsMask - 1
	MaxNotes  = 6
	// MaxNotedAttempts bounds Note.Attempt.
	MaxNotedAttempts = 1 << attemptBits

	// The first byte has the flag hasDropped, then counts the notes and, under hopsMask, the failed hops.
	hasDropped = 1 << 7
	hopsMask   = 15
	// A note's last byte holds, from the top: Courier, its age in periods, and Attempt or Eighth.
	courierBit  = 1 << 7
	attemptBits = 3
	maxNoteAge  = 1<<(7-attemptBits) - 1
)

// Fits reports whether a report of the given period can carry the note.
func (n Note) Fits(carrier roster.Period) bool {
	return n.Attempt|n.Eighth < MaxNotedAttempts && n.Period <= carrier && carrier-n.Period <= maxNoteAge
}

// Empty reports whether there is nothing to tell.
func (t *Trail) Empty() bool {
	return len(t.Failed) == 0 && len(t.Notes) == 0 && !t.Shedding && t.Dropped == 0
}

// Ids go as differences from the sender's, which take two bytes or one. No
// sensor hands a report to itself, so a difference of zero means the primary in a
// note, and Shedding among the failed hops.
func (t *Trail) append(out []byte, sender *Header) []byte {
	relative := func(id roster.SensorID) int64 { return int64(id) - int64(sender.Sensor) }
	hops := t.Failed
	if t.Shedding {
		hops = append(slices.Clip(hops), sender.Sensor)
	}
	out = append(out, flag(hasDropped, t.Dropped > 0)|byte(len(t.Notes)<<4|len(hops)))
	if t.Dropped > 0 {
		out = binary.AppendVarint(out, int64(t.Dropped))
	}
	for _, relay := range hops {
		out = binary.AppendVarint(out, relative(relay))
	}
	for _, n := range t.Notes {
		if n.ToPrimary {
			n.To = sender.Sensor
		}
		out = binary.AppendVarint(binary.AppendVarint(out, relative(n.Sensor)), relative(n.To))
		out = append(out, flag(courierBit, n.Courier)|byte(sender.Period-n.Period)<<attemptBits|n.Attempt|n.Eighth)
	}
	return out
}

func (t *Trail) parse(in *reader, sender *Header) {
	sensor := func() roster.SensorID { return sender.Sensor + roster.SensorID(in.varint()) }
	counts := in.byte()
	if counts&hasDropped != 0 {
		dropped := in.varint()
		t.Dropped, counts = uint32(dropped), counts&^hasDropped
		in.bad = in.bad || dropped < 1 || dropped > roster.MaxPeriods
	}
	in.bad = in.bad || counts>>4 > MaxNotes
	for n := counts & hopsMask; n > 0 && !in.bad; n-- {
		if relay := sensor(); relay == sender.Sensor && n == 1 {
			t.Shedding = true
		} else {
			t.Failed = append(t.Failed, relay)
		}
	}
	for n := counts >> 4; n > 0 && !in.bad; n-- {
		var note Note
		note.Sensor, note.To = sensor(), sensor()
		if note.To == sender.Sensor {
			note.To, note.ToPrimary = 0, true
		}
		packed := in.byte()
		note.Period = sender.Period - roster.Period(packed>>attemptBits&maxNoteAge)
		if packed&courierBit != 0 {
			note.Courier, note.Eighth = true, packed%MaxNotedAttempts
		} else {
			note.Attempt = packed % MaxNotedAttempts
		}
		t.Notes = append(t.Notes, note)
	}
}

// TellsOfAlarm reports whether r carries a claim, unchecked, that some other reading was alarming.
func (r *Report) TellsOfAlarm(plan *roster.Plan) bool {
	alarming := func(c Claim) bool {
		scale := plan.Scale(c.Sensor)
		return int(c.Band) < scale.Bands() && scale.Alarming(c.Band) && c.Possible(plan) // the costliest last
	}
	return slices.ContainsFunc(r.Earlier, alarming) || slices.ContainsFunc(r.Block.aggregate.members, alarming) ||
		slices.ContainsFunc(r.Block.Plain, func(d Digest) bool { return alarming(d.Claim) })
}
