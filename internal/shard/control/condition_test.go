package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

func (r *rig) pressure(first, last roster.Period) query.Query {
	return query.Query{Kind: roster.Pressure, Values: roster.AllValues, Subregions: []int{2},
		From: r.Plan.PeriodStart(first) - 1, To: r.Plan.PeriodStart(last+1) - 1, Watermark: r.Plan.PeriodStart(last + 1)}
}

// replied has holders of subregion 2 answer every probe that a query can be waiting for.
func (r *rig) replied(ranks ...int) {
	for _, rank := range ranks {
		r.sub.holders[rank].readAsOf(r.probes.nextRound())
	}
	r.assessor.settle(r.sub)
}

func TestAPartIsCompleteOnlyByAClockThatIsInStep(t *testing.T) {
	for ahead, want := range map[time.Duration]api.Label{0: api.Complete, time.Minute: api.Unavailable, -time.Minute: api.Unavailable} {
		r := newRig(t)
		r.allReport(50)
		r.audit()
		pending := r.Begin(r.now(), r.pressure(50, 50), func() {})
		r.setClock(r.now(), ahead)
		if r.replied(0, 1, 2); pending.Answer().Label != want {
			t.Errorf("with storage %v ahead, it answers %+v", ahead, pending.Answer())
		}
	}
}

func TestAQueryWaitsForBackupsUnlessItsPrimaryIsUpAndLags(t *testing.T) {
	for _, tc := range []struct{ lagging, down, waits bool }{{false, false, true}, {false, true, true}, {true, true, true}, {true, false, false}} {
		r, ready := newRig(t), false
		r.sub.holders[0].lagging, r.primary.down = tc.lagging, tc.down
		r.Begin(r.now(), r.pressure(50, 50), func() { ready = true })
		if r.replied(0, 1); ready == tc.waits {
			t.Errorf("%+v: ready is %v", tc, ready)
		}
	}
}

func TestAQueryIsReleasedAsSoonAsTheBatchThatItWaitsForHasCome(t *testing.T) {
	for name, bring := range map[string]func(*rig, *holder, *signedlog.Batch){
		"pushed":  func(r *rig, _ *holder, b *signedlog.Batch) { r.push(b) },
		"fetched": func(r *rig, h *holder, b *signedlog.Batch) { r.deliver(h, b) },
	} {
		r, ready := newRig(t), false
		r.Begin(r.now(), r.pressure(50, 50), func() { ready = true })
		b := r.child(root)
		h := r.claims(1, b)
		r.replied(0, 2)
		early := ready
		if bring(r, h, b); early || !ready {
			t.Errorf("%s: it is ready before: %v, and after: %v", name, early, ready)
		}
	}
}

func TestAStatusReplacesAClaimUnlessItTellsOnlyWhatHasMoved(t *testing.T) {
	r := newRig(t)
	h, data := r.sub.holders[1], r.sub.data.Log
	tip := func(chain signedlog.Incarnation) signedlog.Vector {
		return signedlog.Vector{{Incarnation: chain, Seq: 1}}
	}
	for i, step := range []struct {
		status  message.Status
		chains  int
		horizon roster.Time
	}{
		{message.Status{Version: 1, Whole: true, Holdings: []message.Holding{{Log: data, Vector: tip(1), Horizon: 5}, {Log: r.sub.office.Log, Horizon: 9}}}, 1, 5},
		{message.Status{Version: 2}, 1, 5},
		{message.Status{Version: 3, Holdings: []message.Holding{{Log: data, Vector: tip(2), Horizon: 6}}}, 2, 6},
		{message.Status{Version: 4, Whole: true}, 0, 0},
	} {
		if r.answerProbe(1, step.status); len(h.data.Claimed()) != step.chains || h.data.reminders.claimed.Time != step.horizon {
			t.Errorf("step %d: it claims %v, expired to %d", i, h.data.Claimed(), h.data.reminders.claimed.Time)
		}
	}
}

func TestAHolderIsOfferedWhatItHasLackedForAWhile(t *testing.T) {
	r := newRig(t)
	h, began := r.sub.holders[1], r.now()
	b := r.log(readingOf(21, 59))
	offer := func() { r.follower.offer(h) }
	for r.sends(func(*message.Message) bool { return true }, offer) == 0 && r.now().Sub(began) < time.Minute {
		r.after(heartbeat)
	}
	if r.now().Sub(began) != steady.Lapse || r.sent[0].Offer == nil {
		t.Errorf("it is offered after %v", r.now().Sub(began))
	}
	r.claims(1, b)
	if sent := r.sends(func(*message.Message) bool { return true }, offer); sent != 0 {
		t.Errorf("once it has the batch, it is sent %d messages", sent)
	}
}

