package daemon

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/internal/proto/steady"
)

// bubbleInbox reads the clock of the synctest bubble that it is made in.
func bubbleInbox(handle func([]byte)) *inbox {
	in, began := newInbox(handle, func() {}, func() bool { return false }), time.Now()
	in.now = func() steady.Time { return steady.Start.Add(time.Hour + time.Since(began)) }
	return in
}

func TestMuchAtOnceHoldsUpOnlyItsOwnNodeAndKeepsItsOrder(t *testing.T) {
	for name, heavy := range map[string][][]byte{
		"many frames":  slices.Repeat([][]byte{{1}}, 600),
		"a long frame": {make([]byte, 100<<10)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var got [][]byte
				gate := make(chan struct{})
				in := bubbleInbox(func(frame []byte) { <-gate; got = append(got, frame) })
				in.put(heavy) // a deadlock, if the caller handles any
				packet := []byte{2}
				in.put([][]byte{packet})
				packet[0] = 3
				close(gate)
				synctest.Wait()
				if in.put([][]byte{packet}); !slices.EqualFunc(got, append(heavy, []byte{2}, []byte{3}), bytes.Equal) {
					t.Errorf("of %d frames and two more, %d are handled, or not in order", len(heavy), len(got))
				}
			})
		})
	}
}

func TestAFloodOfFramesIsPacedAndNoneIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var handled atomic.Int64
		in, sent := bubbleInbox(func([]byte) { handled.Add(1) }), int64(0)
		for ; !in.full(); sent += lightFrames {
			if sent > inboxRoom {
				t.Fatal("the inbox never fills")
			}
			in.put(make([][]byte, lightFrames))
		}
		if time.Sleep(time.Second); handled.Load() > 3*framesPerSecond {
			t.Errorf("%d frames are handled in the first second", handled.Load())
		}
		if time.Sleep(time.Minute); handled.Load() != sent || in.full() {
			t.Errorf("%d of %d are handled in the end", handled.Load(), sent)
		}
	})
}

func TestRepliesToProbesAndARefillNeverWaitForThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replies, portions = 100_000, 200
		handled := 0
		in := bubbleInbox(func([]byte) { handled++ })
		for range replies {
			in.put([][]byte{make([]byte, 20)})
		}
		for range portions {
			in.put([][]byte{make([]byte, 96<<10)})
			synctest.Wait()
		}
		if handled != replies+portions {
			t.Errorf("only %d are handled before any time has passed", handled)
		}
	})
}

func TestNoFrameOutlivesItsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var old, next atomic.Int64
		in := bubbleInbox(func(frame []byte) { []*atomic.Int64{&old, &next}[len(frame)].Add(1) })
		in.put(make([][]byte, 10*framesPerSecond))
		synctest.Wait()
		in.discard()
		before := old.Load()
		in.put([][]byte{{1}})
		if time.Sleep(time.Minute); old.Load() != before || next.Load() != 1 {
			t.Errorf("%d more of the old session's are handled, and %d of the next one's", old.Load()-before, next.Load())
		}
	})
}

func TestACrowdedReaderLeavesEvenShortFramesToTheirNodes(t *testing.T) {
	begun, held, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	const nodes = 3
	for range nodes {
		in := newInbox(func([]byte) { begun <- struct{}{}; <-held }, func() { done <- struct{}{} }, func() bool { return true })
		in.put([][]byte{{1}}) // it would wait here if it handled the frame itself
		<-begun
	}
	close(held)
	for range nodes {
		<-done
	}
}
