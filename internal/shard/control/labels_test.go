package control_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Sensors 21, 23 and 25 measure pressure in subregion 2.

func running(t *testing.T, adjust ...func(*roster.Config)) *bench {
	b := newBench(t, adjust...)
	b.run(30 * time.Second)
	return b
}

func (b *bench) alarms(c int) []api.Alarm { return alarm.Group(b.control(c).Episodes()) }

func (b *bench) expectNoMisbehaviour() {
	b.t.Helper()
	for _, a := range b.alarms(0) {
		if a.Kind == api.Misbehaviour {
			b.t.Fatalf("an honest network raised %+v", a)
		}
	}
}

func hideAlarming(s *signedlog.Statement) {
	s.Rows = slices.DeleteFunc(s.Rows, func(r signedlog.Row) bool { return r.Value == alarming })
}

func TestCompleteIsEarnedByAccountingForEverySlot(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	id := b.hear(2, r)
	b.run(20 * time.Second)
	a := b.expect(b.ask(2), api.Complete, 1, 0)
	want := api.Reading{Sensor: 21, Subregion: 2, Time: b.plan.TimeOf(r.Slot).Stamp(), Value: 83.4, KM: b.plan.KM(2, r.X)}
	if p := a.Subregions[0]; a.Readings[0] != want || p.Expected != p.Delivered || p.Delivered < 15 || !b.acknowledged(id, r) {
		t.Fatalf("got %+v", a)
	}
}

func TestMissingReadingGoesFromPendingToLostToDelivered(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	b.witness(r, 22, 23, 23)
	b.run(time.Second)
	if a := b.expect(b.ask(2), api.Complete, 0, 0); len(a.Pending) != 1 || *a.Pending[0].Band[0] != 80 || *a.Pending[0].Band[1] != 85 {
		t.Fatalf("pending: %+v", a.Pending)
	}
	b.run(b.plan.Lag)
	if gap := b.expect(b.ask(2), api.GapsExplained, 0, 1).Gaps[0]; gap.Cause != api.LostInTransit || gap.Witnesses != 2 {
		t.Fatalf("gap: %+v", gap)
	}
	if e := b.control(0).Evidence(r.Slot)[0]; len(e.Replies) != 3 || e.Replies[0].Node != 2 || !slices.Equal(e.Witnesses, []int{22, 23}) {
		t.Fatalf("evidence: %+v", e)
	}

	beyond := b.above80(2)
	beyond.Values.Min = 851
	if a := b.expect(b.askAt(0, beyond), api.Complete, 0, 0); a.Subregions[0].OutOfRange != 1 {
		t.Fatalf("a band below the bound must be counted: %+v", a)
	}
	beyond.AllGaps = true
	b.expect(b.askAt(0, beyond), api.Complete, 0, 1)
	beyond.Values.Min, beyond.AllGaps = 850, false
	b.expect(b.askAt(0, beyond), api.GapsExplained, 0, 1)

	b.hear(2, r)
	b.run(10 * time.Second)
	b.expect(b.ask(2), api.Complete, 1, 0)
	b.expectNoMisbehaviour()
}

func TestUnansweredChallengeLeavesTheCauseUndetermined(t *testing.T) {
	b := running(t)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if m.Inquiry != nil && len(m.Inquiry.Slots) > 0 && to != store(2) {
			return nil
		}
		return m
	}
	b.witness(b.skip(21), 22, 23)
	b.run(30 * time.Second)
	if gap := b.expect(b.ask(2), api.GapsExplained, 0, 1).Gaps[0]; gap.Cause != api.Undetermined || gap.Band == nil {
		t.Fatalf("gap: %+v", gap)
	}
}

func TestARetirementThatIsSentAgainExcusesNoLaterSilence(t *testing.T) {
	b := running(t)
	retire := func(id string) error {
		confirmed := false
		err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: "retire", Subject: "sensor 21", RequestID: id}, nil, func() { confirmed = true })
		if b.run(time.Minute); err == nil && !confirmed {
			t.Fatal("the order was never confirmed")
		}
		return err
	}
	b.mute[21] = true
	if err := errors.Join(retire("a"), retire("a")); err != nil {
		t.Fatal(err)
	}
	b.mute[21] = false
	b.run(30 * time.Second)
	b.mute[21] = true
	b.run(30 * time.Second)
	for id, want := range []api.Label{api.GapsExplained, api.Complete} {
		err := retire(string(rune('a' + id)))
		since := b.above80(2)
		since.From = since.To.Add(-40 * time.Second)
		if got := b.askAt(1, since).Label; got != want || (err == nil) != (want == api.Complete) {
			t.Errorf("request %d gives %v, and then %s", id, err, got)
		}
	}
}

