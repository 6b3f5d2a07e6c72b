package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// restartControls starts every replica again, as after a power cut of their site.
func (b *bench) restartControls() {
	b.work = nil
	for c := range b.plan.Controls() {
		b.start(center(c), b.afterPowerCut(center(c)))
	}
}

func (b *bench) killControls() {
	for c := range b.plan.Controls() {
		b.kill(center(c))
	}
}

// crawl has each fetch of reports take a second or more, and bring one batch.
func (b *bench) crawl() {
	var held []func()
	var due roster.Time
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if b.now >= due {
			b.work, held, due = append(b.work, held...), nil, b.now.Add(time.Second)
		}
		if from.Role != message.Storage || m.Batches == nil || m.Batches.Fetch.Log.Office || len(m.Batches.Batches) == 0 {
			return m
		}
		m.Batches.Batches = m.Batches.Batches[:1]
		held = append(held, func() { b.nodes[to].Receive(b.now, from, m) })
		return nil
	}
}

func TestAPresentFloodDoesNotWaitForTheBacklogAfterAStart(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			b := running(t, oneReplica)
			b.killControls()
			b.run(20 * time.Minute)
			b.crawl()
			b.work = nil
			s := b.startSkewed(0, b.afterPowerCut(center(0)), skew)
			expect := func(ready bool) {
				t.Helper()
				dangers := slices.DeleteFunc(s.Episodes(), func(e alarm.Episode) bool { return e.Kind != api.Danger })
				if s.Ready() != ready || !s.LongStarted() || len(dangers) != 1 || !dangers[0].Open() {
					t.Fatalf("ready is %v, with the dangers %+v", s.Ready(), dangers)
				}
			}
			b.flooding(90 * time.Second)
			expect(false)
			b.tamper = nil
			b.flooding(2 * time.Minute)
			expect(true)
		})
	}
}

// Sensors carry no reading that is within the alarm limits. It passes the backlog on a new chain.
func TestARuleWithinTheAlarmLimitsDoesNotWaitForTheBacklogAfterAStart(t *testing.T) {
	t.Parallel()
	b := running(t, oneReplica, func(c *roster.Config) {
		c.Danger = []api.Rule{{Name: "damp", Threshold: api.Threshold{Above: new(70.0), Count: 3}}}
	})
	b.run(20 * time.Minute)
	b.crawl()
	b.work = nil
	b.start(center(0), disk.NewMemory())
	if b.floodingTo(750, 30*time.Second); b.control(0).Ready() || len(b.alarmsOfKind(api.Danger)) != 1 {
		t.Errorf("ready is %v, with the alarms %+v", b.control(0).Ready(), b.alarms(0))
	}
}
