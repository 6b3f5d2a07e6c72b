package link

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/backhaul"
)

// Every packet then times out before its ack comes, and must still tell how long the trip has become.
func TestALinkThatHasBecomeSlowerCarriesEachPacketOnce(t *testing.T) {
	for _, trip := range []time.Duration{600 * time.Millisecond, 2500 * time.Millisecond} {
		c := newCable(backhaul.Link{RoundTrip: 40 * time.Millisecond})
		const count, size = 30, 1000
		came := 0
		c.take = func(backhaul.Direction, *message.Message) { came++ }
		bytesFor := func() int {
			before := c.line.Bytes[backhaul.Up]
			for range count {
				c.send(backhaul.Up, piece(0, size))
				c.run(3 * time.Second)
			}
			return int(c.line.Bytes[backhaul.Up] - before)
		}
		bytesFor()
		c.line.RoundTrip = trip
		bytesFor()
		if bytes := bytesFor(); came != 3*count || bytes > count*size*3/2 || c.dropped != [2]bool{} {
			t.Errorf("with a trip of %v, %d messages came, and the last %d took %d bytes; dropped: %v", trip, came, count, bytes, c.dropped)
		}
	}
}

// captured is a node that writes its own packets to a control process.
type captured struct {
	*cable
	number uint16
	places map[stream]uint8
}

// write returns how many messages the bytes complete.
func (c *captured) write(s stream, bytes []byte) (messages int) {
	for len(bytes) > 0 {
		size := min(len(bytes), maxSign-chunkHeader)
		p := packet{numbered: true, number: c.number, chunks: appendSized([]byte{byte(s), c.places[s]}, bytes[:size])}
		messages += len(c.ends[backhaul.Down].Receive(c.now, node, p.appendTo(nil)))
		bytes, c.number = bytes[size:], c.number+1
		c.places[s]++
	}
	return messages
}

func newCaptured() *captured {
	return &captured{cable: newCable(backhaul.Link{}), places: map[stream]uint8{}}
}

func TestAMessageOverTheLimitEndsItsSession(t *testing.T) {
	for size, allowed := range map[int]bool{message.MaxMessage - 100: true, message.MaxMessage: false} {
		c := newCaptured()
		came := c.write(0, appendSized(nil, message.Encode(piece(0, size))))
		if c.ends[backhaul.Down].Flush(c.now); (came == 1) != allowed || c.dropped[backhaul.Down] == allowed {
			t.Errorf("with %d bytes, %d came; dropped: %v", size, came, c.dropped)
		}
	}
}

func TestUnfinishedMessagesHoldBoundedMemory(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	c, before := newCaptured(), heap()
	junk := append(appendSized(nil, make([]byte, message.MaxMessage)), 9) // a long message, and the first byte of the next
	for s := range streamOf(message.Classes, 0) {
		c.write(s, junk)
	}
	if held := heap() - before; held > maxAssembling {
		t.Errorf("a byte on each stream holds %d MiB", held>>20)
	}
	for s := range stream(5) {
		c.write(s, append(binary.AppendUvarint(make([]byte, 9), message.MaxMessage), make([]byte, message.MaxMessage-1)...))
	}
	if c.ends[backhaul.Down].Flush(c.now); !c.dropped[backhaul.Down] {
		t.Error("the session outlives five long messages that never end")
	}
}

func TestAPeersPauseDoesNotSlowTheRepairOfLaterLosses(t *testing.T) {
	c := newCable(backhaul.Link{RoundTrip: 40 * time.Millisecond})
	came := 0
	c.take = func(backhaul.Direction, *message.Message) { came++ }
	send := func(wait time.Duration) {
		c.send(backhaul.Up, piece(0, 10))
		c.run(wait)
	}
	for range 20 {
		send(time.Second)
	}
	send(0)
	c.flying[0].at, c.cut = c.now.Add(5*time.Second), true // it waits to be read
	c.run(5*time.Second - 1)
	c.cut = false
	c.run(time.Second)
	c.cut = true
	send(time.Millisecond)
	c.cut = false
	if c.run(time.Second); came != 22 {
		t.Errorf("%d of 22 came", came)
	}
}

func TestFalseAcksCauseNoPanicAndNoSpin(t *testing.T) {
	for seed := range uint64(20) {
		c, dice := newCable(backhaul.Named["storm-cellular"]), rand.New(rand.NewPCG(seed, 0))
		control := c.ends[backhaul.Down]
		for range 200 {
			s := control.session(node)
			if s == nil {
				break
			}
			c.send(backhaul.Down, piece(0, dice.IntN(20_000)))
			lie := packet{acks: true, ack: ack{s.sent.next - uint16(dice.IntN(2*span)), dice.Uint64() >> dice.IntN(64), time.Duration(dice.IntN(int(maxWait))), uint16(dice.Uint32()), false}}
			control.Receive(c.now, node, lie.appendTo(nil))
			if control.Flush(c.now); control.Due() <= c.now || s.sent.flying < 0 || len(s.sent.packets) > span {
				t.Fatalf("seed %d: it is due in %v, with %d bytes in %d packets", seed, control.Due().Sub(c.now), s.sent.flying, len(s.sent.packets))
			}
			c.run(time.Duration(dice.IntN(int(time.Second))))
		}
	}
}
