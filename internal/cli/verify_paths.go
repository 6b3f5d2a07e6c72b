package cli

import (
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/api"
)

// given is all that verify's arguments stand for, but for hidden files and copies of the key.
type given struct {
	// signed has the saved answers, and the directories of exports and of their pieces.
	signed []string
	// unsigned has the files of kinds that carry no signature.
	unsigned []string
}

func findGiven(args []string, keyFile string, key ed25519.PublicKey) (g given, _ error) {
	isKey := func(path string) bool {
		if !slices.Contains([]string{"public.json", "authority.json", filepath.Base(keyFile)}, filepath.Base(path)) {
			return false
		}
		other, _, err := readVerifyingKey(path)
		return err == nil && key.Equal(other)
	}
	for _, arg := range args {
		before := len(g.signed)
		switch info, err := os.Stat(arg); {
		case err != nil:
			return g, err
		case filepath.Base(arg) == api.ManifestFile:
			g.signed = append(g.signed, filepath.Dir(arg))
		case !info.IsDir():
			g.signed = append(g.signed, arg)
		default:
			if err := g.addTree(arg, isKey); err != nil {
				return g, err
			}
		}
		if len(g.signed) == before {
			return g, fmt.Errorf("%s has no saved answer: no file in it ends in .json", arg)
		}
	}
	return g, nil
}

func (g *given) addTree(root string, isKey func(path string) bool) error {
	return fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		path, base, ext := filepath.Join(root, name), filepath.Base(name), strings.ToLower(filepath.Ext(name))
		if name == "." {
			path = root
		}
		switch hidden := name != "." && base[0] == '.'; {
		case err != nil:
			return fmt.Errorf("in %s: %w", root, err)
		case hidden && entry.IsDir():
			return fs.SkipDir
		case entry.IsDir():
			if isExport(path) {
				g.signed = append(g.signed, path)
			}
		case hidden, isKey(path):
		case ext == ".parquet", base == api.ManifestFile, base == api.PieceFile && isPiece(filepath.Dir(path)): // checked with their directory
		case ext == ".json":
			g.signed = append(g.signed, path)
		default:
			g.unsigned = append(g.unsigned, path)
		}
		return nil
	})
}

// isPiece reports whether dir has a piece that mending has set aside. Anywhere else, one piece is an export with the rest left out.
func isPiece(dir string) bool {
	return hasFile(dir, api.PieceFile) && !hasFile(dir, api.ManifestFile) && filepath.Base(filepath.Dir(dir)) == api.SupersededDir &&
		hasFile(filepath.Join(dir, "..", ".."), api.ManifestFile)
}
