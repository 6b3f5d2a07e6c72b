package cluster

import (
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
