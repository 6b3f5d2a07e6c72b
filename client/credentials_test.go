package client_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/net/transport"
)

// office is a cluster.json, and the CA of its control processes.
type office struct {
	*testing.T
	dir string
	ca  transport.CA
}

func newOffice(t *testing.T) office {
	t.Helper()
	ca, err := transport.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	return office{t, t.TempDir(), ca}
}

func (o office) serve(generation int, h http.HandlerFunc) string {
	id, err := o.ca.ReissueServer(generation, "127.0.0.1")
	if err != nil {
		o.Fatal(err)
	}
	pair, err := id.KeyPair()
	if err != nil {
		o.Fatal(err)
	}
	server := httptest.NewUnstartedServer(h)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*pair}}
	server.StartTLS()
	o.Cleanup(server.Close)
	return server.URL
}

func (o office) write(config client.Config) {
	config.CA = o.ca.Certificate
	text, _ := json.Marshal(config)
	if err := os.WriteFile(filepath.Join(o.dir, "cluster.json"), text, 0o600); err != nil {
		o.Fatal(err)
	}
}

func (o office) open(only ...string) *client.Client {
	config, err := client.ReadConfig(o.dir)
	if err != nil {
		o.Fatal(err)
	}
	if only != nil {
		config.Servers = only
	}
	c, err := client.New(config)
	if err != nil {
		o.Fatal(err)
	}
	o.Cleanup(c.Close)
	return c
}

// says answers queries with a label, and streams with one such answer after another.
func says(label api.Label) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		text := `{"label":"` + string(label) + `"}`
		if r.URL.Path != "/v1/readings/stream" {
			_, _ = io.WriteString(w, text)
			return
		}
		for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = io.WriteString(w, "event: answer\ndata: "+text+"\n\n")
			_ = http.NewResponseController(w).Flush()
		}
	}
}

// A thief's process goes on taking the old token, on connections that are open.
func TestARunningClientLeavesARekeyedProcess(t *testing.T) {
	t.Parallel()
	o := newOffice(t)
	var leaked atomic.Bool
	servers := []string{o.serve(0, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer old" {
			leaked.Store(true)
		}
		says(api.Complete)(w, r)
	}), o.serve(0, says(api.Suspect))}
	o.write(client.Config{Servers: servers, Token: "old"})
	asker, watcher := o.open(), o.open()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if a, err := asker.Query(ctx, question); err != nil || a.Label != api.Complete {
		t.Fatalf("before the rekey: %+v, %v", a, err)
	}

	var last api.Label
	for e, err := range watcher.Events(ctx, api.StreamQuery{Query: question}) {
		if err != nil {
			continue
		}
		if last == "" {
			o.write(client.Config{Servers: servers, Token: "new", Generations: []int{1, 0}})
		}
		if last = e.Answer.Label; last == api.Suspect {
			break
		}
	}
	if last != api.Suspect {
		t.Errorf("the stream stayed with the thief")
	}
	for last = api.Complete; last == api.Complete; {
		a, err := asker.Query(ctx, question)
		if err != nil {
			t.Fatalf("queries stayed with the thief: %v", err)
		}
		last = a.Label
	}
	if leaked.Load() {
		t.Error("the thief was sent the new token")
	}
}

func TestAClientOfOneListedProcessFollowsThatOne(t *testing.T) {
	t.Parallel()
	o := newOffice(t)
	servers := []string{o.serve(2, says(api.Complete)), o.serve(0, says(api.Suspect))}
	o.write(client.Config{Servers: servers, Generations: []int{2, 0}})
	c := o.open(servers[1])
	if a, err := c.Query(t.Context(), question); err != nil || a.Label != api.Suspect {
		t.Fatalf("it was held to the other's generation: %+v, %v", a, err)
	}
	c = o.open(servers[1])
	o.write(client.Config{Servers: []string{servers[0], o.serve(1, says(api.GapsExplained))}, Generations: []int{2, 1}})
	if a, err := c.Query(t.Context(), question); err != nil || a.Label != api.GapsExplained {
		t.Fatalf("it was not followed to its new address: %+v, %v", a, err)
	}
}

func TestANewTokenIsUsedOnlyOnceTheOldIsRefused(t *testing.T) {
	t.Parallel()
	o, taken := newOffice(t), atomic.Value{}
	servers := []string{o.serve(0, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != taken.Load() {
			refuses(http.StatusUnauthorized)(w, r)
			return
		}
		well(w, r)
	})}
	o.write(client.Config{Servers: servers, Token: "old"})
	c := o.open()
	o.write(client.Config{Servers: servers, Token: "new"})
	for _, token := range []string{"old", "new"} {
		taken.Store("Bearer " + token)
		if _, err := c.Query(t.Context(), question); err != nil {
			t.Errorf("while the server takes the %s token: %v", token, err)
		}
	}
}
