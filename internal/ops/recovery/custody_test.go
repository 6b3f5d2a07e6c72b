package recovery

import (
	"os"
	"slices"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

// newRoot also gives the test a user of its own.
func newRoot(t *testing.T) *deploy.Root {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	sc, err := scenario.Parse(t.Name(), []byte("layout: {subregions: 3, sensors: 20, length: 100}"))
	must(t, err)
	d, err := cluster.Create(t.TempDir(), sc, deploy.Options{})
	must(t, err)
	root, err := d.OpenRoot()
	must(t, err)
	t.Cleanup(func() { must(t, root.Close()) })
	return root
}

func requireKept(t *testing.T, root *deploy.Root, want Record, places int) {
	t.Helper()
	if got, err := Read(root.Path); err != nil || got != want || len(Places(root.Path, want.Public)) != places {
		t.Fatalf("it is %+v in %v, want %+v in %d places: %v", got, Places(root.Path, want.Public), want, places, err)
	}
}

func TestAKeyHasASpareFromItsFirstBackupUntilACopyIsConfirmed(t *testing.T) {
	root := newRoot(t)
	made, err := Ensure(root)
	must(t, err)
	requireKept(t, root, Record{made.Public, Unused}, 1)
	_, err = Use(root)
	must(t, err)
	requireKept(t, root, Record{made.Public, Unconfirmed}, 2)

	if _, err := Confirm(root, newKey(t)); err == nil {
		t.Error("another key passes for a copy")
	}
	_, err = Adopt(root, made.Public)
	must(t, err)
	requireKept(t, root, Record{made.Public, Unconfirmed}, 2)

	_, err = Confirm(root, Spare(made.Public))
	must(t, err)
	_, err = Use(root)
	must(t, err)
	requireKept(t, root, Record{made.Public, Confirmed}, 1)
}

func TestABackupNeedsNoHomeAndNoPrivateHalf(t *testing.T) {
	root := newRoot(t)
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("HOME", "")
	first, err := Use(root)
	must(t, err)
	requireKept(t, root, Record{first, Unconfirmed}, 1)
	must(t, os.Remove(root.File(deploy.RecoveryKeyFile)))
	_, err = Use(root)
	must(t, err)
	requireKept(t, root, Record{first, Unconfirmed}, 0)
}

func TestANewKeyDisplacesNoEarlierOne(t *testing.T) {
	root := newRoot(t)
	first, err := Ensure(root)
	must(t, err)
	must(t, os.WriteFile(root.File(deploy.RecoveryFile), []byte("{"), 0o600))
	if _, err := Use(root); err == nil {
		t.Error("a damaged record was replaced without a word")
	}
	second, err := Renew(root)
	must(t, err)
	if keys, err := Here(root.Directory); err != nil || !slices.Equal(keys.Publics(), []string{first.Public, second.Public}) {
		t.Errorf("the directory has %v: %v", keys.Publics(), err)
	}
	must(t, os.WriteFile(root.File(deploy.RecoveryKeyFile), []byte("AGE-SECRET-KEY-1 with a bad sector"), 0o600))
	if _, err := Renew(root); err == nil {
		t.Error("a damaged file of keys was written over")
	}
	own := newKey(t).Publics()[0]
	_, err = Adopt(root, " "+own+"\r\n")
	must(t, err)
	requireKept(t, root, Record{own, Confirmed}, 0)
}
