// Package radiohost runs the simulated radio in real time, over sockets. A
// radio process holds the medium of one zone of levee. Sensors processes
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

// DefaultZoneSize is the subregions of one radio process.
const DefaultZoneSize = 50

// Layout cuts the levee into zones.
type Layout struct {
	Plan *roster.Plan
	// ZoneSize is in subregions; 0 means DefaultZoneSize.
	ZoneSize int
}

func (l Layout) size() int {
	if l.ZoneSize > 0 {
		return l.ZoneSize
	}
	return DefaultZoneSize
}

// Zones returns the number of radio processes.
func (l Layout) Zones() int { return l.ZoneOf(l.Plan.Subregions()-1) + 1 }

// ZoneOf returns the zone that holds a subregion.
func (l Layout) ZoneOf(subregion int) int { return subregion / l.size() }

// Span returns a zone's subregions.
func (l Layout) Span(zone int) roster.Span {
	return roster.Span{First: zone * l.size(), Last: min((zone+1)*l.size(), l.Plan.Subregions()) - 1}
}

// covering returns the zones that hold the subregions.
func (l Layout) covering(subregions roster.Span) roster.Span {
	return roster.Span{First: l.ZoneOf(subregions.First), Last: l.ZoneOf(subregions.Last)}
}

// audible returns the homes of all stations that can come in range of a zone's.
func (l Layout) audible(zone int) roster.Span {
	return l.Plan.Widen(l.Span(zone), radiosim.RadioReach(l.Plan))
}

// Neighbours returns the other zones whose stations can come in range of this one's.
func (l Layout) Neighbours(zone int) []int {
	var others []int
	for s := range l.covering(l.audible(zone)).All {
		if s != zone {
			others = append(others, s)
		}
	}
	return others
}

// Dial connects to a zone's radio process. Writes to the connection must
// not block, as those to a transport.Stream do not.
type Dial func(ctx context.Context, zone int) (net.Conn, error)

const (
	firstRedial = 20 * time.Millisecond
	lastRedial  = time.Second
)

// keep stays connected to a zone until ctx ends. It calls serve with each
// connection, and closes it when serve returns.
func (dial Dial) keep(ctx context.Context, zone int, log *slog.Logger, serve func(net.Conn) error) {
	for wait := firstRedial; ctx.Err() == nil; wait = min(2*wait, lastRedial) {
		if conn, err := dial(ctx, zone); err == nil {
			began := time.Now()
			if err := use(ctx, conn, serve); ctx.Err() == nil {
				log.Warn("lost the radio", "zone", zone, "error", err)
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
