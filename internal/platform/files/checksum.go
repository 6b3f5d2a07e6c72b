package files

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ChecksumSuffix names the checksum beside a file. A wrong digit in the roster or in a key
// still parses, and would make a node miscount what is owed or look like a cheat.
// So the files that rarely change have one, in the form that sha256sum checks.
const ChecksumSuffix = ".sha256"

func checksum(path string, data []byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(data), filepath.Base(path))
}

// RewriteChecked replaces a file that is in use. At no step does it have a checksum that is not its own.
func RewriteChecked(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	data, dir := append(data, '\n'), filepath.Dir(path)
	if err := errors.Join(MakeCededDir(dir), os.RemoveAll(path+ChecksumSuffix), Sync(dir)); err != nil {
		return err
	}
	if err := errors.Join(Write(path, data), Sync(dir)); err != nil {
		return err
	}
	return Write(path+ChecksumSuffix, checksum(path, data))
}

// WriteChecked writes v as JSON, with its checksum, to a file that nothing reads yet.
func WriteChecked(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if err := Write(path+ChecksumSuffix, checksum(path, data)); err != nil {
		return err
	}
	return Write(path, data)
}

// ReadChecked decodes a file, and refuses one that does not match its checksum. It also takes
// a file that has no checksum, as in format 1.
func ReadChecked(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	sum, err := os.ReadFile(path + ChecksumSuffix)
	switch {
	case err == nil && !bytes.Equal(sum, checksum(path, data)):
		if now, err := os.ReadFile(path); err == nil && !bytes.Equal(now, data) {
			return ReadChecked(path, v) // it was replaced between the two reads
		}
		return fmt.Errorf("%s does not match %s%s, so one of them is damaged: restore both from a backup", path, filepath.Base(path), ChecksumSuffix)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return decodeJSON(path, data, v)
}

// AddChecksum covers a JSON file that has no checksum yet. It is a precaution,
// so a folder that cannot be written is left as it is.
func AddChecksum(path string) {
	if _, err := os.Stat(path + ChecksumSuffix); err == nil {
		return
	}
	if data, err := os.ReadFile(path); err == nil && json.Valid(data) {
		_ = Write(path+ChecksumSuffix, checksum(path, data))
	}
}
