package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// Queries come faster than probes go, at each replica in turn. The start is left out, since it has a handshake for each.
func TestALinksBytesDoNotGrowWithReplicasOrAtAShardsBorder(t *testing.T) {
	t.Parallel()
	bytes := func(deployment string) float64 {
		s := tell(t, "deployment: {backhaul: cellular, "+deployment+"}")
		s.runUntil(20 * time.Second)
		before := s.bytesSoFar()
		for s.Elapsed() < 50*time.Second {
			s.Send(api.Query{Kind: "pressure", Above: new(80.0), Last: time.Second})
			s.runUntil(s.Elapsed() + 25*time.Millisecond)
		}
		return s.bytesSoFar() - before
	}
	usual := bytes("replicas: 1")
	for _, deployment := range []string{"replicas: 8", "shard_size: 2"} {
		if got := bytes(deployment); got > 1.1*usual {
			t.Errorf("with %s a node moves %.0f bytes, against %.0f", deployment, got, usual)
		}
	}
}

// Each replica is struck in turn, so one of the faults strikes the leader.
func TestLosingTheLeaderMakesNothingUnavailableAtAnotherReplica(t *testing.T) {
	t.Parallel()
	for _, what := range []string{"kill", "power-loss", "pause", "cut"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			s := tell(t, fmt.Sprintf(`
deployment: {backhaul: storm-cellular}
faults: [{what: %s, who: control 0, at: 20s, for: 10s}, {what: %[1]s, who: control 1, at: 50s, for: 10s}]`, what))
			sent, answered := 0, 0
			for i, survivor := range []int{1, 0} {
				from := 19*time.Second + time.Duration(i)*30*time.Second
				for at := from; at < from+16*time.Second; at += 100 * time.Millisecond {
					s.runUntil(at)
					sent++
					s.SendTo(survivor, api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute}, func(x *loadgen.Exchange) {
						answered++
						expectAvailable(t, []loadgen.Exchange{*x}, -1)
					})
				}
			}
			if s.runUntil(s.Elapsed() + time.Second); answered != sent {
				t.Errorf("%d of %d queries were answered", answered, sent)
			}
		})
	}
}

// Queries keep probes on their way. For 300 ms after the pause, replies that left before it are still arriving.
func TestNoReplicaReliesOnAReplyThatWasAlreadyOnItsWay(t *testing.T) {
	t.Parallel()
	const pause = 20 * time.Second
	for replica := range 2 {
		s, answered := tell(t, "deployment: {backhaul: satellite}\nfaults: [{what: pause, who: storage 1, at: 20s}]"), 0
		for at := pause - 2*time.Second + time.Millisecond; at < pause+300*time.Millisecond; at += 50 * time.Millisecond {
			s.runUntil(at)
			s.SendTo(replica, api.Query{Kind: "pressure", Subregions: []int{struck}, Last: time.Minute}, func(x *loadgen.Exchange) {
				if at > pause {
					answered++
				}
				if unavailable := x.Answer.Label == api.Unavailable; at > pause && !unavailable || at < pause-time.Second && unavailable {
					t.Errorf("replica %d, asked at %v: %s", replica, at, x.Answer.Label)
				}
			})
		}
		if s.runUntil(pause + 5*time.Second); answered == 0 {
			t.Error("no query was answered after the pause")
		}
	}
}

// The link is so narrow that one reply to a fetch outlasts the fetch's timeout.
func TestFreshReadingsPassABacklog(t *testing.T) {
	t.Parallel()
	const repair = 10 * time.Minute
	sc := small(t, `
deployment: {backhaul: {round_trip: 150ms, mbits: 0.048}}
faults: [{what: cut, who: storage 0-3, from: backhaul, at: 20s, for: 580s}]`)
	sc.Queries = scenario.Mix{}
	var s story
	// old has the readings of the outage that have reached the control center. receipt and row
	// are how many had when the first later reading got its receipt, and was shown.
	repaired, old, receipt, row := sim.Start.Add(repair), map[roster.Slot]bool{}, -1, -1
	s = tellWith(t, sc, sim.Options{
		Logged: func(now roster.Time, b *signedlog.Batch) {
			for _, entry := range b.Entries {
				h, err := report.ParseHeader(s.Plan, entry)
				if err == nil && b.Log == (signedlog.Log{Subregion: struck}) && s.Plan.TimeOf(h.Slot) < repaired && now > repaired {
					old[h.Slot] = true
				}
			}
		},
		Truth: sinkFunc(func(e truth.Event) {
			if e.Event == truth.Acknowledged && receipt < 0 && e.Time > repaired.Stamp() {
				if home, _ := s.Plan.Home(roster.SensorID(e.Sensor)); home == struck {
					receipt = len(old)
				}
			}
		}),
	})
	fresh := func(r api.Reading) bool { return r.Time > repaired.Stamp() }
	for at := repair + time.Second; at < repair+time.Minute && row < 0; at += time.Second {
		if slices.ContainsFunc(s.ask(at, struck).Readings, fresh) {
			row = len(old)
		}
	}
	s.expect(repair+3*time.Minute, struck, api.Complete, api.GapsExplained)
	if min(receipt, row) < 0 || max(receipt, row) > len(old)/2 {
		t.Errorf("of %d old readings, %d cross before a fresh one gets its receipt, and %d before one is shown", len(old), receipt, row)
	}
	// The recovery lasts. So narrow a link still costs an answer now and then.
	var asked, unavailable int
	for at := repair + 4*time.Minute; at < repair+9*time.Minute; at += 5 * time.Second {
		if asked++; s.ask(at, struck).Label == api.Unavailable {
			unavailable++
		}
	}
	if 20*unavailable > asked {
		t.Errorf("%d of %d later answers are unavailable", unavailable, asked)
	}
}

