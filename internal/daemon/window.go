package daemon

import (
	"errors"
	"io"
	"time"

	"golang.org/x/time/rate"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/steady"
)

// TCP would fill the queue of the sender's link, which its probes share. So the receiver of a copy
// acknowledges each piece with a byte, and the sender keeps to a window that narrows once pieces queue.
const (
	windowPiece = 16 << 10
	// widestWindow is in pieces, and allows catchup.CopyRate between sites that are 130 ms apart.
	widestWindow = 2048
	mostQueueing = 20 * time.Millisecond
)

// window is how many pieces may be on their way.
type window struct {
	pieces   float64
	shortest time.Duration
}

func (w *window) acknowledged(after time.Duration) {
	if w.shortest == 0 || after < w.shortest {
		w.shortest = after
	}
	if after > w.shortest+mostQueueing {
		w.pieces = max(1, w.pieces-0.25)
	} else {
		w.pieces = min(widestWindow, w.pieces+0.5)
	}
}

// windowWriter is the sender's end.
type windowWriter struct {
	to     io.Writer
	pace   *rate.Limiter
	window window
	// sent has when each piece ended that is on its way, and begun the bytes of the next.
	sent  []time.Time
	begun int
	// acks has when each came. It is closed when the receiver hangs up.
	acks chan time.Time
}

func newWindowWriter(to io.ReadWriter) *windowWriter {
	w := &windowWriter{to: to, pace: rate.NewLimiter(catchup.CopyRate, 1<<20), window: window{pieces: 1}, acks: make(chan time.Time, widestWindow+1)}
	go func() {
		defer close(w.acks)
		acks := make([]byte, widestWindow)
		for n, err := to.Read(acks); err == nil && n <= cap(w.acks)-len(w.acks); n, err = to.Read(acks) {
			for range n {
				w.acks <- time.Now()
			}
		}
	}()
	return w
}

func (w *windowWriter) Write(p []byte) (written int, err error) {
	for written < len(p) {
		for len(w.sent) >= int(w.window.pieces) || len(w.sent) > 0 && len(w.acks) > 0 {
			if err := w.awaitAck(); err != nil {
				return written, err
			}
		}
		n := min(len(p)-written, windowPiece-w.begun)
		time.Sleep(w.pace.ReserveN(time.Now(), n).Delay())
		if _, err := w.to.Write(p[written:][:n]); err != nil {
			return written, err
		}
		if written, w.begun = written+n, (w.begun+n)%windowPiece; w.begun == 0 {
			w.sent = append(w.sent, time.Now())
		}
	}
	return written, nil
}

func (w *windowWriter) awaitAck() error {
	select {
	case at, open := <-w.acks:
		if !open || len(w.sent) == 0 {
			return errors.New("the receiver has hung up")
		}
		w.window.acknowledged(at.Sub(w.sent[0]).Abs())
		w.sent = w.sent[1:]
		return nil
	case <-time.After(steady.Timeout):
		return errors.New("the receiver takes nothing")
	}
}

// linger waits for the receiver to hang up. To do so first could lose it the last pieces.
func (w *windowWriter) linger() {
	for err := w.awaitAck(); err == nil; {
		err = w.awaitAck()
	}
}

// windowReader is the receiver's end.
type windowReader struct {
	from  io.ReadWriter
	begun int
}

func (r *windowReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	if r.begun += n; r.begun >= windowPiece {
		_, _ = r.from.Write(make([]byte, r.begun/windowPiece)) // the next Read tells of a failure
		r.begun %= windowPiece
	}
	return n, err
}
