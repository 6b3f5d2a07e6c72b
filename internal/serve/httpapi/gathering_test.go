package httpapi

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestGatheredWritesArriveWholeAndInOrder(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	got := make(chan []byte)
	go func() {
		client, _ := net.Dial("tcp", l.Addr().String())
		all, _ := io.ReadAll(client)
		got <- all
	}()
	accepted, err := gatheringListener{l, newStrangers()}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn, random := accepted.(*gatheringConn), rand.NewChaCha8([32]byte{})
	var want bytes.Buffer
	write := func() (err error) {
		for i := rand.IntN(12); i > 0 && err == nil; i-- {
			_, err = io.CopyN(io.MultiWriter(conn, &want), random, rand.Int64N(longestRecord*5/4))
		}
		return err
	}
	for range 200 {
		if conn.gather(rand.IntN(2*mostGathered), write) != nil || write() != nil {
			t.Fatal("a write failed")
		}
	}
	if conn.Close(); !bytes.Equal(<-got, want.Bytes()) {
		t.Error("other bytes arrived")
	}
	if conn.gather(1, func() error { _, err := conn.Write([]byte{1}); return err }) == nil {
		t.Error("a write that was held and then lost counts as made")
	}
}
