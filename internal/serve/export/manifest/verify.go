package manifest

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
)

// UnfinishedFile is in an export's directory until its manifest has been written.
const UnfinishedFile = "UNFINISHED"

// LockFile is an empty file in an export's directory, which whoever writes there holds.
const LockFile = ".lock"

// earliestSigned is how many milliseconds before its window's end an honest export of release 0.5.0 can have had its records
// signed: it allowed an end 5 s ahead, by another process's clock. No later release signs any ahead.
const earliestSigned = 10_000

// maxSize has room for ten years of a shard.
const maxSize = 512 << 20

// Read returns the manifest in dir, if it says just what its pieces do. It checks no signature and no file.
func Read(dir string) (*api.Manifest, error) {
	path := filepath.Join(dir, api.ManifestFile)
	var stated api.Manifest
	text, err := readJSON(path, &stated)
	if err != nil {
		return nil, err
	}
	if stated.Version != version {
		return nil, fmt.Errorf("%s has format %d, and this program reads an export of format %d", path, stated.Version, version)
	}
	m, err := Of(stated.Pieces)
	if err != nil {
		return nil, err
	}
	return m, checkText(text, m)
}

// readJSON decodes a manifest, or that of one piece, and returns its text.
func readJSON(path string, v any) ([]byte, error) {
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() || info.Size() > maxSize {
		return nil, fmt.Errorf("%s is not a file of at most %d MiB", path, maxSize>>20)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	if err := json.Unmarshal(text, v); err != nil {
		return nil, fmt.Errorf("%s is not a whole manifest: %.200w", path, err)
	}
	return text, nil
}

// checkText holds what any JSON reader would see to the manifest. Layout and the order of fields do not matter.
func checkText(text []byte, m any) error {
	var got, want map[string]any
	var compact bytes.Buffer
	right, err := json.Marshal(m)
	if err := errors.Join(err, json.Unmarshal(text, &got), json.Unmarshal(right, &want), json.Compact(&compact, text)); err != nil {
		return err
	}
	for name := range want {
		if !reflect.DeepEqual(got[name], want[name]) {
			return fmt.Errorf("the manifest's %q was changed: it is not what the Authority signed", name)
		}
	}
	if compact.Len()-bytes.Count(text, []byte(`\/`)) != len(right) { // some writers escape a slash
		return errors.New("the manifest has a field twice, or one that the Authority did not sign")
	}
	return nil
}

// Verify checks the export in dir: the signatures, that nothing is left out, and every byte of its files.
// It takes every key that has signed for the Authority, since an export may have been finished under a later one.
func Verify(dir string, signers ...ed25519.PublicKey) (*api.Manifest, error) {
	if _, err := os.Stat(filepath.Join(dir, UnfinishedFile)); err == nil {
		return nil, fmt.Errorf("the export broke off: finish it with 'levee export --out %s'", dir)
	}
	m, err := Read(dir)
	if err != nil {
		return nil, err
	}
	for _, p := range m.Pieces {
		if err := checkSignature(p, signers...); err != nil {
			return nil, err
		}
	}
	if head := m.Pieces[0]; head.Issued+earliestSigned < head.To {
		return nil, fmt.Errorf("the alarms and the operator log were signed at %v, before their window ended at %v: ask for them again with 'levee export --out %s'", head.Issued, head.To, dir)
	}
	if err := CheckDirectory(dir, m); err != nil {
		return nil, err
	}
	return m, nil
}

// VerifyPiece checks a directory that has one piece, with its api.PieceFile. A piece can have been damaged before it
// was set aside, so the directory need not have all of its files: see Lacking.
func VerifyPiece(dir string, signers ...ed25519.PublicKey) (*api.ExportPiece, error) {
	var p api.ExportPiece
	text, err := readJSON(filepath.Join(dir, api.PieceFile), &p)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkSignature(p, signers...), checkText(text, p)); err != nil {
		return nil, err
	}
	left, lacking := p, Lacking(dir, &p)
	left.Files = slices.DeleteFunc(slices.Clone(p.Files), func(f api.ExportFile) bool { return slices.Contains(lacking, f.Name) })
	return &p, CheckDirectory(dir, &api.Manifest{Pieces: []api.ExportPiece{left}})
}

// Lacking names the files of a piece that dir does not have.
func Lacking(dir string, p *api.ExportPiece) (names []string) {
	for _, f := range p.Files {
		if _, err := os.Lstat(filepath.Join(dir, f.Name)); errors.Is(err, fs.ErrNotExist) {
			names = append(names, f.Name)
		}
	}
	return names
}

// CheckDirectory fails unless dir has the manifest's files, and no other that a reader's *.parquet would take in.
func CheckDirectory(dir string, m *api.Manifest) error {
	listed := map[string]bool{}
	for i, err := range CheckFiles(dir, m.Pieces) {
		if err != nil {
			return err
		}
		for _, f := range m.Pieces[i].Files {
			listed[f.Name] = true
		}
	}
	names, err := TablesIn(dir)
	for _, name := range names {
		if !listed[name] {
			return fmt.Errorf("%s is no part of the export, and a reader would take it for one: move it out of %s", name, dir)
		}
	}
	return err
}

// IsSidecar reports whether a file is named like those in which macOS puts another's attributes, when it makes a copy.
func IsSidecar(name string) bool { return strings.HasPrefix(name, "._") }

// TablesIn lists a directory's Parquet files.
func TablesIn(dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if name := e.Name(); strings.EqualFold(filepath.Ext(name), ".parquet") && !IsSidecar(name) {
			names = append(names, name)
		}
	}
	return names, err
}

// CheckFiles says for each piece what is wrong with its files, if anything.
func CheckFiles(dir string, pieces []api.ExportPiece) []error {
	faults := make([]error, len(pieces))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range pieces {
		group.Go(func() error {
			for _, f := range p.Files {
				faults[i] = cmp.Or(faults[i], CheckFile(dir, f))
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	return faults
}

// CheckFile fails unless dir has the file as it was signed.
func CheckFile(dir string, f api.ExportFile) error {
	path := filepath.Join(dir, f.Name)
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is missing", f.Name)
	case err != nil:
		return err
	case !info.Mode().IsRegular() || info.Size() != f.Bytes:
		return fmt.Errorf("%s was changed or cut off: it has %d bytes, and the Authority signed %d", f.Name, info.Size(), f.Bytes)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != f.SHA256 {
		return fmt.Errorf("%s was changed: it is not the file that the Authority signed", f.Name)
	}
	return nil
}
