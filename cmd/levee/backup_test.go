package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestARestoredNetworkHasItsPastAndListsWhatItLacks(t *testing.T) {
	t.Parallel()
	saved, restored := filepath.Join(t.TempDir(), "saved"), t.TempDir()
	first, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	r.fault("kill storage 2")
	if said := levee(t, 3, "backup", saved+"1", "--dir", r.dir); !strings.Contains(said, "2 were unavailable") {
		t.Errorf("a backup without storage 2 said %q", said)
	}
	r.fault("restart storage 2")
	r.awaitComplete()
	levee(t, 0, "sensors", "retire", "3", "--by", "ana", "--comment", "washed away", "--dir", r.dir)
	before := r.awaitComplete()
	r.fault("kill control 0")
	eventually(t, "a backup", func() bool { // a busy machine may have a subregion unavailable for a moment
		_ = os.RemoveAll(saved)
		c := begin(t, "backup", saved, "--dir", r.dir)
		<-c.exited
		return c.ProcessState.Success()
	})
	ended := api.TimeOf(time.Now())
	levee(t, 1, "backup", saved, "--dir", r.dir)
	r.fault("kill storage 2")
	said := levee(t, 3, "backup", saved+"2", "--full", "--dir", r.dir)
	named, _, _ := strings.Cut(said[strings.LastIndex(said, "\nSubregions ")+1:], " were unavailable")
	// It names more subregions once control 0 is missed.
	if unsure, err := api.ParseSubregions(strings.TrimPrefix(named, "Subregions ")); err != nil || !slices.Contains(unsure, 2) {
		t.Errorf("a backup without storage 2 and control 0 said %q", said)
	}
	eventually(t, "readings after the backup", func() bool {
		return len(r.ask(api.Query{Kind: "pressure", From: ended + 4000, To: ended + 60_000}).Readings) > 0
	})
	first.end(syscall.SIGTERM)

	stores, _ := filepath.Glob(filepath.Join(saved+"2", "shard-0", "*.piece"))
	if err := errors.Join(os.RemoveAll(saved+"1"), os.Truncate(stores[0], 1)); err != nil {
		t.Fatal(err)
	}
	if said := levee(t, 1, "restore", saved+"2", "--dir", restored); !strings.Contains(said, "missing or damaged") {
		t.Errorf("a damaged backup gave %q", said)
	}
	levee(t, 1, "restore", saved, "--dir", r.dir)
	levee(t, 0, "restore", saved, "--dir", restored)

	_, r = up(t, restored)
	r.awaitComplete()
	eventually(t, "three copies", func() bool {
		status, err := r.client.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Copies < 3 })
	})
	// Storage must have it all again, so the control center can lose its copies.
	for _, fault := range []string{"wipe control 0", "wipe control 1", "restart control 0", "restart control 1"} {
		r.fault(fault)
	}
	r.awaitComplete()
	want := slices.DeleteFunc(before.Readings, func(r api.Reading) bool { return r.Time > before.Watermark })
	if past := r.ask(api.Query{Kind: "pressure", From: before.From, To: before.Watermark}); len(want) == 0 || !slices.Equal(past.Readings, want) {
		t.Errorf("the past was %v, and is %v", want, past.Readings)
	}
	if lost := r.ask(api.Query{Kind: "pressure", From: ended + 1000, To: ended + 4000}); lost.Label == api.Complete || lost.Totals.Silent == 0 {
		t.Errorf("the time after the backup is %s, with %+v", lost.Label, lost.Totals)
	}
	if log := listed(t, 0, "actions", "--dir", restored); !strings.Contains(log, "washed away") {
		t.Errorf("the operator log is %q", log)
	}
	if alarms := listed(t, 0, "alarms", "--json", "--dir", restored); strings.Contains(alarms, "misbehaviour") {
		t.Errorf("somebody is accused: %s", alarms)
	}
}
