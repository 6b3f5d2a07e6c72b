package pebbledisk

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// Pack writes the files of a store that is not open, as a tar archive.
func Pack(w io.Writer, dir string) error {
	archive := tar.NewWriter(w)
	if err := archive.AddFS(filesFS{os.DirFS(dir), dir}); err != nil {
		return err
	}
	return archive.Close()
}

// Packed is Pack for a reader, who closes the result.
func Packed(dir string) io.ReadCloser {
	archive, w := io.Pipe()
	go func() { w.CloseWithError(Pack(w, dir)) }()
	return archive
}

// Copy puts a store that is not open in a new folder.
func Copy(from, to string) error {
	archive := Packed(from)
	return errors.Join(Unpack(archive, to), archive.Close())
}

// Unpack writes an archive's files into a new folder. A store has no folders of its own.
func Unpack(archive io.Reader, dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for files := tar.NewReader(archive); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := CreateFile(filepath.Join(dir, filepath.Base(header.Name)), files); err != nil {
			return err
		}
	}
}

// CreateFile writes one file of a store, which must be new.
func CreateFile(path string, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
