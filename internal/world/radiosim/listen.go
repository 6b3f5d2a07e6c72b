package radiosim

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// A wake-up that hears nothing is not simulated as an event. Each transmission works out from
// the schedule who is listening, and the meter charges for idle wake-ups once a second.

// timeRange is the time from one instant up to another.
type timeRange struct{ from, until roster.Time }

// audience is what the schedule says of the time of one transmission.
type audience struct {
	slot   transceiver.Slot
	cell   transceiver.Cell
	turn   transceiver.Turn
	shared bool
}

func (m *Medium) audienceOf(t *transmission) (a audience) {
	if m.schedule.Sleeps() {
		a.slot = m.schedule.NearestMeeting(t.data)
		a.cell, a.shared = m.schedule.CellOf(a.slot)
		a.turn = m.schedule.TurnAt(a.cell)
	}
	return a
}

// radiate puts a transmission of a given number of bytes on the air. Each station in range that is
// listening on its channel stays on until it ends. Those that it is addressed to, and that its link
// reaches, are appended to hearers: they decode it unless it collides. It also reports whether a
// station of another zone is in range. A broadcast's hearers there are left to their own medium.
func (m *Medium) radiate(from *receiver, t *transmission, bytes uint32, to transceiver.Addr, hearers []int32) (_ []int32, crossesBorder bool) {
	m.channels.add(m.now, t)
	a, sleeps := m.audienceOf(t), m.schedule.Sleeps()
	near := m.line.around(m.nodes[from.node].lineIndex)
	for i := range near {
		s := &near[i]
		if s.sleeps && !a.shared && s.turn != a.turn && s.followUp < a.cell && s.addr != to && !s.foreign {
			continue
		}
		if s == from || !m.line.inRange(from, s) {
			continue
		}
		crossesBorder = crossesBorder || s.foreign
		addressed := s.addr == to || to == transceiver.Broadcast && !s.foreign
		if s.deaf {
			continue
		}
		since, notices := t.data, true
		if sleeps {
			since, notices = m.listensTo(s, t, &a, addressed)
		}
		if addressed && m.receives(from, s, t, &a, since, notices) {
			hearers = append(hearers, s.node)
		} else if !addressed && notices {
			m.occupy(s, t, &a, since)
		}
		if notices {
			s.heard += bytes
		}
	}
	return hearers, crossesBorder
}

// listensTo reports whether a station is listening on a transmission's channel at
// some time during it, and from when.
func (m *Medium) listensTo(s *receiver, t *transmission, a *audience, addressed bool) (since roster.Time, ok bool) {
	switch {
	case !s.sensor:
		return t.data, t.channel == m.schedule.Channel(s.addr, m.schedule.SlotAt(t.data))
	case !s.sleeps: // a captured sensor spares no battery, and misses nothing
		return t.data, addressed
	case !a.shared && s.turn != a.turn && s.followUp < a.cell, t.channel != m.schedule.Channel(s.addr, a.slot):
		return 0, false
	}
	opens := m.schedule.Meeting(a.slot).Add(m.clockError(s) - transceiver.Sample/2)
	return opens, opens >= t.start && opens.Add(transceiver.Sample) <= t.end
}

// receives reports whether an addressee begins to decode a frame, and counts why not.
func (m *Medium) receives(from, s *receiver, t *transmission, a *audience, since roster.Time, notices bool) bool {
	m.meter.Receptions++
	fade := m.weather.fade(m.now, from, s, uint32(t.end.Sub(t.data)/transceiver.ByteTime))
	free := notices && fade != blocked && m.occupy(s, t, a, since)
	switch {
	case fade != unfaded:
		m.meter.Faded++
	case !notices || since > t.data:
		m.meter.Missed++
	case !free:
		m.meter.Collided++
	default:
		return true
	}
	return false
}

// occupy keeps a station's receiver on a transmission until it ends, unless the
// radio is taken by then. A sensor that was woken in a cell listens in the next ones too.
func (m *Medium) occupy(s *receiver, t *transmission, a *audience, since roster.Time) bool {
	if s.engaged.until > since && s.engaged.from < t.end {
		return false
	}
	switch {
	case t.end <= s.engaged.until: // another zone has told of it late
	case s.engaged.until > m.now: // the radio has something to finish first
		s.engaged.until = t.end
	default:
		s.engaged = timeRange{since, t.end}
	}
	if !s.sleeps {
		return true
	}
	s.stayOn(t.end.Sub(since) - transceiver.Sample)
	if last := a.cell + transceiver.FollowUps; !a.shared && last > s.followUp {
		s.stayOn(time.Duration(last-max(a.cell, s.followUp)) * transceiver.WakeUp)
		s.followUp = last
	}
	return true
}

// stayOn charges a radio for time that it is on, beyond its idle wake-ups.
func (s *receiver) stayOn(d time.Duration) { s.awake += uint32(max(0, d)) }
