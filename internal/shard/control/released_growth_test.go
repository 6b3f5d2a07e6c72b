package control_test

import (
	"crypto/ed25519"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestANetworkThatWasGrownOpensWhole(t *testing.T) {
	const format3 released = "../../../testdata/format-3"
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := t.TempDir()
	check(exec.Command("tar", "-xjf", filepath.Join(string(format3), "data.tar.bz2"), "-C", path).Run())
	dir, err := deploy.Open(path)
	check(err)
	stored, settings := dir.Plan, readStored[api.Settings](t, format3, "settings.json")
	if stored.Edition() != settings.Edition || stored.Subregions() != settings.Subregions || stored.Spares != settings.Spares ||
		stored.Replicas != settings.Replicas || api.Duration(stored.Retention) != settings.Retention {
		t.Fatalf("the settings were %+v, and the plan is %+v", settings, stored.Config)
	}
	root, err := dir.OpenRoot()
	check(err)
	defer root.Close()
	if state := root.State(); !reflect.DeepEqual(state.Amendments, stored.Amendments()) || len(state.Tokens) != 1 {
		t.Fatalf("the revisions give the amendments %+v, and the tokens %v", state.Amendments, state.Tokens)
	}

	authority, err := dir.Authority()
	check(err)
	own, public, err := dir.FirstKeys()
	check(err)
	was := readStored[api.Answer](t, format3, "pressure.json")
	b := &bench{t: t, plan: stored, authority: authority, ring: authority.Ring(), firstKeys: public, now: roster.TimeOf(was.To.UTC().Add(time.Minute)),
		signers: map[message.Addr]ed25519.PrivateKey{}, nodes: map[message.Addr]message.Node{}, disks: map[message.Addr]*disk.Memory{},
		mute: map[roster.SensorID]bool{}, receipts: map[report.ID]report.Receipt{}}
	for i, k := range own {
		b.order, b.signers[store(i)] = append(b.order, store(i)), k.Signer
	}
	b.order = append(b.order, center(0), center(1))
	for _, who := range b.order {
		b.disks[who] = inMemory(t, dir.DataDir(who))
	}
	b.resume()
	for range 3 { // the bench itself runs only the lowest ids
		id := stored.Members(settings.Subregions - 1)[0]
		b.hear(settings.Subregions-1, b.reading(id, stored.LastDue(id, b.now), ordinary))
		b.run(time.Second)
	}
	rows := slices.DeleteFunc(was.Readings, func(r api.Reading) bool { return r.Time > was.Watermark })
	for c := range settings.Replicas {
		got := b.askAt(c, query.Query{Kind: roster.Pressure, Values: roster.AllValues, Subregions: api.Span(0, settings.Subregions-1),
			From: roster.TimeOf(was.From.UTC()), To: roster.TimeOf(was.Watermark.UTC())})
		if got.Label != api.Complete || !slices.Equal(got.Readings, rows) || rows[len(rows)-1].Subregion != settings.Subregions-1 {
			t.Errorf("control %d has the parts %+v and the rows\n%v, not\n%v", c, got.Subregions, got.Readings, rows)
		}
	}
}
