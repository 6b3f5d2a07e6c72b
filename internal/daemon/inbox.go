package daemon

import (
	"bytes"
	"sync"
	"time"

	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/link"
	"example.com/levee/internal/proto/steady"
)

const (
	// The goroutine that reads all nodes handles a packet's frames itself only if they are within both of these.
	lightFrames, lightBytes = 4, 2 * link.MaxPacket
	// framesPerSecond paces a node's frames. Each counts once more for every bytesPerFrame. The first of a packet is
	// otherwise free, so that replies to probes never run up a debt.
	framesPerSecond, bytesPerFrame = 2000, 16 << 10
	// An inbox is full at inboxRoom bytes, of which each frame takes frameRoom more than its own.
	inboxRoom, frameRoom = 1 << 20, 64
)

// inbox passes on one storage node's frames, in order and without loss. One packet can complete megabytes of
// them, so all but a few short ones are decoded and handled on the node's own goroutine, and delay only that node.
type inbox struct {
	handle func(frame []byte)
	// followUp comes after each call of handle on the node's own goroutine.
	followUp func()
	now      func() steady.Time
	// crowded reports whether the goroutine that reads all nodes has more to do than it can, and there are cores to help it.
	crowded func() bool

	// handling is held from before a frame is taken out until it has been handled.
	handling sync.Mutex

	mu      sync.Mutex
	waiting []waitingFrame
	bytes   int
	// working is set while the node's own goroutine runs.
	working bool
	pace    catchup.Ration
}

type waitingFrame struct {
	frame []byte
	cost  int
}

func newInbox(handle func(frame []byte), followUp func(), crowded func() bool) *inbox {
	return &inbox{crowded: crowded, handle: handle, followUp: followUp, now: steadyNow, pace: catchup.Ration{PerSecond: framesPerSecond, Saved: time.Second}}
}

// full reports whether the node's packets must go unread. They are then not acknowledged, so it sends them again.
func (in *inbox) full() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.bytes >= inboxRoom
}

// put takes the frames that one packet has completed. Calls of put and discard must not overlap.
func (in *inbox) put(frames [][]byte) {
	if len(frames) == 0 || in.queue(frames) {
		return
	}
	for _, frame := range frames {
		in.handle(frame)
	}
}

// queue reports whether it has left the frames to the node's own goroutine.
func (in *inbox) queue(frames [][]byte) bool {
	size := 0
	for _, frame := range frames {
		size += len(frame)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.working && !in.crowded() && len(frames) <= lightFrames && size <= lightBytes && in.pace.Take(in.now(), len(frames)-1) {
		return false
	}
	for i, frame := range frames {
		if len(frame) <= link.MaxPacket {
			frame = bytes.Clone(frame) // it may lie in the packet
		}
		in.waiting = append(in.waiting, waitingFrame{frame, min(i, 1) + len(frame)/bytesPerFrame})
	}
	if in.bytes += size + len(frames)*frameRoom; !in.working {
		in.working = true
		go in.work()
	}
	return true
}

func (in *inbox) work() {
	bell.LongWork()
	for {
		in.handling.Lock()
		frame, taken, more := in.take()
		if taken {
			in.handle(frame)
			in.followUp()
		}
		in.handling.Unlock()
		if !more {
			return
		}
		if !taken {
			time.Sleep(time.Millisecond)
		}
	}
}

// take returns the next frame if the pace allows it. Unless there may be more, the goroutine must end.
func (in *inbox) take() (frame []byte, taken, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.waiting) == 0 {
		in.waiting, in.working = nil, false
		return nil, false, false
	}
	next := in.waiting[0]
	if !in.pace.Take(in.now(), next.cost) {
		return nil, false, true
	}
	in.waiting[0], in.waiting, in.bytes = waitingFrame{}, in.waiting[1:], in.bytes-len(next.frame)-frameRoom
	return next.frame, true, true
}

// discard ends a session. Once it returns, none of that session's frames is being handled, or will be.
func (in *inbox) discard() {
	in.mu.Lock()
	in.waiting, in.bytes = nil, 0
	in.mu.Unlock()
	in.handling.Lock()
	defer in.handling.Unlock()
}
