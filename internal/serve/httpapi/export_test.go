package httpapi

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export/manifest"
)

var (
	authorityKey = authority.Signer().Public().(ed25519.PublicKey)
	twoMinutes   = client.ExportRequest{Window: api.Window{From: start.Stamp(), To: start.Add(2 * time.Minute).Stamp()}}
)

// exportedRow has columns of several tables.
type exportedRow struct {
	Time      int64    `parquet:"time,timestamp(millisecond)"`
	From      int64    `parquet:"from_time,timestamp(millisecond)"`
	Subregion int32    `parquet:"subregion"`
	Sensor    int32    `parquet:"sensor"`
	Kind      string   `parquet:"kind"`
	Value     float64  `parquet:"value"`
	KM        float64  `parquet:"km"`
	Label     string   `parquet:"label"`
	Cause     string   `parquet:"cause"`
	BandMax   *float64 `parquet:"band_max"`
	Comment   string   `parquet:"comment"`
}

func exported(dir, table string) (rows []exportedRow) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, table+"*.parquet"))) {
		rows = append(rows, must(parquet.ReadFile[exportedRow](path))...)
	}
	return rows
}

// checkExport holds the rows of an export of twoMinutes against what the sensors took.
func (w *world) checkExport(dir string) *api.Manifest {
	w.Helper()
	m, err := manifest.Verify(dir, authorityKey)
	if err != nil {
		w.Fatal(err)
	}
	rows := map[string][]api.Reading{}
	for _, r := range exported(dir, "readings") {
		rows[r.Kind] = append(rows[r.Kind], api.Reading{Sensor: int(r.Sensor), Subregion: int(r.Subregion), Time: api.Time(r.Time), Value: r.Value, KM: r.KM})
	}
	for _, kind := range manifest.Kinds {
		slices.SortStableFunc(rows[kind], func(a, b api.Reading) int { return cmp.Compare(a.Subregion, b.Subregion) })
		if want := w.produced(api.Query{Kind: kind, Subregions: api.Span(0, 7), From: m.From, To: m.To}); len(want) == 0 || !reflect.DeepEqual(rows[kind], want) {
			w.Errorf("the export has %d %s readings, and the sensors took %d", len(rows[kind]), kind, len(want))
		}
	}
	return m
}

func TestAnExportHasEveryRowGapLabelAndNote(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	const note = `=1+1, "Sandsäcke" <b>`
	if head, body := w.request("POST", "/v1/notes", operatorToken, string(must(json.Marshal(api.Note{By: "ana", Comment: note})))); head.StatusCode != 200 {
		t.Fatal(body)
	}
	viewer := must(client.New(client.Config{Servers: []string{w.web[2].URL}, Token: viewerToken, Patience: time.Minute}))
	defer viewer.Close()
	w.hurry.Store(int64(19 * time.Millisecond)) // the dead sensor holds the watermark back for 18 s
	must(viewer.SaveExport(t.Context(), dir, client.ExportRequest{Window: api.Window{Last: time.Hour}}))
	if m := w.checkExport(dir); m.Label != api.Suspect || m.Rows["alarms"] == 0 || m.Pieces[1].Watermark < m.To {
		t.Errorf("the manifest is %+v", m)
	}
	has := func(table string, match func(exportedRow) bool) {
		t.Helper()
		if rows := exported(dir, table); !slices.ContainsFunc(rows, match) {
			t.Errorf("a row is missing from the %s: %+v", table, rows)
		}
	}
	has("gaps", func(r exportedRow) bool { return r.Sensor == lostSensor && r.BandMax != nil && *r.BandMax == 85 })
	has("gaps", func(r exportedRow) bool { return r.Sensor == deadSensor && r.BandMax == nil })
	has("gaps", func(r exportedRow) bool { return r.Sensor == hiddenSensor && r.Cause == "withheld" })
	has("labels", func(r exportedRow) bool { return r.Subregion == 3 && r.Label == "suspect" })
	has("readings", func(r exportedRow) bool { return r.Sensor == lostSensor && r.Label == "gaps-explained" })
	has("actions", func(r exportedRow) bool { return r.Comment == note })
}

