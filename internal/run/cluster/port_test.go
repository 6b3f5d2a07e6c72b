package cluster

import (
	"errors"
	"net"
	"testing"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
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
	first, one := message.ControlAddr(0), deploy.Layout{Plan: &roster.Plan{Config: roster.Config{Sensors: []int{1, 1}, ShardSize: 2, Replicas: 1}}}
	for name, open := range map[string]func(*apiPorts, string) error{
		"on one machine": func(a *apiPorts, _ string) error { return a.openFor(one) },
		"among several": func(a *apiPorts, address string) error {
			a.assign(first, address)
			file, err := a.take(first)
			return errors.Join(err, file.Close())
		},
	} {
		dying, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(4*portPause, func() { _ = dying.Close() })
		a := &apiPorts{addresses: map[message.Addr]string{}, urls: map[message.Role][]string{}, unused: map[message.Addr]net.Listener{}, host: "127.0.0.1", first: dying.Addr().(*net.TCPAddr).Port, killed: true}
		if err := open(a, dying.Addr().String()); err != nil || a.addresses[first] != dying.Addr().String() {
			t.Errorf("%s: it has %q, not %v: %v", name, a.addresses[first], dying.Addr(), err)
		}
		a.close()
	}
}
