package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/damage"
)

func TestACrowdOfIdleCallersAndARottenTableStopNothing(t *testing.T) {
	t.Parallel()
	const fileLimit = 400
	supervisor, r := up(t, t.TempDir(), small)
	before := r.awaitComplete()
	if err := unix.Prlimit(supervisor.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: fileLimit, Max: fileLimit}, nil); err != nil {
		t.Fatal(err)
	}
	r.fault("kill control 1")
	r.fault("restart control 0") // which inherits the limit
	r.fault("restart storage 1") // which leaves its log in a table

	store := filepath.Join(r.dir, "storage/1/data")
	tables, _ := filepath.Glob(filepath.Join(store, "*.sst"))
	if err := (damage.Harm{File: filepath.Base(tables[0]), Kind: damage.Flip, At: 0.3}).Do(vfs.Default, store); err != nil {
		t.Fatal(err)
	}
	control := r.pid(message.Control, 0)
	for range 2 * fileLimit {
		caller, err := net.Dial("tcp", strings.TrimPrefix(r.info().Control[0], "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		_, _ = fmt.Fprint(caller, "GET /healthz HTTP/1.1\r\nHost: levee\r\n\r\n") // it may have had to give way already
	}
	r.requireRows(before)
	if files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", control)); err != nil || len(files) > fileLimit*3/4 {
		t.Fatalf("control 0 has %d files open (%v)", len(files), err)
	}

	eventually(t, "the damage in status", func() bool {
		status, err := r.client.Status(t.Context())
		return err == nil && status.Nodes[1].DamagedStores == 1 && status.Nodes[1].State == api.StateUp && status.DiskFree > 0
	})
	r.requireRows(before)
}

func TestAStoreThatIsDamagedAgainIsRebuiltAgain(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	before, store := r.awaitComplete(), filepath.Join(r.dir, "storage/1/data")
	for round := 1; round <= 2; round++ {
		r.fault("restart storage 1") // which leaves its log in a table
		tables, _ := filepath.Glob(filepath.Join(store, "*.sst"))
		if err := (damage.Harm{File: filepath.Base(tables[0]), Kind: damage.Flip, At: 0.3}).Do(vfs.Default, store); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the rebuilt node", func() bool {
			status, err := r.client.Status(t.Context())
			return err == nil && status.Nodes[1].DamagedStores == round && status.Nodes[1].State == api.StateUp
		})
	}
	r.requireRows(before)
}
