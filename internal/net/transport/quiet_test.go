package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func quietPair(t *testing.T) (near, far *Quiet) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near, far = NewQuiet(must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)), NewQuiet(must(l.Accept()).(*net.TCPConn))
	t.Cleanup(func() { _, _ = near.tcp.Close(), far.tcp.Close() })
	return near, far
}

func TestQuietWritesArriveWholeWhereverTheKernelStops(t *testing.T) {
	const beyondBuffers = 16 << 20
	all := make([]byte, beyondBuffers)
	_, _ = rand.Read(all)
	for _, cut := range [][2]int{{0, 10}, {10, 10}, {10, 30}, {10, beyondBuffers}, {beyondBuffers - 10, beyondBuffers}} {
		near, far := quietPair(t)
		go func() {
			if n, err := near.WriteBoth(all[:cut[0]], all[cut[0]:cut[1]]); n != cut[1] || err != nil {
				t.Errorf("%v: wrote %d bytes: %v", cut, n, err)
			}
			_ = near.tcp.Close()
		}()
		if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, all[:cut[1]]) {
			t.Errorf("%v: read %d bytes that differ: %v", cut, len(got), err)
		}
	}
}

func TestAQuietConnectionKeepsItsDeadlines(t *testing.T) {
	near, _ := quietPair(t)
	_ = near.tcp.SetDeadline(time.Now().Add(time.Millisecond))
	_, reading := near.Read(make([]byte, 1))
	_, writing := near.WriteBoth(nil, []byte{1})
	for _, err := range []error{reading, writing} {
		if !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(err) {
			t.Errorf("after the deadline: %v", err)
		}
	}
}
