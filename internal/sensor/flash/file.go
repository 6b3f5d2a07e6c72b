package flash

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/platform/files"
)

// File holds the chips of the sensors that one process simulates, and ends at the last page in use. Each write goes
// straight to the kernel, so it outlasts the process, and is synced within syncAfter. No page straddles a disk's sectors, so a
// power cut leaves each as it once was, and so does a copy made while it is in use. It is safe for concurrent use, and each of its chips for one goroutine's.
//
// The file is a row of pages. Each begins with its owner (8 bytes), or is all zeros if it is free.
type File struct {
	file *os.File
	fail func(error)
	// sync makes the file durable. syncDue is set from a write until the sync that covers it begins.
	sync    func() error
	syncDue atomic.Bool

	mu sync.Mutex
	// found has the slots that each owner had when the file was opened.
	found map[uint64][]slot
	// taken is by slot. None before lowest is free.
	taken  []bool
	lowest slot
}

// slot is a page's place in the file, from 1.
type slot int32

// syncAfter lets one sync serve the writes of many sensors, none of which may wait for a disk.
const syncAfter = time.Second

const ownerSize = PageSize - PageData

func (s slot) offset() int64 { return int64(s-1) * PageSize }

// OpenFile opens a file, or makes it. Later errors go to fail, which must not return.
func OpenFile(path string, fail func(error)) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(files.Sync(filepath.Dir(path)), files.Sync(filepath.Dir(filepath.Dir(path)))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := &File{file: file, fail: fail, sync: file.Sync, found: map[uint64][]slot{}, taken: []bool{true}}
	in, page := bufio.NewReaderSize(file, 1<<16), make([]byte, PageSize)
	for {
		if _, err := io.ReadFull(in, page); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return f, nil
		} else if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		owner := binary.BigEndian.Uint64(page)
		if owner != 0 {
			f.found[owner] = append(f.found[owner], slot(len(f.taken)))
		}
		f.taken = append(f.taken, owner != 0)
	}
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Chip returns a chip of so many bytes, with the pages that its owner has left. Ask once for each owner, which is not 0.
func (f *File) Chip(owner uint64, size int) Chip {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := &fileChip{table[slot]{size: size / PageSize, kept: f.found[owner]}, f, owner}
	delete(f.found, owner)
	return c
}

// take returns the first free slot, so that the end of the file empties after a backlog has gone.
func (f *File) take() slot {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.Index(f.taken[f.lowest:], false); i >= 0 {
		f.lowest += slot(i)
		f.taken[f.lowest] = true
	} else {
		f.lowest, f.taken = slot(len(f.taken)), append(f.taken, true)
	}
	return f.lowest
}

func (f *File) free(s slot) {
	f.write(make([]byte, PageSize), s.offset())
	f.mu.Lock()
	defer f.mu.Unlock()
	end := len(f.taken)
	for f.taken[s] = false; !f.taken[end-1]; {
		end--
	}
	if f.lowest = min(f.lowest, s, slot(end)); end < len(f.taken) {
		f.taken = f.taken[:end]
		f.check(0, f.file.Truncate(slot(end).offset()))
	}
}

func (f *File) write(data []byte, at int64) {
	f.check(writeAt(f.file, data, at))
	if f.syncDue.CompareAndSwap(false, true) {
		time.AfterFunc(syncAfter, func() {
			f.syncDue.Store(false)
			if err := f.sync(); !errors.Is(err, os.ErrClosed) {
				f.check(0, err)
			}
		})
	}
}

func (f *File) check(_ int, err error) {
	if err != nil {
		f.fail(err)
	}
}

type fileChip struct {
	table[slot]
	in    *File
	owner uint64
}

func (c *fileChip) Begin(data []byte) Page {
	s, page := c.in.take(), make([]byte, PageSize)
	binary.BigEndian.PutUint64(page, c.owner)
	copy(page[ownerSize:], data)
	c.in.write(page, s.offset())
	return c.add(s)
}

func (c *fileChip) Write(p Page, offset int, data []byte) {
	c.in.write(data, c.kept[p].offset()+ownerSize+int64(offset))
}

func (c *fileChip) Read(p Page) (data [PageData]byte) {
	c.in.check(readAt(c.in.file, data[:], c.kept[p].offset()+ownerSize))
	return data
}

func (c *fileChip) Erase(p Page) {
	c.in.free(c.kept[p])
	c.remove(p)
}
