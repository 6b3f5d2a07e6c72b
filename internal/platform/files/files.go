// Package files writes the small files outside a store, so that a crash leaves each
// whole or absent, and checks them when they are read.
package files

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// ReadJSON decodes a file into v.
func ReadJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return decodeJSON(path, data, v)
}

func decodeJSON(path string, data []byte, v any) error {
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

// WriteJSON is Write for v as JSON.
func WriteJSON(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return Write(path, append(data, '\n'))
}

// Write replaces a file in one step, readable by its owner only. A power cut leaves the old one or the new.
func Write(path string, data []byte) error {
	if err := MakeCededDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(path+".new", data, 0o600), Sync(path+".new")); err != nil {
		return err
	}
	Cede(path+".new", path, filepath.Dir(path))
	return os.Rename(path+".new", path)
}

// Sync makes a file durable, or the names in a directory.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDir is os.MkdirAll for directories that are their owner's alone, and that outlast a power cut.
func MakeDir(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || path == filepath.Dir(path) {
		return os.MkdirAll(path, 0o700)
	}
	if err := cmp.Or(MakeDir(filepath.Dir(path)), MakeCededDir(path)); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}
