package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/world/backhaul"
)

// Traffic is the bytes a day, headers included, on the storage nodes' backhauls.
type Traffic struct {
	// Sent and Received are a node's mean.
	Sent     float64 `json:"sent"`
	Received float64 `json:"received"`
	// Busiest is the most that any one sent and received together.
	Busiest float64 `json:"busiest"`
}

func (s *Simulation) traffic() (t Traffic) {
	slowed := slices.DeleteFunc(slices.Clone(s.storage), func(h *storageHost) bool { return h.backhaul == nil })
	days := max(s.Elapsed(), time.Second).Hours() / 24
	for _, h := range slowed {
		sent, received := float64(h.backhaul.Bytes[backhaul.Up])/days, float64(h.backhaul.Bytes[backhaul.Down])/days
		t.add(Traffic{sent, received, sent + received}, len(slowed))
	}
	return t
}

// add counts one node's traffic into the mean over a given number of nodes.
func (t *Traffic) add(one Traffic, of int) {
	t.Sent += one.Sent / float64(of)
	t.Received += one.Received / float64(of)
	t.Busiest = max(t.Busiest, one.Busiest)
}

func (t Traffic) String() string {
	return fmt.Sprintf("a storage node sends %.0f MB a day and receives %.0f; the busiest %.0f in all", t.Sent/1e6, t.Received/1e6, t.Busiest/1e6)
}
