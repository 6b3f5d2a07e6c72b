package httpapi

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteLastsAsLongAsItsReaderTakesBytes(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct{ stalls, interrupted, latest, ends time.Duration }{
		"a reader that never reads": {0, never, never, writePatience},
		"one that stalls":           {time.Minute, never, never, time.Minute + writePatience},
		"one whose memory is taken": {never, time.Minute, never, time.Minute},
		"one with a limit":          {never, never, time.Minute, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn, _ := net.Pipe()
			began := time.Now()
			w := &writeWatch{setDeadline: conn.SetWriteDeadline, latest: began.Add(c.latest),
				taken: func() uint64 { return uint64(min(time.Since(began), c.stalls)) }}
			w.start()
			defer w.stop()
			defer time.AfterFunc(c.interrupted, w.interrupt).Stop()
			if _, err := conn.Write([]byte("answer")); err == nil || time.Since(began) != c.ends {
				t.Errorf("%s: it ended after %v with %v", name, time.Since(began), err)
			}
		})
	}
}
