package control_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/control"
)

func TestNoGracePeriodAfterADeath(t *testing.T) {
	b := running(t)
	b.expect(b.ask(2), api.Complete, 0, 0)
	b.kill(store(2))
	b.expect(b.ask(2), api.Unavailable, 0, 0)
	asked := b.now
	if b.expect(b.ask(3), api.Complete, 0, 0); b.now != asked {
		t.Fatal("a neighbour's query waited for a node known to be down")
	}
}

func TestReplyToAnEarlierProbeIsNotFresh(t *testing.T) {
	for c := range 2 { // one leads the node, and the other follows
		b := running(t)
		var last *message.Message
		b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
			if from == store(2) && m.Status != nil {
				if last == nil {
					last = m
				}
				return last
			}
			return m
		}
		b.expect(b.askAt(c, b.above80(2)), api.Complete, 0, 0)
		b.expect(b.askAt(c, b.above80(2)), api.Unavailable, 0, 0)
	}
}

func TestNoReceiptUntilBothDisksHaveSynced(t *testing.T) {
	for name, stalled := range map[string][]message.Addr{"primary": {store(2)}, "backups": {store(1), store(3)}} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			for _, who := range stalled {
				b.disks[who].OnSync = nil
			}
			id := b.hear(2, b.skip(21))
			b.run(15 * time.Second)
			// A primary whose own disk has synced may say so in a note, for which no sensor lets go of a reading.
			if r, sent := b.receipts[id]; sent && (name == "primary" || !r.Custody || r.Tag != id.LoneTag(b.authority.Storage(2).Ring().For(r.Slot.Sensor))) {
				t.Fatal("a receipt went out for a report on one disk")
			}
			if a := b.ask(2); a.Label != api.Unavailable {
				t.Fatalf("got %+v", a)
			}
		})
	}
}

func TestOneBadBackupStopsNoReceipt(t *testing.T) {
	for _, bad := range []int{1, 3} {
		b := running(t)
		b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
			if from == store(bad) && m.Stored != nil {
				clear(m.Stored.Shares)
			}
			return m
		}
		r := b.skip(21)
		done := false
		for ; r.Attempt < 2 && !done; r.Attempt++ {
			id := b.hear(2, r)
			b.run(time.Second)
			done = b.acknowledged(id, r)
		}
		if !done {
			t.Fatalf("false shares from storage %d outlasted a resend", bad)
		}

		b.kill(store(bad))
		b.tamper = nil
		r = b.skip(23)
		id := b.hear(2, r)
		if b.run(time.Second); !b.acknowledged(id, r) {
			t.Fatalf("no receipt with storage %d dead", bad)
		}
	}
}

func TestNodeCatchesUpBeforeItAnswers(t *testing.T) {
	for _, kind := range []string{"empty", "old", "power cut"} {
		t.Run(kind, func(t *testing.T) {
			b := running(t)
			comeback := map[string]*disk.Memory{"empty": disk.NewMemory(), "old": b.disks[store(2)].Copy(0)}[kind]
			if comeback == nil {
				b.disks[store(2)].OnSync = nil
			}
			b.hear(2, b.skip(21))
			b.run(5 * time.Second)
			if comeback == nil {
				comeback = b.afterPowerCut(store(2))
			}
			b.start(store(2), comeback)
			b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
				if to == store(2) && m.Batches != nil {
					return nil
				}
				return m
			}
			b.run(5 * time.Second)
			b.expect(b.ask(2), api.Unavailable, 1, 0)
			b.heal()
			b.run(5 * time.Second)
			b.expect(b.ask(2), api.Complete, 1, 0)
			b.expectNoMisbehaviour()

			// Only the node that came back now has the reading.
			for _, who := range []message.Addr{store(1), store(3), center(0), center(1)} {
				b.start(who, disk.NewMemory())
			}
			b.run(10 * time.Second)
			b.expect(b.ask(2), api.Complete, 1, 0)
			if copies := b.control(0).Nodes(b.now)[2].Copies; copies != 3 {
				t.Fatalf("%d copies after recovery", copies)
			}
		})
	}
}

