package httpapi

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/known"
)

// Control 1 gets nothing from any other control disk, as a new one does when all are lost. Storage has only the summary.
func TestKnownIssueAKeptAnswersRowsDoNotComeBackFromStorage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(1)
	note := must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Subregions: "0", Keep: "pressure"}))
	w.keptAt(0, note)
	var k api.Kept
	w.eventually("it has read the office log", func() bool {
		k = kept.Store{Disk: w.disks[1]}.Describe(note.Kept)
		return k.State == api.KeptSummary || k.State == api.KeptWhole
	})
	known.IssueIf(t, k.State != api.KeptWhole, "it has the answer's summary, and none of its rows")
}
