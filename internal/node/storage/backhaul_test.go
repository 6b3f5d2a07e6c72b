package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

// probeFromAfar probes the node as across a backhaul, and says what has been read.
func (r *rig) probeFromAfar(read ...*signedlog.Batch) {
	p := &message.Probe{Trip: message.Trip(150 * time.Millisecond)}
	for _, b := range read {
		p.Read = append(p.Read, message.IDOf(b))
	}
	r.tell(center, message.Message{Probe: p})
}

func TestABatchIsRepeatedWithRepliesUntilItHasBeenRead(t *testing.T) {
	for _, read := range []bool{false, true} {
		r := newRig(t)
		r.probeFromAfar()
		r.node.Hear(r.now, r.seal(r.reading(self, 0)))
		b := r.wait(time.Second, center)[0]
		for range 5 {
			if read {
				r.probeFromAfar(b)
			} else {
				r.probeFromAfar()
			}
			r.wait(50*time.Millisecond, center)
		}
		sendings := len(slices.DeleteFunc(r.sent, func(s sent) bool { return s.to != center || s.Push != b }))
		if read && sendings != 1 || !read && sendings != 3 {
			t.Errorf("read %v: sent %d times", read, sendings)
		}
	}
}

func TestOnABackhaulEveryBatchFitsADatagram(t *testing.T) {
	r := newRig(t)
	r.probeFromAfar()
	for i := range 200 {
		r.node.Hear(r.now, r.seal(r.reading(self, i)))
	}
	r.wait(2*time.Second, center)
	entries := 0
	for _, s := range r.sent {
		if s.to == center && s.Push != nil {
			entries += len(s.Push.Entries)
			if size := len(message.Encode(s.Message)); size > message.MaxDatagram {
				t.Errorf("a push of %d bytes", size)
			}
		}
	}
	if entries < 200 {
		t.Errorf("%d reports were pushed", entries)
	}
}

func TestOnABackhaulSharesFollowTheControlCentersCopy(t *testing.T) {
	for name, c := range map[string]struct {
		reports         int
		read            bool
		copied, vouched bool
	}{
		"not read":          {1, false, true, true},
		"read":              {1, true, false, true},
		"too large to copy": {8, false, false, false},
	} {
		r := newRig(t)
		r.probeFromAfar()
		b := r.batchOf(self-1, slices.Repeat([][]byte{make([]byte, report.MaxSize)}, c.reports)...)
		r.tell(store(self-1), message.Message{Push: b})
		r.sync()
		if c.read {
			r.probeFromAfar(b)
		}
		r.wait(time.Second, center)
		copied := slices.IndexFunc(r.sent, func(s sent) bool { return s.Copy != nil })
		vouched := slices.IndexFunc(r.sent, func(s sent) bool { return s.Stored != nil })
		if c.copied != (copied >= 0) || c.vouched != (vouched >= 0) || vouched < copied {
			t.Errorf("%s: the copy is message %d, and the shares %d", name, copied, vouched)
		}
	}
}

func TestOnlyAnUrgentBatchGoesAgainUnaskedAndOnlyToWhoeverWaitsForItAfar(t *testing.T) {
	alarming, hurrying := func(x *report.Report) { x.Value = 2000 }, func(x *report.Report) { x.HasReading = false }
	otherShard := message.Addr{Role: message.Control, Index: 2}
	for name, tc := range map[string]struct {
		change   func(*report.Report)
		to       message.Addr
		trip     message.Trip
		lateBy   time.Duration
		sendings int
	}{
		"ordinary":               {func(*report.Report) {}, center, far, 0, 1},
		"alarming":               {alarming, center, far, 0, 3},
		"hurrying":               {hurrying, center, far, 0, 3},
		"on a LAN":               {alarming, center, 0, 0, 1},
		"on a late link":         {alarming, center, far, late, 1},
		"to another shard":       {alarming, otherShard, far, 0, 1},
		"to another shard, late": {alarming, otherShard, far, late, 0},
	} {
		r := newRig(t)
		r.plan.ShardSize = 5
		r.probe(tc.to, tc.trip, tc.lateBy)
		x := r.reading(self, 1)
		tc.change(x)
		r.node.Hear(r.now, r.seal(x))
		early := len(r.wait(50*time.Millisecond+far.Spacing()/2, tc.to))
		if sendings := early + len(r.wait(1500*time.Millisecond, tc.to)); sendings != tc.sendings || early > 2 {
			t.Errorf("%s: it goes %d times, %d of them early", name, sendings, early)
		}
	}
}