// The control center does not ask a node that is catching up, but an inquiry may
// be on its way when the node comes back.
func TestNodeSignsNothingFromAShortLog(t *testing.T) {
	b := running(t)
	b.hear(2, b.skip(21))
	b.run(5 * time.Second)
	log, err := signedlog.Open(b.plan, b.public(), b.afterPowerCut(store(2)), signedlog.Log{Subregion: 2})
	if err != nil {
		t.Fatal(err)
	}
	q := &signedlog.Inquiry{ID: 1 << 60, Subregion: 2, AsOf: log.Vector(), From: b.plan.Start, To: b.now, Values: signedlog.Everything}
	signs := func() (signed bool) {
		b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
			if m.Answer != nil && m.Answer.ID == q.ID {
				signed = len(m.Answer.Statement) > 0
			}
			return m
		}
		b.nodes[store(2)].Receive(b.now, center(0), &message.Message{Inquiry: &message.Inquiry{Inquiry: *q}})
		b.drain()
		return signed
	}
	if b.start(store(2), disk.NewMemory()); signs() {
		t.Error("signed for a position that it does not hold")
	}
	if b.run(5 * time.Second); !signs() {
		t.Error("still refuses once it has caught up")
	}
}

// TestHonestProofsVerify in the simulation skips whatever Provable refuses.
func TestOnlyWindowsNearExpiryAreUnprovable(t *testing.T) {
	plan := newBench(t).plan
	now := plan.Start.Add(2 * plan.Retention)
	edge := now.Add(2*plan.Period - plan.Retention)
	for _, tc := range []struct {
		from, now roster.Time
		provable  bool
	}{{edge, now, true}, {edge - 1, now, false}, {0, plan.Start.Add(time.Hour), true}} {
		if err := control.Provable(plan, &query.Query{From: tc.from, To: tc.now}, tc.now); (err == nil) != tc.provable {
			t.Errorf("%+v: %v", tc, err)
		}
	}
}

func TestReadingReachesItsPrimaryThroughANeighbour(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	b.run(time.Second)
	b.kill(store(2))
	id := b.hear(3, r)
	b.run(time.Second)
	b.expect(b.ask(2), api.Unavailable, 1, 0)
	if !b.receipts[id].Custody {
		t.Fatal("the neighbour gave no custody note")
	}
	b.start(store(2), b.afterPowerCut(store(2)))
	b.run(5 * time.Second)
	if !b.acknowledged(id, r) || len(b.ask(2).Readings) != 1 {
		t.Fatal("the primary did not adopt the reading, once")
	}
}

func TestAdoptionNeedsNoResend(t *testing.T) {
	for name, tc := range map[string]struct {
		primary, custodian int
		crash              bool
	}{"from the far backup": {0, 2, false}, "across a crash": {2, 3, true}} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			r := b.skip(roster.SensorID(tc.primary*perSubregion + 1))
			b.hear(tc.custodian, r)
			holds := func(log int) bool {
				held, err := signedlog.Open(b.plan, b.public(), b.disks[store(tc.primary)], signedlog.Log{Subregion: log})
				if err != nil {
					t.Fatal(err)
				}
				found := false
				for batch := range held.Since(nil) {
					found = found || bytes.Contains(batch.Signed, b.seal(r))
				}
				return found
			}
			if tc.crash {
				for !holds(tc.custodian) {
					b.run(step)
				}
				if holds(tc.primary) {
					t.Fatal("the crash comes too late to show anything")
				}
				b.start(store(tc.primary), b.afterPowerCut(store(tc.primary)))
			}
			if b.run(10 * time.Second); !holds(tc.primary) {
				t.Error("the reading never reached its primary's log")
			}
		})
	}
}

func TestControlRestartsFromItsCheckpoint(t *testing.T) {
	b := running(t)
	b.witness(b.skip(21), 22, 24)
	b.run(35 * time.Second)
	b.hear(2, b.skip(23))
	b.run(20 * time.Second)
	before := b.expect(b.ask(2), api.GapsExplained, 1, 1)
	b.start(center(0), b.afterPowerCut(center(0)))
	if b.control(0).Ready() {
		t.Fatal("ready before it had caught up")
	}
	b.run(3 * time.Second)
	if after := b.expect(b.ask(2), api.GapsExplained, 1, 1); after.Gaps[0].Cause != before.Gaps[0].Cause || !b.control(0).Ready() {
		t.Fatalf("before %+v, after %+v", before, after)
	}
}

