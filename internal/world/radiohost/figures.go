package radiohost

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/radiosim"
)

// Lag is how long after its time the simulator handles an event: a sensor's
// timer, or a frame on its way to or from a radio process. Between machines it
// includes the difference of their clocks.

const maxLag = time.Hour

func newLagHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLag.Milliseconds(), 2)
}

// wholeMillis rounds a lag up.
func wholeMillis(lag time.Duration) int64 {
	return (max(0, min(lag, maxLag)) + time.Millisecond - 1).Milliseconds()
}

func recordLag(h *hdrhistogram.Histogram, lag time.Duration, events uint32) {
	_ = h.RecordValues(wholeMillis(lag), int64(events)) // in range
}

// reportEvery is how often a busy sensors process tells its radio how late it ran.
const reportEvery = time.Second

// lagTally is a sensors process's lags since its last report. A nil one counts nothing.
type lagTally struct {
	byMillis map[int64]uint32
	next     roster.Time
}

func (t *lagTally) add(lag time.Duration) {
	if t != nil {
		t.byMillis[wholeMillis(lag)]++
	}
}

// report goes along with frames that are leaving anyway, so it wakes nobody.
func (t *lagTally) report(now roster.Time, out *outbox) {
	if t == nil || now < t.next || len(out.packet) == 0 {
		return
	}
	for millis, events := range t.byMillis {
		out.add(&record{kind: lagged, at: roster.Time(millis * int64(time.Millisecond)), number: events})
	}
	clear(t.byMillis)
	t.next = now.Add(reportEvery)
}

// zoneFigures is one radio process's reply to askFigures.
type zoneFigures struct {
	Medium radiosim.Figures
	Lag    *hdrhistogram.Snapshot
	// Overloaded counts spells.
	Overloaded int
}

// Figures is the simulator's totals, each radio process's since it last started.
type Figures struct {
	radiosim.Figures
	LagP50Ms int64 `json:"lag_p50_ms"`
	LagP99Ms int64 `json:"lag_p99_ms"`
	LagMaxMs int64 `json:"lag_max_ms"`
	// OverloadedSeconds is for how long the worst zone could not keep up, and so had its sensors hold their resends back.
	OverloadedSeconds float64 `json:"overloaded_seconds"`
}

func (f Figures) String() string {
	return fmt.Sprintf("%v\nsimulator behind real time: median %d ms, p99 %d ms, worst %d ms%s", f.Figures, f.LagP50Ms, f.LagP99Ms, f.LagMaxMs, f.Overload())
}

// Overload returns what to add to a line about the lag, if there was one.
func (f Figures) Overload() string {
	if f.OverloadedSeconds == 0 {
		return ""
	}
	return fmt.Sprintf("; short of CPU for %.0f s, so resends were held back", f.OverloadedSeconds)
}

// Client reads the simulator's figures from the radio processes, wherever they run.
type Client struct {
	Layout
	Dial Dial
}

const (
	askTimeout = 5 * time.Second
	askAtOnce  = 32
)

// Figures adds up all zones. If some do not answer, it returns the rest and an error.
func (c Client) Figures(ctx context.Context) (Figures, error) {
	replies, err := askAll[zoneFigures](ctx, c, roster.Span{Last: c.Zones() - 1}, record{kind: askFigures})
	var f Figures
	lag := newLagHistogram()
	counts := lag.Export()
	for _, r := range replies {
		f.Merge(r.Medium)
		f.OverloadedSeconds = max(f.OverloadedSeconds, float64(r.Overloaded)*spell.Seconds())
		if r.Lag != nil && len(r.Lag.Counts) == len(counts.Counts) {
			counts.Counts = r.Lag.Counts
			lag.Merge(hdrhistogram.Import(counts))
		}
	}
	f.LagP50Ms, f.LagP99Ms, f.LagMaxMs = lag.ValueAtQuantile(50), lag.ValueAtQuantile(99), lag.Max()
	return f, err
}

// Map returns the sensors that are in a subregion now, wherever their homes are.
func (c Client) Map(ctx context.Context, subregion int) (radiosim.Map, error) {
	if subregion < 0 || subregion >= c.Plan.Subregions() {
		return radiosim.Map{}, fmt.Errorf("no subregion %d: use 0 to %d", subregion, c.Plan.Subregions()-1)
	}
	parts, err := askAll[radiosim.Map](ctx, c, c.covering(c.Plan.Around(subregion)), record{kind: askMap, number: uint32(subregion)})
	if err != nil {
		return radiosim.Map{}, err
	}
	whole := parts[0]
	for _, part := range parts[1:] {
		whole.Sensors = append(whole.Sensors, part.Sensors...)
	}
	return whole, nil
}

// askAll leaves the zero reply for a zone that fails.
func askAll[Reply any](ctx context.Context, c Client, zones roster.Span, question record) ([]Reply, error) {
	replies := make([]Reply, zones.Len())
	var asking errgroup.Group
	asking.SetLimit(askAtOnce)
	for s := range zones.All {
		asking.Go(func() error {
			if err := c.ask(ctx, s, &replies[s-zones.First], question); err != nil {
				return fmt.Errorf("radio %d: %w", s, err)
			}
			return nil
		})
	}
	return replies, asking.Wait()
}

// ask sends records, of which only the last gets a reply.
func (c Client) ask(ctx context.Context, zone int, answer any, records ...record) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	conn, err := c.Dial(ctx, zone)
	if err != nil {
		return err
	}
	errAnswered := errors.New("answered")
	err = use(ctx, conn, func(conn net.Conn) error {
		out := outbox{conn: conn}
		for i := range records {
			out.add(&records[i])
		}
		out.flush()
		return receive(conn, func(packet []byte) error {
			return decode(packet, func(rec *record) error {
				if err := codec.Decode(rec.frame.Payload, answer); err != nil {
					return err
				}
				return errAnswered
			})
		})
	})
	if errors.Is(err, errAnswered) {
		return nil
	}
	return errors.Join(ctx.Err(), err)
}
