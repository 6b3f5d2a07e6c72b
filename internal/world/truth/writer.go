package truth

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const flushAfter = 250 * time.Millisecond

// Writer is a Sink that appends to one file. It is safe for concurrent use.
//
// A lost acknowledged or witnessed line only makes the checker ask for less,
// so these wait up to flushAfter. Any other lost line would make it accuse the
// system wrongly, so those reach the file before Record returns.
type Writer struct {
	mu      sync.Mutex
	file    *os.File
	waiting []byte
	armed   bool
	err     error
}

// Create opens dir/name.jsonl for appending, and makes dir if need be.
func Create(dir, name string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, name+".jsonl"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := dropTornLine(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file}, nil
}

// dropTornLine removes what a killed writer left of its last line.
func dropTornLine(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	tail := make([]byte, min(info.Size(), maxLine))
	start := info.Size() - int64(len(tail))
	if _, err := file.ReadAt(tail, start); err != nil {
		return err
	}
	if whole := bytes.LastIndexByte(tail, '\n') + 1; whole < len(tail) {
		return file.Truncate(start + int64(whole))
	}
	return nil
}

// Record implements Sink. Close reports the first failure.
func (w *Writer) Record(e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return
	}
	w.waiting, w.err = e.appendLine(w.waiting)
	switch {
	case e.Event != Acknowledged && e.Event != Witnessed:
		w.flush()
	case !w.armed:
		w.armed = true
		time.AfterFunc(flushAfter, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.armed = false
			w.flush()
		})
	}
}

func (w *Writer) flush() {
	if w.err == nil && len(w.waiting) > 0 {
		_, w.err = w.file.Write(w.waiting)
		w.waiting = w.waiting[:0]
	}
}

// Close writes what is waiting and closes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flush()
	err := errors.Join(w.err, w.file.Close())
	w.err = os.ErrClosed
	return err
}
