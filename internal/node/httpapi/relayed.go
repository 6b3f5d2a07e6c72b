package httpapi

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/codec"
)

// A shard's replicas learn of each other's alarms and actions through storage,
// so in a partition each has some that the other lacks. A process that relays
// them remembers what each replica gave, and shows the union: changing replicas
// then hides nothing.

// recordList is all the records of one sort that a control process has.
type recordList[T any] struct {
	Control int
	// Life differs between the process's starts. Within one, its list only grows.
	Life    uint64
	Records []T
}

type recordCall[T any] = shardCall[struct{}, recordList[T]]

func newRecordCall[T any](name string, list func(*Server) []T) recordCall[T] {
	return recordCall[T]{name, func(s *Server, _ *call, _ struct{}) (recordList[T], error) {
		return recordList[T]{s.Index, s.life, list(s)}, nil
	}}
}

// relayedRecords is what other shards' processes have given this one. The zero value has nothing.
type relayedRecords[T any] struct {
	mu        sync.Mutex
	byControl map[int]*givenRecords[T]
}

type givenRecords[T any] struct {
	life uint64
	// records is keyed by content.
	records map[string]T
}

// collect returns, in no order, the records of the shards that own the subregions, and
// the subregions of those that did not answer. What those gave before is included.
func (r *relayedRecords[T]) collect(s *Server, c *call, op recordCall[T], subregions []int) (all []T, unreachable []int) {
	all = []T{}
	for _, sh := range op.across(s, c, subregions, s.shardPatience(), func([]int) struct{} { return struct{}{} }) {
		replicas := api.Span(sh.Shard*s.Plan.Replicas, (sh.Shard+1)*s.Plan.Replicas-1)
		switch {
		case sh.err != nil:
			unreachable = append(unreachable, sh.Subregions...)
		case sh.Shard == s.shard:
			all = append(all, sh.out.Records...)
		default:
			r.take(sh.out)
			for _, other := range replicas {
				// One that is cut off from storage is not ready, but still answers.
				state := s.controls.all()[other].State
				if r.exceeds(other, sh.out.Control) && (state == api.ControlUp || state == api.ControlNotReady) {
					r.refresh(s, c, op, other)
				}
			}
		}
		all = slices.AppendSeq(all, maps.Values(r.union(replicas)))
	}
	return all, unreachable
}

// take adds a reply. One from a new start replaces the old start's: what the
// process has lost, nobody could ever close or undo.
func (r *relayedRecords[T]) take(list recordList[T]) {
	records := make(map[string]T, len(list.Records))
	for _, record := range list.Records {
		records[string(codec.Encode(record))] = record
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if given := r.byControl[list.Control]; given != nil && given.life == list.Life {
		maps.Copy(given.records, records) // replies may overtake each other
		return
	}
	if r.byControl == nil {
		r.byControl = map[int]*givenRecords[T]{}
	}
	r.byControl[list.Control] = &givenRecords[T]{list.Life, records}
}

// exceeds reports whether one process has given a record that another, which has answered, has not.
func (r *relayedRecords[T]) exceeds(control, answered int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if given := r.byControl[control]; given != nil {
		for key := range given.records {
			if _, both := r.byControl[answered].records[key]; !both {
				return true
			}
		}
	}
	return false
}

// refresh asks one process what has become of its records. If it does not say, they stand.
func (r *relayedRecords[T]) refresh(s *Server, c *call, op recordCall[T], control int) {
	ctx, cancel := context.WithTimeout(c.Context(), s.Plan.Deadline)
	defer cancel()
	reply, err := s.clients().byIndex[control].Do(ctx, http.MethodPost, op.path(c.client), []byte("{}"))
	var list recordList[T]
	if err == nil && client.Decode(reply.Body, &list) == nil {
		r.take(list)
	}
}

func (r *relayedRecords[T]) union(controls []int) map[string]T {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := map[string]T{}
	for _, control := range controls {
		if given := r.byControl[control]; given != nil {
			maps.Copy(all, given.records)
		}
	}
	return all
}
