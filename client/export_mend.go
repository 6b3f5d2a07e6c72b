package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
		return len(fetched[0].Unreachable) > 0 && (hasMore || whole && factsIn(old.ExportPiece) == rows)
	case vouches(old.ExportPiece):
		return hasMore || unavailable
	case fetched[0].Expired > old.Expired && vouched && !old.damaged:
		return false // it is set aside
	}
	return hasMore
}

// mayHaveMore reports whether a saved piece may have a row that those which replace it lack.
func mayHaveMore(old savedPiece, fetched []fetchedPiece) bool {
	same := len(fetched) == 1 && slices.EqualFunc(old.Files, fetched[0].Files, func(a, b api.ExportFile) bool { return a == b || !hasFacts(a) })
	if old.damaged || old.fresh || same || factsIn(old.ExportPiece) == 0 {
		return false
	}
	return slices.ContainsFunc(fetched, func(p fetchedPiece) bool { return p.Label != api.Complete })
}

func hasFacts(f api.ExportFile) bool { return f.Table != "gaps" && f.Table != "labels" }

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
