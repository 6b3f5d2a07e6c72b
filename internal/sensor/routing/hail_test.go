package routing

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Sensor 201 stays beside the node. The twelve that were heard after it have since walked out of range.
func TestANodeHailsItsLastNeighbourBeforeAllThatHaveGone(t *testing.T) {
	plan := testPlan(t, 3)
	var port recorder
	h := NewHailer(NewGateway(plan, 1, &port, nil), func(roster.Time) {})
	x, y := plan.StorageAt(1)
	fix := transceiver.Fix{X: x + 10, Y: y}
	for from := transceiver.Addr(201); from <= 213; from++ {
		h.Hear(plan.Start, transceiver.Frame{From: from, To: transceiver.Broadcast, Payload: (&Beacon{Fix: fix}).Encode(plan)})
		fix = transceiver.Fix{X: x + plan.Range - 5, Y: y, VX: 1}
	}
	for i := range 2 {
		h.Hail()
		h.Sent(plan.Start.Add(20*time.Second), port[i], false)
	}
	if port[0].To != 213 || port[1].To != 201 {
		t.Errorf("it hailed %d and then %d", port[0].To, port[1].To)
	}
}
