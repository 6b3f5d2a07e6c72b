package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// starting returns a process that has just started, and has read and audited all but subregion 2 and so many more.
func starting(t *testing.T, more int) *rig {
	r := newRig(t, func(c *roster.Config) { c.Sensors, c.ShardSize = slices.Repeat([]int{10}, 6), 5 })
	r.startup.ready.Store(false)
	r.startup.began = r.steady()
	for _, sub := range r.layout.subregions {
		if sub.index >= 2 && sub.index <= 2+more {
			continue
		}
		for _, h := range sub.holders {
			h.readAsOf(1)
		}
		if r.layout.owned.Contains(sub.index) {
			r.auditedTo(sub, 1)
		}
	}
	return r
}

// readyAfter returns how long the process takes to count as caught up, to the second, or a minute.
func (r *rig) readyAfter() time.Duration {
	began := r.now()
	for r.startup.checkReady(); !r.Ready() && r.now().Sub(began) < time.Minute; r.startup.checkReady() {
		r.after(time.Second)
	}
	return r.now().Sub(began)
}

func TestAProcessIsReadyOnceItHasReadAndAuditedAllThatItCan(t *testing.T) {
	read := func(r *rig, ranks ...int) {
		for _, rank := range ranks {
			r.sub.holders[rank].readAsOf(1)
		}
	}
	const straggles = stragglerWait + time.Second
	for name, tc := range map[string]struct {
		state func(*rig)
		after time.Duration
	}{
		"all is read and audited": {func(r *rig) { read(r, 0, 1, 2); r.auditedTo(r.sub, 1) }, 0},
		"one is not audited":      {func(r *rig) { read(r, 0, 1, 2) }, straggles},
		"one cannot be audited":   {func(r *rig) { read(r, 0, 1, 2); r.primary.trouble = message.DiskStalled }, 0},
		"a holder is unread":      {func(r *rig) { read(r, 0, 1); r.auditedTo(r.sub, 1) }, straggles},
		"its node is down":        {func(r *rig) { read(r, 1, 2); r.primary.down = true }, redialWait + time.Second},
		"it has stopped delivering": {func(r *rig) {
			read(r, 1, 2)
			r.sub.holders[0].lagging, r.sub.holders[0].progressAt = true, r.steady()
		}, steady.Patience + time.Second},
		"it waits for its turn": {func(r *rig) {
			read(r, 1, 2)
			r.sub.holders[0].lagging, r.sub.holders[0].data.queuedAt = true, r.steady()
		}, straggles},
		"records are claimed, and never come": {func(r *rig) {
			read(r, 0, 1, 2)
			r.auditedTo(r.sub, 1)
			r.claims(1, r.record(root))
		}, stallPatience},
	} {
		r := starting(t, 0)
		if tc.state(r); r.readyAfter() != tc.after {
			t.Errorf("%s: it is not ready after %v", name, tc.after)
		}
	}
	for more, want := range map[int]time.Duration{2: straggles, 3: time.Minute} {
		if got := starting(t, more).readyAfter(); got != want {
			t.Errorf("with %d of 6 behind, it is ready after %v", 1+more, got)
		}
	}
}

func TestAProcessHasAClearViewOnlyAWhileAfterItWasLastHeldUp(t *testing.T) {
	r := newRig(t)
	r.schedule.lastBeat = r.now().Add(-view.DownAfter)
	r.Tick(r.now())
	r.after(view.SettleAfter - 1)
	early := r.startup.Settled()
	r.after(1)
	late := r.startup.Settled()
	if r.startup.ready.Store(false); early || !late || r.startup.Settled() {
		t.Errorf("it is settled early: %v, and in time: %v", early, late)
	}
}

func TestOnlyANodeThatIsUpOrImpairedIsAuditedAndOnlyByACheckedClock(t *testing.T) {
	for name, tc := range map[string]struct {
		state   func(*rig)
		audited bool
	}{
		"up":                     {func(*rig) {}, true},
		"impaired":               {func(r *rig) { r.primary.trouble = message.NoBackup }, true},
		"catching up":            {func(r *rig) { r.sub.holders[0].lagging = true }, false},
		"the clock is unchecked": {func(r *rig) { r.doubtClock(r.now()) }, false},
	} {
		r := newRig(t)
		tc.state(r)
		if r.tendSubregion(r.sub); (len(r.asked()) > 0) != tc.audited {
			t.Errorf("%s: audited is not %v", name, tc.audited)
		}
	}
}

