package logs

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// OlderSuffix names the file to which a log's lines move at maxFile bytes, in place of those that were there.
const OlderSuffix, maxFile = ".1", 4 << 20

// File is the path of a log. It is opened for each write, so it may be moved or deleted at any time.
type File string

// Open does not wait for a reader if the path is a pipe.
func (f File) Open() (*os.File, error) {
	return os.OpenFile(string(f), os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NONBLOCK, 0o600)
}

func (f File) Write(lines []byte) (int, error) {
	file, err := f.Open()
	if err != nil {
		return 0, err
	}
	if info, err := file.Stat(); err == nil && info.Size() >= maxFile {
		// It stays the same file, since a crash is written through a descriptor from the process's start.
		f.copyToOlder()
		_ = file.Truncate(0) // or at the next write
	}
	n, err := file.Write(lines)
	return n, errors.Join(err, file.Close())
}

// copyToOlder copies what it can. On a full disk the newest lines matter more.
func (f File) copyToOlder() {
	from, err := os.Open(string(f))
	if err != nil {
		return
	}
	defer from.Close()
	if to, err := os.OpenFile(string(f)+OlderSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		defer to.Close()
		if size, err := from.Seek(0, io.SeekEnd); err == nil {
			_, _ = io.Copy(to, io.NewSectionReader(from, max(0, size-2*maxFile), size)) // an earlier release's may be huge
		}
	}
}