func TestAnExportGoesOnAfterABreakAtAnotherReplica(t *testing.T) {
	t.Parallel()
	w, dir := inPieces(t), t.TempDir()
	ctx := t.Context()
	m := must(w.client(0).SaveExport(ctx, dir, twoMinutes))
	if len(m.Pieces) <= 3 {
		t.Fatalf("no piece was split: %+v", m)
	}
	// The break comes while a damaged piece is being replaced.
	damaged, sound := filepath.Join(dir, m.Pieces[2].Files[0].Name), filepath.Join(dir, m.Pieces[1].Files[0].Name)
	before := must(os.Stat(sound))
	if err := cmp.Or(os.Truncate(damaged, 10), os.Mkdir(damaged+".new", 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := w.client(0).SaveExport(ctx, dir, twoMinutes); err == nil {
		t.Fatal("a file that cannot be written gave no error")
	}
	if _, err := manifest.Verify(dir, authorityKey); err == nil || !strings.Contains(err.Error(), "broke off") {
		t.Errorf("an unfinished export gives %v", err)
	}
	journal := filepath.Join(dir, manifest.UnfinishedFile)
	if err := cmp.Or(os.Remove(damaged+".new"), os.Truncate(journal, must(os.Stat(journal)).Size()-20)); err != nil {
		t.Fatal(err)
	}
	w.kill(0)
	must(w.client(0, 1).SaveExport(ctx, dir, client.ExportRequest{}))
	if w.checkExport(dir); !os.SameFile(before, must(os.Stat(sound))) {
		t.Error("a sound piece was fetched again")
	}
	other := twoMinutes
	other.To--
	if _, err := w.client(1).SaveExport(ctx, dir, other); err == nil || !strings.Contains(err.Error(), "another directory") {
		t.Errorf("another window in the same directory gives %v", err)
	}
}

func TestAnExportIsUnavailableWithoutAShardUntilItIsRepeated(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	w.kill(2)
	w.kill(3)
	if m := must(w.client(0).SaveExport(t.Context(), dir, twoMinutes)); m.Label != api.Unavailable || len(m.Unreachable) == 0 {
		t.Errorf("with a shard dead the manifest is %+v", m)
	}
	w.killed[2].Store(false)
	w.killed[3].Store(false)
	w.eventually("the export is mended", func() bool {
		m := must(w.client(0).SaveExport(t.Context(), dir, twoMinutes))
		return m.Label == api.Suspect && len(m.Unreachable) == 0
	})
	w.checkExport(dir)
}

func TestAnyChangeToAnExportIsNamed(t *testing.T) {
	t.Parallel()
	w, original := inPieces(t), t.TempDir()
	m := must(w.client(0).SaveExport(t.Context(), original, twoMinutes))
	text, table := must(os.ReadFile(filepath.Join(original, api.ManifestFile))), m.Pieces[1].Files[0].Name
	flipped := must(os.ReadFile(filepath.Join(original, table)))
	flipped[50] ^= 1
	replaced := func(old, by string) []byte { return bytes.Replace(text, []byte(old), []byte(by), 1) }
	with := func(pieces ...[]api.ExportPiece) []byte {
		changed, _ := manifest.Of(slices.Concat(pieces...))
		return must(json.Marshal(changed))
	}
	var generic any
	if err := json.Unmarshal(text, &generic); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		file string
		data []byte
		want string
	}{
		{api.ManifestFile, append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...), ""},
		{api.ManifestFile, must(json.Marshal(generic)), ""},
		{"._" + table, []byte("x"), ""},
		{table, flipped, table + " was changed"},
		{table, flipped[:99], "cut off"},
		{"readings-more.parquet", flipped, "no part of the export"},
		{api.ManifestFile, text[:len(text)/2], "not a whole manifest"},
		{api.ManifestFile, replaced(`"suspect"`, `"complete"`), `"label" was changed`},
		{api.ManifestFile, replaced(`"label":`, `"label": "complete", "label":`), "twice"},
		{api.ManifestFile, replaced(`"label":`, `"safe": true, "label":`), "did not sign"},
		{api.ManifestFile, bytes.ReplaceAll(text, []byte(`"suspect"`), []byte(`"gaps-explained"`)), "signature does not match"},
		{api.ManifestFile, with(m.Pieces[:len(m.Pieces)-1]), "lacks the pressure readings"},
		{api.ManifestFile, with(m.Pieces[:1], m.Pieces[2:]), "lacks the moisture readings"},
		{api.ManifestFile, with(m.Pieces, m.Pieces[1:2]), "twice"},
	} {
		dir := t.TempDir()
		if err := cmp.Or(os.CopyFS(dir, os.DirFS(original)), os.WriteFile(filepath.Join(dir, c.file), c.data, 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, err := manifest.Verify(dir, authorityKey); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("a change to %s gives %v; want %q", c.file, err, c.want)
		}
	}
	if _, err := manifest.Verify(original, make(ed25519.PublicKey, ed25519.PublicKeySize)); err == nil || !strings.Contains(err.Error(), "another key") {
		t.Errorf("another network's key gives %v", err)
	}
}

func TestASecondExportToOneDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	w, dir, first := newWorld(t, 4*time.Minute), t.TempDir(), twoMinutes
	second := w.client(1)
	first.Progress = func(float64) {
		if _, err := second.SaveExport(t.Context(), dir, twoMinutes); err == nil || !strings.Contains(err.Error(), "another export is being written") {
			t.Errorf("the second gives %v", err)
		}
	}
	must(w.client(0).SaveExport(t.Context(), dir, first))
	w.checkExport(dir)
}

func TestAnExportAtTheEdgeOfTheRetention(t *testing.T) {
	t.Parallel()
	w, early, late := newWorld(t, 4*time.Minute), t.TempDir(), t.TempDir()
	old := must(w.client(0).SaveExport(t.Context(), early, twoMinutes)).Pieces[1]
	amendment := roster.Amendment{Edition: 1, Retention: w.now().Sub(start) - 35*time.Second}
	for _, s := range w.servers {
		if err := s.Node.Revisions.Revise(rootKey, nil, revision.Change{Amend: &amendment}); err != nil {
			t.Fatal(err)
		}
	}
	m := must(w.client(0).SaveExport(t.Context(), late, client.ExportRequest{Window: api.Window{From: twoMinutes.From, To: start.Add(210 * time.Second).Stamp()}}))
	if m.Label != api.Unavailable || m.Pieces[len(m.Pieces)-1].Label == api.Unavailable {
		t.Errorf("what is still kept has no label of its own: %+v", m)
	}
	if err := os.Remove(filepath.Join(early, old.Files[2].Name)); err != nil {
		t.Fatal(err)
	}
	if _, err := w.client(0).SaveExport(t.Context(), early, client.ExportRequest{}); err == nil || !strings.Contains(err.Error(), "now gives only") {
		t.Errorf("mending what has expired gives %v", err)
	}
	if old.Files = old.Files[:2]; manifest.CheckFiles(early, []api.ExportPiece{old})[0] != nil {
		t.Error("mending has overwritten the last copy of some readings")
	}
}
