package cluster

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/world/scenario"
)

func TestAMachineRefusesAStoreThatDoesNotFit(t *testing.T) {
	sc := scenario.Default()
	if err := sc.Resize(2); err != nil {
		t.Fatal(err)
	}
	d, err := Create(t.TempDir(), sc, deploy.Options{})
	if err != nil {
		t.Fatal(err)
	}
	c := new(Cluster)
	c.dir.Store(d)
	c.running.Store(new([]*member))
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/?"+deploy.StoreSize+"=1000000000000000000", nil)
	r.SetPathValue("role", "storage")
	r.SetPathValue("index", "0")
	if err := c.takeStore(httptest.NewRecorder(), r); err == nil || !strings.Contains(err.Error(), "MB free") {
		t.Errorf("it says %v", err)
	}
}

func TestAnArrivingStoreStopsBeforeTheDiskIsFullIfAnotherFillsItToo(t *testing.T) {
	const size, disk = 60 << 20, 100 << 20
	var written bytes.Buffer
	space := func() (vfs.DiskUsage, error) {
		return vfs.DiskUsage{TotalBytes: disk, AvailBytes: uint64(max(0, disk-2*written.Len()))}, nil
	}
	if n, err := io.Copy(struct{ io.Writer }{&written}, &fitting{Reader: bytes.NewReader(make([]byte, size)), left: size, space: space}); err == nil || n == 0 || 2*n > disk*9/10 {
		t.Errorf("it took %d bytes, and says %v", n, err)
	}
}
