package flash

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
)

func TestAHandOverBringsAllThatTheOldFlashGainedAfterItsCopy(t *testing.T) {
	type state struct {
		readings, dropped, generation int
		installed                     bool
	}
	stateAt := func(path string) state {
		_, b := backlogAt(t, path)
		return state{b.Len(), int(b.Dropped()), b.Generation(3), Installed(b.chip)}
	}
	holdingsAt := func(path string) Holdings {
		all, err := ReadHoldings(path)
		if err != nil {
			t.Fatal(err)
		}
		return all
	}
	for name, gain := range map[string]func(*Backlog){
		"a reading":    func(b *Backlog) { b.Add(Reading{Period: 2}) },
		"drops":        func(b *Backlog) { b.dropped.add(b.chip, perPage) },
		"a rekey":      func(b *Backlog) { b.KeepGeneration(3, 2) },
		"an enrolment": func(b *Backlog) { MarkInstalled(b.chip) },
	} {
		old, moved := filepath.Join(t.TempDir(), "flash"), filepath.Join(t.TempDir(), "flash")
		_, b := backlogAt(t, old)
		b.Add(Reading{Period: 1})
		b.dropped.add(b.chip, perPage)
		b.KeepGeneration(3, 1)
		if err := os.CopyFS(filepath.Dir(moved), os.DirFS(filepath.Dir(old))); err != nil {
			t.Fatal(err)
		}
		gain(b)
		lacking := holdingsAt(old)
		lacking.Remove(holdingsAt(moved))
		if err := lacking.AddTo(moved); err != nil {
			t.Fatal(err)
		}
		if got, want := stateAt(moved), stateAt(old); got != want {
			t.Errorf("%s: the new flash has %+v, and the old one %+v", name, got, want)
		}
		if lacking.Remove(holdingsAt(moved)); len(lacking) > 0 {
			t.Errorf("%s: a second hand-over would bring %+v", name, lacking)
		}
	}
}

// Nothing on the new flash says which readings it has dropped, and to bring none would lose those that it never had.
func TestKnownIssueAHandOverToAFullFlashCountsDropsTwice(t *testing.T) {
	const size = 8 * PageSize
	old, moved := filepath.Join(t.TempDir(), "flash"), filepath.Join(t.TempDir(), "flash")
	taken := 0
	take := func(path string, count int) (accounted int) {
		if err := withFile(path, func(f *File) {
			b := Open(f.Chip(1, size))
			for range count {
				taken++
				b.Add(Reading{Period: roster.Period(taken)})
			}
			accounted = b.Len() + int(b.Dropped())
		}); err != nil {
			t.Fatal(err)
		}
		return accounted
	}
	take(old, 2*perPage)
	if err := os.CopyFS(filepath.Dir(moved), os.DirFS(filepath.Dir(old))); err != nil {
		t.Fatal(err)
	}
	if accounted := take(moved, 10*perPage); accounted != taken {
		t.Fatalf("before the hand-over, %d of %d are held or dropped", accounted, taken)
	}
	lacking, err := ReadHoldings(old)
	own, ownErr := ReadHoldings(moved)
	lacking.Remove(own)
	if err := errors.Join(err, ownErr, lacking.AddTo(moved)); err != nil {
		t.Fatal(err)
	}
	accounted := take(moved, perPage)
	known.IssueIf(t, accounted > taken, fmt.Sprintf("%d readings are held or dropped, and %d were taken", accounted, taken))
}
