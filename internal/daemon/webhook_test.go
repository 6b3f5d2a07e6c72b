package daemon

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/shard/local"
)

func TestAnEarlierReleasesWebhookLeavesTheStoresFiles(t *testing.T) {
	var authority keys.Authority
	dir, secret := t.TempDir(), rand.Text()
	open := func() *pebbledisk.Disk {
		store, err := pebbledisk.Open(dir, pebbledisk.Options{Synced: func(uint64) {}, Fail: func(err error) { panic(err) }, Queue: 1 << 20})
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	shows := func(store *pebbledisk.Disk) bool {
		defer func() { _ = store.Close() }()
		copied := filepath.Join(t.TempDir(), "copy")
		if err := store.Snapshot(copied); err != nil {
			t.Fatal(err)
		}
		names, _ := filepath.Glob(copied + "/*")
		return slices.ContainsFunc(names, func(name string) bool {
			data, _ := os.ReadFile(name)
			return bytes.Contains(data, []byte(secret))
		})
	}
	old := open()
	old.Write(disk.Change{Key: []byte("Webhook/address"), Value: []byte(secret)})
	if !shows(old) {
		t.Fatal("the search finds nothing in the old store")
	}
	for range 2 {
		store := open()
		local.SealOldAddress(store, authority.SealWebhook, store.Purge)
		if address, err := authority.OpenWebhook(store.Get([]byte("Webhook/sealed address"))); address != secret {
			t.Errorf("the address is now %q: %v", address, err)
		}
		if shows(store) {
			t.Error("a copy of the store has the address in the clear")
		}
	}
}
