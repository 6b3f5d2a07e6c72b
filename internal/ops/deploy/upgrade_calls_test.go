package deploy

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// A machine whose new program fails to start goes back by itself, which may be just when it is ordered to.
func TestAnOrderFailsAsSoonAsItsMachineHangsUp(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewDecoder(r.Body).Decode(new(UpgradeOrder))
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_ = conn.Close()
		}
	}))
	hosts := machines(4)
	offset := planned(t, t.TempDir(), 8, hosts).supervisorOffset()
	hosts[0].Address, hosts[0].Port = "127.0.0.1", server.Listener.Addr().(*net.TCPAddr).Port-offset
	a := newAuthority(t, planned(t, t.TempDir(), 8, hosts).Path)
	server.TLS = &tls.Config{GetConfigForClient: a.share("m0").ProveMachine}
	server.StartTLS()
	defer server.Close()

	u := &Upgrade{network: a.now()}
	began := time.Now()
	err := u.order(t.Context(), hosts[:1], func(Host) UpgradeOrder { return UpgradeOrder{} })
	if took := time.Since(began); !errors.Is(err, errSilent) || took >= arrivePatience {
		t.Errorf("after %v, which must leave time to order again: %v", took, err)
	}
}
