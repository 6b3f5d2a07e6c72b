package httpapi

import (
	"testing"
	"time"
)

func TestAProcessThatHangsDoesNotKeepItsStreamsAlive(t *testing.T) {
	t.Parallel()
	s := newWorld(t, settled).servers[0]
	hangs, wakes, sent := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go s.Node.ReadOrders(s.Now(), 0, func() { close(hangs); <-wakes }) // that is called under the lock
	<-hangs
	go func() {
		(&feed{feeds: s.feeds, feedChunks: newFeedChunks()}).showLife()
		close(sent)
	}()
	select {
	case <-sent:
		t.Error("a reader is told to wait for a process that is stuck")
	case <-time.After(200 * time.Millisecond):
	}
	close(wakes)
	<-sent
}
