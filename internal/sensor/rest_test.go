package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// restAfterCustody has a sensor bring two readings from next door: one that nobody has, and one of some periods ago that its
// primary has only noted. A backup logs the first. It returns how long the second then waits to be sent.
func restAfterCustody(t *testing.T, periodsAgo roster.Period) time.Duration {
	t.Helper()
	const nextDoor, unlogged = 1, roster.Period(99)
	noted := unlogged + 1 - periodsAgo
	a := newAlone(t,
		flash.Reading{Period: noted, Subregion: nextDoor, Value: ordinary, Marks: flash.Noted},
		flash.Reading{Period: unlogged, Subregion: nextDoor, Value: ordinary})
	var loggedAt, sentAt roster.Time
	a.run(30, func(to int, c carried) {
		switch period := c.reports[0].Period; {
		case period == unlogged && to != nextDoor:
			loggedAt = a.now
			a.hear(routing.Stub{Ref: c.ref, Custody: true, Tag: c.CustodyTag(keys.Authority{}.Storage(to).Ring().For(loner))})
			return
		case period == noted:
			sentAt = a.now
		}
		a.acknowledge(to, c)
	})
	if loggedAt == 0 || sentAt == 0 || a.held() != 0 {
		t.Fatalf("the first was logged at %v, the second was sent at %v, and flash still has %d", loggedAt, sentAt, a.held())
	}
	return sentAt.Sub(loggedAt)
}

// A primary notes a reading before it writes it, so after its restart the noted reading may be in no log.
func TestANotedReadingRestsNoLongerThanTheBacklogIsOld(t *testing.T) {
	t.Parallel()
	if rest := restAfterCustody(t, 2); rest > 90*time.Second {
		t.Errorf("after an outage of a minute it rested for %v", rest)
	}
	if rest := restAfterCustody(t, 60); rest < 6*time.Minute || rest > 7*time.Minute {
		t.Errorf("after an outage of half an hour it rested for %v", rest)
	}
}
