package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/api"
)

func TestASupersededPieceIsKnownByAnyPath(t *testing.T) {
	export := t.TempDir()
	piece, link := filepath.Join(export, api.SupersededDir, "readings-1"), filepath.Join(t.TempDir(), "link")
	if err := errors.Join(os.MkdirAll(piece, 0o700), os.WriteFile(filepath.Join(piece, api.PieceFile), nil, 0o600),
		os.WriteFile(filepath.Join(export, api.ManifestFile), nil, 0o600), os.Symlink(piece, link)); err != nil {
		t.Fatal(err)
	}
	t.Chdir(piece)
	for _, path := range []string{piece, ".", link} {
		if !isPiece(path) {
			t.Errorf("%s is not taken for a piece", path)
		}
	}
}
