package transport

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/levee/internal/platform/backhaul"
	"example.com/levee/internal/proto/roster"
)

// imitation puts a modelled backhaul between a process and all its peers. A nil
// one passes a stream's frames on at once.
type imitation struct {
	began time.Time

	mu   sync.Mutex
	line backhaul.Line
}

func imitate(l backhaul.Link) *imitation {
	if l == (backhaul.Link{}) {
		return nil
	}
	return &imitation{began: time.Now(), line: backhaul.Line{Link: l, Random: rand.New(rand.NewPCG(rand.Uint64(), 0))}}
}

// datagram calls next when the frame has crossed, unless it is lost.
func (i *imitation) datagram(way backhaul.Direction, frame []byte, next func([]byte)) {
	if at, arrives := i.cross(i.line.Datagram, way, frame); arrives {
		held := bytes.Clone(frame)
		time.AfterFunc(time.Until(at), func() { next(held) })
	}
}

// stream calls next when the frame has crossed, after those before it in the
// same line. It reports false if too many wait.
func (i *imitation) stream(d *delayLine, way backhaul.Direction, frame []byte, next func([]byte)) bool {
	if i == nil {
		next(frame)
		return true
	}
	at, arrives := i.cross(i.line.Stream, way, frame)
	return arrives && d.add(frame, at, next)
}

func (i *imitation) cross(as func(roster.Time, backhaul.Direction, int) (roster.Time, bool), way backhaul.Direction, frame []byte) (time.Time, bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	at, arrives := as(roster.Time(time.Since(i.began)), way, len(frame))
	return i.began.Add(time.Duration(at)), arrives
}

// delayLine hands frames on in order, each no sooner than its time.
type delayLine struct {
	mu sync.Mutex
	// held keeps a frame until it has been handed on, so that none overtakes it.
	held    []heldFrame
	size    int
	stopped bool
	running sync.WaitGroup
}

type heldFrame struct {
	frame []byte
	until time.Time
}

// add reports false if the line is full. It then takes no more frames.
func (d *delayLine) add(frame []byte, until time.Time, next func([]byte)) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stopped = d.stopped || d.size+len(frame) > maxBacklog
	if d.stopped {
		return false
	}
	d.size += len(frame) + headerSize
	d.held = append(d.held, heldFrame{bytes.Clone(frame), until})
	if len(d.held) == 1 {
		first := d.held[0]
		d.running.Go(func() { d.release(first, next) })
	}
	return true
}

func (d *delayLine) release(h heldFrame, next func([]byte)) {
	for {
		time.Sleep(time.Until(h.until))
		next(h.frame)
		d.mu.Lock()
		d.held, d.size = d.held[1:], d.size-len(h.frame)-headerSize
		if len(d.held) == 0 || d.stopped {
			d.held = nil
			d.mu.Unlock()
			return
		}
		h = d.held[0]
		d.mu.Unlock()
	}
}

// stop drops the frames that wait, and returns once none is being handed on.
func (d *delayLine) stop() {
	d.mu.Lock()
	d.stopped = true
	d.mu.Unlock()
	d.running.Wait()
}
