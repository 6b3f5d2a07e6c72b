package backup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
)

// The spares of the tests' recovery keys stay out of the user's own folder.
func TestMain(m *testing.M) {
	home, err := os.MkdirTemp("", "levee-test-")
	if err := errors.Join(err, os.Setenv("XDG_CONFIG_HOME", home)); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(home) }()
	m.Run()
}

// saveAsEarlierRelease writes a backup in format 1 or 2, which has shard 1's store alone.
func (s *site) saveAsEarlierRelease(name string, format int) {
	store := s.path(name, shardDir(1))
	must(s.t, s.network.SavePlan(s.path(name, planDir)))
	if format == 1 {
		must(s.t, pebbledisk.Copy(s.stores[1], store))
	} else {
		place := -1
		must(s.t, errors.Join(os.Mkdir(store, 0o700), pebbledisk.Cut(s.stores[1], func(piece []byte) error {
			place++
			return os.WriteFile(filepath.Join(store, pieceName(place)), piece, 0o600)
		})))
	}
	must(s.t, (&Contents{Format: format, Began: s.network.Plan.Start.Stamp()}).write(s.path(name)))
}

func TestAStoreThatIsKeptFromAnUnsealedBackupLosesItsSecret(t *testing.T) {
	t.Parallel()
	const address = "https://pager.example/T0K3N"
	for _, format := range []int{1, 2} {
		s := newSite(t)
		must(t, pebbledisk.Edit(s.stores[1], func(store disk.Disk) error {
			store.Write(disk.Change{Key: []byte("Webhook/address"), Value: []byte(address)})
			return nil
		}))
		s.saveAsEarlierRelease("old", format)
		s.dead[1].Store(true)
		for _, name := range s.save("new", Options{}).storeFiles(1) {
			content, err := os.ReadFile(s.path("new", name))
			if must(t, err); filepath.Ext(name) != pieceSuffix || bytes.Contains(content, []byte(address)) {
				t.Errorf("from format %d, %s may have the address", format, name)
			}
		}
		s.requireRestores("new", s.history)

		_, restored, err := restore(t, s.path("new"), t.TempDir())
		must(t, err)
		authority, err := restored.Authority()
		must(t, err)
		must(t, pebbledisk.ReadDisk(restored.DataDir(message.ControlAddr(2)), func(store disk.Disk) error {
			if got, err := authority.OpenWebhook(store.Get([]byte("Webhook/sealed address"))); got != address {
				t.Errorf("from format %d, the address is %q: %v", format, got, err)
			}
			return nil
		}))
	}
}

func TestABackupSharesOnlyPiecesWithAnUnsealedOneAndNamesIt(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.saveAsEarlierRelease("old", 2)
	s.saveAsEarlierRelease("unfinished", 2)
	must(t, os.Remove(s.path("unfinished", contentsFile)))
	if c := s.save("new", Options{}); c.Reused < c.Bytes/3 {
		t.Errorf("it reused %d of %d bytes", c.Reused, c.Bytes)
	}
	var others []string
	must(t, fs.WalkDir(os.DirFS(s.path("new")), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(name) != pieceSuffix && filepath.Ext(name) != ".sha256" {
			others = append(others, name)
		}
		return err
	}))
	if want := []string{contentsFile, "plan/network.json", "plan/public.json", "plan/recovery.json", secretsFile}; !slices.Equal(others, want) {
		t.Errorf("it has %v", others)
	}
	if got := InTheClear(s.path("new"), s.path("old"), ""); !slices.Equal(got, []string{s.path("old"), s.path("unfinished")}) {
		t.Errorf("in the clear are %v", got)
	}
}

func TestAKeyIsTriedBeforeTheStoresAreRead(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	monday := s.save("monday", Options{})
	first := recovery.Spare(monday.RecoveryKey)
	must(t, s.network.WithRoot(func(root *deploy.Root) error {
		_, err := recovery.Renew(root)
		return err
	}))
	tuesday := s.save("tuesday", Options{})
	both, err := recovery.Here(s.network)
	must(t, err)
	for _, name := range []string{"monday", "tuesday"} {
		_, err := Open(s.path(name), both)
		must(t, err)
	}

	must(t, os.WriteFile(s.path("levee.key"), first.Text(monday.Network), 0o600))
	if len(KeysBeside(s.path("monday"), monday.RecoveryKey)) != 1 || len(KeysBeside(s.path("tuesday"), tuesday.RecoveryKey)) != 0 {
		t.Error("the key beside the backups is not told to be monday's")
	}

	must(t, os.Remove(s.path("tuesday", tuesday.storeFiles(0)[0])))
	for _, keys := range []recovery.Keys{nil, first} {
		if _, err := Open(s.path("tuesday"), keys); !errors.Is(err, ErrNoKey) || !strings.Contains(err.Error(), tuesday.RecoveryKey) {
			t.Errorf("the keys %v gave %v", keys.Publics(), err)
		}
	}
	must(t, os.Truncate(s.path("monday", secretsFile), 100))
	if _, err := Open(s.path("monday"), first); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("damaged secrets gave %v", err)
	}
}
