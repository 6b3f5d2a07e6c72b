package client

import (
	"io"
	"sync/atomic"
	"time"
)

// A server whose site has fallen back to a narrow or lossy link is never quiet, but its answers trickle.
// So a query also asks the next server if its answer comes more slowly than earlier ones have. If it is
// the client's own link that is narrow, no answer has come faster, and none is fetched twice.

// timedBody counts the bytes of an answer that come in its first moment.
type timedBody struct {
	io.Reader
	read, early atomic.Int64
	moment      *time.Timer
	// prompt is how many bytes the client can expect in that time.
	prompt *atomic.Int64
	race   *progress
}

func (c *Client) timeBody(body io.Reader, p *progress) *timedBody {
	b := &timedBody{Reader: body, prompt: &c.promptBytes, race: p}
	p.bodies.Add(1)
	b.moment = time.AfterFunc(c.patience*2/5, func() {
		if b.early.Store(b.read.Load()); b.early.Load() < b.prompt.Load() {
			p.trickleOnce.Do(func() { p.trickles <- struct{}{} })
		}
	})
	return b
}

func (b *timedBody) Read(into []byte) (int, error) {
	n, err := b.Reader.Read(into)
	read := b.read.Add(int64(n))
	if err == nil {
		return n, nil
	}
	switch inTime := b.moment.Stop(); {
	case inTime:
		b.prompt.Store(max(b.prompt.Load(), read))
	case err != io.EOF: // another server has overtaken it
	case b.race.bodies.Load() > 1: // another's came no faster
		b.prompt.Store(b.early.Load() / 2)
	default: // it was too short to tell
		b.prompt.Store(b.prompt.Load() * 7 / 8)
	}
	return n, err
}
