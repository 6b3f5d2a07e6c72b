package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
)

// haveRun gives a process's folder a store and a log.
func haveRun(d *Directory, who message.Addr) error {
	return errors.Join(os.MkdirAll(d.DataDir(who), 0o700), files.Write(filepath.Join(d.DataDir(who), "LOCK"), nil), files.Write(d.FileOf(who, LogFile), nil))
}

// So is the folder of a node that the lost network had added, which is left behind only once the restored one has grown as far.
func TestAFolderThatNeverJoinedIsSetAsideThoughTheOthersHaveBeenSorted(t *testing.T) {
	lost, restored := acrossARestore(t)
	who, era := message.StorageAddr(0), restored.now().Era()
	hosts := machines(4)
	share := restored.share(hosts[slices.IndexFunc(hosts, func(h Host) bool { return h.Name != restored.now().HostOf(who) })].Name)
	aside := filepath.Join(share.Path, outlivedDir, fmt.Sprint(era))
	lost.must(errors.Join(haveRun(share, who), files.Write(share.FileOf(who, keysFile), nil), os.MkdirAll(aside, 0o700), files.Write(filepath.Join(aside, sortedFile), nil)))
	lost.must(errors.Join(share.SetAsideOutlived(era), share.DiscardFolders([]message.Addr{who})))
	if kept := share.Outlived(); len(kept) != 1 || kept[0].Joined {
		t.Errorf("it keeps %+v", kept)
	}
}

// An earlier release left no mark in a folder with no revisions, and the share has replaced its keys.
func TestKnownIssueALostControlStorePassesOnceTheShareIsCopiedOverIt(t *testing.T) {
	lost, restored := acrossARestore(t)
	who := message.ControlAddr(0)
	share := restored.share(restored.now().HostOf(who))
	keys, err := share.ReadKeys(who)
	lost.must(errors.Join(err, haveRun(share, who)))
	found := ""
	if share.CheckOwnStore(who, keys) == nil {
		found = "the lost network's store passes for the restored one"
	}
	known.Issue(t, found)
}
