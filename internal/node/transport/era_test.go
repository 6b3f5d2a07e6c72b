package transport

import (
	"net"
	"testing"

	"example.com/levee/internal/proto/message"
)

// copied is an era that no network of these tests descends from.
const copied = 3000

func inEra(era int) func(*Options) {
	return func(o *Options) {
		o.Era = func(message.Role) int { return era }
		o.Foreign = func(theirs int) bool { return theirs == copied }
	}
}

func TestOnlyAStorageNodeOfAnEarlierEraIsLetInAcrossARestore(t *testing.T) {
	const present = 5000
	for _, tc := range []struct {
		who      message.Addr
		era      int
		admitted bool
	}{{storage0, present, true}, {storage0, 0, true}, {storage0, copied, false}, {storage0, present + 1, false}, {control1, present, true}, {control1, 0, false}, {control1, present + 1, false}} {
		ca := must(NewCA())
		callee := start(t, ca, control0, inEra(present))
		callee.Start()
		// A copy's later certificate must not lock the real process out.
		caller := start(t, ca, tc.who, inEra(tc.era), func(o *Options) { o.Identity = must(ca.Reissue(tc.who, 7)) })
		caller.target.Store(new(callee.address()))
		c, err := caller.call(control0)
		if err == nil {
			c.Close()
		}
		if (err == nil) != tc.admitted {
			t.Errorf("%v of era %d: %v", tc.who, tc.era, err)
		} else if !tc.admitted {
			join(t, ca, tc.who, callee, callee.address(), inEra(present))
		}
	}
}

// The lost network had moved storage 0, and the restored one has it where it was.
func TestASurvivorsCertificateOutranksTheRestoredNodesOnlyWhileItIsThere(t *testing.T) {
	const present = 5000
	radio := message.Addr{Role: message.Radio}
	for _, tc := range []struct {
		callee          message.Addr
		era, generation int
		lasts           bool
	}{{control0, 0, 1, false}, {control0, present, 1, false}, {radio, 0, 1, false}, {radio, present, 1, true}, {control0, present, present + 1, true}} {
		ca := must(NewCA())
		callee := start(t, ca, control0, inEra(present), func(o *Options) {
			o.Identity, o.Up, o.Down = must(ca.Issue(tc.callee)), func(*Conn) {}, func(*Conn) {}
		})
		callee.Start()
		call := func(era, generation int) (*Conn, error) {
			caller := start(t, ca, storage0, inEra(era), func(o *Options) { o.Identity = must(ca.Reissue(storage0, generation)) })
			caller.target.Store(new(callee.address()))
			return caller.call(tc.callee)
		}
		survivor := must(call(tc.era, tc.generation))
		if _, err := call(present, 0); err == nil {
			t.Errorf("%+v: the two displace each other", tc)
		}
		held := callee.connTo(storage0)
		survivor.Close()
		for ; held != nil; held = callee.connTo(storage0) {
			held.Close()
			<-held.done
		}
		c, err := call(present, 0)
		if err == nil {
			c.Close()
		}
		if (err != nil) != tc.lasts {
			t.Errorf("%+v: once it has gone, the restored node gets %v", tc, err)
		}
	}
}

// Such a radio's share is the same in the real network, in a copy for practice, and in a network that was lost and restored.
func TestACopyThatAnEarlierReleaseRestoredDisplacesNobodyAtARadio(t *testing.T) {
	const restored = 5000
	radio := message.Addr{Role: message.Radio}
	for _, tc := range []struct {
		radioEra, linked, calling int
		hangsUp, admitted         bool
	}{
		{0, 0, restored, false, false}, {0, 0, restored, true, true}, {0, restored, restored, false, true}, {0, restored, 0, false, true},
		{restored, restored, copied, true, false}, {restored, restored, restored, false, true},
	} {
		ca := must(NewCA())
		callee := start(t, ca, control0, inEra(tc.radioEra), func(o *Options) { o.Identity = must(ca.Issue(radio)) })
		listener, taken := callee.ListenForStreams(), make(chan net.Conn, 2)
		go func() {
			for stream, err := listener.Accept(); err == nil; stream, err = listener.Accept() {
				_, _ = stream.Write([]byte{1})
				taken <- stream
			}
		}()
		call := func(era int) error {
			caller := start(t, ca, storage0, func(o *Options) { o.KnownEra = era })
			caller.target.Store(new(callee.address()))
			stream, err := caller.DialStream(t.Context(), radio)
			if err == nil {
				t.Cleanup(func() { _ = stream.Close() })
				_, err = stream.Read(make([]byte, 1))
			}
			return err
		}
		if err := call(tc.linked); err != nil {
			t.Fatal(err)
		}
		if first := <-taken; tc.hangsUp {
			_ = first.Close()
		}
		if err := call(tc.calling); (err == nil) != tc.admitted {
			t.Errorf("%+v: %v", tc, err)
		}
	}
}
