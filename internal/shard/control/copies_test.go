package control_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

// signedBy2 returns a batch that storage 2 signs beside its honest work.
func (b *bench) signedBy2(parent signedlog.Head, entries ...[]byte) *signedlog.Batch {
	return signedlog.Sign(b.authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 2}, Parent: parent, Entries: entries})
}

// push delivers a batch to control processes as from storage 2, and to storage nodes as from a
// control process that has then lost it.
func (b *bench) push(batch *signedlog.Batch, to ...message.Addr) {
	for _, who := range to {
		from := store(2)
		if who.Role == message.Storage {
			from = center(0)
		}
		b.nodes[who].Receive(b.now, from, &message.Message{Push: batch})
	}
	b.drain()
}

// holding returns the storage nodes whose disks have the reading.
func (b *bench) holding(r *report.Report) (nodes []int) {
	for _, s := range b.plan.Holders(r.Subregion) {
		log, err := signedlog.Open(b.plan, b.public(), b.afterPowerCut(store(s)), signedlog.Log{Subregion: r.Subregion})
		if err != nil {
			b.t.Fatal(err)
		}
		if log.Contains(signedlog.Row{Slot: r.Slot, Value: r.Value}) {
			nodes = append(nodes, s)
		}
	}
	return nodes
}

// threeStories has storage 2 sign three branches of one chain, each with its
// own reading, and show each to a different peer.
func threeStories(b *bench) (readings []*report.Report) {
	for i, who := range []message.Addr{store(1), store(3), center(1)} {
		r := b.skip(b.plan.Members(2)[2*i+1])
		b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)), who)
		readings = append(readings, r)
	}
	return readings
}

func TestEveryBranchOutlivesARollingReplacementOfDisks(t *testing.T) {
	b := running(t)
	readings := threeStories(b)
	b.run(b.plan.Lag)
	for _, who := range []message.Addr{store(2), store(1), store(3), center(0), center(1)} {
		b.start(who, disk.NewMemory())
		b.run(10 * time.Second)
		for _, r := range readings {
			if on := b.holding(r); len(on) != 3 {
				t.Fatalf("with the disk of %v replaced, sensor %d's reading is on storage %v", who, r.Sensor, on)
			}
		}
	}
	for c := range 2 {
		b.expect(b.askAt(c, b.above80(2)), api.Suspect, 3, 0)
	}
}

func TestACopyWithoutOneBranchIsNotCounted(t *testing.T) {
	b := running(t)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == store(3) && m.Batches != nil {
			return nil
		}
		return m
	}
	b.push(b.signedBy2(signedlog.Head{Incarnation: 1}), store(3))
	r := b.skip(21)
	b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)), store(1))
	for _, want := range []int{2, 3} {
		b.run(10 * time.Second)
		if copies := b.control(0).Nodes(b.now)[2].Copies; copies != want || len(b.holding(r)) != want {
			t.Fatalf("%d copies are shown, of a reading on storage %v", copies, b.holding(r))
		}
		b.heal()
	}
}

func TestAWipedReplicaAgreesWithItsTwinAboutAFork(t *testing.T) {
	for _, cleared := range []bool{false, true} {
		b := running(t)
		threeStories(b)
		b.run(b.plan.Lag)
		want := api.Suspect
		if cleared {
			want = api.Complete
			b.start(store(2), disk.NewMemory())
			b.run(5 * time.Second)
			if err := b.control(0).ActOnAlarm(b.now, b.control(0).Episodes()[0], api.Action{What: "clear", At: b.now.Stamp()}, nil, func() {}); err != nil {
				t.Fatal(err)
			}
			b.run(time.Second)
		}
		before := b.alarms(0)
		// The replica reads of the fork before it reads what was done about it.
		b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
			if log, ok := logIn(m); ok && to == center(1) && log.Office {
				return nil
			}
			return m
		}
		b.start(center(1), disk.NewMemory())
		b.run(1500 * time.Millisecond)
		b.heal()
		b.run(10 * time.Second)
		for c := range 2 {
			b.expect(b.askAt(c, b.above80(2)), want, 3, 0)
			if after := b.alarms(c); len(before) != 1 || !reflect.DeepEqual(before, after) {
				t.Fatalf("cleared: %v; control %d shows %+v, after %+v", cleared, c, after, before)
			}
		}
		if cleared {
			b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, codec.Encode("again")), center(0))
			b.run(5 * time.Second)
			b.expect(b.ask(2), api.Suspect, 3, 0)
		}
	}
}

// twoVersions has sensor 21 report a harmless value, and returns its alarming version of the same slot.
func twoVersions(b *bench) *report.Report {
	r := b.skip(21)
	harmless := *r
	harmless.Value = ordinary
	b.hear(2, &harmless)
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Complete, 0, 0)
	return r
}

// A captured primary stores a reading on one backup alone, behind batches so
// large that the backup's replies take far longer than the deadline.
func TestABackupThatItsPrimaryHasSlowedIsStillWaitedFor(t *testing.T) {
	for name, probesWait := range map[string]bool{"its fetches": false, "its probes too": true} {
		t.Run(name, func(t *testing.T) {
			b := running(t, slow)
			r := twoVersions(b)
			b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)), store(1))
			blocked := false
			b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
				if from != store(1) || m.Push != nil || m.Stored != nil {
					return m
				}
				blocked = blocked || m.Batches != nil
				if m.Batches != nil || blocked && probesWait {
					return nil
				}
				return m
			}
			for range 9 {
				b.expect(b.ask(2), api.Unavailable, 0, 0)
				b.run(500 * time.Millisecond)
			}
			b.heal()
			b.run(10 * time.Second)
			b.expect(b.ask(2), api.Suspect, 1, 0)
		})
	}
}

func TestABackupThatClaimsMoreAndStallsIsBelievedOnlyForAWhile(t *testing.T) {
	b := running(t)
	lying := true
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from != store(3) {
			return m
		}
		if m.Batches != nil {
			return nil
		}
		if m.Status != nil && lying {
			i := slices.IndexFunc(m.Status.Holdings, func(h message.Holding) bool { return h.Log == signedlog.Log{Subregion: 2} })
			if i >= 0 {
				m.Status.Holdings[i].Vector = m.Status.Holdings[i].Vector.With(signedlog.Head{Incarnation: 7, Seq: 1})
			}
		}
		return m
	}
	b.run(15 * time.Second)
	for range 6 {
		b.expect(b.ask(2), api.Complete, 0, 0)
		lying = !lying
		b.run(3 * time.Second)
	}
}
