package link

import (
	"bytes"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// stream names a class and a lane. Each log that a node holds has its own lane,
// so a captured neighbour's junk delays only itself.
type stream uint8

const lanes = 2*roster.StorageReach + 1

func streamOf(class message.Class, subregion int) stream {
	return stream(uint(class)*lanes + uint(subregion)%lanes)
}

// price is what a byte costs a stream in the fair queue. While both have
// something to send, a class gets twice the bytes of the next.
func (s stream) price() int64 { return 1 << (s / lanes) }

const (
	// A stream with maxQueued bytes waiting takes no more messages.
	maxQueued = 256 << 10
	// maxAssembling bounds the memory that a peer's unfinished messages can hold.
	maxAssembling = 4 * message.MaxMessage
	// maxEarly is all that can overtake a lost packet, and so all that its repeat can release.
	maxEarly = span * MaxPacket
)

// queues is a session's streams, at their sender. It is a start-time fair queue.
type queues struct{ all []*queue }

type queue struct {
	stream stream
	// bytes is what has yet to be put in packets: messages, each after its length.
	bytes []byte
	place uint8
	// waiting is those messages, oldest first, and gone how many bytes the stream has ever put in packets.
	waiting []waiting
	gone    int64
	// turn is its place in the fair queue. The lowest goes next.
	turn int64
}

// waiting is a message that is wholly in packets once its stream's gone has reached end.
type waiting struct {
	frame []byte
	end   int64
}

// repeats reports whether a frame would add nothing to one that is still waiting. Batches and replies are
// sent again when they are slow, so on a full link the repeats would otherwise crowd out what they repeat.
// Records are left alone, since a later one may undo an earlier.
func (q *queue) repeats(frame []byte) bool {
	class := message.Class(q.stream / lanes)
	return (class == message.Fresh || class == message.Backlog || q.stream == streamOf(message.Segments, message.RevisionsLane)) &&
		slices.ContainsFunc(q.waiting, func(w waiting) bool { return bytes.Equal(w.frame, frame) })
}

// add queues a frame. A stream that was idle has saved nothing up: it joins at the present turn.
func (qs *queues) add(s stream, frame []byte, turn int64) {
	i, found := slices.BinarySearchFunc(qs.all, s, func(q *queue, s stream) int { return int(q.stream) - int(s) })
	if !found {
		qs.all = slices.Insert(qs.all, i, &queue{stream: s})
	}
	if q := qs.all[i]; len(q.bytes) < maxQueued && len(frame) <= message.MaxMessage && !q.repeats(frame) {
		q.bytes, q.turn = appendSized(q.bytes, frame), max(q.turn, turn)
		q.waiting = append(q.waiting, waiting{frame, q.gone + int64(len(q.bytes))})
	}
}

// first returns the stream to serve next, or nil.
func (qs *queues) first() (first *queue) {
	for _, q := range qs.all {
		if len(q.bytes) > 0 && (first == nil || q.turn < first.turn) {
			first = q
		}
	}
	return first
}

// fill returns the chunks of the next packet, and moves the turn on. No stream has two in one.
func (qs *queues) fill(turn *int64) (chunks []byte) {
	for q := qs.first(); q != nil && len(chunks)+chunkHeader < maxSign; q = qs.first() {
		size := min(len(q.bytes), maxSign-chunkHeader-len(chunks))
		chunks = appendSized(append(chunks, byte(q.stream), q.place), q.bytes[:size])
		*turn = max(*turn, q.turn)
		q.bytes, q.place, q.turn = q.bytes[size:], q.place+1, q.turn+int64(size)*q.stream.price()
		for q.gone += int64(size); len(q.waiting) > 0 && q.waiting[0].end <= q.gone; {
			q.waiting[0], q.waiting = waiting{}, q.waiting[1:]
		}
		if len(q.bytes) > 0 {
			break
		}
		q.bytes, q.waiting = nil, nil
	}
	return chunks
}

// assembly is a session's streams, at their receiver.
type assembly struct {
	streams map[stream]*partial
	// held is the bytes in all of them, and early the part of those that has overtaken a missing chunk.
	held, early int
}

type partial struct {
	// bytes is the start of the next message, and place that of the chunk that follows it.
	bytes []byte
	place uint8
	// early are the chunks that have overtaken that one.
	early map[uint8][]byte
}

// add takes a new packet's chunks, and returns the frames that they complete.
func (a *assembly) add(chunks []byte) (frames [][]byte, ok bool) {
	for len(chunks) > 0 {
		if len(chunks) < 2 || stream(chunks[0]) >= streamOf(message.Classes, 0) {
			return nil, false
		}
		p, place := a.partial(stream(chunks[0])), chunks[1]
		var chunk []byte
		if chunk, chunks, ok = cutSized(chunks[2:]); !ok {
			return nil, false
		}
		a.held += len(chunk)
		if place != p.place {
			if a.early += len(chunk); a.early > maxEarly {
				return nil, false
			}
			p.early[place] = bytes.Clone(chunk)
			continue
		}
		for more := true; more; chunk, more = p.early[p.place] {
			a.early -= len(p.early[p.place])
			delete(p.early, p.place)
			p.bytes, p.place = append(p.bytes, chunk...), p.place+1
		}
		joined := len(p.bytes)
		for frame, rest, whole := cutSized(p.bytes); whole; frame, rest, whole = cutSized(p.bytes) {
			if len(frame) > message.MaxMessage {
				return nil, false
			}
			frames, p.bytes = append(frames, frame), rest
		}
		if cut := joined - len(p.bytes); cut > 0 {
			a.held, p.bytes = a.held-cut, append([]byte(nil), p.bytes...) // or the rest would keep the frames in memory
		}
	}
	return frames, a.held <= maxAssembling
}

func (a *assembly) partial(s stream) *partial {
	if a.streams == nil {
		a.streams = map[stream]*partial{}
	}
	if a.streams[s] == nil {
		a.streams[s] = &partial{early: map[uint8][]byte{}}
	}
	return a.streams[s]
}
