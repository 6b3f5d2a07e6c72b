package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

const day = 24 * time.Hour

// skewed is a control process whose clock is ahead by an amount that may change.
type skewed struct {
	*control.Node
	by time.Duration
}

func (s *skewed) Receive(now roster.Time, from message.Addr, m *message.Message) {
	s.Node.Receive(now.Add(s.by), from, m)
}
func (s *skewed) Synced(now roster.Time, ticket uint64) { s.Node.Synced(now.Add(s.by), ticket) }
func (s *skewed) Tick(now roster.Time)                  { s.Node.Tick(now.Add(s.by)) }
func (s *skewed) Due() roster.Time                      { return 0 }

// restartSkewed restarts control 1 on a disk, with its clock ahead.
func (b *bench) restartSkewed(d *disk.Memory, by time.Duration) *skewed {
	return b.startSkewed(1, d, by)
}

func (b *bench) startSkewed(control int, d *disk.Memory, by time.Duration) *skewed {
	b.now = b.now.Add(by)
	b.start(center(control), d)
	b.now = b.now.Add(-by)
	s := &skewed{b.control(control), by}
	b.nodes[center(control)] = s
	d.OnSync = func(ticket uint64) { b.work = append(b.work, func() { d.Flush(ticket); s.Synced(b.now, ticket) }) }
	return s
}

// aged returns a network that is older than its retention, with one alarming reading and a query for it.
func aged(t *testing.T) (*bench, query.Query) {
	b := newBench(t)
	b.now = b.now.Add(40 * day)
	for _, who := range b.order {
		b.start(who, disk.NewMemory())
	}
	b.run(30 * time.Second)
	q := b.above80(2)
	q.From = b.now
	b.hear(2, b.skip(21))
	q.To = b.now
	return b, q
}

// expectClockAlarm requires control 0 to know of exactly one clock alarm.
func (b *bench) expectClockAlarm(open bool) {
	b.t.Helper()
	all := slices.DeleteFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind != api.Clock })
	if len(all) != 1 || (all[0].Closed == nil) != open || all[0].Opened > b.now.Stamp() || b.now.Sub(roster.TimeOf(all[0].Opened.UTC())) > 10*time.Minute {
		b.t.Errorf("at %v, want one recent clock alarm, open: %v; got %+v", b.now, open, all)
	}
}

func TestOneWrongClockDeletesAndHidesNothing(t *testing.T) {
	for _, by := range []time.Duration{-50 * 365 * day, -5 * time.Hour, -5 * time.Second, 5 * time.Second, 40 * day, 50 * 365 * day} {
		for _, fromStart := range []bool{true, false} {
			t.Run(fmt.Sprint(by, fromStart), func(t *testing.T) {
				t.Parallel()
				b, q := aged(t)
				s := b.restartSkewed(disk.NewMemory(), map[bool]time.Duration{true: by}[fromStart])
				b.run(2 * time.Second)
				s.by = by
				b.run(time.Second)
				if verdict, _ := s.Clock(b.now.Add(by)); !verdict.Wrong() || s.MayAnswer(b.now.Add(by)) {
					t.Errorf("its clock is %v", verdict)
				}
				// One sensor, with its storage node, says that a fast clock is right.
				if period := b.plan.PeriodAt(b.now.Add(by)); by > time.Hour {
					b.start(store(0), b.disks[store(0)].Copy(0))
					b.hear(0, b.reading(3, period, ordinary))
				}
				meanwhile := b.skip(23)
				id := b.hear(2, meanwhile)
				b.run(40 * time.Second)
				if !b.acknowledged(id, meanwhile) {
					t.Error("storage refused a report")
				}
				b.expectClockAlarm(true)

				s.by = 0
				b.run(10 * time.Second)
				b.expectClockAlarm(false)
				b.nodes[center(1)] = s.Node
				q.To = b.now
				b.expect(b.askAt(1, q), api.Complete, 2, 0)
				// The logs have it all too.
				b.start(center(0), disk.NewMemory())
				b.run(5 * time.Second)
				b.expect(b.askAt(0, q), api.Complete, 2, 0)
			})
		}
	}
}

func TestNothingExpiresWhileMostSensorsAreSilent(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.Retention = 3 * time.Minute })
	b.run(time.Minute)
	q := b.above80(2)
	q.From = b.now
	b.hear(2, b.skip(21))
	q.To = b.now
	b.run(20 * time.Second)
	for id := range roster.SensorID(b.plan.Enrolled() / 2) {
		b.mute[2*id] = true
	}
	b.run(5 * time.Minute)
	b.expect(b.askAt(0, q), api.Unavailable, 1, 0)
	b.expectClockAlarm(true)
	clear(b.mute)
	b.run(time.Minute)
	b.expectClockAlarm(false)
	b.expect(b.askAt(0, q), api.Unavailable, 0, 0)
}

func TestClockSteppedAheadExpiresNothing(t *testing.T) {
	b := running(t, slow)
	b.hear(2, b.skip(21))
	b.run(time.Minute)
	for wrong := b.now.Add(2 * b.plan.Retention); wrong < b.now.Add(2*b.plan.Retention+3*time.Second); wrong = wrong.Add(step) {
		b.control(0).Tick(wrong)
		b.drain()
	}
	for _, d := range []*disk.Memory{b.disks[center(0)].Copy(0), disk.NewMemory()} {
		b.start(center(0), d)
		b.run(5 * time.Second)
		b.expect(b.ask(2), api.Complete, 1, 0)
	}
}

// What has expired stays expired, whatever the clock or the retention says later.
func TestExpiredWindowStaysUnavailable(t *testing.T) {
	b := running(t, slow, func(c *roster.Config) { c.Retention = 3 * time.Minute })
	b.hear(2, b.skip(21))
	b.run(7 * time.Minute)
	b.plan.Retention = time.Hour
	for _, d := range []*disk.Memory{b.disks[center(0)].Copy(0), disk.NewMemory()} {
		b.start(center(0), d)
		b.run(5 * time.Second)
		if a := b.ask(2); a.Label != api.Unavailable {
			t.Fatalf("got %+v", a)
		}
	}
}
