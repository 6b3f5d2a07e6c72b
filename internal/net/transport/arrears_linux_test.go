package transport

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
)

func TestAProcessIsBehindOnlyWhileManyNodesDatagramsLieUnread(t *testing.T) {
	const each = 100
	ca := must(NewCA())
	control := start(t, ca, control0)
	control.Start()
	var nodes []*end
	for n := range 2 * manySockets {
		nodes = append(nodes, join(t, ca, message.StorageAddr(n), control, control.address()))
		moveToDatagrams(t, nodes[n], control)
	}
	for _, senders := range []int{len(nodes), 1} {
		for range each {
			for _, node := range nodes[:senders] {
				node.send("unread")
			}
		}
		var behind time.Duration
		for range senders * each {
			<-control.events
			behind = max(behind, control.Behind())
		}
		if (behind > 0) != (senders >= manySockets) {
			t.Errorf("it is %v behind %d nodes", behind, senders)
		}
		for control.Behind() > 0 {
			time.Sleep(time.Millisecond)
		}
	}
}