// The backup lags, and claims a batch that nobody has shown.
func TestABackupsWordAloneHoldsASubregionUpOnlySoLongInAnHour(t *testing.T) {
	for name, tc := range map[string]struct {
		each   func(*rig, *holder)
		blocks time.Duration
	}{
		"it shows nothing":        {func(*rig, *holder) {}, stallPatience},
		"it is down":              {func(_ *rig, h *holder) { h.lagging, h.node.down = false, true }, stallPatience},
		"queries wait for it":     {func(_ *rig, h *holder) { h.lagging = false }, 0},
		"its claim was caught up": {func(_ *rig, h *holder) { h.reading.CatchUp() }, 0},
		"it delivers":             {func(r *rig, h *holder) { h.progressAt = r.steady() }, time.Minute},
		"it waits for its turn":   {func(r *rig, h *holder) { h.data.queuedAt = r.steady() }, time.Minute},
		"its primary lags":        {func(r *rig, _ *holder) { r.sub.holders[0].lagging = true }, time.Minute},
	} {
		r := newRig(t)
		h := r.claims(1, r.child(root))
		h.lagging = true
		blocks := func() time.Duration {
			began := r.now()
			for tc.each(r, h); r.follower.holdsMore(h) && r.now().Sub(began) < time.Minute; tc.each(r, h) {
				r.follower.countStall(h)
				r.after(heartbeat)
			}
			return r.now().Sub(began)
		}
		if got := blocks(); got != tc.blocks {
			t.Errorf("%s: it blocks for %v", name, got)
		}
	}
}

func TestABackupIsBelievedAgainOnceItDeliversOrAfterAnHour(t *testing.T) {
	r := newRig(t)
	first := r.child(root)
	h := r.claims(1, r.child(first.Head))
	exhaust := func() { h.lagging, h.stalled, h.stalledAt = true, stallPatience, r.steady() }
	exhaust()
	r.after(stallMemory)
	r.follower.countStall(h)
	early := r.follower.holdsMore(h)
	r.after(heartbeat)
	if r.follower.countStall(h); early || !r.follower.holdsMore(h) {
		t.Errorf("it is believed within the hour: %v, or not after it", early)
	}
	exhaust()
	r.deliver(h, first)
	delivering := r.follower.holdsMore(h)
	r.follower.countStall(h)
	if r.after(time.Minute); !delivering || h.stalled != 0 || !r.follower.holdsMore(h) {
		t.Errorf("it is believed while it delivers: %v; it has stalled for %v", delivering, h.stalled)
	}
}

func TestAHorizonInAnyReplyIsObeyedAndPassedOn(t *testing.T) {
	r := newRig(t)
	reply := &message.Batches{Fetch: message.Fetch{Log: r.sub.data.Log}, Horizon: signedlog.Horizon{Log: r.sub.data.Log, Time: 5}.Sign(r.Authority.Signer())}
	if sent := r.sends(func(m *message.Message) bool { return m.Horizon != nil }, func() { r.tell(1, message.Message{Batches: reply}) }); sent != 3 {
		t.Errorf("it goes to %d holders", sent)
	}
}

func TestAnotherReplicasWatermarkCountsOnlyIfTheOwnAuditIsWithinTheLag(t *testing.T) {
	r := newRig(t)
	limit := r.Watermark(r.now())
	counted := func(audited roster.Time) roster.Time {
		found := &assessment{Standing: ledger.Standing{Facts: availability.Facts{Audited: audited}, Overdue: limit}}
		return (&PendingQuery{node: r.Node, query: query.Query{Watermark: r.now()}, arrived: r.now(), parts: []*assessment{found}}).standing(0).Facts.Audited
	}
	if counted(limit) != r.now() || counted(limit-1) != limit-1 {
		t.Error("it does not")
	}
}

func TestAHolderAfarIsGivenTimeForAFetch(t *testing.T) {
	r := newRig(t)
	h := r.claims(0, r.child(root))
	near := h.expected()
	if r.link(r.primary, 100*ms); near != r.steady() || h.expected().Sub(near) != 300*ms {
		t.Errorf("it is expected after %v, and from afar after %v", near.Sub(r.steady()), h.expected().Sub(r.steady()))
	}
}

// No horizon or retention need tell of it: the retention may have been shorter then.
func TestWhatTheLedgerHasLetGoIsExpired(t *testing.T) {
	r := newRig(t)
	floor := r.Plan.PeriodStart(40)
	before := r.assessor.facts(r.sub).Expired
	if r.ledger.Expire(floor); before >= floor || r.assessor.facts(r.sub).Expired != floor {
		t.Errorf("readings had expired up to %v, and then up to %v", before, r.assessor.facts(r.sub).Expired)
	}
}
