package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// meterRun feeds a meter ten replies a second.
type meterRun struct {
	tripMeter
	now roster.Time
}

func (m *meterRun) replies(took, during time.Duration) {
	for end := m.now.Add(during); m.now < end; m.now = m.now.Add(100 * time.Millisecond) {
		m.add(m.now, took)
	}
}

func TestAQueueThatStandsIsNotTakenForTheLinksOwnDelay(t *testing.T) {
	var m meterRun
	m.replies(150*time.Millisecond, 10*time.Second)
	calm := m.spacing()
	m.replies(700*time.Millisecond, 20*time.Second)
	if !m.crowded() || m.spacing() < 2*calm || m.allowed() != time.Duration(message.LongestTrip) {
		t.Errorf("crowded: %v, spacing %v, allowed %v", m.crowded(), m.spacing(), m.allowed())
	}
	// A link that really has become slower is believed in the end.
	m.replies(700*time.Millisecond, time.Minute)
	if m.crowded() || m.allowed() != 700*time.Millisecond {
		t.Errorf("crowded: %v, allowed %v", m.crowded(), m.allowed())
	}
}

func TestAChangeFromCableToSatelliteIsNoQueue(t *testing.T) {
	var m meterRun
	m.replies(time.Millisecond, 10*time.Second)
	m.replies(600*time.Millisecond, 11*time.Second)
	if m.crowded() || m.empty() != message.Trip(600*time.Millisecond) {
		t.Errorf("crowded: %v, round trip %v", m.crowded(), time.Duration(m.empty()))
	}
}

func TestABurstOfOrdersIsNotRepeatedWholeOverABackhaul(t *testing.T) {
	const orders = 10
	r := newRig(t)
	r.link(r.primary, 0)
	for id := range roster.SensorID(orders) {
		r.order(20+id, api.VerbRetire)
	}
	r.sent = nil
	r.office.pushAgain()
	want := slices.Concat(slices.Repeat([]int{1}, orders), slices.Repeat([]int{2}, farRepeats), slices.Repeat([]int{3}, orders))
	if to := r.pushedTo(); !slices.Equal(to, want) {
		t.Errorf("pushed to %v", to)
	}
}
