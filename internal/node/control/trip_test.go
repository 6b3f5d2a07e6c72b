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

func TestAWindowNeedsBothTimeAndReplies(t *testing.T) {
	const slow = 300 * time.Millisecond
	for _, tc := range []struct {
		replies int
		apart   time.Duration
		want    time.Duration
	}{{99, time.Millisecond, time.Millisecond}, {2*tripWindowReplies - 1, time.Minute, time.Millisecond}, {2 * tripWindowReplies, time.Minute, slow}} {
		var m meterRun
		m.add(0, time.Millisecond)
		for range tc.replies {
			m.now = m.now.Add(tc.apart)
			m.add(m.now, slow)
		}
		if time.Duration(m.trip()) != tc.want {
			t.Errorf("%+v: the round trip is %v", tc, time.Duration(m.trip()))
		}
	}
}

func TestOnlyABackhaulIsAllowedTimeForItsQueue(t *testing.T) {
	for _, tc := range []struct {
		trip, latest, allowed time.Duration
		crowded               bool
	}{{ms, 900 * ms, ms, false}, {100 * ms, 220 * ms, 220 * ms, false}, {100 * ms, 400 * ms, 600 * ms, true}} {
		var m tripMeter
		m.add(0, tc.trip)
		if m.add(0, tc.latest); m.allowed() != tc.allowed || m.crowded() != tc.crowded {
			t.Errorf("%+v: %v is allowed, and crowded is %v", tc, m.allowed(), m.crowded())
		}
	}
}

func TestABackhaulThatIsOnceAsQuickAsACableIsNotCrowdedForIt(t *testing.T) {
	m := tripMeter{quickest: [2]time.Duration{100 * ms, 100 * ms}, replies: 1, floor: ms}
	if m.empty() != m.trip() {
		t.Errorf("its empty round trip is %v", time.Duration(m.empty()))
	}
}
