package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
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
		return len(fetched[0].Unreachable) > 0 && (hasMore || whole)
	case vouches(old.ExportPiece):
		return hasMore || unavailable
	case fetched[0].Expired > old.Expired && vouched && !old.damaged:
		return false // it is set aside
	}
	return hasMore
}

func vouches(p api.ExportPiece) bool { return p.Label != "" && p.Label != api.Unavailable }

// factsIn counts a piece's readings, alarms and actions.
func factsIn(p api.ExportPiece) (rows int) {
	for _, f := range p.Files {
		if f.Table != "gaps" && f.Table != "labels" {
			rows += f.Rows
		}
	}
	return rows
}

// setAside keeps a copy of a piece that is to be replaced, and may be the last to have some rows.
func (e *exportDir) setAside(p api.ExportPiece) error {
	folder := filepath.Join(e.path(api.SupersededDir), fmt.Sprintf("%s-%d", strings.TrimSuffix(filepath.Base(p.Files[0].Name), ".parquet"), p.Issued))
	for _, f := range p.Files {
		data, err := os.ReadFile(e.path(f.Name))
		if err == nil {
			err = files.Write(filepath.Join(folder, filepath.Base(f.Name)), data)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(files.WriteJSON(filepath.Join(folder, api.PieceFile), p), files.Sync(folder), files.Sync(e.path(api.SupersededDir)), files.Sync(e.dir))
}
