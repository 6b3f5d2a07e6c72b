package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"log"
	"net/http"
	"sync"
)

// Calls can also be numbered frames in one request that never ends. A frame is a call's number, the size of its
// reply that is left after this frame, the frame's own size, and so many bytes.

const frameHead, mostInFrame = 12, 16<<10 - frameHead

// frameWriter lets the frames of several calls take turns.
type frameWriter struct {
	mu   sync.Mutex
	to   io.Writer
	room []byte
}

func (w *frameWriter) write(call, left int, body []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.room = w.room[:0]
	for _, n := range []int{call, left, len(body)} {
		w.room = binary.BigEndian.AppendUint32(w.room, uint32(n))
	}
	w.room = append(w.room, body...)
	_, err := w.to.Write(w.room)
	if flusher, ok := w.to.(http.Flusher); ok {
		flusher.Flush()
	}
	return err
}

// readFrames copies each frame's bytes once, and then calls take.
func readFrames(from io.Reader, take func(call, left int)) {
	in, room := bufio.NewReaderSize(from, 64<<10), make([]byte, frameHead+mostInFrame)
	for {
		if _, err := io.ReadFull(in, room[:frameHead]); err != nil {
			return
		}
		field := func(i int) int { return int(binary.BigEndian.Uint32(room[4*i:])) }
		if _, err := io.ReadFull(in, room[frameHead:][:field(2)]); err != nil {
			return
		}
		take(field(0), field(1))
	}
}

// serveFrames takes over an HTTP/1.1 connection, or uses one stream of HTTP/2.
func (p *pair) serveFrames(reply http.ResponseWriter, r *http.Request) {
	in, out := io.Reader(r.Body), &frameWriter{to: reply}
	if r.ProtoMajor == 1 {
		conn, _, _ := http.NewResponseController(reply).Hijack()
		defer func() { _ = conn.Close() }()
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: frames\r\n\r\n")
		in, out.to = conn, conn
	} else {
		_ = http.NewResponseController(reply).Flush()
	}
	var replying sync.WaitGroup
	defer replying.Wait()
	readFrames(in, func(call, size int) {
		replying.Go(func() {
			for left := size; left > 0 && !p.hung.Load(); {
				piece := min(left, mostInFrame)
				left -= piece
				if out.write(call, left, filler[:piece]) != nil {
					return
				}
			}
		})
	})
}

// frameClient is the calling end.
type frameClient struct {
	out   frameWriter
	close func()

	mu      sync.Mutex
	calls   int
	waiting map[int]chan struct{}
}

func (p *pair) openFrames() *frameClient {
	body, toServer := io.Pipe()
	request, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, p.server.URL+"/frames", body)
	if !p.way.http2 {
		request.Body, request.Header = nil, http.Header{"Connection": {"Upgrade"}, "Upgrade": {"frames"}}
	}
	reply, err := p.transport.RoundTrip(request) //nolint:bodyclose // close does
	if err != nil {
		log.Fatal(err)
	}
	c := &frameClient{out: frameWriter{to: toServer}, waiting: map[int]chan struct{}{}}
	c.close = func() { _, _ = toServer.Close(), reply.Body.Close() }
	if conn, upgraded := reply.Body.(io.Writer); upgraded {
		c.out.to = conn
	}
	go readFrames(reply.Body, func(call, left int) {
		if left == 0 {
			c.mu.Lock()
			defer c.mu.Unlock()
			close(c.waiting[call])
			delete(c.waiting, call)
		}
	})
	return c
}

func (c *frameClient) call(ctx context.Context, size int) error {
	c.mu.Lock()
	c.calls++
	call, done := c.calls, make(chan struct{})
	c.waiting[call] = done
	c.mu.Unlock()
	if err := c.out.write(call, size, filler[:questionBytes]); err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
