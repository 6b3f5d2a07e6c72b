package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export/manifest"
)

func TestNoRecordsAreSignedBeforeTheirWindowHasEnded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4*time.Minute)
	head, body := w.request("GET", fmt.Sprintf("/v1/export/records?from=%v&to=%v", start, w.now().Add(time.Hour)), viewerToken, "")
	if head.StatusCode != http.StatusConflict || !strings.Contains(body, api.TooSoonProblem) {
		t.Errorf("status %d: %.200q", head.StatusCode, body)
	}
}

func TestNoPieceStandsInForAnotherExports(t *testing.T) {
	t.Parallel()
	w, older, newer := newWorld(t, 4*time.Minute), t.TempDir(), t.TempDir()
	early := must(w.client(0).SaveExport(t.Context(), older, twoMinutes))
	late := must(w.client(0).SaveExport(t.Context(), newer, twoMinutes))
	verify := func(pieces []api.ExportPiece, swapped api.ExportPiece) (*api.Manifest, error) {
		dir := t.TempDir()
		m, _ := manifest.Of(pieces)
		if m == nil {
			m = new(*late)
			m.Pieces = pieces
		}
		err := cmp.Or(os.CopyFS(dir, os.DirFS(newer)), os.WriteFile(filepath.Join(dir, api.ManifestFile), must(json.Marshal(m)), 0o600))
		for _, f := range swapped.Files {
			err = cmp.Or(err, os.WriteFile(filepath.Join(dir, f.Name), must(os.ReadFile(filepath.Join(older, f.Name))), 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		return manifest.Verify(dir, authorityKey)
	}
	for i, p := range early.Pieces {
		if _, err := verify(slices.Replace(slices.Clone(late.Pieces), i, i+1, p), p); err == nil || !strings.Contains(err.Error(), "another export") {
			t.Errorf("with piece %d of another export it gives %v", i, err)
		}
	}

	// Release 0.5.0 signed records ahead, and gave no id.
	resigned := func(id string, issued api.Time) []api.ExportPiece {
		pieces := slices.Clone(late.Pieces)
		pieces[0].Issued = issued
		for i := range pieces {
			pieces[i].Export = id
			manifest.Sign(&pieces[i], authority.Signer())
		}
		return pieces
	}
	if _, err := verify(resigned("", late.To-4_000), api.ExportPiece{}); err != nil {
		t.Errorf("an honest export of 0.5.0 gives %v", err)
	}
	if _, err := verify(resigned("", late.To-20_000), api.ExportPiece{}); err == nil || !strings.Contains(err.Error(), "before their window ended") {
		t.Errorf("records that were signed in advance give %v", err)
	}
	if m, err := verify(resigned("id", late.To), api.ExportPiece{}); err != nil || len(m.Unreachable) != subregions {
		t.Errorf("records that are older than the readings give %+v, %v", m, err)
	}
}

// Release 0.5.0 knows no id, so it writes the pieces that it finds without theirs.
func TestMendingPutsRightAnExportThatAnEarlierReleaseFinished(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	w.kill(0)
	w.kill(1)
	before := must(w.client(2).SaveExport(t.Context(), dir, twoMinutes))
	dropIDs(t, dir, before)
	w.killed[0].Store(false)
	w.killed[1].Store(false)
	w.kill(2)
	w.kill(3)
	must(w.client(0).SaveExport(t.Context(), dir, client.ExportRequest{}))
	if _, err := manifest.Verify(dir, authorityKey); err != nil {
		t.Error(err)
	}
	aside := filepath.Join(dir, api.SupersededDir, "*")
	if checked := must(filepath.Glob(filepath.Join(aside, api.PieceFile))); len(checked) > 0 || len(must(filepath.Glob(filepath.Join(aside, "readings*.unsigned")))) == 0 {
		t.Errorf("verify would refuse %v, or the readings of the shard that is now out are gone", checked)
	}
}

func TestMendingFetchesAgainACompletePieceThatHasLostItsID(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	before := must(w.client(0).SaveExport(t.Context(), dir, twoMinutes))
	dropIDs(t, dir, before)
	must(w.client(0).SaveExport(t.Context(), dir, client.ExportRequest{}))
	if _, err := manifest.Verify(dir, authorityKey); err != nil {
		t.Error(err)
	}
}

func TestMendingKeepsTheExpiredReadingsOfAPieceThatHasLostItsID(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	before := must(w.client(0).SaveExport(t.Context(), dir, twoMinutes))
	dropIDs(t, dir, before)
	w.setRetention(1, time.Minute)
	after := must(w.client(0).SaveExport(t.Context(), dir, client.ExportRequest{}))
	if _, err := manifest.Verify(dir, authorityKey); err != nil || after.Label != api.Unavailable {
		t.Errorf("it is %s, and verifying gives %v", after.Label, err)
	}
	for _, p := range before.Pieces {
		if f := p.Files[0]; f.Table == "readings" && f.Rows > 0 {
			kept := must(filepath.Glob(filepath.Join(dir, api.SupersededDir, "*", f.Name+".unsigned")))
			if len(kept) != 1 {
				t.Fatalf("%s is kept as %v", f.Name, kept)
			}
			f.Name += ".unsigned"
			if err := manifest.CheckFile(filepath.Dir(kept[0]), f); err != nil {
				t.Error(err)
			}
		}
	}
}

// dropIDs rewrites an export's manifest as release 0.5.0 would.
func dropIDs(t *testing.T, dir string, m *api.Manifest) {
	t.Helper()
	for i := range m.Pieces {
		m.Pieces[i].Export = ""
	}
	if err := os.WriteFile(filepath.Join(dir, api.ManifestFile), must(json.Marshal(must(manifest.Of(m.Pieces)))), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAMendedExportHasTheAlarmsOfItsLateReadings(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	home, _ := w.plan.Home(deadSensor)
	w.dead[home].Store(true)
	if m := must(w.client(0).SaveExport(t.Context(), dir, twoMinutes)); !slices.Contains(m.Unreachable, home) {
		t.Errorf("with a node out, only the alarms of %v may be lacking", m.Unreachable)
	}
	backlog := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: deadSensor, Period: 2}, Subregion: home, X: 128, HasReading: true, Value: 1500}}
	w.later(func() { w.storage[home].Hear(w.now(), backlog.Encode(w.plan, w.ring.For(deadSensor))) })
	w.later(func() {
		w.dead[home].Store(false)
		for i := range w.controls {
			w.connect(i)
		}
	})
	c := w.client(0)
	w.eventually("the backlog has come", func() bool {
		a := must(c.Query(t.Context(), api.Query{Kind: "pressure", Above: new(100.0), From: twoMinutes.From, To: twoMinutes.To}))
		return len(a.Readings) == 1 && a.Label != api.Unavailable
	})
	m := must(c.SaveExport(t.Context(), dir, client.ExportRequest{}))
	if !slices.ContainsFunc(exported(dir, "alarms"), func(r exportedRow) bool { return r.Kind == "danger" }) || m.Unreachable != nil {
		t.Errorf("the mended export has the alarms %+v, and may lack those of %v", exported(dir, "alarms"), m.Unreachable)
	}
}

func TestAnExportGoesByTheNetworksTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4*time.Minute)
	w.paced.Store(true) // the export waits for the watermark
	w.skew[0].Store(int64(-2 * time.Minute))
	proxy := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			w.servers[0].ServeHTTP(rw, r)
		} else {
			w.servers[1].ServeHTTP(rw, r)
		}
	}))
	defer proxy.Close()
	c := must(client.New(client.Config{Servers: []string{proxy.URL}, Token: viewerToken, Patience: time.Minute}))
	defer c.Close()
	began := w.now().Stamp()
	if m := must(c.SaveExport(t.Context(), t.TempDir(), client.ExportRequest{Window: api.Window{From: start.Stamp()}, Subregions: api.Span(0, 0)})); m.To < began {
		t.Errorf("an export up to now, at %v, ends at %v", began, m.To)
	}
}

