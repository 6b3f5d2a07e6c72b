// Package frames runs a gateway's core and a shard's outlets on the real clock, and carries their messages between them.
//
// A link is two streams of bytes, one each way, in which each message is its length and its CBOR. Between processes those
// are the two bodies of one HTTP request, which lasts as long as the link. Within a process they are handed over directly.
package frames

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
)

const headerSize = 4

// queue is one way of a link. Its reader gets the frames of the messages that have been put in, until its context ends.
// All that has gathered since the last read comes in one, so a busy link takes few writes.
type queue[M any] struct {
	ctx context.Context
	// ready is signalled when waiting gets its first message.
	ready chan struct{}

	mu      sync.Mutex
	waiting []*M

	// Only the reader uses these. unread lies in room.
	taken        []*M
	room, unread []byte
}

func newQueue[M any](ctx context.Context) *queue[M] {
	return &queue[M]{ctx: ctx, ready: make(chan struct{}, 1)}
}

// put never blocks. The link's window and the open questions bound what can be waiting.
func (q *queue[M]) put(m *M) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, m)
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *queue[M]) Read(p []byte) (int, error) {
	for len(q.unread) == 0 {
		select {
		case <-q.ctx.Done():
			return 0, q.ctx.Err()
		case <-q.ready:
			q.encodeWaiting()
		}
	}
	n := copy(p, q.unread)
	q.unread = q.unread[n:]
	return n, nil
}

func (q *queue[M]) encodeWaiting() {
	q.mu.Lock()
	q.taken, q.waiting = q.waiting, q.taken[:0]
	q.mu.Unlock()
	if cap(q.room) > 2*message.Window {
		q.room = nil
	}
	q.room = q.room[:0]
	for _, m := range q.taken {
		body := codec.Encode(m)
		q.room = append(binary.BigEndian.AppendUint32(q.room, uint32(len(body))), body...)
	}
	clear(q.taken)
	q.unread = q.room
}

// readMessages visits those of one way of a link, until that fails.
func readMessages[M any](stream io.Reader, visit func(*M)) error {
	r := bufio.NewReaderSize(stream, 16<<10)
	var header [headerSize]byte
	var frame []byte
	for {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[:])
		if size > message.MaxMessage {
			return fmt.Errorf("a frame has %d bytes, and the limit is %d", size, message.MaxMessage)
		}
		if cap(frame) < int(size) {
			frame = make([]byte, size)
		}
		frame = frame[:size]
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		m := new(M)
		if err := codec.Decode(frame, m); err != nil {
			return err
		}
		visit(m)
	}
}
