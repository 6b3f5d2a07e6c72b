package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
)

// After a pause, silent slots wait for the logs next door or are marked. After a cut they should too.
func TestKnownIssueAReplicaBackFromACutListsFalseSilentGaps(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.cutOff(0, map[message.Role]bool{message.Storage: true, message.Control: true})
	b.run(5 * time.Minute)
	q := b.above80(2)
	q.From, q.To = b.now.Add(-time.Minute), b.now.Add(-b.plan.Lag)
	b.expect(b.askAt(1, q), api.Complete, 0, 0)
	b.heal()
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if log, ok := logIn(m); ok && to == center(0) && !log.Office && log.Subregion == 3 {
			return nil
		}
		return m
	}
	blamed := false
	for range 10 {
		b.run(time.Second)
		a := b.askAt(0, q)
		blamed = blamed || a.Label == api.GapsExplained && a.Subregions[0].Silent > 0 && !slices.Contains(b.control(0).UnreadNear(), 2)
	}
	b.heal()
	b.run(10 * time.Second)
	b.expect(b.askAt(0, q), api.Complete, 0, 0)
	known.IssueIf(t, blamed, "every reading has arrived, and it lists silent slots that it would not mark")
}
