package control_test

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/control"
)

func TestALateReadingIsAuditedAtOnceAndAgainIfThatFails(t *testing.T) {
	b := running(t, oneReplica, func(c *roster.Config) { c.Sensors[2] = 400 }) // too many for the round of old rows to be quick
	r := b.skip(21)
	b.run(time.Minute)
	b.onAnswers(2, func(m *message.Message) *message.Message {
		b.lie(2, hideAlarming)
		m.Answer.Statement = nil
		return m
	})
	b.hear(2, r)
	b.run(b.plan.Lag / 3)
	b.expect(b.ask(2), api.Suspect, 1, 1)
}

func TestSensorsExposeAClockThatEveryServerShares(t *testing.T) {
	b := running(t, oneReplica)
	const slow = 5 * time.Second
	for id := range roster.SensorID(b.plan.Enrolled()) {
		b.mute[id] = true
	}
	for range 30 {
		b.run(time.Second)
		for id := range b.mute {
			r := b.reading(id, b.plan.LastDue(id, b.now.Add(slow)), ordinary)
			b.hear(r.Subregion, r)
		}
	}
	if verdict, _ := b.control(0).Clock(b.now); !verdict.Wrong() {
		t.Errorf("its clock is %v", verdict)
	}
}

func TestBatchesOfALogThatTheSenderDoesNotHoldAreIgnored(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.ShardSize, c.Replicas = 1, 1 })
	r := b.skip(21)
	foreign := b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r))
	unfollowed := signedlog.Sign(b.authority.Storage(4).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 4}})
	for _, batch := range []*signedlog.Batch{foreign, unfollowed} {
		b.control(0).Receive(b.now, store(0), &message.Message{Push: batch})
		b.control(0).Receive(b.now, store(0), &message.Message{Batches: &message.Batches{Fetch: message.Fetch{Log: batch.Log}, Batches: []*signedlog.Batch{batch}}})
	}
	if b.logOn(center(0), 2).Has(foreign.Head) {
		t.Error("it was taken")
	}
}

// A log's data and its records are fetched apart, and a query needs both.
func TestAReplyCountsOnlyOnceAllThatItNamesHasBeenRead(t *testing.T) {
	for _, office := range []bool{false, true} {
		b := running(t)
		log, signer := signedlog.Log{Subregion: 2, Office: office}, b.authority.Storage(2).Signer
		if office {
			signer = b.authority.Signer()
		}
		b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
			if of, ok := logIn(m); ok && to == center(0) && of == log {
				return nil
			}
			return m
		}
		b.push(signedlog.Sign(signer, signedlog.Contents{Log: log, Parent: signedlog.Head{Incarnation: 1}}), store(1), store(2), store(3))
		first := b.begin(b.above80(2))
		for range 20 {
			b.begin(b.above80(2))
			b.run(step)
		}
		if a := first.Answer(); !first.ready || a.Label != api.Unavailable {
			t.Errorf("office: %v; got %+v", office, a)
		}
	}
}

func TestAForkThatWasNotYetOnRecordIsFoundAfterARestart(t *testing.T) {
	b := running(t, oneReplica)
	b.kill(center(0))
	log := b.logOn(center(0), 2)
	log.Add(b.signedBy2(signedlog.Head{Incarnation: 1}))
	log.Add(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(b.reading(21, 1, ordinary))))
	b.start(center(0), b.disks[center(0)].Copy(0))
	b.run(10 * time.Second)
	b.expect(b.ask(2), api.Suspect, 0, 0)
}

// withoutFetchesFrom drops the batches that a storage node is asked for.
func (b *bench) withoutFetchesFrom(node int) {
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == store(node) && m.Batches != nil {
			return nil
		}
		return m
	}
}

// A primary stores a reading on one backup, and then moves so many chains that the backup's replies no longer name it.
func TestAReplyThatNamesOnlySomeChainsServesNoQuery(t *testing.T) {
	b := running(t, oneReplica)
	r := twoVersions(b)
	var tips []signedlog.Head
	for inc := range signedlog.Incarnation(17) {
		batch := b.signedBy2(signedlog.Head{Incarnation: inc + 2})
		b.pushToAll(batch)
		b.run(3 * time.Second)
		tips = append(tips, batch.Head)
	}
	b.withoutFetchesFrom(1)
	b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)), store(1))
	for _, tip := range tips {
		b.pushToAll(b.signedBy2(tip))
	}
	first := b.begin(b.above80(2))
	for range 20 {
		b.begin(b.above80(2))
		b.run(step)
	}
	b.expect(first.Answer(), api.Unavailable, 0, 0)
}

func TestABackupsCreditIsNotSpentWhileItsPrimaryIsAway(t *testing.T) {
	b := running(t, oneReplica)
	r := twoVersions(b)
	b.withoutFetchesFrom(1)
	b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)), store(1))
	primary := b.nodes[store(2)]
	b.kill(store(2))
	b.run(20 * time.Second)
	b.nodes[store(2)] = primary
	b.run(6 * time.Second)
	if p := b.expect(b.ask(2), api.Unavailable, 0, 0).Subregions[0]; !strings.Contains(p.Reason, "read") {
		t.Errorf("the reason is %q", p.Reason)
	}
}

func TestABackupThatAloneHasARecordIsWaitedFor(t *testing.T) {
	b := running(t, oneReplica)
	b.withoutFetchesFrom(1)
	record := signedlog.Sign(b.authority.Signer(), signedlog.Contents{Log: signedlog.Log{Subregion: 2, Office: true}, Parent: signedlog.Head{Incarnation: 1}})
	b.nodes[store(1)].Receive(b.now, center(0), &message.Message{Push: record})
	b.expect(b.ask(2), api.Unavailable, 0, 0)
}

func TestAControlWithAnUnreadableCheckpointDoesNotOpen(t *testing.T) {
	b := running(t, oneReplica)
	for _, cursors := range [][]byte{{0xff}, codec.Encode([]signedlog.Vector{nil})} {
		d := b.disks[center(0)].Copy(0)
		d.Write(disk.Change{Key: []byte("Cursors"), Value: cursors})
		if _, err := control.Open(b.now, control.Options{Plan: b.plan, Authority: b.authority, Disk: d, Out: outlet{b, center(0)}}); err == nil {
			t.Errorf("it opens with %x", cursors)
		}
	}
}