func slow(c *roster.Config) {
	c.Period, c.Sensors, c.Replicas = time.Minute, []int{perSubregion, perSubregion, perSubregion}, 1
}

func TestTamperingWithHistoryIsFoundUnasked(t *testing.T) {
	b := running(t, slow)
	b.hear(2, b.skip(21))
	b.run(ledger.Recent + 5*time.Minute)
	old := b.above80(2)
	old.To = b.plan.Start.Add(3 * time.Minute)
	b.expect(b.askAt(0, old), api.Complete, 1, 0)
	b.lie(2, hideAlarming)
	b.run(time.Minute)
	b.expect(b.askAt(0, old), api.Suspect, 1, 1)
}

func TestDataExpiresOnlyBySignedHorizon(t *testing.T) {
	b := running(t, slow, func(c *roster.Config) { c.Retention = 5 * time.Minute })
	b.hear(2, b.skip(21))
	b.run(12 * time.Minute)
	b.expect(b.ask(2), api.Unavailable, 0, 0)
	held, err := signedlog.Open(b.plan, b.public(), b.disks[store(2)], signedlog.Log{Subregion: 2})
	if err != nil {
		t.Fatal(err)
	}
	if oldest := held.Next(signedlog.Head{Incarnation: held.Vector()[0].Incarnation}, 1)[0]; oldest.Head.Seq < 40 {
		t.Fatalf("batch %d was not deleted", oldest.Head.Seq)
	}

	for _, who := range []message.Addr{store(2), center(0)} {
		b.start(who, disk.NewMemory())
		b.run(time.Minute)
		kept := b.above80(2)
		kept.From = b.now.Add(-290 * time.Second)
		b.expect(b.askAt(0, kept), api.Complete, 0, 0)
	}
	b.expectNoMisbehaviour()
}

func TestHistoryIsAnsweredWhileAnotherReplicaMovesTheHorizon(t *testing.T) {
	b := running(t, slow, func(c *roster.Config) { c.Retention = ledger.Recent + 3*time.Minute })
	b.run(b.plan.Retention + 3*time.Minute)
	held, err := signedlog.Open(b.plan, b.public(), b.disks[store(2)], signedlog.Log{Subregion: 2})
	if err != nil {
		t.Fatal(err)
	}
	h, _ := held.Horizon()
	h.Floor = h.Floor.With(held.Next(signedlog.Head{Incarnation: held.Vector()[0].Incarnation}, 1)[0].Head)
	b.nodes[store(2)].Receive(b.now, center(1), &message.Message{Horizon: h.Sign(b.authority.Signer())})

	kept := b.above80(2)
	kept.From = b.now.Add(time.Minute - b.plan.Retention)
	b.expect(b.askAt(0, kept), api.Complete, 0, 0)
}

func TestChallengesFollowGapsNotQueries(t *testing.T) {
	challenges := func(queries int) int {
		b := running(t)
		b.witness(b.skip(21), 22, 24)
		for range 30 {
			b.run(time.Second)
			for range queries {
				b.ask(2)
			}
		}
		return b.control(0).Nodes(b.now)[2].Challenges
	}
	if none, many := challenges(0), challenges(20); none != 1 || many != 1 {
		t.Fatalf("%d challenges without queries and %d with", none, many)
	}
}

func TestOwnStallIsNotBlamedOnStorage(t *testing.T) {
	b := running(t)
	q, ready := b.above80(2), false
	q.Watermark = b.control(0).Watermark(b.now)
	ticket := b.control(0).Begin(b.now, q, func() { ready = true })
	b.now = b.now.Add(2 * b.plan.Deadline)
	b.control(0).Tick(b.now)
	if b.drain(); !ready {
		t.Fatal("the replies did not release the query")
	}
	b.expect(ticket.Answer(), api.Complete, 0, 0)
}

