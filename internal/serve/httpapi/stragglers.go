package httpapi

import (
	"maps"
	"net/http"
	"sync"
	"time"

	"example.com/levee/internal/ledger/query"
)

// A wide query loads all its shards alike. So if only a few of them refuse it for overload, the trouble is theirs,
// as when their machines are starved. They then cost their own parts, as dead ones do, and hide no flood elsewhere.

// A query is wide from so many shards.
const wideFrom = 4

// refusalLasts is how long a shard counts as overloaded after a refusal.
const refusalLasts = 5 * time.Second

// stragglers has the time of each such shard's last.
type stragglers struct {
	mu        sync.Mutex
	refusedAt map[int]time.Time
}

// add returns how many of a query's shards are among them.
func (st *stragglers) add(shard int, shards []query.ShardSplit) (overloaded int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.refusedAt == nil {
		st.refusedAt = map[int]time.Time{}
	}
	st.refusedAt[shard] = time.Now()
	maps.DeleteFunc(st.refusedAt, func(_ int, at time.Time) bool { return time.Since(at) > refusalLasts })
	for _, sh := range shards {
		if _, refused := st.refusedAt[sh.Shard]; refused {
			overloaded++
		}
	}
	return overloaded
}

// excuseStraggler returns the failure of one of a query's shards, as something other than overload if that is the shard's own trouble.
func (s *Server) excuseStraggler(shard int, failure error, subregions []int) error {
	if failure == nil || shard == s.shard || overloadIn(failure) == nil {
		return failure
	}
	if shards := query.Split(s.Plan, subregions); wideFrom*s.stragglers.add(shard, shards) > len(shards) {
		return failure
	}
	return problem(http.StatusServiceUnavailable, "they are too slow, or have too much to do")
}