// tick runs the process's timers for a while, with nodes that answer every probe and nothing else.
func (r *rig) tick(d time.Duration) {
	for end := r.now().Add(d); r.now() < end; {
		from := len(r.sent)
		r.Tick(r.now().Add(heartbeat / beats / 2))
		for _, m := range r.sent[from:] {
			if m.Probe != nil {
				r.tell(m.to, r.statusFor(m.Probe, message.Status{}))
			}
		}
	}
}

func TestTheTimersOfferConfirmPinAndSave(t *testing.T) {
	r := newRevisedRig(t)
	r.log()
	r.rekey()
	r.agree(0, 1, 2, 3, 4)
	r.schedule.checkpointAt = r.steady().Add(5 * time.Second)
	order := r.order(21, "retire")
	r.Synced(r.now(), order.ticket)
	order.storedBy(2)
	if r.tick(3 * time.Second); order.confirmed != 1 || r.Disk.Get(cursorsKey) != nil {
		t.Errorf("the order is confirmed %d times, or the checkpoint is early", order.confirmed)
	}
	if offers := r.sends(func(m *message.Message) bool { return m.Offer != nil }, func() { r.tick(4 * time.Second) }); offers != 4*3 {
		t.Errorf("holders that lack the order get %d offers", offers)
	}
	if next := r.schedule.checkpointAt.Sub(r.steady()); r.Disk.Get(cursorsKey) == nil || next < checkpointEvery/2 || len(r.Revisions.State().Pinned(2)) != 1 {
		t.Errorf("the next checkpoint is in %v, and %v is pinned", next, r.Revisions.State().Pinned(2))
	}
}

func TestAWrongClockIsFoundByTheTimersAndFiledOnce(t *testing.T) {
	r := newRig(t)
	r.setClock(r.now(), time.Hour)
	for range 3 * beats {
		r.Tick(r.now().Add(heartbeat / beats))
	}
	keeper := r.layout.keeper()
	if filed := slices.Collect(keeper.office.Since(nil)); keeper.alarms.Standing(api.Clock, "control 0") == nil || len(filed) != 1 {
		t.Errorf("it files %d records", len(filed))
	}
}

// Until then it has read neither all the reports nor what operators have cleared.
func TestTheDetectorIsAskedOnlyOnceTheProcessHasCaughtUp(t *testing.T) {
	for _, ready := range []bool{false, true} {
		r := newRig(t)
		r.startup.ready.Store(ready)
		r.primary.faltered = true // until the detector is told
		r.everyHeartbeat()
		if r.background.Step(r.steady(), &r.mu); r.primary.faltered == ready {
			t.Errorf("asked is not %v", ready)
		}
	}
}

func TestAfterACutAProcessIsRejoiningUntilItHasCaughtUpOrWaitedLongEnough(t *testing.T) {
	audited := func(r *rig) { r.auditedTo(r.sub, roster.Never) }
	for name, tc := range map[string]struct {
		state func(*rig)
		lasts time.Duration
	}{
		"nothing is behind":         {audited, time.Second},
		"an audit is behind":        {func(*rig) {}, stragglerWait},
		"a node is down":            {func(r *rig) { r.primary.down = true }, redialWait},
		"it had not caught up yet":  {func(r *rig) { r.startup.ready.Store(false) }, 0},
		"the network had not begun": {func(r *rig) { r.at(r.Plan.Start) }, 0},
	} {
		r := newRig(t)
		for _, sub := range r.layout.subregions {
			if sub != r.sub {
				r.auditedTo(sub, roster.Never)
			}
		}
		tc.state(r)
		r.probes.isolated.Store(true)
		r.startup.watchIsolation()
		r.probes.isolated.Store(false)
		healed := r.now()
		for r.Rejoining() && r.now().Sub(healed) < time.Minute {
			r.after(time.Second)
			r.startup.watchIsolation()
		}
		r.auditedTo(r.sub, 0)
		if r.startup.watchIsolation(); r.now().Sub(healed) != tc.lasts || r.Rejoining() {
			t.Errorf("%s: it lasts %v, or begins again", name, r.now().Sub(healed))
		}
	}
}

func TestAProcessThatIsBehindInManySubregionsTrailsForLongerThanItRejoins(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{10}, 40) })
	r.probes.isolated.Store(true)
	r.startup.watchIsolation()
	r.probes.isolated.Store(false)
	for _, want := range []bool{true, false} {
		r.after(2 * stragglerWait)
		if r.startup.watchIsolation(); r.Trailing() != want || r.Rejoining() {
			t.Errorf("trailing is not %v, or it is still rejoining", want)
		}
	}
}
