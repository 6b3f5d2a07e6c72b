package control_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// The store's own check finds any hole that a damaged file leaves. These tests
// make holes behind its back, as format 1 may already have them.

// lose deletes the first keys of subregion 2 in a table, up to well past the alarming reading.
func lose(d *disk.Memory, table byte) {
	var changes []disk.Change
	prefix := binary.BigEndian.AppendUint16([]byte{table}, 2)
	d.Scan(prefix, disk.End(prefix), func(key, _ []byte) bool {
		changes = append(changes, disk.Change{Key: slices.Clone(key), End: append(slices.Clone(key), 0)})
		return len(changes) < 25
	})
	d.Write(changes...)
}

// requireStop runs do, which must stop control 0 as damaged.
func (b *bench) requireStop(want string, do func()) {
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.Contains(cause, want) {
			b.t.Fatalf("want a stop because it %s, got: %s", want, cause)
		}
	}()
	do()
}

// requireRebuild empties control 0, which must then find the alarming reading and no cheat.
func (b *bench) requireRebuild() {
	b.t.Helper()
	b.work = nil
	b.start(center(0), disk.NewMemory())
	b.run(time.Minute)
	b.expect(b.ask(2), api.Complete, 1, 0)
	for _, e := range b.control(0).Episodes() {
		if e.Kind == api.Misbehaviour {
			b.t.Fatalf("an honest node stands accused: %+v", e)
		}
	}
}

func TestAHoleInItsOwnStoreStopsAControlBeforeItAccusesOrAnswers(t *testing.T) {
	for name, hole := range map[string]struct {
		tables, want string
		age          time.Duration
	}{
		"batches":       {"bi", "lacks batch", 3 * time.Minute},
		"index entries": {"i", "lacks a row", 3 * time.Minute},
		"recent pages":  {"P", "lacks its page", 3 * time.Minute},
		"old batches":   {"bi", "lacks batch", ledger.Recent + 5*time.Minute},
		"old pages":     {"P", "lacks its page", ledger.Recent + 5*time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, slow)
			b.hear(2, b.skip(21))
			b.run(hole.age)
			d := b.disks[center(0)].Copy(0)
			for _, table := range []byte(hole.tables) {
				lose(d, table)
			}
			b.requireStop(hole.want, func() {
				b.start(center(0), d)
				b.run(10 * time.Second)
				b.ask(2)
				b.run(90 * time.Second) // the audit comes round to old batches
			})
			b.requireRebuild()
		})
	}
}

func TestAHoleIsFoundEvenIfThePrimaryStandsAccused(t *testing.T) {
	b := running(t, slow)
	b.run(3 * time.Minute)
	b.lie(2, func(s *signedlog.Statement) {
		s.Rows = append(s.Rows, signedlog.Row{Slot: roster.Slot{Sensor: 21}, Value: alarming})
	})
	b.run(10 * time.Second)
	b.tamper = nil
	b.expect(b.ask(2), api.Suspect, 0, 0)
	d := b.disks[center(0)].Copy(0)
	lose(d, 'i')
	b.requireStop("lacks a row", func() {
		b.start(center(0), d)
		b.run(10 * time.Second)
	})
}
