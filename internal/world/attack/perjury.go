package attack

import (
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Perjury is false notes about who took an alarming reading. They go in a
// report that leaves just ahead of the honest sensor's, and so takes its place.

// followed is a neighbour's alarming reading. A plea shows that its first sending was lost.
type followed struct {
	roster.Slot
	lost bool
}

func (m *capturedSensor) follow(slot roster.Slot, plea bool) {
	if i := slices.IndexFunc(m.followed, func(f followed) bool { return f.Slot == slot }); i >= 0 {
		m.followed[i].lost = m.followed[i].lost || plea
	} else if len(m.followed) < maxHeard {
		m.followed = append(m.followed, followed{slot, plea})
	}
}

func (m *capturedSensor) testify(r *report.Report, notes []report.Note) {
	notes = slices.DeleteFunc(notes, func(n report.Note) bool { return !n.Fits(r.Period) })
	r.Trail.Notes, m.followed = notes[:min(len(notes), report.MaxNotes)], nil
	m.inject(r.Encode(m.Plan, m.own))
}

// vouch credits the other captured sensors with readings that arrived.
func (m *capturedSensor) vouch(p *activeAttack, own report.Claim) {
	var notes []report.Note
	for _, f := range m.followed {
		for _, accomplice := range p.capturedSensors() {
			if !f.lost && accomplice != m.id {
				notes = append(notes, report.Note{Slot: f.Slot, To: accomplice})
			}
		}
	}
	r := m.courierReport(own.Subregion)
	m.testify(&r, notes)
}

// accuse blames the honest sensor that all the captured sensors have agreed on, or every
// fourth period the storage node. It names sendings that are sure to be in no
// log: copies of its own alarming reading with bad tags, which honest relays
// note as well, and neighbours' sendings that were lost.
func (m *capturedSensor) accuse(p *activeAttack, own report.Claim) {
	var notes []report.Note
	blame := func(slot roster.Slot, attempt uint8) {
		notes = append(notes, report.Note{Slot: slot, Attempt: attempt, To: p.victim(), ToPrimary: own.Period%4 == 0})
	}
	for attempt := uint8(report.MaxNotedAttempts - 1); attempt > 0 && alarmingClaim(m.Plan, own); attempt-- {
		blame(own.Slot, attempt)
		doomed := report.Report{Header: report.Header{Slot: own.Slot, Subregion: own.Subregion, HasReading: true, Value: roster.MaxValue, Attempt: attempt}}
		encoded := doomed.Encode(m.Plan, m.own)
		encoded[len(encoded)-1]++
		m.inject(encoded)
	}
	for _, f := range m.followed {
		if f.lost {
			blame(f.Slot, 0)
		}
	}
	r := m.courierReport(own.Subregion)
	r.Trail.Failed = slices.Repeat([]roster.SensorID{p.victim()}, 3)
	m.testify(&r, notes)
}