func (w *world) setRetention(edition int, retention time.Duration) {
	w.Helper()
	amendment := roster.Amendment{Edition: edition, Retention: retention}
	for _, s := range w.servers {
		if err := s.Node.Revisions.Revise(rootKey, nil, revision.Change{Amend: &amendment}); err != nil {
			w.Fatal(err)
		}
	}
}

func TestMendingSavesWhatHasNotExpiredAndLosesNothingThatHas(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 6*time.Minute), t.TempDir()
	window := client.ExportRequest{Window: api.Window{From: start.Stamp(), To: start.Add(5 * time.Minute).Stamp()}}
	w.kill(2)
	w.kill(3)
	before := must(w.client(0).SaveExport(t.Context(), dir, window))
	w.killed[2].Store(false)
	w.killed[3].Store(false)
	c := w.client(0)
	w.eventually("the shard is back", func() bool { return must(c.Query(t.Context(), alarming(0, 7))).Label != api.Unavailable })
	w.setRetention(1, w.now().Sub(start)-35*time.Second)
	must(c.SaveExport(t.Context(), dir, client.ExportRequest{}))
	if !slices.ContainsFunc(exported(dir, "readings"), func(r exportedRow) bool { return r.Subregion == 4 && r.Label != "unavailable" }) {
		t.Error("the shard's readings were not saved")
	}
	setAside := 0
	for _, folder := range must(filepath.Glob(filepath.Join(dir, api.SupersededDir, "readings*"))) {
		setAside += must(manifest.VerifyPiece(folder, authorityKey)).Files[0].Rows
	}
	if setAside != before.Rows["readings"] {
		t.Errorf("%d of the %d earlier readings were set aside", setAside, before.Rows["readings"])
	}
}