func TestANodeWhoseBacklogFillsItsLinkStaysAvailable(t *testing.T) {
	t.Parallel()
	sc := small(t, `
deployment: {backhaul: {round_trip: 150ms, mbits: 0.048}}
faults: [{what: cut, who: storage 0-3, from: backhaul, at: 20s, for: 580s}]`)
	sc.Queries = scenario.Mix{}
	s := tellWith(t, sc, sim.Options{})
	// How long the backlog lasts is chance, so the busy minute may be any after the last unavailable answer.
	const repair, from, until, step = 10 * time.Minute, 13 * time.Minute, 14 * time.Minute, 2 * time.Second
	var fetched []time.Duration
	var busiest time.Duration
	for at := repair; at <= until; at += step {
		if at >= from {
			s.expect(at, struck, api.Complete, api.GapsExplained)
		} else if s.ask(at, struck).Label == api.Unavailable {
			fetched, busiest = nil, 0
			continue
		}
		fetched = append(fetched, s.Fetched(struck))
		busiest = max(busiest, s.Fetched(struck)-fetched[max(0, len(fetched)-1-int(time.Minute/step))])
	}
	if busiest < time.Minute*3/4 {
		t.Errorf("once the node stayed available, its link was busy for only %v of any minute", busiest)
	}
}

// After a power cut the nodes keep to their dead sessions for a while, and no control process can call them.
func TestAnEmptyProcessIsNotReadyBeforeItsNodesHaveMissedIt(t *testing.T) {
	t.Parallel()
	s := tell(t, `
deployment: {backhaul: cellular, replicas: 1}
faults: [{what: power-loss, who: control 0, at: 30s, for: 1s}, {what: wipe, who: control 0, at: 31001ms, for: 1ms}]`)
	s.runUntil(20 * time.Second)
	s.ActOnSensor(3, api.VerbRetire)
	for s.runUntil(31500 * time.Millisecond); s.Elapsed() < 50*time.Second; s.runUntil(s.Elapsed() + 100*time.Millisecond) {
		if o, serving := s.Observe(0); serving {
			if len(o.Actions) != 1 {
				t.Errorf("at %v it serves with the actions %v", s.Elapsed(), o.Actions)
			}
			return
		}
	}
	t.Error("it never serves")
}

// After an outage nobody leads, and the link is full of backlog.
func TestManyProcessesDoNotCrowdANarrowLinkThatNobodyLeads(t *testing.T) {
	t.Parallel()
	bytes := func(deployment string) float64 {
		s := tell(t, `
deployment: {backhaul: {round_trip: 5ms, mbits: 0.256}, `+deployment+`}
faults: [{what: cut, who: storage 0-3, from: backhaul, at: 10s, for: 40s}]`)
		s.runUntil(50 * time.Second)
		before := s.bytesSoFar()
		s.runUntil(70 * time.Second)
		return s.bytesSoFar() - before
	}
	// Each process costs a handshake, of 2.4 KB and its headers.
	const handshakes = 14 * 5000
	if few, many := bytes("replicas: 2"), bytes("replicas: 8, shard_size: 2"); many > 1.5*few+handshakes {
		t.Errorf("a node moves %.0f bytes with 16 control processes, against %.0f with 2", many, few)
	}
}

// bytesSoFar returns what a storage node's link has carried, on average.
func (s story) bytesSoFar() float64 {
	b := s.Result().Backhaul
	return (b.Sent + b.Received) * s.Elapsed().Hours() / 24
}
