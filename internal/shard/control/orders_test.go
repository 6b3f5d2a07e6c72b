package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// order21 gives an order about sensor 21, and returns a query about its home from then on.
func (b *bench) order21(c int, what string) query.Query {
	b.t.Helper()
	if err := b.control(c).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: what}, nil, func() {}); err != nil {
		b.t.Fatal(err)
	}
	b.drain()
	q := b.above80(2)
	q.From, q.To = b.now, b.now.Add(time.Minute)
	return q
}

func TestAnOrderThatWaitedIsDroppedAfterALaterOne(t *testing.T) {
	b := running(t)
	b.mute[21] = true
	waiting := api.Action{At: b.now.Stamp(), What: "retire"}
	b.run(2 * time.Second)
	since := b.order21(1, "enroll")
	b.run(2 * time.Second)
	if err := b.control(0).ActOnSensor(b.now, 21, waiting, nil, func() {}); err == nil {
		t.Error("the stale order was taken")
	}
	b.run(time.Minute)
	b.expect(b.askAt(1, since), api.GapsExplained, 0, 1)
}

// The sensor's home is in one shard, and it is last heard at the far side of
// its range from the other.
func TestSilenceAndOrdersReachAsFarAsTheSensorCanWalk(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.ShardSize, c.Length = 3, 50 })
	r := b.skip(21)
	r.Subregion, r.Value = 1, ordinary
	b.hear(1, r)
	b.mute[21] = true
	b.run(2 * time.Minute)
	const otherShard = 2
	if gap := b.expect(b.askAt(otherShard, b.above80(3)), api.GapsExplained, 0, 1).Gaps[0]; gap.Sensor != 21 ||
		gap.From.UTC().Sub(b.plan.TimeOf(r.Slot).UTC()) != 5*b.plan.Period { // 75 m at 1.5 m/s
		t.Errorf("gap: %+v", gap)
	}
	b.expect(b.askAt(otherShard, b.above80(4)), api.Complete, 0, 0)

	since := b.order21(0, "retire")
	since.Subregions = []int{3}
	b.run(2 * time.Minute)
	if part := b.expect(b.askAt(otherShard, since), api.Complete, 0, 0).Subregions[0]; part.Retired != 1 {
		t.Errorf("after retiring: %+v", part)
	}
	b.witness(b.reading(12, b.plan.LastDue(21, b.now), ordinary), 21)
	b.run(2 * time.Second)
	b.expect(b.askAt(otherShard, since), api.GapsExplained, 0, 1)
}

func TestAClearThatWaitedLiftsNoLaterFlag(t *testing.T) {
	b := running(t)
	waiting := api.Action{At: b.now.Stamp(), What: "clear"}
	b.lie(2, hideAlarming)
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	if err := b.control(0).ActOnAlarm(b.now, b.control(0).Episodes()[0], waiting, nil, func() {}); err == nil {
		t.Error("the stale action was taken")
	}
}

func TestAReplicaThatCannotTellTheTimeTakesNoOrder(t *testing.T) {
	b := newBench(t)
	b.run(time.Minute)
	for s := range b.plan.Subregions() {
		b.kill(store(s))
	}
	b.start(center(0), disk.NewMemory())
	b.run(5 * time.Second)
	err := b.control(0).ActOnSensor(b.now, 0, api.Action{At: b.now.Stamp(), What: "retire"}, nil, func() {})
	if !errors.Is(err, office.ErrNoTime) {
		t.Errorf("got %v", err)
	}
}

// withoutRecordsOf keeps a control process from reading one subregion's office log.
func (b *bench) withoutRecordsOf(s, c int) {
	log := signedlog.Log{Subregion: s, Office: true}
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if of, ok := logIn(m); ok && to == center(c) && of == log {
			return nil
		}
		return m
	}
}

// Sensor 21 may have walked into subregion 3, and a query about that waits for no other subregion's log.
func TestAnExcuseEndsWhereverTheSensorCanBeThoughItsHomeIsUnread(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.TopSpeed = 100 })
	b.mute[21] = true
	b.order21(0, "retire")
	b.run(20 * time.Second)
	b.withoutRecordsOf(2, 1)
	since := b.order21(0, "enroll")
	since.Subregions = []int{3}
	b.run(time.Minute)
	b.expect(b.askAt(1, since), api.GapsExplained, 0, 1)
}

