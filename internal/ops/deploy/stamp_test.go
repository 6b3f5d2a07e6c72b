package deploy

import (
	"errors"
	"os"
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/keeper"
)

// runIn gives a process's folder a log and a new store, stamped by a directory unless that is nil.
func (a authority) runIn(d *Directory, who message.Addr, stamper *Directory) {
	a.must(os.RemoveAll(d.DataDir(who)))
	store, err := pebbledisk.Open(d.DataDir(who), pebbledisk.Options{Synced: func(uint64) {}})
	a.must(err)
	if stamper != nil {
		a.must(stamper.StampStore(store))
	}
	a.must(errors.Join(disk.Claim(store, "a node"), store.Close(), files.Write(d.FileOf(who, LogFile), nil)))
}

// Only the data folder is brought over, so every file beside it is the restored network's.
func TestAStoreOfAnotherEraIsRefused(t *testing.T) {
	lost, restored := acrossARestore(t)
	for _, who := range []message.Addr{message.ControlAddr(0), message.StorageAddr(0)} {
		own, other := restored.share(restored.now().HostOf(who)), lost.share(lost.now().HostOf(who))
		lost.must(errors.Join(own.CheckStore(who), files.WriteJSON(own.FileOf(who, revisionsFile), restored.now().issuer.book.State().Signed())))
		practice := *own
		practice.manifest.Practice = true
		for name, tc := range map[string]struct {
			in, stamper *Directory
			refused     bool
		}{
			"its own":                          {own, own, false},
			"the lost network's":               {own, other, true},
			"an earlier release's":             {own, nil, true},
			"a practice copy's":                {own, &practice, true},
			"a restored one in the real share": {other, own, true},
			"its own from an earlier release":  {other, nil, false},
		} {
			lost.runIn(tc.in, who, tc.stamper)
			if err := tc.in.CheckStore(who); errors.Is(err, ErrOtherStore) != tc.refused {
				t.Errorf("%v, %s: %v", who, name, err)
			}
		}
	}
}

func TestAStoreWithNoStampGoesByItsFolderInANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	lost, restored := acrossARestore(t)
	who := message.ControlAddr(0)
	share := restored.share(restored.now().HostOf(who))
	share.manifest.Stamped = false
	check := func(folder string, refused bool) {
		t.Helper()
		if err := share.CheckStore(who); (err != nil) != refused {
			t.Errorf("in %s it says %v", folder, err)
		}
	}
	lost.runIn(share, who, nil)
	check("a lost folder with no revisions, and the share copied over it", true)
	for _, ranIn := range []authority{restored, lost} {
		lost.must(files.WriteJSON(share.FileOf(who, revisionsFile), ranIn.now().issuer.book.State().Signed()))
		check("a folder with revisions", ranIn == lost)
	}
	lost.must(os.Remove(share.FileOf(who, LogFile)))
	check("a restored folder that has never run", false)
}

func TestAStoreOfAnotherEraIsNotDiscarded(t *testing.T) {
	lost, restored := acrossARestore(t)
	who, hosts := message.StorageAddr(0), machines(4)
	share := restored.share(hosts[slices.IndexFunc(hosts, func(h Host) bool { return h.Name != restored.now().HostOf(who) })].Name)
	for _, stamper := range []*Directory{lost.now().Directory, share} {
		lost.runIn(share, who, stamper)
		if err := share.DiscardFolders([]message.Addr{who}); exists(share.DataDir(who)) != (stamper != share) || (err == nil) != (stamper == share) {
			t.Errorf("with the stamp %v: %v", stamper.stamp(), err)
		}
	}
}

// Release 0.4.0 has let it in, so its folder has the restored network's revisions. It may have run under this release too.
func TestASurvivorsStoreIsNotDiscardedAfterAnUpgradeInTheMiddleOfARestore(t *testing.T) {
	lost, restored := acrossARestore(t)
	who, hosts := message.StorageAddr(0), machines(4)
	share := restored.share(hosts[slices.IndexFunc(hosts, func(h Host) bool { return h.Name != restored.now().HostOf(who) })].Name)
	share.manifest.Stamped = false
	for _, stamper := range []*Directory{nil, share} {
		for _, keyedBy := range []authority{lost, restored} {
			lost.runIn(share, who, stamper)
			k, err := keyedBy.now().keysOf(who, keyedBy.now().issuer)
			lost.must(errors.Join(err, files.RewriteChecked(share.FileOf(who, keysFile), k),
				files.WriteJSON(share.FileOf(who, revisionsFile), restored.now().issuer.book.State().Signed())))
			if err := share.DiscardFolders([]message.Addr{who}); exists(share.DataDir(who)) != (keyedBy == lost) || (err != nil) != (keyedBy == lost) {
				t.Errorf("a survivor's: %v, stamped: %v: %v", keyedBy == lost, stamper != nil, err)
			}
		}
	}
}

func TestAStoreThatWasSetAsideIsNotDiscarded(t *testing.T) {
	_, a := acrossARestore(t)
	hosts := machines(4)
	for _, who := range []message.Addr{message.StorageAddr(0), message.ControlAddr(0)} {
		share := a.share(hosts[slices.IndexFunc(hosts, func(h Host) bool { return h.Name != a.now().HostOf(who) })].Name)
		aside := share.FileOf(who, StoreDir+".damaged-1")
		a.must(files.Write(aside+"/1.sst", []byte("rows")))
		if _, err := share.ReadKept(who, keeper.Request{Under: []string{""}}); err == nil {
			t.Errorf("%s has nothing to hand over", who)
		}
		if err := share.DiscardFolders([]message.Addr{who}); err == nil || !exists(aside) {
			t.Errorf("that of %s is kept: %v: %v", who, exists(aside), err)
		}
		a.must(errors.Join(os.RemoveAll(aside), share.DiscardFolders([]message.Addr{who})))
	}
}
