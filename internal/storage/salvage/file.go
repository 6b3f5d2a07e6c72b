package salvage

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

const (
	// partSize is about how many bytes of batches or segments make one request.
	partSize = 256 << 10
	// MaxPart bounds a request, with its revisions.
	MaxPart = 64 << 20
)

// ScannerOf is for a store that is open.
func ScannerOf(d disk.Disk) disk.Scanner {
	return func(from, to []byte, visit func(key, value []byte) bool) error {
		d.Scan(from, to, visit)
		return nil
	}
}

// Writer fills a salvage file.
type Writer struct {
	// Batches, Segments and Posts count what has been added.
	Batches, Segments, Posts int

	lines *json.Encoder
	part  api.Salvage
	size  int
	err   error
	// writtenPosts has their hashes.
	writtenPosts map[[sha256.Size]byte]bool
}

// Write makes a salvage file, which is whole and on disk if it exists. first has the revisions.
func Write(path string, first api.Salvage, fill func(*Writer) error) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	w := &Writer{lines: json.NewEncoder(packed), part: first, writtenPosts: map[[sha256.Size]byte]bool{}}
	w.flush()
	err = fill(w)
	w.flush()
	if err := errors.Join(err, w.err, packed.Close(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return errors.Join(os.Rename(file.Name(), path), files.Sync(filepath.Dir(path)))
}

// Add writes a store's segments, and its batches of reports and of posts. Of a damaged store it writes what it can, and returns the damage.
func (w *Writer) Add(scan disk.Scanner) error {
	damage := segment.Every(scan, func(signed []byte) bool { return w.add(&w.part.Segments, &w.Segments, signed) })
	reports, posts, err := signedlog.BatchKeys(scan)
	addReports := func(signed []byte) bool { return w.add(&w.part.Batches, &w.Batches, signed) }
	return errors.Join(damage, cmp.Or(visitValues(scan, reports, addReports), visitValues(scan, posts, w.addPost), err))
}

// visitValues goes on past a key that cannot be read.
func visitValues(scan disk.Scanner, keys [][]byte, visit func(value []byte) bool) (damage error) {
	for _, key := range keys {
		if err := scan(key, disk.Delete(key).End, func(_, value []byte) bool { return visit(value) }); err != nil {
			damage = err
		}
	}
	return damage
}

// addPost writes each batch once. Posts never expire, and one machine can have five copies or more of years of them.
func (w *Writer) addPost(signed []byte) bool {
	sum := sha256.Sum256(signed)
	if w.writtenPosts[sum] {
		w.Posts++
		return true
	}
	w.writtenPosts[sum] = true
	return w.add(&w.part.Posts, &w.Posts, signed)
}

func (w *Writer) add(list *[][]byte, count *int, signed []byte) bool {
	*list, *count = append(*list, slices.Clone(signed)), *count+1
	if w.size += len(signed); w.size >= partSize {
		w.flush()
	}
	return w.err == nil
}

func (w *Writer) flush() {
	if w.err == nil {
		w.err = w.lines.Encode(w.part)
	}
	w.part, w.size = api.Salvage{}, 0
}

// Read gives each part of a salvage file to take, with the first one's revisions.
func Read(file io.Reader, take func(api.Salvage) error) error {
	const notWhole = "it is not a whole file from 'levee salvage': %w"
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf(notWhole, err)
	}
	lines := bufio.NewScanner(unpacked)
	lines.Buffer(nil, MaxPart)
	var first *api.Salvage
	for lines.Scan() {
		var part api.Salvage
		if err := json.Unmarshal(lines.Bytes(), &part); err != nil {
			return fmt.Errorf(notWhole, err)
		}
		if first == nil {
			first = &part
		}
		if err := take(api.Salvage{Practice: first.Practice, Revisions: first.Revisions, Batches: part.Batches, Segments: part.Segments, Posts: part.Posts}); err != nil {
			return err
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf(notWhole, err)
	}
	return nil
}