func TestCutOffControlsAlarmClosesAndHidesNoOutage(t *testing.T) {
	b := running(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(1) || to == center(1) {
			return nil
		}
		return m
	}
	b.run(30 * time.Second)
	if alarms := b.alarms(1); !b.control(1).Isolated() || len(alarms) != 1 || alarms[0].Kind != api.NodeDown {
		t.Fatalf("while cut off, it shows %+v", alarms)
	}
	b.kill(store(2))
	b.run(10 * time.Second)
	b.tamper = nil
	b.run(30 * time.Second)
	for c := range 2 {
		alarms := b.alarms(c) // with no radio here, the dead node's sensors reach no neighbour
		if b.control(c).Isolated() || len(alarms) != 3 || alarms[2].Kind != api.Silence || !slices.Equal(alarms[2].Subregions, []int{2}) ||
			alarms[0].Closed == nil || !strings.Contains(alarms[0].Reason, "Control process 1") ||
			alarms[1].Closed != nil || !slices.Equal(alarms[1].Subregions, []int{2}) {
			t.Fatalf("afterwards, control %d shows %+v", c, alarms)
		}
	}
}

func TestEmptyControlReadsAFewLogsAtATime(t *testing.T) {
	b := running(t)
	b.run(2 * time.Minute)
	b.start(center(0), disk.NewMemory())
	awaited, most := 0, 0
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) && m.Fetch != nil {
			awaited++
		} else if to == center(0) && m.Batches != nil {
			awaited--
		}
		most = max(most, awaited)
		return m
	}
	b.run(3 * time.Second)
	if b.expect(b.ask(2), api.Complete, 0, 0); most == 0 || most > 4 {
		t.Fatalf("%d fetches at once", most)
	}
}

func TestControlCutOffWithAFewNodesBlamesNoOthers(t *testing.T) {
	b := running(t)
	stranded := func(who message.Addr) bool { return who == center(1) || who == store(0) || who == store(1) }
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if stranded(from) != stranded(to) {
			return nil
		}
		return m
	}
	b.run(30 * time.Second)
	b.tamper = nil
	b.run(30 * time.Second)
	var outages []int
	for _, e := range b.control(0).Episodes() {
		if e.Open() {
			t.Errorf("still open after the heal: %+v", e)
		}
		if e.Kind == api.NodeDown {
			outages = append(outages, e.Subregion)
		}
	}
	if !slices.Equal(outages, []int{0, 1}) {
		t.Fatalf("outages are on record for subregions %v", outages)
	}
}

func TestRetiringBlindExcusesNoPastSlot(t *testing.T) {
	b := running(t)
	b.mute[21] = true
	b.run(time.Minute)
	b.kill(store(1))
	b.kill(store(2))
	b.run(2 * time.Second)
	b.order21(0, "retire")
	retired := api.Time(b.now.Millis())
	b.start(store(1), b.afterPowerCut(store(1)))
	b.start(store(2), b.afterPowerCut(store(2)))
	b.run(time.Minute)
	if gap := b.expect(b.ask(2), api.GapsExplained, 0, 1).Gaps[0]; gap.Sensor != 21 || gap.To > retired {
		t.Fatalf("gap: %+v", gap)
	}
	b.order21(0, "retire")
	b.expect(b.ask(2), api.GapsExplained, 0, 1)
}

func TestRestartedNodeSignsAgainForRecentRows(t *testing.T) {
	b := running(t)
	b.hear(2, b.skip(21))
	b.run(10 * time.Minute)
	b.start(store(2), b.afterPowerCut(store(2)))
	b.lie(2, hideAlarming)
	b.run(6 * time.Second)
	b.expect(b.ask(2), api.Suspect, 1, 1)
}

func TestACutOffControlRejoinsOnlyOnceItCanAnswer(t *testing.T) {
	b := running(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(1) || to == center(1) {
			return nil
		}
		return m
	}
	b.run(40 * time.Second)
	b.tamper = nil
	behind := func() bool {
		return slices.ContainsFunc(b.control(1).Nodes(b.now), func(n api.Node) bool { return n.State != api.StateUp })
	}
	held := false
	for range 100 {
		b.run(50 * time.Millisecond)
		reachable := !b.control(1).Isolated()
		if reachable && !b.control(1).Rejoining() && behind() {
			t.Fatalf("it has rejoined with %+v", b.control(1).Nodes(b.now))
		}
		held = held || reachable && behind()
	}
	if !held || b.control(1).Rejoining() || b.control(0).Rejoining() {
		t.Errorf("behind while reachable: %v; rejoining: %v and %v", held, b.control(0).Rejoining(), b.control(1).Rejoining())
	}
}