func TestAnExportIsCutWhereReadingsHaveExpiredUnderAnEarlierRetention(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6*time.Minute)
	w.setRetention(1, 4*time.Minute)
	w.hurry.Store(int64(19 * time.Millisecond))
	c := w.client(0)
	w.eventually("readings have expired", func() bool {
		q := alarming(0, 0)
		q.To = start.Add(20 * time.Second).Stamp()
		a, err := c.Query(t.Context(), q)
		return err == nil && len(a.Readings) == 0
	})
	w.hurry.Store(0)
	w.setRetention(2, time.Hour)
	m := must(c.SaveExport(t.Context(), t.TempDir(), client.ExportRequest{Window: api.Window{From: start.Stamp(), To: start.Add(5 * time.Minute).Stamp()}, Subregions: api.Span(0, 0)}))
	if last := m.Pieces[len(m.Pieces)-1]; m.Label != api.Unavailable || last.Label != api.Complete || last.From > m.Pieces[1].Expired+2_000 {
		t.Errorf("what is still kept has no label of its own: %+v", m)
	}
}

func TestMendingDestroysNoRow(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t, 4*time.Minute), t.TempDir()
	w.kill(0)
	w.kill(1)
	before := must(w.client(2).SaveExport(t.Context(), dir, twoMinutes))
	w.killed[0].Store(false)
	w.killed[1].Store(false)
	w.kill(2)
	w.kill(3)
	must(w.client(0).SaveExport(t.Context(), dir, client.ExportRequest{}))
	rows := append(exported(dir, "readings"), exported(filepath.Join(dir, api.SupersededDir, "*"), "readings")...)
	if left := len(slices.DeleteFunc(rows, func(r exportedRow) bool { return r.Subregion < 4 })); left != before.Rows["readings"] {
		t.Errorf("%d of the %d readings of the shard that is now out are left", left, before.Rows["readings"])
	}
}

// The second world is the same network without the note, as after a restore.
func TestMendingKeepsWhatIsLeftOfADamagedPiece(t *testing.T) {
	t.Parallel()
	w, restored, saved := newWorld(t, 4*time.Minute), newWorld(t, 5*time.Minute), t.TempDir()
	w.paced.Store(true) // the export waits for the watermark
	const note = "sand in the water"
	if head, body := w.request("POST", "/v1/notes", operatorToken, string(must(json.Marshal(api.Note{By: "ana", Comment: note})))); head.StatusCode != http.StatusOK {
		t.Fatal(body)
	}
	signed := must(w.client(0).SaveExport(t.Context(), saved, client.ExportRequest{Window: api.Window{From: start.Stamp(), To: w.now().Stamp() + 1}})).Pieces[0].Issued
	restored.eventually("the export is past", func() bool { return restored.now().Stamp() > signed })
	for _, left := range []string{"", "half of a table"} {
		dir := t.TempDir()
		alarms := filepath.Join(dir, "alarms.parquet")
		err := cmp.Or(os.CopyFS(dir, os.DirFS(saved)), os.Remove(alarms))
		if left != "" {
			err = cmp.Or(err, os.WriteFile(alarms, []byte(left), 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		if m := must(restored.client(0).SaveExport(t.Context(), dir, client.ExportRequest{})); m.Rows["actions"] != 0 {
			t.Fatal("the restored network has the note")
		}
		folder := filepath.Join(dir, api.SupersededDir, fmt.Sprintf("alarms-%d", signed))
		if !slices.ContainsFunc(exported(folder, "actions"), func(r exportedRow) bool { return r.Comment == note }) {
			t.Fatal("the only copy of the note is gone")
		}
		if lacking := manifest.Lacking(folder, must(manifest.VerifyPiece(folder, authorityKey))); !slices.Equal(lacking, []string{"alarms.parquet"}) {
			t.Errorf("the piece that was set aside lacks %v", lacking)
		}
		if kept, _ := os.ReadFile(filepath.Join(folder, "alarms.parquet.damaged")); string(kept) != left {
			t.Errorf("%q is kept of the damaged file, which had %q", kept, left)
		}
	}
}

func TestATrickleOfLateReadingsHoldsNoExportUp(t *testing.T) {
	t.Parallel()
	const periods = 16
	w := newWorld(t, 0)
	for w.now() < w.plan.PeriodStart(periods+4) {
		w.step(100 * time.Millisecond)
	}
	home, _ := w.plan.Home(deadSensor)
	began, waiting := w.now(), 0
	whole := began
	for p := roster.Period(2); p < periods; p++ {
		late := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: deadSensor, Period: p}, Subregion: home, X: 128, HasReading: true, Value: 1500}}
		w.storage[home].Hear(w.now(), late.Encode(w.plan, w.ring.For(deadSensor)))
		for range 10 {
			w.step(100 * time.Millisecond)
			if w.now().Sub(began) < 8*time.Second {
				whole = w.now() // the first pass may be yet to come
				continue
			}
			// An export asks again while the process cannot say how far it has judged, which must never last.
			j := w.controls[2].JudgedIn(w.now(), []int{home}, start, w.plan.PeriodStart(periods))[0]
			if !j.Waiting {
				whole = w.now()
			}
			if j.Unread || w.now().Sub(whole) > 3*time.Second || w.now().Add(-j.Behind) <= began {
				t.Fatalf("%v into the trickle: %+v", w.now().Sub(began), j)
			}
			if j.Behind > 0 {
				waiting++
			}
		}
	}
	if waiting == 0 {
		t.Error("no reading was ever waiting to be judged")
	}
}
