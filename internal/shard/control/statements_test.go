package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// onAnswers lets a test change, or drop, the answers that one storage node gives.
func (b *bench) onAnswers(node int, change func(*message.Message) *message.Message) {
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if unabridge(m); from == store(node) && m.Answer != nil && len(m.Answer.Statement) > 0 {
			return change(m)
		}
		return m
	}
}

func (b *bench) statement(m *message.Message) *signedlog.Statement {
	s, err := signedlog.OpenStatement(m.Answer.Statement, b.public())
	if err != nil {
		b.t.Fatal(err)
	}
	return s
}

func TestAStatementForAnotherInquiryIsNoAnswer(t *testing.T) {
	b := running(t)
	var first codec.Signed
	b.onAnswers(2, func(m *message.Message) *message.Message {
		if first == nil {
			first = m.Answer.Statement
		}
		m.Answer.Statement = first
		return m
	})
	b.run(2 * b.plan.Lag)
	b.expect(b.ask(2), api.Unavailable, 0, 0)
	b.expectNoMisbehaviour()
}

func TestAStatementSignedByAnotherNodeFramesNobody(t *testing.T) {
	b := running(t)
	b.onAnswers(2, func(m *message.Message) *message.Message {
		s := b.statement(m)
		hideAlarming(s)
		s.Node = 3
		m.Answer.Statement = s.Sign(b.authority.Storage(3).Signer)
		return m
	})
	b.hear(2, b.skip(21))
	b.run(2 * b.plan.Lag)
	b.expect(b.ask(2), api.Unavailable, 1, 0)
	b.expectNoMisbehaviour()
}

func TestANeighbourCannotRefuseInThePrimarysPlace(t *testing.T) {
	b := running(t)
	b.onAnswers(2, func(m *message.Message) *message.Message {
		b.control(0).Receive(b.now, store(3), &message.Message{Answer: &message.Answer{ID: m.Answer.ID}})
		return m
	})
	b.run(2 * b.plan.Lag)
	b.expect(b.ask(2), api.Complete, 0, 0)
}

func TestTheAuditMakesUpForLostAnswers(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	b.run(2 * b.plan.Lag)
	b.onAnswers(2, func(*message.Message) *message.Message { return nil })
	b.hear(2, r) // late, so the audit must go back for it
	b.run(2 * b.plan.Lag)
	b.expect(b.ask(2), api.Unavailable, 1, 0)
	b.lie(2, hideAlarming)
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Suspect, 1, 1)
}

func TestALossIsExplainedOnlyByTrueDenialsOfPrimaryAndBackup(t *testing.T) {
	invented := signedlog.Row{Slot: roster.Slot{Sensor: 21}, Value: alarming}
	for name, tc := range map[string]struct {
		silent, lying []int
		cause         api.Cause
	}{
		"one backup is enough":    {silent: []int{1}, cause: api.LostInTransit},
		"the backups alone":       {silent: []int{2}, cause: api.Undetermined},
		"two lying backups":       {lying: []int{1, 3}, cause: api.Undetermined},
		"one honest, one lying":   {lying: []int{1}, cause: api.LostInTransit},
		"one silent and one liar": {silent: []int{1}, lying: []int{3}, cause: api.Undetermined},
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
				switch unabridge(m); {
				case m.Inquiry != nil && len(m.Inquiry.Slots) > 0 && slices.Contains(tc.silent, to.Index):
					return nil
				case m.Answer != nil && len(m.Answer.Statement) > 0 && slices.Contains(tc.lying, from.Index):
					if s := b.statement(m); len(s.Inquiry.Slots) > 0 {
						s.Rows = append(s.Rows, invented)
						m.Answer.Statement = s.Sign(b.authority.Storage(from.Index).Signer)
					}
				}
				return m
			}
			b.witness(b.skip(21), 22, 23)
			b.run(30 * time.Second)
			if gap := b.expect(b.ask(2), api.GapsExplained, 0, 1).Gaps[0]; gap.Cause != tc.cause {
				t.Fatalf("gap: %+v", gap)
			}

			// Challenges go on after one that was not settled.
			b.tamper = nil
			b.witness(b.skip(23), 22, 24)
			b.run(30 * time.Second)
			for _, gap := range b.expect(b.ask(2), api.GapsExplained, 0, 2).Gaps {
				if gap.Cause != api.LostInTransit {
					t.Fatalf("gap: %+v", gap)
				}
			}
		})
	}
}

func TestQueriesAboutOldWindowsCauseNoInquiry(t *testing.T) {
	b := running(t, slow)
	b.hear(2, b.skip(21))
	b.run(ledger.Recent + 5*time.Minute)
	old := b.above80(2)
	old.To = b.plan.Start.Add(3 * time.Minute)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.Inquiry != nil && m.Inquiry.To <= old.To {
			t.Errorf("a query caused the inquiry %+v", m.Inquiry)
		}
		return m
	}
	for range 20 {
		b.expect(b.askAt(0, old), api.Complete, 1, 0)
	}
}

func TestARowInventedInOldHistoryIsFoundUnasked(t *testing.T) {
	b := running(t, slow)
	b.run(ledger.Recent + 5*time.Minute)
	invented := signedlog.Row{Slot: roster.Slot{Sensor: 23, Period: 2}, Value: alarming}
	b.lie(2, func(s *signedlog.Statement) {
		if s.Inquiry.Wants(b.plan, invented) {
			s.Rows = append(s.Rows, invented)
		}
	})
	b.run(time.Minute)
	b.expect(b.ask(2), api.Suspect, 0, 0)
}

func TestTheAuditSamplesThePastUnasked(t *testing.T) {
	b := running(t)
	b.run(time.Minute)
	audited := b.now.Add(-2 * b.plan.Lag)
	b.lie(2, func(s *signedlog.Statement) {
		s.Rows = slices.DeleteFunc(s.Rows, func(r signedlog.Row) bool { return b.plan.TimeOf(r.Slot) < audited })
	})
	b.run(4 * time.Minute)
	if alarms := b.alarms(0); len(alarms) != 1 || !slices.Equal(alarms[0].Proven, []string{"storage 2"}) {
		t.Fatalf("alarms: %+v", alarms)
	}
}
