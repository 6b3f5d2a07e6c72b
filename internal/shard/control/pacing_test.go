package control_test

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

func TestInquiriesKeepTheirPaceWhetherOrNotTheyAreAnswered(t *testing.T) {
	for _, answered := range []bool{true, false} {
		b := running(t)
		b.run(2 * time.Minute)
		b.witness(b.skip(21), 22, 23)
		var audits, long, challenges int
		b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
			switch {
			case m.Answer != nil && (!answered || from != store(2)):
				return nil
			case m.Inquiry == nil || from != center(0) || to != store(2) || m.Inquiry.Subregion != 2:
			case len(m.Inquiry.Slots) > 0:
				challenges++
			case m.Inquiry.To.Sub(m.Inquiry.From) > b.plan.Lag:
				audits, long = audits+1, long+1
			default:
				audits++
			}
			return m
		}
		b.run(time.Minute)
		// An audit comes at most seven times in the lag, and few go back over old rows.
		if audits == 0 || audits > 24 || !answered && audits > 8 || answered && long > audits/4 || challenges == 0 || challenges > 16 {
			t.Errorf("answered %v: %d audits, %d of them long, and %d challenges", answered, audits, long, challenges)
		}
	}
}

func TestAnUnavailablePartNamesItsPrimarysTrouble(t *testing.T) {
	for reason, change := range map[string]func(*message.Status){
		"radio":  func(s *message.Status) { s.Trouble = message.RadioQuiet },
		"backup": func(s *message.Status) { s.Trouble = message.NoBackup },
		"disk":   func(s *message.Status) { s.Trouble = message.DiskStalled },
		"its log": func(s *message.Status) {
			for i, h := range s.Holdings {
				s.Holdings[i].Vector = h.Vector.With(signedlog.Head{Incarnation: 7, Seq: 99})
			}
		},
	} {
		b := running(t)
		b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
			if from == store(2) && m.Status != nil {
				change(m.Status)
			}
			return m
		}
		b.run(10 * time.Second)
		if p := b.expect(b.ask(2), api.Unavailable, 0, 0).Subregions[0]; !strings.Contains(p.Reason, reason) {
			t.Errorf("want %q in %q", reason, p.Reason)
		}
	}
}
