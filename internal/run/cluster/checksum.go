package cluster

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

// A wrong digit in the roster or in a key still parses, and would make a node
// miscount what is owed or look like a cheat. So the files that rarely change
// have a checksum beside them, in the form that sha256sum checks.
const checksumSuffix = ".sha256"

func checksum(path string, data []byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(data), filepath.Base(path))
}

// rewriteChecked replaces a file that is in use. At no step does it have a checksum that is not its own.
func rewriteChecked(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	data, dir := append(data, '\n'), filepath.Dir(path)
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.RemoveAll(path+checksumSuffix), syncFile(dir)); err != nil {
		return err
	}
	if err := errors.Join(writeDurably(path, data), syncFile(dir)); err != nil {
		return err
	}
	return writeDurably(path+checksumSuffix, checksum(path, data))
}

func writeChecked(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if err := writeFile(path+checksumSuffix, checksum(path, data)); err != nil {
		return err
	}
	return writeFile(path, data)
}

// readChecked also takes a file that has no checksum, as in format 1.
func readChecked(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	sum, err := os.ReadFile(path + checksumSuffix)
	switch {
	case err == nil && !bytes.Equal(sum, checksum(path, data)):
		return fmt.Errorf("%s does not match %s%s, so one of them is damaged: restore both from a backup", path, filepath.Base(path), checksumSuffix)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return decodeJSON(path, data, v)
}

// addChecksums covers the files of running processes that have none yet. It
// is a precaution, so a folder that cannot be written is left as it is.
func (c *Cluster) addChecksums() {
	paths := []string{c.dir.file(manifestFile), c.dir.file(authorityFile), c.dir.file(operatorFile)}
	for _, m := range c.members() {
		if m.pid.Load() != 0 {
			paths = append(paths, c.dir.fileOf(m.who, keysFile))
		}
	}
	for _, path := range paths {
		if _, err := os.Stat(path + checksumSuffix); err == nil {
			continue
		}
		if data, err := os.ReadFile(path); err == nil && json.Valid(data) {
			_ = writeDurably(path+checksumSuffix, checksum(path, data))
		}
	}
}