func TestACopyGoesOnlyToAFollowerThatStillAnswersForTheLog(t *testing.T) {
	for name, tc := range map[string]struct {
		from         int
		size         int
		probedBefore time.Duration
		copied       bool
	}{
		"the largest":        {2, message.LargestUnasked, time.Second, true},
		"another shard's":    {4, 200, time.Second, false},
		"a minute since":     {2, 200, time.Minute, true},
		"more than a minute": {2, 200, time.Minute + 1, false},
	} {
		r := newRig(t)
		r.plan.ShardSize = 4
		r.probe(center, far, 0)
		r.wait(tc.probedBefore, center)
		r.tell(store(tc.from), message.Message{Push: r.sized(tc.from, tc.size)})
		// No probe is likely to come soon, so nothing waits for one.
		if first := r.sync(); len(first) != 1 || (first[0].Copy != nil) != tc.copied {
			t.Errorf("%s: it sends %+v", name, first)
		}
	}
}

func TestSharesThatWaitForAProbeLeaveWithItOrSoonWithoutIt(t *testing.T) {
	r := newRig(t)
	r.wait(500*time.Millisecond, center)
	r.probeFromAfar()
	b := r.pushed(2)
	r.wait(10*time.Millisecond, center)
	r.sent = nil
	if r.probeFromAfar(b); !confirms(r.sent) {
		t.Error("they do not leave with the probe")
	}
	r.sent = nil
	r.pushed(2)
	if r.wait(150*time.Millisecond, center); !confirms(r.sent) {
		t.Error("they do not leave without one")
	}
}

func TestEachPartnerMayHaveOnlySoManySharesWaiting(t *testing.T) {
	r := newRig(t)
	r.probeFromAfar()
	for range 70 {
		r.pushed(2)
	}
	r.pushed(4)
	r.wait(10*time.Second, center)
	to := func(node int) int {
		return r.count(func(s sent) bool { return s.Stored != nil && s.to == store(node) })
	}
	if to(2) != 64 || to(4) != 1 {
		t.Errorf("it sends %d to one, and %d to the other", to(2), to(4))
	}
}

func TestOnABackhaulAPartnerGetsOnlyItsPartOfTheLink(t *testing.T) {
	fetch := &message.Fetch{Log: signedlog.Log{Subregion: 2}, After: signedlog.Head{Incarnation: 1}, Bytes: catchup.MaxPortion}
	for name, m := range map[string]message.Message{"pings": {Ping: 1}, "fetches": {Fetch: fetch}} {
		bytes := map[message.Trip]int{}
		for _, trip := range []message.Trip{0, far} {
			r := newRig(t)
			for range 20 {
				r.pushed(2, make([]byte, report.MaxSize))
			}
			r.probe(center, trip, 0)
			r.sent = nil
			for range 1000 {
				r.tell(store(2), m)
			}
			if name == "fetches" {
				r.pushed(2)
			}
			if r.wait(time.Second, center); confirms(r.sent) != (name == "fetches") {
				t.Error("fetches hold up a push")
			}
			for _, s := range r.sent {
				if size := len(message.Encode(s.Message)); s.Pong != 0 || s.Batches != nil {
					bytes[trip] += max(size, 90)
					if trip == far && size > 2<<10 {
						t.Errorf("a reply has %d bytes", size)
					}
				}
			}
		}
		if bytes[far] == 0 || bytes[far] > 16<<10 || bytes[0] < 64<<10 {
			t.Errorf("%s bring %v bytes", name, bytes)
		}
	}
}

