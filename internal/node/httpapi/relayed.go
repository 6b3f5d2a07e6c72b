package httpapi

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// A shard's replicas copy each other's alarms and actions, but in
// a partition each has some that the other lacks. A process that relays
// them remembers what each replica gave, and shows the union: changing replicas
// then hides nothing.

// recordList is all the records of one sort that a control process has.
type recordList[T any] struct {
	Control int
	// Life identifies one start of the process. Within one start, its list only grows.
	Life    uint64
	Records []T
	// Doubted are the subregions of which it may lack some.
	Doubted []int
	// asked is how many replies the relay had taken when it sent the request.
	asked uint64
}

type recordCall[T any] = shardCall[struct{}, recordList[T]]

func newRecordCall[T any](name string, list func(*Server) []T) recordCall[T] {
	return recordCall[T]{name, func(s *Server, c *call, _ struct{}) (recordList[T], error) {
		doubted := s.ownDoubts()
		if len(doubted) > 0 && strings.HasPrefix(c.URL.Path, shardPrefix) {
			c.markDoubtful(api.MayLackRecords)
		}
		return recordList[T]{Control: s.Index, Life: s.life, Records: list(s), Doubted: doubted}, nil
	}}
}

// ownDoubts returns the owned subregions of which the process may lack records. It must be called before those are read.
// It gives replicas that have just been linked a moment to compare theirs.
func (s *Server) ownDoubts() []int {
	const moment, poll = 500 * time.Millisecond, 10 * time.Millisecond
	for waited := time.Duration(0); ; waited += poll {
		doubted := s.presentDoubts()
		if len(doubted) == 0 || waited >= moment || !s.Node.Meeting() {
			return doubted
		}
		time.Sleep(poll)
	}
}

func (s *Server) presentDoubts() []int {
	return s.Node.RecordsInDoubt(slices.Collect(s.Plan.Owned(s.Index).All))
}

// relayedRecords is what other shards' processes have given this one. The zero value has nothing.
type relayedRecords[T any] struct {
	mu      sync.Mutex
	replies uint64
	// byControl has each process's records by its Life.
	byControl map[int]map[uint64]*givenRecords[T]
}

type givenRecords[T any] struct {
	// first is the number of the first reply that gave any.
	first uint64
	// records is keyed by content, without the mark of a pending action.
	records map[string]T
}

// unmarked returns a record as it will be once it is confirmed, and whether it is pending.
func unmarked[T any](record T) (_ T, pending bool) {
	if a, is := any(&record).(*api.Action); is {
		pending, a.Pending = a.Pending, false
	}
	return record, pending
}

// mergeRecords adds records to others. An action that either has as confirmed stays so.
func mergeRecords[T any](into, records map[string]T) {
	for key, record := range records {
		_, had := into[key]
		if _, pending := unmarked(record); !had || !pending {
			into[key] = record
		}
	}
}

// collect returns, in no order, the records of the shards that own the subregions, and
// the subregions of which they did not answer, or may lack some. What they gave before is included.
func (r *relayedRecords[T]) collect(s *Server, c *call, op recordCall[T], subregions []int) (all []T, unreachable []int) {
	all, asked := []T{}, r.ask()
	for _, sh := range op.across(s, c, subregions, s.peers.patience, func([]int) struct{} { return struct{}{} }) {
		replicas := s.Plan.ReplicasOf(sh.Shard)
		unreachable = append(unreachable, among(sh.Subregions, sh.out.Doubted)...)
		switch {
		case sh.err != nil:
			unreachable = append(unreachable, sh.Subregions...)
		case sh.Shard == s.shard:
			all = append(all, sh.out.Records...)
		default:
			sh.out.asked = asked
			r.take(sh.out)
			for _, other := range replicas {
				// One that is cut off from storage is not ready, but still answers.
				state := s.peers.states.all()[other].State
				if other != sh.out.Control && (state == api.ControlUp || state == api.ControlNotReady) && r.exceeds(other, sh.out.Control) {
					r.refresh(s, c, op, other)
				}
			}
		}
		all = slices.AppendSeq(all, maps.Values(r.union(replicas)))
	}
	return all, unreachable
}

// among returns those of some subregions that are also in others.
func among(some, others []int) []int {
	return slices.DeleteFunc(slices.Clone(some), func(n int) bool { return !slices.Contains(others, n) })
}

// ask must be called before a request is sent. Its result goes in the reply's asked field.
func (r *relayedRecords[T]) ask() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.replies
}

// take adds a reply's records. A reply from a later start of a process replaces what its earlier starts
// gave: if the process has lost a record, nobody could ever close or undo that record. That waits
// until the process has read all that it can.
//
// Lives are random and replies can overtake each other. So another start counts as earlier only if it
// had already answered when this request was sent.
func (r *relayedRecords[T]) take(list recordList[T]) {
	records := make(map[string]T, len(list.Records))
	for _, record := range list.Records {
		content, _ := unmarked(record)
		records[string(codec.Encode(content))] = record
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.replies++
	lives := r.byControl[list.Control]
	if lives == nil {
		lives = map[uint64]*givenRecords[T]{}
		if r.byControl == nil {
			r.byControl = map[int]map[uint64]*givenRecords[T]{}
		}
		r.byControl[list.Control] = lives
	}
	maps.DeleteFunc(lives, func(life uint64, given *givenRecords[T]) bool {
		return life != list.Life && len(list.Doubted) == 0 && given.first <= list.asked
	})
	if given := lives[list.Life]; given != nil {
		mergeRecords(given.records, records)
	} else {
		lives[list.Life] = &givenRecords[T]{r.replies, records}
	}
}

// exceeds reports whether one process has given a record that another, which has answered, has not.
func (r *relayedRecords[T]) exceeds(control, answered int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	others := slices.Collect(maps.Values(r.byControl[answered]))
	for _, given := range r.byControl[control] {
		for key := range given.records {
			if !slices.ContainsFunc(others, func(o *givenRecords[T]) bool { _, both := o.records[key]; return both }) {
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
	list := recordList[T]{asked: r.ask()}
	if s.peers.askProcess(ctx, control, op.path(c.client), struct{}{}, &list) == nil {
		r.take(list)
	}
}

func (r *relayedRecords[T]) union(controls []int) map[string]T {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := map[string]T{}
	for _, control := range controls {
		for _, given := range r.byControl[control] {
			mergeRecords(all, given.records)
		}
	}
	return all
}
