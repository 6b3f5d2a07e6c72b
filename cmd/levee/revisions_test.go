package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// refuseRevisions keeps the processes that match from saving revisions, as a full disk would.
func (r running) refuseRevisions(pattern string) (mend func()) {
	folders, _ := filepath.Glob(filepath.Join(r.dir, pattern))
	each := func(do func(path string) error) {
		for _, folder := range folders {
			if err := do(filepath.Join(folder, "revisions.json.new")); err != nil {
				r.Fatal(err)
			}
		}
	}
	each(func(path string) (err error) {
		eventually(r.T, "the end of a save to "+path, func() bool {
			err = os.Mkdir(path, 0o700)
			return !errors.Is(err, fs.ErrExist)
		})
		return err
	})
	return func() { each(os.Remove) }
}

func TestARevisionIsConfirmedByTwoDisksAndOutlastsWhatALostNetworkDid(t *testing.T) {
	t.Parallel()
	supervisor, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	apply := func(status int, rule string) string {
		path := filepath.Join(t.TempDir(), "rules.yaml")
		if err := os.WriteFile(path, []byte("danger: [{name: "+rule+", above: 200}]"), 0o600); err != nil {
			t.Fatal(err)
		}
		return levee(t, status, "rules", "apply", path, "--dir", r.dir)
	}
	saved := filepath.Join(t.TempDir(), "saved")
	<-begin(t, "backup", saved, "--dir", r.dir).exited

	// With one control process, storage is asked about the token and has the second copy.
	r.fault("kill control 1")
	apply(0, "draft")
	mend, mendOthers := r.refuseRevisions("storage/1"), r.refuseRevisions("storage/[023]")
	if said := apply(1, "lax"); !strings.Contains(said, "on one disk only") {
		t.Errorf("with storage full it said %q", said)
	}
	mend()
	survivor := filepath.Join(r.dir, "storage", "1")
	eventually(t, "a disk that has room again catching up", func() bool {
		kept, _ := os.ReadFile(filepath.Join(survivor, "revisions.json"))
		return strings.Count(string(kept), "signature") >= 2
	})
	mendOthers() // their last word is still that their disks are full
	apply(0, "laxer")
	supervisor.end(syscall.SIGTERM)

	restored := t.TempDir()
	levee(t, 0, "restore", saved, "--dir", restored)
	_, r = up(t, restored)
	r.awaitComplete()
	apply(0, "strict")
	r.fault("kill storage 1")
	if err := os.Rename(filepath.Join(survivor, "revisions.json"), filepath.Join(restored, "storage", "1", "revisions.json")); err != nil {
		t.Fatal(err)
	}
	r.fault("restart storage 1")
	eventually(t, "the survivor's revisions", func() bool { return strings.Count(listed(t, 0, "revisions", "--dir", restored), "danger rules") >= 3 })
	if said := levee(t, 0, "rules", "--dir", restored); !strings.Contains(said, "strict") {
		t.Errorf("the rules are %q", said)
	}
}