func TestSilenceBlocksCompleteUntilRetired(t *testing.T) {
	b := running(t)
	b.mute[21] = true
	b.run(time.Minute)
	if gap := b.expect(b.ask(2), api.GapsExplained, 0, 1).Gaps[0]; gap.Band != nil || gap.From == gap.To {
		t.Fatalf("a run of silence is one entry without a band: %+v", gap)
	}
	b.expect(b.ask(1), api.Complete, 0, 0) // 250 m is too far, so far
	b.run(3 * time.Minute)
	b.expect(b.ask(1), api.GapsExplained, 0, 1)
	b.expect(b.ask(0), api.Complete, 0, 0)
	if alarms, lone := b.alarms(1), b.control(1).Maintenance(b.now, 2); len(alarms) != 0 || len(lone) != 1 || lone[0].Sensor != 21 {
		t.Fatalf("one silent sensor is for maintenance: alarms %+v, list %+v", alarms, lone)
	}

	before, confirmed := b.above80(2), false
	if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: "retire"}, nil, func() { confirmed = true }); err != nil || confirmed {
		t.Fatalf("confirmed before it was on two disks, or %v", err)
	}
	if b.drain(); !confirmed {
		t.Fatal("the order was never confirmed")
	}
	b.run(time.Minute)
	since := b.above80(2)
	since.From = before.To
	if part := b.expect(b.askAt(1, before), api.GapsExplained, 0, 1).Subregions[0]; part.Retired != 0 {
		t.Fatalf("before the order: %+v", part)
	}
	if part := b.expect(b.askAt(1, since), api.Complete, 0, 0).Subregions[0]; part.Retired != 1 {
		t.Fatalf("after the order: %+v", part)
	}

	b.mute[21] = false
	b.run(30 * time.Second)
	if part := b.expect(b.askAt(1, since), api.GapsExplained, 0, 1).Subregions[0]; part.Retired != 0 || part.Silent != 6 {
		t.Fatalf("after its return: %+v", part)
	}
}

func TestWithheldReadingIsProvenAndOutlivesBothControlDisks(t *testing.T) {
	b := running(t)
	b.lie(2, hideAlarming)
	r := b.skip(21)
	b.hear(2, r)
	b.run(b.plan.Lag)
	if gap := b.expect(b.ask(2), api.Suspect, 1, 1).Gaps[0]; gap.Cause != api.Withheld || !gap.Recovered {
		t.Fatalf("gap: %+v", gap)
	}
	b.expect(b.ask(3), api.Complete, 0, 0)

	b.tamper = nil
	b.start(center(0), disk.NewMemory())
	b.start(center(1), disk.NewMemory())
	b.run(5 * time.Second)
	b.expect(b.ask(2), api.Suspect, 1, 1)
	e := b.control(0).Evidence(r.Slot)[0]
	if rows, err := signedlog.ProveWithheld(b.plan, b.public(), e.Batch, e.Replies[0].Signed); err != nil || rows[0].Slot != r.Slot {
		t.Fatalf("the kept evidence proves %v: %v", rows, err)
	}
	if alarms := b.alarms(0); len(alarms) != 1 || !slices.Equal(alarms[0].Proven, []string{"storage 2"}) {
		t.Fatalf("alarms: %+v", alarms)
	}

	later := b.above80(2)
	later.From = b.plan.TimeOf(r.Slot)
	b.expect(b.askAt(0, later), api.Suspect, 0, 0)
	if err := b.control(0).ActOnAlarm(b.now, b.control(0).Episodes()[0], api.Action{What: "clear"}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	b.expect(b.askAt(0, later), api.Complete, 0, 0)
}

func TestExpiryIsNoExcuseWithoutLeave(t *testing.T) {
	b := running(t)
	b.lie(2, func(s *signedlog.Statement) { hideAlarming(s); s.Horizon = roster.Never })
	b.hear(2, b.skip(21))
	b.run(30 * time.Second)
	b.expect(b.ask(2), api.Unavailable, 1, 0)
}

func TestForgedRowIsNeverReturned(t *testing.T) {
	b := running(t)
	b.lie(2, func(s *signedlog.Statement) {
		s.Rows = append(s.Rows, signedlog.Row{Slot: roster.Slot{Sensor: 21, Period: b.plan.PeriodAt(s.Inquiry.To)}, Value: alarming})
	})
	b.run(10 * time.Second)
	b.expect(b.ask(2), api.Suspect, 0, 0)
}

func TestSpoofedReportTakesNoSlotAndFramesNobody(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	spoof := *r
	spoof.Value = 900
	b.hearBytes(2, spoof.Encode(b.plan, b.ring.For(22)))
	b.run(20 * time.Second)
	b.expect(b.ask(2), api.GapsExplained, 0, 1)
	b.hear(2, r)
	b.run(10 * time.Second)
	if a := b.expect(b.ask(2), api.Complete, 1, 0); a.Readings[0].Value != 83.4 {
		t.Fatalf("got %+v", a.Readings)
	}
	b.expectNoMisbehaviour()
}

func TestTwoVersionsAreBothKeptAndBlameTheSensor(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	b.hear(2, r)
	other := *r
	other.Subregion, other.Value = 3, 900
	b.witness(&other, 31, 32)
	b.run(20 * time.Second)
	b.expect(b.ask(2), api.Suspect, 1, 0)
	b.expect(b.ask(3), api.Suspect, 0, 1)
	if alarms := b.alarms(0); len(alarms) != 1 || !slices.Equal(alarms[0].Proven, []string{"sensor 21"}) {
		t.Fatalf("alarms: %+v", alarms)
	}
}

func TestBackupsLiesDoNotCountAgainstItsPrimary(t *testing.T) {
	b := running(t)
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == store(3) && m.Status != nil {
			for i, h := range m.Status.Holdings {
				if h.Log == (signedlog.Log{Subregion: 2}) {
					m.Status.Holdings[i].Vector = h.Vector.With(signedlog.Head{Incarnation: 7, Seq: 99})
				}
			}
		}
		return m
	}
	b.run(10 * time.Second)
	b.expect(b.ask(2), api.Complete, 0, 0)
	b.expect(b.ask(3), api.Complete, 0, 0)
	b.expectNoMisbehaviour()
}

