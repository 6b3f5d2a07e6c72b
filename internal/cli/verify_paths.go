package cli

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export/manifest"
)

// given is all that verify's arguments stand for, but for copies of the key and an export's empty lock.
type given struct {
	// signed has the saved answers, and the directories of exports and of their pieces.
	signed []string
	// unsigned has the files of kinds that carry no signature.
	unsigned []string
}

// treeWalk sorts the files in and below one directory.
type treeWalk struct {
	*given
	isKey func(path string) bool
	// entered has the real paths of the directories so far, since links can lead in a circle.
	entered map[string]bool
}

func findGiven(args []string, keyFile string, signers []ed25519.PublicKey) (g given, _ error) {
	isKey := func(path string) bool {
		if !slices.Contains([]string{"public.json", "authority.json", filepath.Base(keyFile)}, filepath.Base(path)) {
			return false
		}
		other, _, err := readVerifyingKey(path)
		return err == nil && slices.ContainsFunc(signers, func(key ed25519.PublicKey) bool { return key.Equal(other.Authority) })
	}
	for _, arg := range args {
		before, walk := len(g.signed), treeWalk{&g, isKey, map[string]bool{}}
		info, err := os.Stat(arg)
		switch {
		case err != nil:
		case info.IsDir():
			err = walk.addDirectory(arg)
		case filepath.Base(arg) == api.ManifestFile:
			err = walk.addDirectory(filepath.Dir(arg))
		default:
			g.signed = append(g.signed, arg)
		}
		if err != nil {
			return g, err
		}
		if len(g.signed) == before {
			return g, fmt.Errorf("%s has no saved answer: no file in it ends in .json", arg)
		}
	}
	return given{withoutRepeats(g.signed), withoutRepeats(g.unsigned)}, nil
}

func withoutRepeats(paths []string) []string {
	seen := map[string]int{}
	return slices.DeleteFunc(paths, func(path string) bool {
		seen[filepath.Clean(path)]++
		return seen[filepath.Clean(path)] > 1
	})
}

func (w treeWalk) addDirectory(dir string) error {
	resolved, err := filepath.Abs(dir)
	if err == nil {
		resolved, err = filepath.EvalSymlinks(resolved)
	}
	if err != nil || w.entered[resolved] {
		return err
	}
	w.entered[resolved] = true
	if isExport(dir) || isPiece(dir) {
		w.signed = append(w.signed, dir)
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if err := w.addEntry(dir, entry.Name()); err != nil {
			return err
		}
	}
	return err
}

func (w treeWalk) addEntry(dir, name string) error {
	path, ext := filepath.Join(dir, name), strings.ToLower(filepath.Ext(name))
	switch info, err := os.Stat(path); {
	case err != nil: // such as a link that leads nowhere, which its check then says
		w.signed = append(w.signed, path)
	case info.IsDir():
		return w.addDirectory(path)
	case !info.Mode().IsRegular(), manifest.IsSidecar(name):
		w.unsigned = append(w.unsigned, path)
	case name == manifest.LockFile && info.Size() == 0, w.isKey(path):
	case ext == ".parquet", name == api.ManifestFile, name == api.PieceFile && isPiece(dir): // checked with their directory
	case ext == ".json":
		w.signed = append(w.signed, path)
	default:
		w.unsigned = append(w.unsigned, path)
	}
	return nil
}

// isPiece reports whether dir has a piece that mending has set aside. Anywhere else, one piece is an export with the rest left out.
func isPiece(dir string) bool {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	return err == nil && hasFile(dir, api.PieceFile) && !hasFile(dir, api.ManifestFile) && filepath.Base(filepath.Dir(dir)) == api.SupersededDir &&
		hasFile(filepath.Join(dir, "..", ".."), api.ManifestFile)
}
