package flash

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
)

func backlogAt(t *testing.T, path string) (*File, *Backlog) {
	t.Helper()
	f, err := OpenFile(path, func(err error) { panic(err) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return f, Open(f.Chip(1, Size))
}

// syncInto has each sync of a file copy it to what a power cut would leave.
func syncInto(f *File, path, durable string) {
	f.sync = func() error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(durable, data, 0o600))
	}
}

func TestAPowerCutTakesOnlyTheLastSecondsReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, durable := filepath.Join(t.TempDir(), "flash"), filepath.Join(t.TempDir(), "flash")
		f, b := backlogAt(t, path)
		syncInto(f, path, durable)
		for period := range roster.Period(3) {
			b.Add(Reading{Period: period})
			time.Sleep(time.Second)
			synctest.Wait()
			if _, after := backlogAt(t, durable); after.Len() != b.Len() {
				t.Fatalf("%d of %d readings are on the disk", after.Len(), b.Len())
			}
		}
	})
}

func TestKnownIssueAPowerCutTakesTheLastSecondsReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, durable := filepath.Join(t.TempDir(), "flash"), filepath.Join(t.TempDir(), "flash")
		f, b := backlogAt(t, path)
		syncInto(f, path, durable)
		b.Add(Reading{Period: 1})
		_, after := backlogAt(t, durable)
		known.IssueIf(t, after.Len() < b.Len(), "a reading that the flash has taken is not on the disk")
		time.Sleep(syncAfter)
		synctest.Wait()
	})
}

func TestKnownIssueReadingsOnALostFlashAreNotCountedAsDropped(t *testing.T) {
	path := filepath.Join(t.TempDir(), "flash")
	_, b := backlogAt(t, path)
	for period := range roster.Period(3 * perPage) {
		b.Add(Reading{Period: period})
	}
	if err := os.Truncate(path, PageSize); err != nil {
		t.Fatal(err)
	}
	found := ""
	if _, after := backlogAt(t, path); after.Len()+int(after.Dropped()) < b.Len() {
		found = fmt.Sprintf("of %d readings, %d are left and %d are counted", b.Len(), after.Len(), after.Dropped())
	}
	known.Issue(t, found)
}
