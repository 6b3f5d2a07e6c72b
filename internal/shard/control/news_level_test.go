package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestAStreamsIDDoesNotPassReadingsThatOnlyAPromptTwinHas(t *testing.T) {
	b := running(t)
	b.killHolders(2)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) && to == center(1) && m.Batches != nil && !m.Batches.Fetch.Log.Office {
			return nil
		}
		return m
	}
	held := func() bool {
		return slices.ContainsFunc(b.control(1).Level().Behind, func(s roster.Span) bool { return s.Contains(2) })
	}
	b.start(center(1), disk.NewMemory())
	if b.run(time.Minute); !held() {
		t.Error("a reader who resumes at the twin would not be sent the readings of the dead node's log")
	}
	b.heal()
	if b.run(10 * time.Second); held() {
		t.Error("the id stands still, though the twin's readings have come")
	}
}

func TestAStreamsIDDoesNotPassCarriedBandsThatOnlyAPromptTwinHas(t *testing.T) {
	b := running(t)
	b.kill(center(1))
	b.carryTo(4, b.skip(21))
	b.run(time.Minute)
	var page *message.Message
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) && to == center(1) && m.Recall != nil && m.Recall.Reply && len(m.Recall.Digests) > 0 {
			page = m
			return nil
		}
		return m
	}
	held := func() bool {
		return slices.ContainsFunc(b.control(1).Level().Apart, func(h resume.Hold) bool { return h.For == resume.Only && h.Control == 0 })
	}
	b.start(center(1), b.disks[center(1)])
	if b.run(time.Minute); page == nil || !held() {
		t.Fatal("a reader who resumes at the twin would not be sent the bands that are still being recalled")
	}
	b.control(1).Receive(b.now, center(0), &message.Message{Recall: &message.Recall{Left: roster.Span{First: 1}, Reply: true}})
	if b.run(10 * time.Second); !held() {
		t.Error("a page that the twin passed on was taken for the end of the recall")
	}
	b.control(1).Receive(b.now, center(0), page)
	if b.run(10 * time.Second); held() {
		t.Error("the id stands still, though the twin's bands have come")
	}
}

// apart loses what two replicas send each other.
func (b *bench) apart(one, other int) {
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(one) && to == center(other) || from == center(other) && to == center(one) {
			return nil
		}
		return m
	}
}

// hasBand reports whether a replica knows of one reading above 80 by its band.
func (b *bench) hasBand(c, subregion int) bool {
	return len(b.control(c).Known(b.above80(subregion)).Pending) == 1
}

func TestACarriedBandGoesRoundACutBetweenTwoOfThreeReplicas(t *testing.T) {
	t.Parallel()
	b := running(t, threeReplicas)
	b.apart(0, 1)
	b.carryTo(4, b.skip(21))
	b.run(time.Second)
	for c := range 3 {
		if !b.hasBand(c, 2) {
			t.Errorf("control %d lacks the band", c)
		}
	}
}

// A stream's id at control 1 moves on meanwhile, so a reader who resumes at control 2 is not sent the band.
func TestKnownIssueARecalledBandDoesNotGoRoundACutBetweenTwoOfThreeReplicas(t *testing.T) {
	t.Parallel()
	b := running(t, threeReplicas)
	b.cutOff(0, map[message.Role]bool{message.Control: true})
	b.carryTo(4, b.skip(21))
	b.run(time.Minute)
	b.apart(0, 1)
	b.connect(center(0))
	if b.run(time.Minute); !b.hasBand(2, 2) {
		t.Fatal("control 2 has not recalled the band")
	}
	held := slices.ContainsFunc(b.control(1).Level().Apart, func(h resume.Hold) bool { return h.Control == 2 })
	known.IssueIf(t, !b.hasBand(1, 2) && !held, "control 1 lacks a band that control 2 has had for a minute, and takes itself to be level with it")
}
