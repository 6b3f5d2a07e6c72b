package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
)

// After its backup the lost network takes posts, one of them for an instrument that it has declared since.
func TestInstrumentsReadingsSinceTheBackupAreImportedFromASurvivor(t *testing.T) {
	t.Parallel()
	s := newSite(t, fourMachines, "--set", "deployment.shard_size=2")
	s.declare()
	post := func(rows string) {
		if _, err := s.client.Post(t.Context(), []byte("instrument,time,value\n"+rows)); err != nil {
			t.Fatal(err)
		}
	}
	post("00001234,2024-03-10T05:30:00Z,7.84\n00001234,2024-03-10T06:00:00Z,7.9\n")
	saved := backUp(t, s.dir)
	later := filepath.Join(t.TempDir(), "later.yaml")
	if err := files.Write(later, []byte("instruments: [{name: sluice, quantity: level, unit: m, km: 0.35, interval: 1h, from: 2024-06-01, until: 2024-06-01 01:00}]")); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "instruments", "apply", later, "--dir", s.dir)
	post("00001234,2024-03-10T06:30:00Z,NAN\n00001234,2024-03-10T07:00:00Z,0.30000000000000004\nsluice,2024-06-01T00:00:00Z,1.5\nsluice,2024-06-01T01:00:00Z,-2\n")
	gauge, sluice, survivors := s.rowsOf("00001234"), s.rowsOf("sluice"), s.shares
	s.loseAndRestore(saved)
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	s.awaitComplete()

	// A post is confirmed once any one storage node has it.
	said := map[string]string{}
	for _, host := range []string{"a", "b", "c"} {
		file := salvaged(t, survivors[host])
		said[file] = levee(t, 0, "import", file, "--dir", s.dir)
		if again := levee(t, 0, "import", file, "--dir", s.dir); !strings.Contains(again, "Imported 0 readings of instruments") {
			t.Errorf("a repeat says: %s", again)
		}
	}
	if again := s.rowsOf("00001234"); again != gauge || !strings.Contains(gauge, "06:30=no-value") {
		t.Errorf("the gauge has %s, and had %s", again, gauge)
	}
	for file, text := range said {
		if declarations := file + ".instruments.yaml"; strings.Contains(text, "levee instruments apply "+declarations) {
			levee(t, 0, "instruments", "apply", declarations, "--dir", s.dir)
		}
	}
	if again := s.rowsOf("sluice"); again != sluice {
		t.Errorf("the later instrument has %s, and had %s", again, sluice)
	}
}

func TestInstrumentsReadingsOutliveTheRecoveryKey(t *testing.T) {
	t.Parallel()
	first, r := up(t, t.TempDir(), small)
	r.declare()
	write := func(path, text string) string {
		if err := files.Write(path, []byte(text)); err != nil {
			t.Fatal(err)
		}
		return path
	}
	post := func(rows string) {
		levee(t, 0, "instruments", "post", write(filepath.Join(t.TempDir(), "post.csv"), "instrument,time,value\n"+rows), "--dir", r.dir)
	}
	// The river has more than one post can take. The gauge has a hole, a time without a value and one with two.
	const riverReadings = api.MaxPostReadings + 2
	for half := range 2 {
		var rows strings.Builder
		for i := half; i < riverReadings; i += 2 {
			fmt.Fprintf(&rows, "river,%d,%v\n", time.Date(2024, 1, 1, 0, i, 0, 0, time.UTC).Unix(), float64(i%400)/100)
		}
		post(rows.String())
	}
	post("00001234,2024-03-10T05:30:00Z,0.30000000000000004\n00001234,2024-03-10T06:00:00Z,NAN\n00001234,2024-03-10T07:00:07Z,-1e-12\n00001234,2024-03-10T07:00:07Z,8.5\n" +
		"well-1,2024-05-01T15:00:00Z,68.9\n")
	declared := levee(t, 0, "instruments", "--yaml", "--dir", r.dir)
	declared = declared[:strings.Index(declared, `  - name: "well-1"`)]
	levee(t, 0, "instruments", "apply", write(filepath.Join(t.TempDir(), "fewer.yaml"), declared), "--prune", "--dir", r.dir)
	gauge := r.rowsOf("00001234")

	saved, table := filepath.Join(t.TempDir(), "saved"), filepath.Join(t.TempDir(), "readings.csv")
	eventually(t, "a backup", func() bool { // a busy machine may have a subregion unavailable for a moment
		_ = os.RemoveAll(saved)
		c := begin(t, "backup", saved, "--dir", r.dir)
		<-c.exited
		return c.ProcessState.Success()
	})
	first.end(syscall.SIGTERM)
	requireSays(t, elsewhere(t, 0, "", "salvage", saved, "--csv", table), "3 instruments and 100006 readings", "1 reading of instruments that were removed")
	folder := table + ".instruments"
	if text, err := os.ReadFile(filepath.Join(folder, "withdrawn-00001.csv")); string(text) != "instrument,time,value,unit\nwell-1,2024-05-01T15:00:00Z,68.9,kPa\n" {
		t.Errorf("the removed instrument has %q: %v", text, err)
	}

	_, r = up(t, t.TempDir(), small)
	r.awaitComplete()
	levee(t, 0, "instruments", "apply", filepath.Join(folder, "instruments.yaml"), "--dir", r.dir)
	posts, _ := filepath.Glob(filepath.Join(folder, "readings-*.csv")) // the pattern is valid
	for _, path := range posts {
		levee(t, 0, "instruments", "post", path, "--dir", r.dir)
	}
	if again := levee(t, 0, "instruments", "--yaml", "--dir", r.dir); again != declared {
		t.Errorf("the new network has\n%s\nand the old one had\n%s", again, declared)
	}
	if again := r.rowsOf("00001234"); again != gauge || !strings.Contains(gauge, "06:00=no-value") {
		t.Errorf("the gauge has %s, and had %s", again, gauge)
	}
	var river []api.InstrumentReading
	eventually(t, "the river's readings", func() bool {
		began := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
		window := api.Window{From: api.TimeOf(began) - 1, To: api.TimeOf(began.Add(riverReadings * time.Minute))}
		answer, err := r.client.InstrumentReadings(t.Context(), api.InstrumentQuery{Names: []string{"river"}, Window: window})
		if err == nil {
			river = answer.Instruments[0].Readings
		}
		return len(river) == riverReadings
	})
	for i, reading := range river {
		if reading.Value != float64(i%400)/100 {
			t.Fatalf("reading %d of the river is %+v", i, reading)
		}
	}

	// Without the declarations, the readings still come out.
	write(filepath.Join(saved, "plan", "revisions.json"), "a bad sector")
	said := elsewhere(t, 3, "", "salvage", saved, "--csv", table+"2")
	requireSays(t, said, "revisions.json is missing or damaged", "Wrote 100007 readings of instruments", "go by numbers")
}
