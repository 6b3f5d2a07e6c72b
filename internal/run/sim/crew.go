package sim

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"example.com/levee/internal/proto/roster"
)

// crew plays the parts through one window after another, on several goroutines. Which of them takes a part changes no result.
type crew struct {
	// lanes has one for each goroutine. The first is the caller's.
	lanes []lane
	parts int32
	// reach is how many lanes a goroutine takes parts from.
	reach   int
	helpers sync.WaitGroup

	_ cpu.CacheLinePad
	// end is that of the window, or roster.Never once the crew has been stopped.
	end atomic.Int64
	// opened counts the windows, and that stop.
	opened     atomic.Int64
	nextWindow waitingRoom

	_ cpu.CacheLinePad
	// left counts the parts that have not reached the end.
	left     atomic.Int32
	lastPart waitingRoom
}

// lane is the parts with which one goroutine begins each window, so that they stay in its cache.
type lane struct {
	parts []*part
	taken atomic.Int32
	_     cpu.CacheLinePad
}

// startCrew deals out the last parts first. They have the control processes, which take longest.
func startCrew(parts []*part, cores int) *crew {
	cores = min(cores, len(parts))
	c := &crew{lanes: make([]lane, cores), parts: int32(len(parts)), reach: 1}
	// A test can ask for a goroutine for each part. None then takes another's, so the race detector sees all that two parts share.
	if cores < len(parts) {
		c.reach, c.nextWindow.stayAwake, c.lastPart.stayAwake = cores, stayAwake, stayAwake
	}
	c.nextWindow.changed.L, c.lastPart.changed.L = new(sync.Mutex), new(sync.Mutex)
	for i, p := range slices.Backward(parts) {
		l := &c.lanes[(len(parts)-1-i)%cores]
		l.parts = append(l.parts, p)
		l.taken.Add(1) // no window is open
	}
	for own := 1; own < cores; own++ {
		c.helpers.Go(func() { c.help(own) })
	}
	return c
}

// play returns when every part has reached the end of the window.
func (c *crew) play(end roster.Time) {
	// A helper that is late for the last window can take a part as soon as a lane is open, so these come first.
	c.end.Store(int64(end))
	c.left.Store(c.parts)
	for i := range c.lanes {
		c.lanes[i].taken.Store(0)
	}
	c.opened.Add(1)
	c.nextWindow.wake()
	c.work(0)
	c.lastPart.await(func() bool { return c.left.Load() == 0 })
}

func (c *crew) stop() {
	c.end.Store(int64(roster.Never))
	c.opened.Add(1)
	c.nextWindow.wake()
	c.helpers.Wait()
}

func (c *crew) help(own int) {
	for seen := int64(0); ; c.work(own) {
		c.nextWindow.await(func() bool { return c.opened.Load() != seen })
		if seen = c.opened.Load(); c.end.Load() == int64(roster.Never) {
			return
		}
	}
}

// work plays the parts of one lane, and then those that are left in the others.
func (c *crew) work(own int) {
	played := int32(0)
	for i := range c.reach {
		l := &c.lanes[(own+i)%len(c.lanes)]
		for p := l.take(); p != nil; p = l.take() {
			p.play(roster.Time(c.end.Load()))
			played++
		}
	}
	if played > 0 && c.left.Add(-played) == 0 {
		c.lastPart.wake()
	}
}

// take returns nil once all the lane's parts have been taken.
func (l *lane) take() *part {
	if int(l.taken.Load()) < len(l.parts) {
		if i := int(l.taken.Add(1)) - 1; i < len(l.parts) {
			return l.parts[i]
		}
	}
	return nil
}

// waitingRoom is for waits that mostly end sooner than the kernel could wake a thread.
type waitingRoom struct {
	stayAwake time.Duration
	sleepers  atomic.Int32
	changed   sync.Cond
}

const (
	stayAwake = time.Millisecond
	// A goroutine that waits makes way for the checker and the garbage collector this often.
	// It then goes on in any thread, and so with a cold cache.
	makeWayEvery = 200 * time.Microsecond
	// looksInARow come between two readings of the clock.
	looksInARow = 1000
)

// await returns once a condition holds. Whoever makes that so must call wake afterwards.
func (w *waitingRoom) await(holds func() bool) {
	for range w.stayAwake / makeWayEvery {
		for began := time.Now(); time.Since(began) < makeWayEvery; {
			for range looksInARow {
				if holds() {
					return
				}
			}
		}
		runtime.Gosched()
	}
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	w.sleepers.Add(1)
	defer w.sleepers.Add(-1)
	for !holds() {
		w.changed.Wait()
	}
}

func (w *waitingRoom) wake() {
	if w.sleepers.Load() > 0 {
		w.changed.L.Lock()
		defer w.changed.L.Unlock()
		w.changed.Broadcast()
	}
}
