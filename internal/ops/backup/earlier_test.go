package backup

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/disk/transfer"
	"example.com/levee/internal/proto/message"
)

func sendStore(w http.ResponseWriter, r *http.Request, store string, revisions []api.SignedRevision) error {
	var have api.BackupPieces
	if err := json.NewDecoder(r.Body).Decode(&have); err != nil {
		return err
	}
	known, err := transfer.ParseKnown(have.Known)
	text, _ := json.Marshal(api.Revisions{Revisions: revisions})
	archive := tar.NewWriter(w)
	return errors.Join(err, transfer.Send(archive, store, known), transfer.AddFile(archive, api.BackupRevisions, text), archive.Close())
}

// site is two shards with a history, and a folder for their backups.
type site struct {
	t       *testing.T
	network *deploy.Directory
	client  *client.Client
	folder  string
	stores  [2]string
	history [2]map[string]string
	dead    [2]atomic.Bool
	// silent has the next dead replica that is asked keep its connection open.
	silent atomic.Bool
}

func newSite(t *testing.T) *site {
	s := &site{t: t, network: networkOf(t, 3), folder: t.TempDir()}
	var servers []string
	for shard := range s.stores {
		s.stores[shard], s.history[shard] = filepath.Join(t.TempDir(), "data"), map[string]string{}
		s.seal(shard, 0, 200, 2)
		control := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s.dead[shard].Load() {
				_, _ = io.Copy(io.Discard, r.Body) // or the server waits for it before it hangs up
				if s.silent.Swap(false) {
					<-r.Context().Done()
				}
				panic(http.ErrAbortHandler)
			} else if err := sendStore(w, r, s.stores[shard], nil); err != nil {
				t.Error(err)
			}
		}))
		t.Cleanup(control.Close)
		servers = append(servers, control.URL, control.URL)
	}
	var err error
	s.client, err = client.New(client.Config{Servers: servers})
	must(t, err)
	t.Cleanup(s.client.Close)
	return s
}

// seal gives three subregions a segment for each of some hours.
func (s *site) seal(shard, from, until, step int) {
	store, err := pebbledisk.Open(s.stores[shard], pebbledisk.Options{})
	must(s.t, err)
	for subregion := range byte(3) {
		for hour := from; hour < until; hour += step {
			key, value := binary.BigEndian.AppendUint32([]byte{'S', 0, subregion}, uint32(hour)), make([]byte, 64<<10)
			_, _ = rand.Read(value)
			store.Write(disk.Change{Key: key, Value: value})
			s.history[shard][string(key)] = string(value)
		}
	}
	must(s.t, store.Close())
}

func (s *site) path(names ...string) string { return filepath.Join(s.folder, filepath.Join(names...)) }

func (s *site) save(name string, o Options) *Contents {
	s.t.Helper()
	contents, err := Make(s.t.Context(), s.network, s.client, learnNothing, s.path(name), o)
	must(s.t, err)
	return contents
}

func (s *site) requireRestores(name string, history [2]map[string]string) {
	s.t.Helper()
	_, d, err := restore(s.t, s.path(name), s.t.TempDir())
	must(s.t, err)
	for _, index := range d.Plan.ActiveControls() {
		got := map[string]string{}
		must(s.t, pebbledisk.Read(d.DataDir(message.ControlAddr(index)), func(scan disk.Scanner) error {
			return scan([]byte("S"), []byte("T"), func(key, value []byte) bool { got[string(key)] = string(value); return true })
		}))
		if want := history[d.Plan.Serves(index)]; !maps.Equal(got, want) {
			s.t.Errorf("%s gives control %d %d segments, which are not the %d that were saved", name, index, len(got), len(want))
		}
	}
}

