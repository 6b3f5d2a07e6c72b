package control_test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"os"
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
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// released is the directory of what a release stored.
type released string

const format1, format2 released = "../../../testdata/format-1", "../../../testdata/format-2"

// format1Dead are the sensors that died in that run.
var format1Dead = []int{1, 27, 29}

func readStored[T any](t *testing.T, from released, name string) (v T) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(string(from), name))
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// inMemory opens a store on the real engine, and returns a copy of it.
func inMemory(t *testing.T, dir string) *disk.Memory {
	t.Helper()
	stored, err := pebbledisk.Open(dir, pebbledisk.Options{Fail: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	defer stored.Close()
	d := disk.NewMemory()
	stored.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		d.Write(disk.Change{Key: slices.Clone(key), Value: slices.Clone(value)})
		return true
	})
	return d
}

// loadStored returns a maker of benches that have the stored disks, and no node running yet.
func loadStored(t *testing.T, from released) func() *bench {
	path := t.TempDir()
	if out, err := exec.Command("tar", "-xjf", filepath.Join(string(from), "data.tar.bz2"), "-C", path).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	dir, err := deploy.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	authority, err := dir.Authority()
	if err != nil {
		t.Fatal(err)
	}
	own, public, err := dir.FirstKeys()
	if err != nil {
		t.Fatal(err)
	}
	signers := map[message.Addr]ed25519.PrivateKey{}
	for i, k := range own {
		signers[store(i)] = k.Signer
	}
	lastAsked := readStored[struct{ To api.Time }](t, from, "proof-retired.json").To
	order, stored := []message.Addr{store(0), store(1), store(2), store(3), center(0), center(1)}, map[message.Addr]*disk.Memory{}
	for _, who := range order {
		stored[who] = inMemory(t, dir.DataDir(who))
	}
	return func() *bench {
		b := &bench{t: t, plan: dir.Plan, authority: authority, ring: authority.Ring(), firstKeys: public, signers: signers, now: roster.TimeOf(lastAsked.UTC().Add(time.Second)),
			order: order, nodes: map[message.Addr]message.Node{}, disks: map[message.Addr]*disk.Memory{},
			mute: map[roster.SensorID]bool{}, receipts: map[report.ID]report.Receipt{}}
		for _, id := range format1Dead {
			b.mute[roster.SensorID(id)] = true
		}
		for who, d := range stored {
			b.disks[who] = d.Copy(0)
		}
		return b
	}
}

// resume starts every node on its disk.
func (b *bench) resume() {
	b.work = nil
	for _, who := range b.order {
		b.start(who, b.disks[who])
	}
	b.run(10 * time.Second)
}

func TestReleasedFormatsOpenWhole(t *testing.T) {
	for _, from := range []released{format1, format2} {
		t.Run(filepath.Base(string(from)), from.opensWhole)
	}
}

func (from released) opensWhole(t *testing.T) {
	for name, wiped := range map[string][]message.Addr{
		"every disk":         nil,
		"storage disks only": {center(0), center(1)},
		"without storage 1":  {store(1)},
	} {
		t.Run(name, func(t *testing.T) {
			b := loadStored(t, from)()
			for _, who := range wiped {
				b.disks[who] = disk.NewMemory()
			}
			b.resume()
			for c := range 2 {
				for kind := range roster.Kind(roster.Kinds) {
					was := readStored[api.Answer](t, from, kind.String()+".json")
					sameAnswer(t, &was, b.askAt(c, query.Query{Kind: kind, Values: roster.AllValues, Subregions: api.Span(0, 3), AllGaps: true,
						From: roster.TimeOf(was.From.UTC()), To: roster.TimeOf(was.To.UTC())}))
				}
				sameAlarms(t, readStored[api.Alarms](t, from, "alarms.json").Alarms, b.alarms(c))
				if was, got := readStored[api.Actions](t, from, "actions.json").Actions, b.control(c).Actions(); !reflect.DeepEqual(was, got) {
					t.Errorf("the operator log was %+v, and is %+v", was, got)
				}
			}
		})
	}
}

// sameAnswer allows only the dead sensors' silences to have grown, since fewer are excused now.
func sameAnswer(t *testing.T, was, got *api.Answer) {
	t.Helper()
	// Format 1's answers gave no position, though its reports hold one.
	samePlaced := func(was, got api.Reading) bool {
		was.KM = cmp.Or(was.KM, got.KM)
		return was == got && got.KM > 0
	}
	if len(was.Readings) == 0 || !slices.EqualFunc(was.Readings, got.Readings, samePlaced) {
		t.Errorf("the rows were %v, and are %v", was.Readings, got.Readings)
	}
	covers := func(outer, inner api.Gap) bool {
		return outer.Sensor == inner.Sensor && outer.Subregion == inner.Subregion && outer.From <= inner.From && inner.To <= outer.To &&
			reflect.DeepEqual(outer.Band, inner.Band) && outer.Recovered == inner.Recovered
	}
	for _, old := range was.Gaps {
		if !slices.ContainsFunc(got.Gaps, func(g api.Gap) bool { return covers(g, old) }) {
			t.Errorf("the gap %+v is gone", old)
		}
	}
	for _, g := range got.Gaps {
		if !slices.Contains(format1Dead, g.Sensor) && !slices.ContainsFunc(was.Gaps, func(old api.Gap) bool { return covers(old, g) }) {
			t.Errorf("the gap %+v is new", g)
		}
		if g.Recovered && (g.Witnesses == 0 || g.Value == nil) {
			t.Errorf("the gap %+v lacks its witnesses or its value", g)
		}
	}
	for i, p := range got.Subregions {
		if p.Label == api.Unavailable || (p.Label == api.Suspect) != (was.Subregions[i].Label == api.Suspect) {
			t.Errorf("the part %+v was %+v", p, was.Subregions[i])
		}
	}
}

func sameAlarms(t *testing.T, was, got []api.Alarm) {
	t.Helper()
	for _, old := range was {
		if !slices.ContainsFunc(got, func(a api.Alarm) bool {
			return a.ID == old.ID && a.Kind == old.Kind && a.Opened == old.Opened && slices.Equal(a.Proven, old.Proven) &&
				reflect.DeepEqual(a.Acknowledged, old.Acknowledged)
		}) {
			t.Errorf("the alarm %+v is not among %+v", old, got)
		}
	}
}
