// Package bulletin spares the control processes of a wide network from all asking each other.
//
// One process, a hub, asks everybody and posts a mark for each. Another asks a process only while that mark differs from
// what it last saw itself. A mark is never believed: it only says when asking would bring nothing new. So without a
// bulletin, or with one that it has reason to doubt, a process asks everybody. See journal/cheap-shards.md.
package bulletin

import (
	"context"
	"hash/maphash"
	"maps"
	"sync"
	"time"
)

const (
	// Every is how often a hub asks each process, and is asked for its bulletin.
	Every = time.Second
	// A mark is posted for so long after the reply, or after the lack of one, which takes longer to find out.
	replyLasts, silenceLasts = Every * 9 / 5, 3 * Every
	// A process is a hub for so long after another has asked for its bulletin.
	hubFor = 5 * Every
)

// Mark stands for what a process last said. The zero Mark says that nothing is known.
type Mark struct {
	// State changes with its health, and at each start.
	State string `json:",omitempty"`
	// Records changes with its alarms and actions. Only one that is ready has it.
	Records string `json:",omitempty"`
	Down    bool   `json:",omitempty"`
}

// Bulletin has the mark of each process, unless its reader has this Edition already.
type Bulletin struct {
	Edition uint64
	Marks   []Mark `json:",omitempty"`
}

// Board is one process's own marks and its hub's. It is safe for concurrent use.
type Board struct {
	seed maphash.Seed

	mu     sync.Mutex
	own    []Mark
	seenAt []time.Time
	hubs   Bulletin
	// cutOff is as of the last Review: see Posted.
	cutOff bool
	// wantedAt is when another last asked for this process's bulletin.
	wantedAt time.Time
	resting  map[chan struct{}]func() bool
}

// New returns an empty board for so many processes.
func New(controls int) *Board {
	return &Board{seed: maphash.MakeSeed(), own: make([]Mark, controls), seenAt: make([]time.Time, controls), resting: map[chan struct{}]func() bool{}}
}

// See notes what this process has found out itself.
func (b *Board) See(index int, m Mark, at time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own[index], b.seenAt[index] = m, at
}

// Post returns this process's bulletin for a reader who has an edition, and makes it a hub for a while.
func (b *Board) Post(had uint64, now time.Time) Bulletin {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wantedAt = now
	marks := make([]Mark, len(b.own))
	var edition maphash.Hash
	edition.SetSeed(b.seed)
	for i, m := range b.own {
		if age := now.Sub(b.seenAt[i]); age < replyLasts || m.Down && age < silenceLasts {
			marks[i] = m
		}
		maphash.WriteComparable(&edition, marks[i])
		_ = edition.WriteByte(0) // it cannot fail
	}
	if edition.Sum64() == had {
		marks = nil
	}
	return Bulletin{edition.Sum64(), marks}
}

// IsHub reports whether others rely on this process to ask everybody.
func (b *Board) IsHub(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now.Sub(b.wantedAt) < hubFor
}

// Edition returns that of the hub's last bulletin.
func (b *Board) Edition() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.hubs.Edition
}

// Read takes the hub's bulletin, or the zero one if none came.
func (b *Board) Read(news Bulletin) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if news.Edition != b.hubs.Edition {
		b.hubs = news
	}
}

// Posted returns the hub's mark of a process. There is none while the hub reaches a
// process that this one does not: the same cut may part it from others.
func (b *Board) Posted(index int) Mark {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cutOff || index >= len(b.hubs.Marks) {
		return Mark{}
	}
	return b.hubs.Marks[index]
}

// Agrees reports whether the hub finds a process as this one last did.
func (b *Board) Agrees(index int) bool {
	posted := b.Posted(index)
	b.mu.Lock()
	defer b.mu.Unlock()
	return posted != Mark{} && posted.State == b.own[index].State && posted.Down == b.own[index].Down
}

// Rest returns once a Review finds that the caller may no longer rest, or ctx ends.
func (b *Board) Rest(ctx context.Context, mayRest func() bool) {
	if !mayRest() {
		return
	}
	woken := make(chan struct{}, 1)
	b.mu.Lock()
	b.resting[woken] = mayRest
	b.mu.Unlock()
	select {
	case <-woken:
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.resting, woken)
}

// Review wakes those who may no longer rest. So they need no timer each.
func (b *Board) Review() {
	b.mu.Lock()
	b.cutOff = false
	for i := range min(len(b.own), len(b.hubs.Marks)) {
		b.cutOff = b.cutOff || b.own[i].Down && b.hubs.Marks[i].State != ""
	}
	resting := maps.Clone(b.resting)
	b.mu.Unlock()
	for woken, mayRest := range resting {
		if !mayRest() {
			select {
			case woken <- struct{}{}:
			default:
			}
		}
	}
}
