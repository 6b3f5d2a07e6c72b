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

// Fetched returns for how long in all a storage node's backhaul has been busy bringing it bytes, or 0 if that has no limit.
func (s *Simulation) Fetched(n int) time.Duration {
	if line := s.storage[n].backhaul; line != nil {
		return s.TimeToFetch(n, int(line.Bytes[backhaul.Down]))
	}
	return 0
}

// Busy returns for how long in all a storage node's backhaul has been busy, up and down added together, or 0 if that has no limit.
func (s *Simulation) Busy(n int) time.Duration {
	if line := s.storage[n].backhaul; line != nil {
		return s.TimeToFetch(n, int(line.Bytes[backhaul.Up]+line.Bytes[backhaul.Down]))
	}
	return 0
}

// watchLinks tells the checker of the links that have been sending for most of the time since the last look.
func (s *Simulation) watchLinks() {
	sending := make([]time.Duration, len(s.storage))
	for n, h := range s.storage {
		if h.backhaul != nil {
			sent := int(h.backhaul.Bytes[backhaul.Up])
			sending[n], h.sent = s.TimeToFetch(n, sent-h.sent), sent
		}
	}
	for subregion := range s.signed.Subregions() {
		var longest time.Duration
		for _, n := range s.signed.Holders(subregion) {
			longest = max(longest, sending[n])
		}
		if longest > observeEvery/2 {
			replicas, now := s.signed.ReplicasOf(s.signed.ShardOf(subregion)), s.now.Stamp()
			s.judge(func() { s.checker.LinkFull(subregion, replicas, now, min(longest, observeEvery)) })
		}
	}
}

// TimeToFetch returns how long a storage node's backhaul takes to bring it so many bytes, or 0 if that has no limit.
func (s *Simulation) TimeToFetch(n, bytes int) time.Duration {
	line := s.storage[n].backhaul
	if line == nil || line.Mbits == 0 {
		return 0
	}
	return time.Duration(float64(bytes) * 8 / (line.Mbits * 1e6) * float64(time.Second))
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

// Bill is what the storage nodes on one kind of link pay for.
type Bill struct {
	Nodes int `json:"nodes"`
	// GBAMonth is one node's mean, sent and received together, in 30 days at the run's pace.
	GBAMonth float64 `json:"gb_a_month"`
}

func (s *Simulation) bills() map[string]Bill {
	months := max(s.Elapsed(), time.Second).Hours() / 24 / 30
	byKind := map[string]Bill{}
	for _, h := range s.storage {
		if line := h.backhaul; line != nil {
			sum := byKind[line.Name()]
			byKind[line.Name()] = Bill{sum.Nodes + 1, sum.GBAMonth + float64(line.Bytes[backhaul.Up]+line.Bytes[backhaul.Down])/1e9/months}
		}
	}
	for kind, sum := range byKind {
		byKind[kind] = Bill{sum.Nodes, sum.GBAMonth / float64(sum.Nodes)}
	}
	return byKind
}
