package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/oplog"
	"example.com/levee/internal/serve/peer"
)

// A process has the alarms and actions of its own shard, and no other's. A list asks each shard that it names, and
// joins their pages. So a fault far away neither slows nor blocks it. See journal/neighbours.md.

// ownLog is the operator log of the process's shard.
type ownLog struct {
	mu      sync.Mutex
	actions *oplog.Log
	// read counts the node's entries that actions has had.
	read int
}

// operatorLog returns the shard's, with all that the process has read.
func (s *Server) operatorLog() *oplog.Log {
	l := &s.ownLog
	l.mu.Lock()
	defer l.mu.Unlock()
	for entries, _ := s.Node.Entries(); l.read < len(entries); l.read++ {
		l.actions.Add(s.shard, entries[l.read])
	}
	return l.actions
}

// recordDoubts says what records a shard's reply may lack.
type recordDoubts struct {
	Doubted []int `json:",omitempty"`
	// SureSince is a date after which it lacks no action even so, or 0.
	SureSince api.Time `json:",omitzero"`
}

// doubter is a control.Look, or the node itself where evidence from before the request will do.
type doubter interface {
	RecordsInDoubt(subregions []int) []int
	SureOfActionsSince() api.Time
}

// ownDoubts must be called before the records are read. It gives replicas that have just been linked a moment to compare theirs.
func (s *Server) ownDoubts(by doubter) recordDoubts {
	const moment, poll = 500 * time.Millisecond, 10 * time.Millisecond
	if !s.Node.Ready() { // it has yet to judge the backlog, whatever records it has
		return recordDoubts{Doubted: s.subregionsOf(s.shard)}
	}
	for waited := time.Duration(0); ; waited += poll {
		doubted := by.RecordsInDoubt(s.subregionsOf(s.shard))
		if len(doubted) == 0 {
			return recordDoubts{}
		} else if waited >= moment || !s.Node.Meeting() {
			return recordDoubts{doubted, by.SureOfActionsSince()}
		}
		time.Sleep(poll)
	}
}

// lastDoubts is the last look at those for a poll.
type lastDoubts struct {
	mu sync.Mutex
	at time.Time
	recordDoubts
}

// polledDoubts is ownDoubts for those who ask again and again. It takes the node's lock, so one look serves them all for pollsShare.
func (s *Server) polledDoubts() recordDoubts {
	last := &s.lists.lastDoubts
	last.mu.Lock()
	defer last.mu.Unlock()
	if now := time.Now(); now.Sub(last.at) >= pollsShare {
		last.at, last.recordDoubts = now, s.ownDoubts(s.Node)
	}
	return last.recordDoubts
}

// doubtsFor is ownDoubts for a list. It marks a reply to another process, which then asks this one's replica too.
func (s *Server) doubtsFor(c *call) recordDoubts {
	doubts := s.ownDoubts(s.lookFor(c.Context()))
	if doubts.Doubted != nil && c.server == nil {
		c.markDoubtful(api.MayLackRecords)
	}
	return doubts
}

func (s *Server) presentDoubts() []int { return s.Node.RecordsInDoubt(s.subregionsOf(s.shard)) }

// followRecords keeps the shard's lists in order, so that no request has much to read or to group, until ctx ends.
func (s *Server) followRecords(ctx context.Context) {
	for {
		if s.Node.Ready() {
			s.Node.Alarms()
			s.operatorLog()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(peer.AskReplicaEvery):
		}
	}
}

// shardsWithin returns, in order, the shards that own one of some subregions, or one that is at most margin away.
func (s *Server) shardsWithin(margin int, subregions []int) (shards []int) {
	wanted, last := make([]bool, s.Plan.Shards()), s.Plan.Subregions()-1
	for _, n := range subregions {
		if n < 0 || n > last {
			continue
		}
		for shard := s.Plan.ShardOf(max(0, n-margin)); shard <= s.Plan.ShardOf(min(last, n+margin)); shard++ {
			wanted[shard] = true
		}
	}
	for shard := range wanted {
		if wanted[shard] {
			shards = append(shards, shard)
		}
	}
	return shards
}

// subregionsOf returns those that some shards own.
func (s *Server) subregionsOf(shards ...int) (subregions []int) {
	for _, shard := range shards {
		subregions = slices.AppendSeq(subregions, s.Plan.Owned(s.Plan.ReplicasOf(shard)[0]).All)
	}
	return subregions
}

// among returns those of some subregions that are also in others, which are ascending.
func among(some, others []int) []int {
	return slices.DeleteFunc(slices.Clone(some), func(n int) bool {
		_, found := slices.BinarySearch(others, n)
		return !found
	})
}

// without returns those of some numbers that are not among others.
func without(some, others []int) []int {
	return slices.DeleteFunc(slices.Clone(some), func(n int) bool { return slices.Contains(others, n) })
}
