package link

import (
	"bytes"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// drained returns how many frames come out of the queues.
func drained(t *testing.T, qs *queues, into *assembly) (count int) {
	t.Helper()
	var turn int64
	for qs.first() != nil {
		frames, ok := into.add(qs.fill(&turn))
		if !ok {
			t.Fatal("a packet is refused")
		}
		count += len(frames)
	}
	return count
}

func TestARepeatOfABatchOrAReplyIsDroppedOnlyWhileTheFirstIsWaiting(t *testing.T) {
	small, large := []byte{1}, bytes.Repeat([]byte{2}, 3*MaxPacket)
	for class, want := range map[message.Class]int{message.Fresh: 2, message.Backlog: 2, message.Records: 10} {
		var qs queues
		var got assembly
		s := streamOf(class, 0)
		for range 5 {
			qs.add(s, small, 0)
			qs.add(s, large, 0)
		}
		if count := drained(t, &qs, &got); count != want {
			t.Errorf("class %d: %d messages cross, want %d", class, count, want)
		}

		qs.add(s, small, 0)
		qs.add(s, large, 0)
		if frames, _ := got.add(qs.fill(new(int64))); len(frames) != 1 {
			t.Fatalf("class %d: the first packet completes %d messages", class, len(frames))
		}
		if qs.add(s, small, 0); drained(t, &qs, &got) != 2 {
			t.Errorf("class %d: a message that has gone cannot be sent again", class)
		}
	}
}

func TestLongRulesHoldUpNoAuditAndCrossOnce(t *testing.T) {
	rules := &message.Message{Revisions: &revision.Note{Revisions: []revision.Signed{{Body: make([]byte, 100<<10)}}}}
	audit := &message.Message{Inquiry: new(message.Inquiry)}
	var qs queues
	var got assembly
	for range 2 {
		qs.add(streamOf(rules.Class()), rules.Revisions.Revisions[0].Body, 0)
	}
	qs.add(streamOf(audit.Class()), []byte{1}, 0)
	if frames, _ := got.add(qs.fill(new(int64))); len(frames) != 1 {
		t.Error("the audit is not in the first packet")
	}
	if count := drained(t, &qs, &got); count != 1 {
		t.Errorf("%d more messages cross", count)
	}
}
