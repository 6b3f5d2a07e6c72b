package transport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/platform/backhaul"
	"example.com/levee/internal/proto/roster"
)

// imitation puts a modelled backhaul between a storage node and all its sessions.
type imitation struct {
	began time.Time
	// timer rings for the first of held.
	timer *time.Timer

	mu   sync.Mutex
	line backhaul.Line
	// held is in order of arrival. A timer for each would swap packets that are due together.
	held []heldPacket
}

type heldPacket struct {
	until  time.Time
	packet []byte
	next   func(packet []byte)
}

// imitate returns nil for a link that slows nothing.
func imitate(l backhaul.Link) *imitation {
	if l == (backhaul.Link{}) {
		return nil
	}
	return &imitation{began: time.Now(), timer: time.NewTimer(0), line: backhaul.Line{Link: l, Random: rand.New(rand.NewPCG(rand.Uint64(), 0))}}
}

// cross has run call next when the packet has crossed, unless it is lost.
func (i *imitation) cross(way backhaul.Direction, packet []byte, next func([]byte)) (arrives bool) {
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

// arrival needs i.mu.
func (i *imitation) arrival(way backhaul.Direction, size int) (_ time.Time, arrives bool) {
	at, arrives := i.line.Datagram(roster.Time(time.Since(i.began)), way, size)
	return i.began.Add(time.Duration(at)), arrives
}

func (i *imitation) run(ctx context.Context) {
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

func (i *imitation) takeDue() (h heldPacket, ok bool) {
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

// handshake takes as long, and as much of the line, as a real one would. A nil imitation takes nothing.
func (i *imitation) handshake(sleep func(time.Duration)) {
	const resendAfter = time.Second
	if i == nil {
		return
	}
	for _, flight := range backhaul.Handshake {
		for way, size := range flight {
			i.mu.Lock()
			at, arrives := i.arrival(backhaul.Direction(way), size)
			i.mu.Unlock()
			if sleep(time.Until(at)); !arrives {
				sleep(resendAfter)
			}
		}
	}
}
