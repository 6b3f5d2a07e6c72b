package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// beforeAnswer calls do once, just before control 0 reads a statement of storage 2 that has rows.
func (b *bench) beforeAnswer(do func(*signedlog.Statement)) {
	b.onAnswers(2, func(m *message.Message) *message.Message {
		if s := b.statement(m); len(s.Rows) > 0 {
			b.tamper = nil
			do(s)
		}
		return m
	})
	for b.tamper != nil {
		b.run(step)
	}
}

func TestAStatementIsNotHeldAgainstALogThatHasShrunkSince(t *testing.T) {
	b := running(t, oneReplica)
	b.beforeAnswer(func(s *signedlog.Statement) {
		h := signedlog.Horizon{Log: signedlog.Log{Subregion: 2}, Floor: s.Inquiry.AsOf, Sealed: b.now}
		b.control(0).Receive(b.now, store(1), &message.Message{Horizon: h.Sign(b.authority.Signer())})
	})
	b.run(time.Second)
	b.expectNoMisbehaviour()
}

// Whoever held storage 2 before it was wiped signs a rival, which its successor has not yet been shown.
func TestAStatementIsNotHeldAgainstARivalThatHasComeSince(t *testing.T) {
	b := running(t, oneReplica)
	start := signedlog.Head{Incarnation: 1}
	b.pushToAll(b.signedBy2(start))
	b.run(5 * time.Second)
	b.beforeAnswer(func(s *signedlog.Statement) {
		rival := b.signedBy2(start, b.seal(b.reading(s.Rows[0].Sensor, s.Rows[0].Period, alarming)))
		b.control(0).Receive(b.now, store(2), &message.Message{Push: rival})
	})
	b.run(b.plan.Lag)
	q := b.everything()
	for _, q.Kind = range []roster.Kind{roster.Pressure, roster.Moisture} {
		b.expectNoGap(b.askAt(0, q))
	}
}

func (b *bench) expectNoGap(a *api.Answer) {
	b.t.Helper()
	if len(a.Gaps) > 0 {
		b.t.Fatalf("gaps: %+v", a.Gaps)
	}
}

func TestEachWithheldReadingIsProvenInRecordsOfBoundedSize(t *testing.T) {
	b := running(t, oneReplica)
	b.lie(2, hideAlarming)
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	const more, padding = 4, 100 << 10
	period, parent := b.plan.PeriodAt(b.now)-2, signedlog.Head{Incarnation: 1}
	b.onAnswers(2, func(*message.Message) *message.Message { return nil }) // so that one statement covers them all
	for i := range roster.SensorID(more) {
		batch := b.signedBy2(parent, b.seal(b.reading(23+2*i, period, alarming)), make([]byte, padding))
		b.pushToAll(batch)
		parent = batch.Head
		b.run(5 * time.Second)
	}
	b.lie(2, hideAlarming)
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Suspect, 1+more, 1+more)

	office, _ := signedlog.Open(b.plan, b.public(), b.disks[store(1)], signedlog.Log{Subregion: 2, Office: true})
	for _, tip := range office.Vector() {
		for batch := range office.After(signedlog.Head{Incarnation: tip.Incarnation}) {
			if len(batch.Signed) > 3*padding {
				t.Errorf("a record has %d bytes", len(batch.Signed))
			}
		}
	}
}

func TestWithholdingDoesNotBringInARevokedSensorsReading(t *testing.T) {
	b := running(t, oneReplica)
	b.run(time.Second)
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	b.lie(2, hideAlarming)
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Complete, 0, 0)
}

func TestAForkPutsTheTimeOfItsReadingsInDoubtWhateverElseHasHappened(t *testing.T) {
	for name, meanwhile := range map[string]func(*bench){
		"nothing": func(*bench) {},
		"an outage has ended": func(b *bench) {
			b.kill(store(2))
			b.run(20 * time.Second)
			b.start(store(2), b.disks[store(2)])
		},
		"a later deed is proven": func(b *bench) {
			b.lie(2, hideAlarming)
			b.hear(2, b.skip(23))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t, oneReplica)
			q, old := b.above80(2), b.reading(21, 1, ordinary)
			b.run(b.plan.Period)
			meanwhile(b)
			b.run(30 * time.Second)
			b.expect(b.askAt(0, q), api.Complete, 0, 0)
			b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(old)), store(1))
			b.push(b.signedBy2(signedlog.Head{Incarnation: 1}), store(3))
			// The primary is offered them once they are owed.
			for pushed := b.now; b.now < pushed.Add(7*time.Second); b.run(250 * time.Millisecond) {
				if a := b.askAt(0, q); a.Label != api.Suspect && a.Label != api.Unavailable {
					t.Fatalf("%v after the fork it is %s", b.now.Sub(pushed), a.Label)
				}
			}
			b.expect(b.askAt(0, q), api.Suspect, 0, 0)
		})
	}
}

func TestASensorIsAccusedOfAVersionThatOnlyASegmentContradicts(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.run(sealedWithin)
	b.kill(center(0))
	b.kill(center(1))
	b.hear(2, b.reading(21, 0, alarming))
	b.run(2 * time.Second)
	b.wipeControls()
	if !slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return slices.Contains(a.Proven, "sensor 21") }) {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}