func TestAReplicaThatHearsASensorBeforeItsEnrolmentVoidsNoExcuse(t *testing.T) {
	b := running(t)
	b.mute[21] = true
	retired := b.order21(0, "retire")
	b.run(time.Minute)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if log, ok := logIn(m); ok && to == center(1) && log.Office {
			return nil
		}
		return m
	}
	b.order21(0, "enroll")
	b.mute[21] = false
	b.run(15 * time.Second)
	b.tamper = nil
	b.run(b.plan.Lag)
	for c := range 2 {
		b.expect(b.askAt(c, retired), api.Complete, 0, 0)
	}
}

// Whichever disks had an enrolment when it was confirmed, a replica that missed it cannot answer without one of them.
func TestAConfirmedEnrolmentIsMetByEveryAvailableAnswer(t *testing.T) {
	for _, c := range []struct {
		out, later []int
		confirmed  bool
	}{
		{[]int{2}, []int{1}, true}, {[]int{2}, []int{3}, true}, {[]int{1}, []int{3}, true},
		{[]int{2, 1}, []int{3}, false}, {[]int{1, 2, 3}, nil, false},
		{[]int{3, 4}, []int{2}, false}, // the sensor can be in subregion 3 too
	} {
		b := running(t)
		b.mute[21] = true
		b.order21(0, "retire")
		disks := map[int]*disk.Memory{}
		for _, s := range c.out {
			disks[s] = b.afterPowerCut(store(s))
			b.kill(store(s))
		}
		missed := b.afterPowerCut(center(0)) // it goes back to this disk
		b.run(5 * time.Second)
		confirmed, since := false, b.above80(2)
		since.From, since.To = b.now, b.now.Add(time.Minute)
		if err := b.control(1).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: "enroll"}, nil, func() { confirmed = true }); err != nil {
			t.Fatal(err)
		}
		if b.run(2 * time.Second); confirmed != c.confirmed {
			t.Errorf("with %v out, confirmed is %t", c.out, confirmed)
		}
		if !confirmed {
			continue
		}
		b.kill(center(1))
		for _, s := range c.later {
			b.kill(store(s))
		}
		for _, s := range c.out {
			b.start(store(s), disks[s])
		}
		b.start(center(0), missed)
		b.run(time.Minute)
		if a := b.askAt(0, since); a.Label == api.Complete {
			t.Errorf("with %v out and then %v, the sensor is still excused", c.out, c.later)
		}
	}
}

// The sensor is heard in another shard, and that is sealed before its home shard is back.
func TestAnExcuseThatOnlyASegmentContradictsStaysVoid(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, func(c *roster.Config) { c.ShardSize, c.Retention = 3, 12*time.Minute })
	b.mute[21] = true
	b.order21(0, "retire")
	b.run(time.Minute)
	b.kill(center(0))
	b.kill(center(1))
	r := b.reading(21, b.plan.LastDue(21, b.now), ordinary)
	r.Subregion = 3
	b.hear(3, r)
	b.run(sealedWithin + time.Minute)
	if b.original(store(3), 3, r.Period) {
		t.Fatal("the report has not been sealed")
	}
	b.wipeControls()
	b.run(b.plan.Retention)
	b.wipeControls()
	q := b.above80(2)
	q.From, q.To = b.now.Add(-2*time.Minute), b.now
	if a := b.askAt(0, q); a.Label != api.GapsExplained || a.Subregions[0].Retired != 0 {
		t.Errorf("after the report has expired: %+v", a.Subregions)
	}
}

// Two replicas of three confirm a retirement away from storage. The third has a clock that is a little behind, and cannot learn of it.
func TestAnEnrolmentEndsARetirementThatItsReplicaCannotRead(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.Replicas = 3 })
	const behind = 1800 * time.Millisecond
	third := b.control(2)
	b.nodes[center(2)] = &skewed{third, -behind}
	b.mute[21] = true
	b.split(center(0), center(1))
	b.run(10 * time.Second)
	var retired, enrolled bool
	err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() { retired = true })
	for began := b.now; !retired && b.now.Sub(began) < time.Minute; {
		b.run(100 * time.Millisecond)
	}
	then := b.now.Add(-behind)
	err = errors.Join(err, third.ActOnSensor(then, 21, api.Action{At: then.Stamp(), What: api.VerbEnroll}, nil, func() { enrolled = true }))
	b.run(5 * time.Second)
	b.nodes[center(2)] = third
	b.heal()
	if b.run(time.Minute); err != nil || !retired || !enrolled {
		t.Fatal(err, retired, enrolled)
	}
	home, _ := b.plan.Home(21)
	for c := range 3 {
		if all := b.control(c).Sensors(b.now, home); slices.ContainsFunc(all, func(s api.Sensor) bool { return s.State == api.SensorRetired }) {
			t.Errorf("at control %d the retirement stands", c)
		}
	}
}
