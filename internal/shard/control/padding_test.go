package control_test

import (
	"encoding/binary"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// swollen signs a statement with a field that nobody reads.
func (b *bench) swollen(s *signedlog.Statement) codec.Signed {
	return codec.Sign(b.authority.Storage(s.Node).Signer, s.Sign(b.authority.Storage(s.Node).Signer)[0], struct {
		signedlog.Statement
		Unread []byte
	}{*s, make([]byte, 900<<10)})
}

func (b *bench) replyBytes(c int, slot roster.Slot) (replies, bytes int) {
	for _, e := range b.control(c).Evidence(slot) {
		for _, reply := range e.Replies {
			replies, bytes = replies+1, bytes+len(reply.Signed)
		}
	}
	return replies, bytes
}

func TestASwollenReplyToAChallengeIsNotKept(t *testing.T) {
	for name, tc := range map[string]struct {
		node    int
		swell   func(*bench, *signedlog.Statement) codec.Signed
		replies int
	}{
		"a backup's, by a field": {3, (*bench).swollen, 2},
		"a backup's, by repeats": {3, func(b *bench, s *signedlog.Statement) codec.Signed {
			for range 100_000 {
				s.Rows = append(s.Rows, s.Rows[0])
			}
			return s.Sign(b.authority.Storage(3).Signer)
		}, 2},
		"the primary's, by a field": {2, (*bench).swollen, 0},
		"the primary's, by made-up rows": {2, func(b *bench, s *signedlog.Statement) codec.Signed {
			for i := range roster.Period(100_000) {
				s.Rows = append(s.Rows, signedlog.Row{Slot: roster.Slot{Sensor: 21, Period: i}})
			}
			return s.Sign(b.authority.Storage(2).Signer)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
				if unabridge(m); from == store(tc.node) && m.Answer != nil {
					if s, err := signedlog.OpenStatement(m.Answer.Statement, b.public()); err == nil && len(s.Inquiry.Slots) > 0 {
						m.Answer.Statement = tc.swell(b, s)
					}
				}
				return m
			}
			lost := b.skip(21)
			b.witness(lost, 22, 24)
			b.hearBytes(2, lost.Encode(b.plan, b.ring.For(22))) // a forgery, so that the replies have a row
			b.run(2 * b.plan.Lag)
			if replies, bytes := b.replyBytes(0, lost.Slot); replies != tc.replies || bytes > 2<<10 {
				t.Errorf("%d replies are kept, of %d bytes", replies, bytes)
			}
			if a := b.ask(2); len(a.Gaps) != 1 || tc.replies > 0 && a.Gaps[0].Cause != api.LostInTransit {
				t.Errorf("the answer is %+v", a)
			}
			if kept := size(b.disks[center(1)]); kept > 2<<20 || tc.replies > 0 && kept > 200<<10 {
				t.Errorf("a replica keeps %d kB", kept>>10)
			}
		})
	}
}

func TestRowsLoggedToSwellTheRepliesAreRationed(t *testing.T) {
	b := running(t)
	lost := b.skip(21)
	for value := range roster.Value(30_000) {
		if value%250 == 0 {
			b.run(time.Second)
		}
		b.hearBytes(2, b.reading(21, lost.Period, value).Encode(b.plan, b.ring.For(22)))
	}
	b.run(time.Minute)
	const lasts, bands = 80 * time.Second, 16
	for band := range roster.Band(bands) {
		r := b.reading(21, lost.Period+1, 0)
		r.HasReading, r.Earlier = false, []report.Claim{{Slot: lost.Slot, Band: band, Subregion: 2}}
		b.hear(2, r)
		b.run(lasts / bands)
	}
	kept := 0
	b.disks[center(0)].Scan([]byte("N"), []byte("O"), func(_, value []byte) bool { kept += len(value); return true })
	// Five minutes' worth is saved up, and the last challenge is paid for afterwards.
	if kept == 0 || kept > (10<<10)*int((lasts+5*time.Minute)/time.Second)+3*30_100*8 {
		t.Errorf("the replies take %d kB", kept>>10)
	}
}

func TestPaddingThatAnEarlierReleaseKeptIsNeitherSealedNorShown(t *testing.T) {
	b := running(t, sealsSoon)
	lost := b.skip(21)
	b.witness(lost, 22, 24)
	b.run(2 * b.plan.Lag)
	for c := range 2 {
		var padded []disk.Change
		first := binary.BigEndian.AppendUint16([]byte("N"), 2)
		b.disks[center(c)].Scan(first, disk.End(first), func(key, value []byte) bool {
			var replies []codec.Signed
			if err := codec.DecodeOwn(value, &replies); err != nil {
				t.Fatal(err)
			}
			s, _ := signedlog.OpenStatement(replies[len(replies)-1], b.public())
			padded = append(padded, disk.Change{Key: append([]byte{}, key...), Value: codec.Encode(append(replies, b.swollen(s)))})
			return true
		})
		b.disks[center(c)].Write(padded...)
	}
	if replies, bytes := b.replyBytes(0, lost.Slot); replies != 3 || bytes > 2<<10 {
		t.Errorf("%d replies are shown, of %d bytes", replies, bytes)
	}
	b.run(sealedWithin)
	b.requireSealed(2, lost.Period)
	if kept := size(b.disks[store(1)]); kept > 500<<10 {
		t.Errorf("a holder keeps %d kB", kept>>10)
	}
}
