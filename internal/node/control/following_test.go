package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestALateReadingIsAuditedAtOnce(t *testing.T) {
	b := running(t, oneReplica, func(c *roster.Config) { c.Sensors[2] = 400 }) // too many for the round of old rows to be quick
	r := b.skip(21)
	b.run(time.Minute)
	b.lie(2, hideAlarming)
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

// The backup has confirmed the batches, passes some on out of order, and fails.
func TestABatchWithoutItsParentProvesThatALogIsUnread(t *testing.T) {
	for _, passed := range []int{3, 36} { // fewer and more than can wait
		b := running(t, oneReplica)
		r := twoVersions(b)
		chain := []*signedlog.Batch{b.signedBy2(signedlog.Head{Incarnation: 1})}
		for range passed - 1 {
			chain = append(chain, b.signedBy2(chain[len(chain)-1].Head))
		}
		chain = append(chain, b.signedBy2(chain[len(chain)-1].Head, b.seal(r)))
		pass := func(batch *signedlog.Batch) { b.control(0).Receive(b.now, store(1), &message.Message{Copy: batch}) }
		b.kill(store(1))
		for _, batch := range chain[1:] {
			pass(batch)
			pass(batch)
		}
		b.run(20 * time.Second)
		b.expect(b.ask(2), api.Unavailable, 0, 0)
		pass(chain[0])
		b.run(5 * time.Second)
		if passed == 3 {
			b.expect(b.ask(2), api.Suspect, 1, 0)
			continue
		}
		b.expect(b.ask(2), api.Unavailable, 0, 0) // there was no room for the last
		b.start(store(1), b.disks[store(1)])
		b.run(5 * time.Second)
		b.kill(store(1))
		b.expect(b.ask(2), api.Complete, 0, 0)
	}
}

// A log's data and its records are fetched apart, and a query needs both.
func TestAReplyCountsOnlyOnceAllThatItNamesHasBeenRead(t *testing.T) {
	for _, office := range []bool{false, true} {
		b := running(t)
		b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
			log := signedlog.Log{Subregion: 2, Office: office}
			if to == center(0) && (m.Push != nil && m.Push.Log == log || m.Batches != nil && m.Batches.Fetch.Log == log) {
				return nil
			}
			return m
		}
		b.hear(2, b.reading(21, 0, alarming))
		b.order21(1, "retire")
		b.run(100 * time.Millisecond)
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
