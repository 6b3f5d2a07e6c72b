package recovery

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/levee/internal/platform/files"
)

// SparePath returns where this user keeps the spare of a key.
func SparePath(public string) (string, error) {
	public, err := ParsePublic(public) // it may come from a backup, and becomes a file's name
	if err != nil {
		return "", err
	}
	folder, err := os.UserConfigDir()
	if err != nil {
		return "", err
	}
	return filepath.Join(folder, "levee", "recovery-keys", public+".key"), nil
}

// Spare returns this user's spare of a key, or none.
func Spare(public string) Keys {
	path, err := SparePath(public)
	if err != nil {
		return nil
	}
	keys, _ := ReadFile(path) // a damaged spare is no spare
	return keys.Only(public)
}

func writeSpare(public string, keys Keys, network string) error {
	path, err := SparePath(public)
	if err != nil {
		return err
	}
	return writeKeys(path, keys.Only(public), network)
}

func removeSpare(public string) error {
	if Spare(public) == nil {
		return nil
	}
	path, err := SparePath(public)
	if err != nil {
		return err
	}
	return os.Remove(path)
}

// readKeys returns none from a file that does not exist.
func readKeys(path string) (Keys, error) {
	keys, err := ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return keys, err
}

// writeKeys returns once the keys would outlast a power cut.
func writeKeys(path string, keys Keys, network string) error {
	if err := files.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := files.Write(path, keys.Text(network)); err != nil {
		return err
	}
	return files.Sync(filepath.Dir(path))
}