func TestABackupAddsWhatIsNewAndOutlastsTheEarlierOnes(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.save("monday", Options{})
	s.seal(0, 200, 203, 1)
	s.seal(1, 77, 78, 1) // late
	if c := s.save("tuesday", Options{}); c.Reused < c.Bytes*8/10 {
		t.Errorf("it reused %d of %d bytes", c.Reused, c.Bytes)
	}
	if c := s.save("full", Options{Full: true}); c.Reused != 0 {
		t.Errorf("a full one reused %d bytes", c.Reused)
	}
	first := func(name string) os.FileInfo {
		info, err := os.Stat(s.path(name, "shard-0", "000000000.piece"))
		must(t, err)
		return info
	}
	if !os.SameFile(first("monday"), first("tuesday")) || os.SameFile(first("tuesday"), first("full")) {
		t.Error("only a full backup may store a piece again")
	}
	must(t, os.RemoveAll(s.path("monday")))
	s.requireRestores("tuesday", s.history)
}

func TestADamagedBackupDoesNotSpoilTheNext(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	names := s.save("monday", Options{}).storeFiles(0)
	must(t, errors.Join(os.Remove(s.path("monday", names[5])), os.Truncate(s.path("monday", names[9]), 10), os.RemoveAll(s.path("monday", "shard-1"))))
	if c := s.save("tuesday", Options{}); c.Reused < c.Bytes/3 {
		t.Errorf("it reused %d of %d bytes", c.Reused, c.Bytes)
	}
	s.requireRestores("tuesday", s.history)
	must(t, os.Truncate(s.path("tuesday", contentsFile), 500))
	s.save("wednesday", Options{})
	s.requireRestores("wednesday", s.history)
}

func TestADeadShardKeepsItsLastWholeStoreAndItsDate(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	requireKept := func(name string, want api.Time) {
		t.Helper()
		if c := s.save(name, Options{}); len(c.Missed) != 1 || c.Missed[0].Kept != want || !slices.Equal(c.Missed[0].Subregions, api.Span(3, 5)) {
			t.Fatalf("%s missed %+v, want shard 1 as of %v", name, c.Missed, want)
		}
	}
	s.dead[1].Store(true)
	requireKept("sunday", 0)
	s.requireRestores("sunday", [2]map[string]string{s.history[0], {}})

	s.dead[1].Store(false)
	monday, then := s.save("monday", Options{}), maps.Clone(s.history[1])
	s.seal(1, 200, 201, 1)
	must(t, os.Truncate(s.path("damaged", s.save("damaged", Options{Full: true}).storeFiles(1)[7]), 10))
	s.dead[1].Store(true)
	s.seal(0, 200, 203, 1)
	must(t, os.WriteFile(s.path("monday", "shard-1", ".DS_Store"), nil, 0o600)) // somebody has looked at it
	s.silent.Store(true)
	requireKept("tuesday", monday.Began)
	must(t, os.RemoveAll(s.path("monday")))
	requireKept("wednesday", monday.Began)
	must(t, os.RemoveAll(s.path("tuesday")))
	s.requireRestores("wednesday", [2]map[string]string{s.history[0], then})

	s.dead[0].Store(true)
	if _, err := Make(t.Context(), s.network, s.client, learnNothing, s.path("thursday"), Options{}); err == nil {
		t.Error("a backup of nothing succeeded")
	}
	s.dead[0].Store(false)
	_, restored, err := restore(t, s.path("wednesday"), t.TempDir())
	must(t, err)
	s.network = restored
	requireKept("of another era", 0)
}

func TestADeadShardKeepsAStoreOfTheFirstFormat(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.saveAsEarlierRelease("old", 1)
	s.dead[1].Store(true)
	s.save("new", Options{})
	must(t, os.RemoveAll(s.path("old")))
	s.requireRestores("new", s.history)
}

// One flipped bit gives a piece the name of the next. Every file that is still listed is then as it was written.
func TestABackupWhoseListHasLostAPieceIsNotRestored(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.save("monday", Options{})
	list, err := os.ReadFile(s.path("monday", contentsFile))
	must(t, err)
	must(t, os.WriteFile(s.path("monday", contentsFile), bytes.Replace(list, []byte("000000004.piece"), []byte("000000005.piece"), 1), 0o600))
	if _, _, err := restore(t, s.path("monday"), t.TempDir()); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("the restore gave %v", err)
	}
}
