package deploy

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// pinnedMachine is the port of a control machine hq that has a pin. It answers a call with whether the master key made it.
type pinnedMachine struct {
	*testing.T
	root, master transport.CA
	address      string
	switchboard  Switchboard
}

func newPinnedMachine(t *testing.T) *pinnedMachine {
	m := &pinnedMachine{T: t}
	m.root, _ = transport.NewCA()
	m.master, _ = transport.NewCA()
	d := &Directory{Path: t.TempDir(), manifest: manifest{Share: "hq"}}
	if files.WriteJSON(d.File(PinFile), m.server(m.master, 0, pinName("hq"))) != nil || files.WriteChecked(d.File(machineFile), m.server(m.root, 0, machineName("hq"))) != nil {
		t.Fatal("no share")
	}
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write([]byte(strconv.FormatBool(CalledByMaster(r.TLS))))
	}))
	s.Listener = tls.NewListener(s.Listener, &tls.Config{GetConfigForClient: d.ProveMachine})
	m.switchboard.Attach(t.Context(), s.Config)
	s.Start()
	t.Cleanup(s.Close)
	m.address = s.Listener.Addr().String()
	return m
}

func (m *pinnedMachine) server(ca transport.CA, generation int, name string) transport.Identity {
	id, err := ca.ReissueServer(generation, name)
	if err != nil {
		m.Fatal(err)
	}
	return id
}

// settings are those of a caller who takes any certificate that the machine shows.
func (m *pinnedMachine) settings(id transport.Identity, name string, protocols ...string) *tls.Config {
	id.CA = m.root.Certificate + m.master.Certificate
	config, err := id.Calling(name, 0)
	if err != nil {
		m.Fatal(err)
	}
	config.NextProtos = protocols
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.KeyPair() }
	return config
}

func TestOnlyTheMasterKeyCallsAsItsHolder(t *testing.T) {
	m := newPinnedMachine(t)
	root, _ := m.root.Issue(message.Addr{Role: message.Operator})
	master, _ := m.master.Issue(message.Addr{Role: message.Operator})
	for what, tc := range map[string]struct {
		id                transport.Identity
		name              string
		admitted, replace bool
	}{
		"the master key":           {master, pinName("hq"), true, true},
		"the root":                 {root, machineName("hq"), true, false},
		"the root, asking for pin": {root, pinName("hq"), false, false},
		"another machine's pin":    {m.server(m.master, 0, pinName("east")), pinName("hq"), false, false},
	} {
		replace, err := ask[bool](t.Context(), remote{addresses: []string{m.address}, tls: m.settings(tc.id, tc.name)}, RestartPath, nil)
		if (err == nil) != tc.admitted || replace != tc.replace {
			t.Errorf("%s: may replace the root: %v (%v)", what, replace, err)
		}
	}
}

func TestTheRootTakesNoLineThatIsMeantForAPin(t *testing.T) {
	m := newPinnedMachine(t)
	// hungUp opens a line, and reports whether the switchboard has ended it.
	hungUp := func(id transport.Identity, name string) bool {
		conn, err := dialInTurn(context.Background(), new(net.Dialer), m.settings(id, name, lineProtocol), []string{m.address})
		if err != nil {
			return true
		}
		defer conn.Close()
		_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
		err = awaitRing(conn)
		timeout, _ := err.(net.Error) //nolint:errorlint // tls does not wrap it
		return err != nil && (timeout == nil || !timeout.Timeout())
	}
	forged := m.server(m.root, 99, pinName("east"))
	for _, name := range []string{pinName("hq"), machineName("hq")} {
		if !hungUp(forged, name) {
			t.Errorf("at %s, the root's certificate passes for a pin", name)
		}
	}
	m.switchboard.mu.Lock()
	defer m.switchboard.mu.Unlock()
	if len(m.switchboard.jacks) > 0 {
		t.Errorf("the switchboard has the jacks %v", m.switchboard.jacks)
	}
}
