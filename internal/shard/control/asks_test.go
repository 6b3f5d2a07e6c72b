package control

import (
	"slices"
	"testing"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/fresh"
)

// askedFor delivers control 1's probe of a node.
func (r *rig) askedFor(node int, p message.Probe) {
	r.fromPeer(&message.Message{Asks: []message.Ask{{Node: node, Probe: p}}})
}

// replies lets a timer's grain pass, and removes and returns the replies in each message that has gone to a follower.
func (r *rig) replies() [][]message.Reply {
	r.after(timerGrain)
	r.probes.sendQueued()
	return r.repliesSent()
}

func (r *rig) repliesSent() (all [][]message.Reply) {
	for _, m := range r.told {
		if m.Replies != nil {
			all = append(all, m.Replies)
		}
	}
	r.told = nil
	return all
}

// replyTo has the leader say that nothing has changed.
func (r *rig) replyTo(asks []message.Ask) {
	var replies []message.Reply
	for _, a := range asks {
		replies = append(replies, message.Reply{Node: a.Node, Status: *r.statusFor(&a.Probe, message.Status{Whole: true, Trip: ms / 10}).Status})
	}
	r.fromPeer(&message.Message{Replies: replies})
}

func TestAFollowerAsksOnceForAllTheQueriesThatHaveGathered(t *testing.T) {
	r, released := newRig(t), 0
	r.follow(1, 2, 3)
	for _, h := range r.sub.holders {
		r.probes.probe(h.node)
		r.replyTo(r.told[len(r.told)-1].Asks)
	}
	r.told = nil
	queries := func(count int) {
		for range count {
			r.Begin(r.now(), r.pressure(50, 50), func() { released++ })
		}
	}
	for _, step := range []struct {
		name               string
		do                 func()
		messages, released int
	}{
		{"the first asks at once", func() { queries(1) }, 1, 0},
		{"the next wait for the reply", func() { queries(50) }, 1, 0},
		{"which does not serve them", func() { r.replyTo(r.told[0].Asks) }, 2, 1},
		{"nor do they wait long for one", func() { queries(50); r.after(timerGrain); r.probes.tick() }, 3, 1},
		{"a reply serves the queries before its ask", func() { r.replyTo(r.told[1].Asks) }, 3, 51},
		{"and the last serves all", func() { r.replyTo(r.told[2].Asks) }, 3, 101},
	} {
		if step.do(); len(r.told) != step.messages || released != step.released || len(r.told[len(r.told)-1].Asks) != 3 {
			t.Fatalf("%s: %d queries are released, after %+v", step.name, released, r.told)
		}
	}
}

func TestALeaderRepliesForManyNodesAtOnce(t *testing.T) {
	for name, tc := range map[string]struct {
		known  uint32
		silent bool
		// soon is the size of each message that goes with the last reply, and later of those that go after a timer's grain.
		soon, later []int
	}{
		"nothing has moved": {5, false, []int{3}, nil},
		"one node is slow":  {5, true, nil, []int{2}},
		"all have moved":    {4, false, []int{1, 1, 1}, nil},
	} {
		r := newRig(t)
		var asks []message.Ask
		for node := 1; node <= 3; node++ {
			r.status(node, message.Status{Version: 5})
			asks = append(asks, message.Ask{Node: node, Probe: message.Probe{Serial: 7, Version: tc.known}})
		}
		r.after(usualSpacing)
		r.sent, r.told = nil, nil
		r.fromPeer(&message.Message{Asks: append(asks, message.Ask{Node: 99})})
		for _, m := range slices.Clone(r.sent) {
			if m.to != 3 || !tc.silent {
				r.tell(m.to, r.statusFor(m.Probe, message.Status{Version: 5}))
			}
		}
		sizes := func(messages [][]message.Reply) (all []int) {
			for _, replies := range messages {
				all = append(all, len(replies))
			}
			return all
		}
		if soon, later := sizes(r.repliesSent()), sizes(r.replies()); !slices.Equal(soon, tc.soon) || !slices.Equal(later, tc.later) {
			t.Errorf("%s: it sends %v and then %v", name, soon, later)
		}
	}
}

