package cluster

import (
	"errors"
	"net"
	"testing"
	"time"
)

func TestAProcessListensOnceADyingOneHasLetGoOfItsPort(t *testing.T) {
	dying, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(4*portPause, func() { _ = dying.Close() })
	listener, err := listenOnceFree(dying.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()
}

func TestAControlProcessKeepsThePortThatItsDyingPredecessorHas(t *testing.T) {
	for name, open := range map[string]func(*apiPorts, string) error{
		"on one machine": func(a *apiPorts, _ string) error { return a.openUpTo(1) },
		"among several": func(a *apiPorts, address string) error {
			a.assign(0, address)
			file, err := a.take(0)
			return errors.Join(err, file.Close())
		},
	} {
		dying, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(4*portPause, func() { _ = dying.Close() })
		a := &apiPorts{addresses: map[int]string{}, unused: map[int]net.Listener{}, host: "127.0.0.1", first: dying.Addr().(*net.TCPAddr).Port, killed: true}
		if err := open(a, dying.Addr().String()); err != nil || a.addresses[0] != dying.Addr().String() {
			t.Errorf("%s: it has %q, not %v: %v", name, a.addresses[0], dying.Addr(), err)
		}
		a.close()
	}
}