func TestOnALateLinkOnlyAResendThatAwaitsItsReceiptIsDropped(t *testing.T) {
	for name, tc := range map[string]struct {
		between func(*rig, *signedlog.Batch)
		change  func(*report.Report)
		logged  bool
	}{
		"a resend":          {},
		"another value":     {change: func(x *report.Report) { x.Value++ }, logged: true},
		"another place":     {change: func(x *report.Report) { x.Subregion++ }, logged: true},
		"witnesses":         {change: func(x *report.Report) { x.HasReading = false }, logged: true},
		"it was abandoned":  {between: func(r *rig, _ *signedlog.Batch) { r.wait(25*time.Second, center) }, logged: true},
		"one has confirmed": {between: func(r *rig, b *signedlog.Batch) { r.tell(store(2), stored(2, b)) }, logged: true},
		"the other has":     {between: func(r *rig, b *signedlog.Batch) { r.tell(store(4), stored(4, b)) }, logged: true},
	} {
		r := newRig(t)
		r.probe(center, far, late)
		x := r.reading(self, 0)
		x.Value = 0
		r.node.Hear(r.now, r.seal(x))
		b := r.wait(1500*time.Millisecond, store(2))[0]
		if r.sync(); tc.between != nil {
			tc.between(r, b)
		}
		if x.Attempt++; tc.change != nil {
			tc.change(x)
		}
		r.wait(time.Second, center)
		r.node.Hear(r.now, r.seal(x))
		if pushed := r.wait(3*time.Second, store(2)); (len(pushed) == 1) != tc.logged {
			t.Errorf("%s: it pushes %d batches", name, len(pushed))
		}
	}
}

func TestABusyLinkCarriesNothingTwiceAndALateOneTakesNoMore(t *testing.T) {
	r := newRig(t)
	r.probe(center, far, 0)
	x := r.reading(self, 0)
	r.node.Hear(r.now, r.seal(x))
	r.fill()
	x.Attempt++
	r.node.Hear(r.now, r.seal(x))
	if r.probe(center, far, 0); r.count(func(s sent) bool { return s.to == center && s.Push != nil && s.Push.Head.Seq == 10 }) != 1 {
		t.Error("a batch is repeated")
	}
	r.probe(center, far, late)
	refused := r.reading(self, 1)
	r.node.Hear(r.now, r.seal(refused))
	for _, entry := range r.idle(3 * time.Second) {
		if slices.Equal(entry, r.seal(x)) || slices.Equal(entry, r.seal(refused)) {
			t.Error("it logs the resend, or what came when the link was overfull")
		}
	}
}

func TestOnABackhaulMostOffersAreOfTheNodesOwnLog(t *testing.T) {
	for trip, whole := range map[message.Trip]int{0: 16, far: 2} {
		r := newRig(t)
		if r.wait(time.Second, center); r.count(func(s sent) bool { return s.Offer != nil || s.Ping == 0 }) > 0 {
			t.Error("it offers nothing")
		}
		r.pushed(2)
		r.confirm(r.log(r.reading(self, 0)))
		r.probe(center, trip, 0)
		r.sent = nil
		r.wait(32*time.Second+500*time.Millisecond, center)
		offers := func(logs int) int {
			return r.count(func(s sent) bool {
				return s.to == store(4) && len(s.Offer) == logs && s.Offer[logs-1].Log.Subregion == self
			})
		}
		if offers(2) != whole || offers(1) != 16-whole {
			t.Errorf("with a trip of %v, it offers all %d times, and its own %d", trip, offers(2), offers(1))
		}
	}
}

func TestWhileLateOnlyOneLogIsFetchedInBulk(t *testing.T) {
	r := newRig(t)
	r.probe(center, far, late)
	for s, want := range []int{1, 0} {
		for range 19 {
			r.batchOf(2 + 2*s)
		}
		if got := len(r.tell(center, offerOf(r.batchOf(2+2*s)))); got != want {
			t.Errorf("for log %d it sends %d fetches", 2+2*s, got)
		}
	}
}

func TestOnABackhaulALogIsFetchedFromOneControlProcessAndFromNoPartnerInBulkWhileLate(t *testing.T) {
	for name, tc := range map[string]struct {
		trip    message.Trip
		lateBy  time.Duration
		batches int
		first   message.Addr
		fetches int
	}{
		"on a LAN":          {0, 0, 1, otherCenter, 2},
		"afar":              {far, 0, 20, otherCenter, 1},
		"after a partner":   {far, 0, 1, store(2), 2},
		"a few, while late": {far, late, 1, store(2), 2},
		"many, while late":  {far, late, 20, store(2), 1},
	} {
		r := newRig(t)
		r.probe(center, tc.trip, tc.lateBy)
		for range tc.batches - 1 {
			r.batchOf(2)
		}
		offer := offerOf(r.batchOf(2))
		if got := len(r.tell(tc.first, offer)) + len(r.tell(center, offer)); got != tc.fetches {
			t.Errorf("%s: it sends %d fetches", name, got)
		}
		if r.wait(3*time.Second, center); len(r.tell(center, offer)) != 1 {
			t.Errorf("%s: it waits for ever for the first", name)
		}
	}
}