func TestAnOverloadedLeaderSlowsItsSweepLessForFollowersAndNotForDuty(t *testing.T) {
	const nodes = 20 * probeBurst
	last := func(p message.Probe) func(*proberRun) { return func(r *proberRun) { r.askedFor(nodes-1, p) } }
	for name, tc := range map[string]struct {
		then func(*proberRun)
		// sent is how many probes go in the next four grains, and passed whether the sweep's last node has had one.
		sent   int
		passed bool
	}{
		"alone":                      {func(*proberRun) {}, 4 * probeBurst, false},
		"a follower's beat":          {last(message.Probe{Lazy: true}), 4 * probeBurst, false},
		"a follower's query":         {last(message.Probe{}), 16 * probeBurst, false},
		"a follower's query on duty": {last(message.Probe{Hurried: true}), 16*probeBurst + 1, true},
		"its own query on duty": {func(r *proberRun) {
			r.BeginHurried(r.now(), query.Query{Subregions: []int{nodes - 2}}, func() {})
		}, 4*probeBurst + 3, true},
	} {
		r := newProberRun(t, nodes).until(0)
		r.probes.pace.swamped = func() bool { return true }
		for _, node := range r.layout.nodes {
			r.link(node, ms/10)
			r.probes.want(node)
		}
		r.probes.sendQueued()
		before, answered := len(r.sent), 0
		tc.then(r)
		for range 16 {
			for ; answered < len(r.sent); answered++ {
				r.answer(answered)
			}
			r.after(timerGrain / 4)
			r.probes.sendQueued()
		}
		passed := slices.ContainsFunc(r.sent, func(m sentMessage) bool { return m.to == nodes-1 })
		if len(r.sent)-before != tc.sent || passed != tc.passed {
			t.Errorf("%s: %d probes have gone, and one has passed the sweep: %v", name, len(r.sent)-before, passed)
		}
	}
}

func TestAFollowerAsksAtOnceForAQueryOnDuty(t *testing.T) {
	r := newRig(t)
	r.follow(1, 2, 3)
	for _, h := range r.sub.holders {
		r.link(h.node, ms/10)
	}
	r.Begin(r.now(), r.pressure(50, 50), func() {})
	r.BeginHurried(r.now(), r.pressure(50, 50), func() {})
	if len(r.told) != 2 || r.told[0].Asks[0].Hurried || len(r.told[1].Asks) != 3 || !r.told[1].Asks[0].Hurried {
		t.Errorf("it sends %+v", r.told)
	}
}

func TestACrowdSharesOneProbeOfEachNodeAndAQueryOnDutyDoesNotWaitForThat(t *testing.T) {
	r, crowd, duty := newRig(t), 0, 0
	r.follow(1, 2, 3)
	for _, h := range r.sub.holders {
		r.probes.probe(h.node)
		r.replyTo(r.told[len(r.told)-1].Asks)
	}
	r.told = nil
	for range 50 {
		r.BeginInCrowd(r.now(), r.pressure(50, 50), false, func() { crowd++ })
	}
	if len(r.told) > 0 {
		t.Fatalf("the crowd has asked at once: %+v", r.told)
	}
	r.BeginInCrowd(r.now(), r.pressure(50, 50), true, func() { duty++ })
	r.BeginInCrowd(r.now(), r.pressure(50, 50), false, func() { crowd++ })
	if r.replyTo(r.told[0].Asks); duty != 1 || crowd != 0 {
		t.Fatalf("the first reply has released %d on duty and %d others", duty, crowd)
	}
	if due := r.probes.gathering.Due().Sub(r.clock.Steady()); due > fresh.SweepEvery {
		t.Fatalf("the crowd is held for %v", due)
	}
	r.after(fresh.SweepEvery)
	r.probes.tick()
	r.after(timerGrain)
	r.probes.tick()
	if r.replyTo(r.told[len(r.told)-1].Asks); len(r.told) != 2 || crowd != 51 {
		t.Errorf("%d of the crowd are released, after %+v", crowd, r.told)
	}
}
