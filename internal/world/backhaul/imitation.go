package backhaul

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Imitation is a Line on the real clock. It is a process's transport.Detour in a cluster.
type Imitation struct {
	began time.Time
	// timer rings for the first of held.
	timer *time.Timer

	mu   sync.Mutex
	line Line
	// held is in order of arrival. A timer for each would swap packets that are due together.
	held []heldPacket
}

type heldPacket struct {
	until  time.Time
	packet []byte
	next   func(packet []byte)
}

// Imitate puts a link in use. Nothing crosses it until Run is called.
func Imitate(l Link) *Imitation {
	return &Imitation{began: time.Now(), timer: time.NewTimer(0), line: Line{Link: l, Random: rand.New(rand.NewPCG(rand.Uint64(), 0))}}
}

// Change puts another link in its place, with nothing queued.
func (i *Imitation) Change(l Link) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if l != i.line.Link {
		i.line = Line{Link: l, Random: i.line.Random}
	}
}

// Stream is Line.Stream for bytes that are sent now.
func (i *Imitation) Stream(way Direction, size int) (took time.Duration, crosses bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.line.Stream(roster.Time(time.Since(i.began)), way, size)
}

// Send takes a packet Up.
func (i *Imitation) Send(packet []byte, next func([]byte)) (arrives bool) {
	return i.cross(Up, packet, next)
}

// Receive takes a packet Down.
func (i *Imitation) Receive(packet []byte, next func([]byte)) { i.cross(Down, packet, next) }

// cross has Run call next when the packet has crossed, unless it is lost.
func (i *Imitation) cross(way Direction, packet []byte, next func([]byte)) (arrives bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	until, arrives := i.arrival(way, len(packet))
	if !arrives {
		return false
	}
	place := len(i.held)
	for place > 0 && i.held[place-1].until.After(until) {
		place--
	}
	i.held = slices.Insert(i.held, place, heldPacket{until, bytes.Clone(packet), next})
	if place == 0 {
		i.timer.Reset(time.Until(until))
	}
	return true
}

// arrival returns when a packet that is sent now comes out. The caller holds i.mu.
func (i *Imitation) arrival(way Direction, size int) (_ time.Time, arrives bool) {
	at, arrives := i.line.Datagram(roster.Time(time.Since(i.began)), way, size)
	return i.began.Add(time.Duration(at)), arrives
}

// Run hands on each packet when it is due, until ctx ends.
func (i *Imitation) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-i.timer.C:
		}
		for h, ok := i.takeDue(); ok; h, ok = i.takeDue() {
			h.next(h.packet)
		}
	}
}

func (i *Imitation) takeDue() (h heldPacket, ok bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if len(i.held) == 0 {
		return h, false
	}
	if wait := time.Until(i.held[0].until); wait > 0 {
		i.timer.Reset(wait)
		return h, false
	}
	h, i.held[0] = i.held[0], heldPacket{}
	i.held = i.held[1:]
	return h, true
}

// Handshake takes as long, and as much of the line, as a real one would.
func (i *Imitation) Handshake(sleep func(time.Duration)) {
	const resendAfter = time.Second
	for _, flight := range Handshake {
		for way, size := range flight {
			i.mu.Lock()
			at, arrives := i.arrival(Direction(way), size)
			i.mu.Unlock()
			if sleep(time.Until(at)); !arrives {
				sleep(resendAfter)
			}
		}
	}
}
