// Package radiohost runs the simulated radio in real time, over sockets. A
// radio process holds the medium of one stretch of levee. Sensors processes
// and storage nodes' gateways connect to the radio of their home, and each
// radio to its neighbours. Any of them may be killed and started again.
package radiohost

import (
	"context"
	"log/slog"
	"net"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/radiosim"
)

// DefaultStretchSize is the subregions of one radio process.
const DefaultStretchSize = 50

// Layout cuts the levee into stretches.
type Layout struct {
	Plan *roster.Plan
	// StretchSize is in subregions; 0 means DefaultStretchSize.
	StretchSize int
}

func (l Layout) size() int {
	if l.StretchSize > 0 {
		return l.StretchSize
	}
	return DefaultStretchSize
}

// Stretches returns the number of radio processes.
func (l Layout) Stretches() int { return l.StretchOf(l.Plan.Subregions()-1) + 1 }

// StretchOf returns the stretch that holds a subregion.
func (l Layout) StretchOf(subregion int) int { return subregion / l.size() }

// Span returns a stretch's subregions.
func (l Layout) Span(stretch int) roster.Span {
	return roster.Span{First: stretch * l.size(), Last: min((stretch+1)*l.size(), l.Plan.Subregions()) - 1}
}

// covering returns the stretches that hold the subregions.
func (l Layout) covering(subregions roster.Span) roster.Span {
	return roster.Span{First: l.StretchOf(subregions.First), Last: l.StretchOf(subregions.Last)}
}

// earshot returns the homes of all stations that can come in range of a stretch's.
func (l Layout) earshot(stretch int) roster.Span {
	return l.Plan.Widen(l.Span(stretch), radiosim.Earshot(l.Plan))
}

// Neighbours returns the other stretches whose stations can come in range of this one's.
func (l Layout) Neighbours(stretch int) []int {
	var others []int
	for s := range l.covering(l.earshot(stretch)).All {
		if s != stretch {
			others = append(others, s)
		}
	}
	return others
}

// Dial connects to a stretch's radio process. Writes to the connection must
// not block, as those to a transport.Stream do not.
type Dial func(ctx context.Context, stretch int) (net.Conn, error)

const (
	firstRedial = 20 * time.Millisecond
	lastRedial  = time.Second
)

// keep stays connected to a stretch until ctx ends. It calls serve with each
// connection, and closes it when serve returns.
func (dial Dial) keep(ctx context.Context, stretch int, log *slog.Logger, serve func(net.Conn) error) {
	for wait := firstRedial; ctx.Err() == nil; wait = min(2*wait, lastRedial) {
		if conn, err := dial(ctx, stretch); err == nil {
			began := time.Now()
			if err := use(ctx, conn, serve); ctx.Err() == nil {
				log.Warn("lost the radio", "stretch", stretch, "error", err)
			}
			if time.Since(began) > lastRedial {
				wait = firstRedial
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}

// use calls serve, and closes the connection when it returns or ctx ends.
func use(ctx context.Context, conn net.Conn, serve func(net.Conn) error) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	return serve(conn)
}

func clock() roster.Time { return roster.TimeOf(time.Now()) }
