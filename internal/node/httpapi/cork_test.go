package httpapi

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestACorkKeepsWritesInOrderAndLeavesNoneBehind(t *testing.T) {
	l := corkedListener{must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), plainRoom}
	defer l.Close()
	peer := must(new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String()))
	defer peer.Close()
	conn := must(l.Accept()).(*corkedConn)
	got := make(chan []byte)
	go func() { got <- must(io.ReadAll(peer)) }()

	var want []byte
	random := rand.NewChaCha8([32]byte{})
	write := func() error {
		b := make([]byte, random.Uint64()%(plainRoom*3/2))
		_, _ = random.Read(b)
		want = append(want, b...)
		n, err := conn.Write(b)
		if n != len(b) {
			t.Errorf("%d bytes of %d were written", n, len(b))
		}
		return err
	}
	for range 100 {
		if err := errors.Join(write(), conn.together(func() error { return errors.Join(write(), write(), write()) })); err != nil {
			t.Fatal(err)
		}
	}
	_ = conn.Close()
	if !bytes.Equal(<-got, want) {
		t.Error("the peer read other bytes than were written")
	}
	if conn.together(func() error { _, err := conn.Write([]byte{1}); return err }) == nil {
		t.Error("a write that was kept and then failed gave no error")
	}
}
