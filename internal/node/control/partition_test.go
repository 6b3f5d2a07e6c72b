package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// split loses all that goes between some processes and the rest.
func (b *bench) split(side ...message.Addr) {
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if slices.Contains(side, from) != slices.Contains(side, to) {
			return nil
		}
		return m
	}
	b.run(5 * time.Second)
}

func TestAReplicaDoubtsItsRecordsWhileItsTwinMayBeWithAHolder(t *testing.T) {
	b := running(t)
	b.split(center(0), store(3))
	b.confirmedOrder(21, api.VerbRetire)
	b.requireDoubt("in the partition", 1, true)
	if doubted := b.control(1).RecordsInDoubt([]int{0, 1}); len(doubted) > 0 {
		t.Errorf("it doubts %v, whose holders it has all read", doubted)
	}
	b.heal()
	b.run(5 * time.Second)
	b.requireDoubt("after the heal", 1, false)
}

func TestKnownIssueTwoReplicasAwayFromStorageConfirmWhatAThirdDoesNotDoubt(t *testing.T) {
	b := newBench(t, func(c *roster.Config) { c.Replicas = 3 })
	b.run(time.Minute)
	b.split(center(0), center(1))
	b.confirmedOrder(21, api.VerbRetire)
	found := ""
	if len(b.control(2).Actions()) == 0 && len(b.control(2).RecordsInDoubt([]int{2})) == 0 {
		found = "the third replica lacks a confirmed action, and calls its list whole"
	}
	known.Issue(t, found)
}
