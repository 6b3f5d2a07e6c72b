package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/serve/export/manifest"
)

// isBetter reports whether a saved piece should stay, rather than what the network now gives for its window.
func (e *exportDir) isBetter(old savedPiece, fetched []fetchedPiece) bool {
	rows, unavailable, vouched := 0, false, false
	for _, p := range fetched {
		rows += factsIn(p.ExportPiece)
		unavailable = unavailable || p.Label == api.Unavailable
		vouched = vouched || vouches(p.ExportPiece)
	}
	hasMore := factsIn(old.ExportPiece) > rows
	switch {
	case old.Kind == "":
		// Records that lack nothing can be fewer than before, since alarms merge.
		whole := !old.damaged && len(old.Unreachable) == 0 && (old.Export == "" && !e.journalled || !e.hasLater(old.ExportPiece))
		return len(fetched[0].Unreachable) > 0 && (hasMore || whole && factsIn(old.ExportPiece) == rows)
	case vouches(old.ExportPiece):
		return hasMore || unavailable
	case fetched[0].Expired > old.Expired && vouched && !old.damaged:
		return false // it is set aside
	}
	return hasMore
}

// mayHaveMore reports whether a saved piece may have a row that those which replace it lack. A gap counts, since its band can be all that is known of a flood.
func mayHaveMore(old savedPiece, fetched []fetchedPiece) bool {
	changes := slices.ContainsFunc(old.Files, func(f api.ExportFile) bool {
		return f.Rows > 0 && !strings.HasSuffix(f.Table, "labels") && !slices.Contains(fetched[0].Files, f)
	})
	return changes && !old.fresh && slices.ContainsFunc(fetched, func(p fetchedPiece) bool { return p.Label != api.Complete })
}

func hasFacts(f api.ExportFile) bool {
	return !strings.HasSuffix(f.Table, "gaps") && !strings.HasSuffix(f.Table, "labels")
}

func vouches(p api.ExportPiece) bool { return p.Label != "" && p.Label != api.Unavailable }

// factsIn counts a piece's readings, alarms and actions.
func factsIn(p api.ExportPiece) (rows int) {
	for _, f := range p.Files {
		if hasFacts(f) {
			rows += f.Rows
		}
	}
	return rows
}

// setAside keeps what is left of a piece that is to be replaced, and may be the last to have some rows.
// A damaged file may still be partly readable, so it is kept too, under a name that no reader takes for a table's.
// So is all of a piece whose signature no longer fits, since the export would otherwise never verify.
func (e *exportDir) setAside(p api.ExportPiece) error {
	folder := filepath.Join(e.path(api.SupersededDir), fmt.Sprintf("%s-%d", strings.TrimSuffix(filepath.Base(p.Files[0].Name), ".parquet"), p.Issued))
	ending := ""
	if !manifest.Intact(p) {
		ending = ".unsigned"
	}
	if err := files.WriteJSON(filepath.Join(folder, api.PieceFile+ending), p); err != nil {
		return err
	}
	for _, f := range p.Files {
		if err := e.keepFile(f, filepath.Join(folder, filepath.Base(f.Name)+ending)); err != nil {
			return err
		}
	}
	return errors.Join(files.Sync(folder), files.Sync(e.path(api.SupersededDir)), files.Sync(e.dir))
}

func (e *exportDir) keepFile(f api.ExportFile, as string) error {
	data, err := fs.ReadFile(os.DirFS(e.dir), f.Name) // which refuses a name that leads out of dir
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("cannot keep a copy of %s: move it away to replace it all the same: %w", e.path(f.Name), err)
	}
	if manifest.CheckFile(e.dir, f) != nil {
		as += ".damaged"
	}
	return files.Write(as, data)
}
