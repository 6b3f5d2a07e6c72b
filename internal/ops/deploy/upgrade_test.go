package deploy

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

func TestAMachineTakesAnUpgradeOnlyFromItsOwnEra(t *testing.T) {
	lost, restored := acrossARestore(t)
	for i, root := range []authority{lost, restored} {
		var order UpgradeOrder
		root.must(json.NewDecoder((&Upgrade{network: root.now()}).stamped(order)).Decode(&order))
		for j, network := range []authority{lost, restored} {
			if err := network.share("m1").CheckOrder(order); errors.Is(err, ErrOtherEra) != (i != j) {
				t.Errorf("a machine of network %d, given an order of network %d: %v", j, i, err)
			}
		}
	}
}

func TestTheFallbackLinksTablesAndCopiesTheRest(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	who := message.StorageAddr(1)
	share := a.share(a.now().HostOf(who))
	linked := map[string]bool{"000004.sst": true, "000005.log": false, "MANIFEST-000001": false}
	for name := range linked {
		a.must(files.Write(filepath.Join(share.DataDir(who), name), []byte(name)))
	}
	for range 3 { // each replaces the last
		a.must(errors.Join(share.PrepareFallback(share.File(ManifestFile), nil), share.KeepFallback()))
	}
	kept, err := Open(share.File(FallbackDir))
	a.must(err)
	for name, want := range linked {
		live, liveErr := os.Stat(filepath.Join(share.DataDir(who), name))
		copied, err := os.Stat(filepath.Join(kept.DataDir(who), name))
		if a.must(errors.Join(liveErr, err)); os.SameFile(live, copied) != want || copied.Size() != live.Size() {
			t.Errorf("%s has %d bytes in the fallback, and want it linked: %v", name, copied.Size(), want)
		}
	}
}
