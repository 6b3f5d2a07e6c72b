package dial

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// A near server gets fewAtOnce handshakes at a time, and a distant one as many more as begin in its round trip, one every spacing.
	fewAtOnce = 4
	spacing   = 500 * time.Microsecond
	// A dial gives up its turn after longestTurn, and goes on without. So lost packets and a server that hangs hold up no other for long.
	longestTurn = 200 * time.Millisecond
)

var errUnwanted = errors.New("the connection is no longer wanted")

// Gate has the TLS dials to one server take turns, so that fewer begin while either end is short of CPU. The zero Gate is ready for use.
type Gate struct {
	mu        sync.Mutex
	dialing   int
	roundTrip time.Duration
	// waiting has a channel for each dial, which is closed at its turn.
	waiting list.List
}

// TLS is the function of that name, in its turn. It dials nothing if unwanted is closed before then.
func (g *Gate) TLS(ctx context.Context, unwanted <-chan struct{}, d *net.Dialer, config *tls.Config, address string) (net.Conn, error) {
	if !g.enter(unwanted) {
		return nil, errUnwanted
	}
	leave, began := sync.OnceFunc(func() { g.change(func() { g.dialing-- }) }), time.Now()
	defer leave()
	defer time.AfterFunc(longestTurn, leave).Stop()
	socket, err := TCP(ctx, d, address)
	if err != nil {
		return nil, err
	}
	trip := roundTrip(socket, time.Since(began))
	g.change(func() { g.roundTrip = trip })
	return handshake(ctx, d, socket, config, address)
}

func (g *Gate) enter(unwanted <-chan struct{}) (entered bool) {
	select {
	case <-unwanted:
		return false
	default:
	}
	var place *list.Element
	turn := make(chan struct{})
	g.change(func() { place = g.waiting.PushBack(turn) })
	select {
	case <-turn:
		return true
	case <-unwanted:
	}
	g.change(func() {
		select {
		case <-turn:
			g.dialing--
		default:
			g.waiting.Remove(place)
		}
	})
	return false
}

// change gives out any turns that a change has made free.
func (g *Gate) change(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for do(); g.waiting.Len() > 0 && g.dialing < fewAtOnce+int(g.roundTrip/spacing); g.dialing++ {
		close(g.waiting.Remove(g.waiting.Front()).(chan struct{}))
	}
}
