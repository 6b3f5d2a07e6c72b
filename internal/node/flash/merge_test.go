package flash

import (
	"os"
	"path/filepath"
	"testing"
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