func TestWithBackupsAfarBatchesAreSmallAndSeldomPushedAgain(t *testing.T) {
	r := newRig(t)
	r.wait(0, center)
	pinged := r.now
	r.wait(time.Duration(far), center)
	r.tell(store(2), message.Message{Pong: pinged})
	for i := range 60 {
		r.node.Hear(r.now, r.seal(r.reading(self, i)))
	}
	if pushed := r.wait(2*time.Second, store(2)); len(pushed) != 1 || r.count(func(s sent) bool { return s.Push != nil && s.to == store(2) }) != 2 {
		t.Errorf("it pushes %d after the first", len(pushed))
	}
}

func TestALargeRecordIsNotCopiedAcrossABackhaul(t *testing.T) {
	r := newRig(t)
	r.probe(otherCenter, far, 0)
	if early := r.tell(center, message.Message{Push: r.record(self, message.LargestUnasked)}); len(early) > 0 || !confirms(r.sync()) {
		t.Errorf("it sends %+v, or does not confirm", early)
	}
}

func TestAnUrgentBatchGoesAgainWithinTwoSpacings(t *testing.T) {
	r := newRig(t)
	r.wait(500*time.Millisecond, center)
	r.probe(center, far, 0)
	x := r.reading(self, 1)
	x.Value = 2000
	r.node.Hear(r.now, r.seal(x))
	if sendings := len(r.wait(2*far.Spacing()+20*time.Millisecond, center)); sendings != 3 {
		t.Errorf("it goes %d times", sendings)
	}
}

func TestAPartnersBatchIsRelayedOnlyToAFollowerThatAsksAndIsWaiting(t *testing.T) {
	left, right := message.Neighbours(0).With(-1), message.Neighbours(0).With(1)
	for name, tc := range map[string]struct {
		probe   message.Probe
		idle    time.Duration
		batches int
		// Between least and most of the batches are relayed.
		least, most int
	}{
		"asked":                 {message.Probe{Trip: far, Relay: left}, 0, 3, 3, 3},
		"asked for another log": {message.Probe{Trip: far, Relay: right}, 0, 3, 0, 0},
		"no query waits":        {message.Probe{Trip: far, Relay: left}, time.Second, 3, 0, 0},
		"on a late link":        {message.Probe{Trip: far, Relay: left, Late: late}, 0, 3, 0, 0},
		"a flood of them":       {message.Probe{Trip: far, Relay: left}, 0, 100, 10, 50},
	} {
		r, relayed := newRig(t), 0
		r.tell(center, message.Message{Probe: &tc.probe})
		r.wait(tc.idle, center)
		for range tc.batches {
			b := r.batchOf(self-1, make([]byte, 400))
			if slices.ContainsFunc(r.tell(store(self-1), message.Message{Push: b}), func(s sent) bool { return s.to == center && s.Push == b }) {
				relayed++
			}
			r.sync()
		}
		if relayed < tc.least || relayed > tc.most {
			t.Errorf("%s: %d were relayed", name, relayed)
		}
	}
}

func TestAFetchedProofIsRelayedToTheOtherReplica(t *testing.T) {
	r, other := newRig(t), message.Addr{Role: message.Control, Index: 1}
	for _, follower := range []message.Addr{center, other} {
		r.tell(follower, message.Message{Probe: &message.Probe{Trip: far, Relay: message.Neighbours(0).With(-1)}})
	}
	b := r.record(self-1, 2*message.LargestUnasked)
	asked := r.tell(center, message.Message{Offer: []message.Holding{{Log: b.Log, Vector: signedlog.Vector{b.Head}}}})
	replies := r.tell(center, message.Message{Batches: &message.Batches{Fetch: *asked[0].Fetch, Batches: []*signedlog.Batch{b}}})
	if pushes := slices.DeleteFunc(replies, func(s sent) bool { return s.Push != b }); len(pushes) != 1 || pushes[0].to != other {
		t.Errorf("it was pushed as %+v", pushes)
	}
}