// A captured primary can show two replicas different logs, and one of them can pass its own to the backups and then be lost.
// forked leaves control 0 with a log that lacks one stored reading.
func forked(t *testing.T) *bench {
	b := running(t, oneReplica)
	signer := b.authority.Storage(2).Signer
	r := b.skip(21)
	var shown signedlog.Head // the tip of the branch that control 0 sees
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		switch {
		case from == center(0) && m.Push != nil && m.Push.Head == shown:
			return nil
		case from != store(2):
		case m.Push != nil:
			b.push(m.Push, store(1), store(3))
			c := m.Push.Contents
			if shown.Seq != 0 {
				c.Parent = shown
			}
			c.Entries = slices.DeleteFunc(slices.Clone(c.Entries), func(e []byte) bool { return slices.Equal(e, b.seal(r)) })
			m.Push = signedlog.Sign(signer, c)
			shown = m.Push.Head
		case m.Status != nil:
			m.Status.Holdings = nil
		}
		return m
	}
	id := b.hear(2, r)
	b.run(b.plan.Lag)
	if !b.acknowledged(id, r) {
		t.Fatal("the reading was not stored")
	}
	return b
}

func TestReadingOnlyInABackupsBranchIsFound(t *testing.T) {
	b := forked(t)
	b.expect(b.ask(2), api.Suspect, 1, 0)
}

func TestProofCarriesARivalBranchThatIsTheLongerOne(t *testing.T) {
	b := forked(t)
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from != store(2) {
			return m
		}
		if m.Push != nil {
			b.push(m.Push, store(1), store(3))
		}
		return nil // so that only the backups' branch grows
	}
	b.run(b.plan.Period)
	r := b.skip(23)
	b.hear(2, r)
	b.run(b.plan.Lag)
	for _, when := range []string{"at first", "after a restart"} {
		q := b.above80(2)
		q.Watermark = b.control(0).Watermark(b.now)
		ticket := b.control(0).Begin(b.now, q, func() {})
		b.run(time.Second)
		var a api.Answer
		section := ticket.Prove(&a)
		if len(a.Readings) != 2 || !slices.ContainsFunc(section.Batches, func(s codec.Signed) bool { return bytes.Contains(s, b.seal(r)) }) {
			t.Errorf("%s: want two rows and the batch with the second, got %+v", when, a.Readings)
		}
		b.start(center(0), b.disks[center(0)].Copy(0))
		b.run(5 * time.Second)
	}
}

func TestAWipedCheatGetsBothBranchesAndIsNotFlaggedAgain(t *testing.T) {
	b := forked(t)
	if err := b.control(0).ActOnAlarm(b.now, b.control(0).Episodes()[0], api.Action{What: "clear"}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	b.heal()
	b.start(store(2), disk.NewMemory())
	b.run(10 * time.Minute)
	b.expect(b.ask(2), api.Complete, 1, 0)
	if alarms := b.alarms(0); len(alarms) != 1 || alarms[0].Closed == nil {
		t.Fatalf("alarms: %+v", alarms)
	}
	recent := b.above80(2)
	recent.From = b.now.Add(-time.Minute)
	b.expect(b.askAt(0, recent), api.Complete, 0, 0)
}

func TestCarryingWitnessRecordsBringsARetiredSensorBack(t *testing.T) {
	b := running(t)
	b.mute[21] = true
	b.run(time.Minute)
	stale := b.reading(22, b.plan.LastDue(21, b.now), ordinary)
	since := b.order21(0, "retire")
	b.witness(stale, 21) // made before the order, so anyone could replay it
	b.run(time.Minute)
	b.expect(b.askAt(0, since), api.Complete, 0, 0)

	b.witness(b.reading(22, b.plan.LastDue(21, b.now), ordinary), 21)
	b.run(b.plan.Lag + 2*b.plan.Period)
	b.expect(b.askAt(1, since), api.GapsExplained, 0, 1)
}
