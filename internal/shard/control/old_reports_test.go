package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// segmentReads counts the segments that a process reads.
type segmentReads struct {
	*disk.Memory
	count int
}

func (d *segmentReads) Get(key []byte) []byte {
	if key[0] == 'S' {
		d.count++
	}
	return d.Memory.Get(key)
}

func TestABatchFromManySealedIntervalsIsReadInStepsAndLosesNothing(t *testing.T) {
	const intervals = 100
	b := running(t, func(c *roster.Config) { c.SealAfter, c.Replicas = time.Minute, 1 })
	late := b.skip(21)
	b.run(intervals*b.plan.Period + 3*time.Minute)

	reads := &segmentReads{Memory: b.disks[center(0)]}
	node, err := control.Open(b.now, control.Options{Plan: b.plan, Authority: b.authority, Incarnation: 1 << 60, Disk: reads, Out: outlet{b, center(0)}})
	if err != nil {
		t.Fatal(err)
	}
	reads.OnSync = func(ticket uint64) {
		b.work = append(b.work, func() { reads.Flush(ticket); node.Synced(b.now, ticket) })
	}
	b.nodes[center(0)] = node
	b.connect(center(0))
	b.run(30 * time.Second)

	most := 0
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if to != center(0) || m.Push == nil && m.Batches == nil {
			return m
		}
		before := reads.count
		node.Receive(b.now, from, m)
		most = max(most, reads.count-before)
		return nil
	}
	for p := range roster.Period(intervals) {
		b.hear(2, b.reading(23, p, ordinary))
	}
	id := b.hear(2, late)
	b.run(2 * b.plan.Lag)
	if most == 0 || most > 40 {
		t.Errorf("one message had %d segments decoded", most)
	}
	if !b.acknowledged(id, late) {
		t.Error("a late reading in the same batch has no receipt")
	}
	b.expect(b.ask(2), api.Complete, 1, 0)
}

// Control 0 leads the primary, and control 1 both backups. No reply to a probe names the batch until one of those has it.
func TestAFollowerTakesABatchFromSealedIntervalsAsSoonAsItsLeader(t *testing.T) {
	for _, intervals := range []int{1, 80} {
		b := running(t, func(c *roster.Config) { c.SealAfter = time.Minute })
		late := b.skip(21)
		b.run(time.Duration(intervals)*b.plan.Period + 3*time.Minute)
		b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
			if to == center(0) && (from == store(1) || from == store(3)) {
				return nil
			}
			return m
		}
		b.run(2*b.plan.Period + 5*time.Second)

		for p := range roster.Period(intervals - 1) {
			b.hear(2, b.reading(23, p, ordinary))
		}
		id := b.hear(2, late)
		b.run(300 * time.Millisecond)
		if !b.acknowledged(id, late) {
			t.Errorf("with %d intervals, the reading has no receipt", intervals)
		}
		for c := range 2 {
			b.expect(b.askAt(c, b.above80(2)), api.Complete, 1, 0)
		}
	}
}
