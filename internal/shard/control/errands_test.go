package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
)

func TestAStorageNodeCanNeitherForgeAReplicasReplyNorMakeAnOldOneCount(t *testing.T) {
	asker, twin := newRig(t), newRig(t)
	o := twin.Options
	o.Index, o.Revisions = 1, nil
	twin.open(o)
	errands := func(r *rig) (all []sentMessage) {
		all, r.sent = slices.DeleteFunc(r.sent, func(m sentMessage) bool { return m.Errand == nil }), nil
		return all
	}
	// exchange returns the twin's reply, or nil.
	exchange := func() *message.Errand {
		asker.AskReplica(asker.now(), 1)
		questions := errands(asker)
		if len(questions) < 2 || len(questions) > 3 {
			t.Fatalf("it asks by way of %d nodes", len(questions))
		}
		twin.tell(2, *questions[0].Message)
		for _, m := range errands(twin) {
			return m.Errand
		}
		return nil
	}
	counts := func(reply *message.Errand) bool {
		asker.tell(2, message.Message{Errand: reply})
		says, _, lately := asker.ReplicaSays(asker.now(), 1)
		return lately && says == "3"
	}
	if exchange() != nil {
		t.Error("a replica that is not ready replies")
	}
	twin.SayToReplicas(new("3"))
	reply := exchange()
	if counts(&message.Errand{To: reply.To, Body: reply.Body, Tag: reply.Tag + 1}) {
		t.Error("a forged reply counts")
	}
	if !counts(reply) {
		t.Error("the true reply does not count")
	}
	for range errandLasts / (100 * time.Millisecond) {
		asker.after(100 * time.Millisecond)
	}
	if counts(reply) {
		t.Error("an old reply counts")
	}
	reply = exchange()
	if asker.restart(); counts(reply) {
		t.Error("a reply to an earlier start counts")
	}
	if !counts(exchange()) {
		t.Error("a new reply does not count")
	}
}
