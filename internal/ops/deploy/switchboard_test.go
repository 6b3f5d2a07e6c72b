package deploy

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"testing"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// supervise answers each call from the root with some text.
func supervise(t *testing.T, share *Directory, listener net.Listener, text string) {
	server := &http.Server{ConnState: func(net.Conn, http.ConnState) {}, ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) })}
	new(Switchboard).Attach(t.Context(), server)
	go func() {
		_ = server.Serve(tls.NewListener(listener, &tls.Config{GetConfigForClient: share.ProveMachine}))
	}()
	t.Cleanup(func() { _ = server.Close() })
}

// newExchange runs the switchboard of a network in which m1 to m3 only dial, and have no port open.
func newExchange(t *testing.T) (a authority, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	a = newAuthority(t, "")
	for i := range a.Wanted {
		a.Wanted[i].Roles = []message.Role{message.Storage}
	}
	a.Wanted = append(a.Wanted, Host{Name: "replica", Address: "localhost", Roles: []message.Role{message.Control}})
	a.Wanted[0].Roles = nil
	offset := planned(t, t.TempDir(), 8, a.Wanted).supervisorOffset()
	a.Wanted[0].Address, a.Wanted[0].Port = "127.0.0.1", listener.Addr().(*net.TCPAddr).Port-offset
	a.Wanted[4].Port = a.Wanted[0].Port // the network needs one, and no line may stray to another port
	a.Dir, a.switchboards = planned(t, t.TempDir(), 8, a.Wanted).Path, a.Wanted[:1]
	supervise(t, a.share("m0"), listener, "m0")
	return a, listener.Addr().String()
}

// askThrough returns what a machine says when it is called through the switchboard.
func (a authority) askThrough(host Host) string {
	machine, err := a.remote(a.now(), host)
	a.must(err)
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return machine.dialThrough(ctx, machine.switchboards[0])
	}
	request, err := http.NewRequestWithContext(a.Context(), http.MethodGet, "https://machine.invalid/", nil)
	a.must(err)
	response, err := (&http.Transport{DialTLSContext: dial, DisableKeepAlives: true}).RoundTrip(request)
	a.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	a.must(err)
	return string(text)
}

func TestASwitchboardPutsEachCallThroughToItsMachine(t *testing.T) {
	a, _ := newExchange(t)
	for _, h := range a.Wanted[1:4] {
		share := a.share(h.Name)
		left, err := share.Line(t.Context()).open(t.Context(), a.Wanted[0])
		a.must(err)
		a.must(left.Close()) // it stays at the switchboard
		supervise(t, share, share.Line(t.Context()), h.Name)
	}
	for range 2 {
		for _, h := range a.Wanted[1:4] {
			if got := a.askThrough(h); got != h.Name {
				t.Errorf("a call to %s is answered by %q", h.Name, got)
			}
		}
	}
}

func TestASwitchboardHangsUpOnAnyoneElse(t *testing.T) {
	a, address := newExchange(t)
	identityOf := func(share *Directory) (own transport.Identity) {
		a.must(files.ReadChecked(share.File(machineFile), &own))
		return own
	}
	stolen := identityOf(a.share("m3"))
	a.rekey(storage(3))
	share := a.share("m3")
	supervise(t, share, share.Line(t.Context()), "m3")
	a.askThrough(a.Wanted[3])

	node, err := share.ReadKeys(storage(3))
	a.must(err)
	otherCA, err := transport.NewCA()
	a.must(err)
	stranger, err := otherCA.IssueServer(machineName("m2"))
	a.must(err)
	stranger.CA = stolen.CA
	for name, tc := range map[string]struct {
		id       transport.Identity
		protocol string
	}{
		"a line with a replaced certificate": {stolen, lineProtocol},
		"a line of another network":          {stranger, lineProtocol},
		"a line of a process":                {node.Identity, lineProtocol},
		"a call of a machine":                {identityOf(share), callProtocol},
		"a call of a process":                {node.Identity, callProtocol},
		"a request of a machine":             {identityOf(share), "http/1.1"},
	} {
		config, err := tc.id.Calling(machineName("m0"), 0)
		a.must(err)
		config.NextProtos = []string{tc.protocol}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return tc.id.KeyPair() }
		conn, err := tls.Dial("tcp", address, config)
		if err != nil {
			continue
		}
		_, _ = io.WriteString(conn, "m3\n")
		if awaitRing(conn) == nil {
			t.Errorf("%s is answered", name)
		}
		_ = conn.Close()
	}
	if got := a.askThrough(a.Wanted[3]); got != "m3" {
		t.Errorf("afterwards the machine's call is answered by %q", got)
	}
}
