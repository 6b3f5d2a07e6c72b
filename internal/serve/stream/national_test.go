package stream

import (
	"context"
	"io"
	"iter"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
)

func TestOnlyAFewNationalFeedsOnDutyAreVital(t *testing.T) {
	_, fs := newHost()
	defer fs.EndAll(io.EOF)
	national, duty := standing(0, subregions-1), admit.Client{Duty: true}
	if must(fs.Join(admit.Client{}, national)).IsVital() || must(fs.Join(duty, standing(0, subregions-2))).IsVital() {
		t.Error("a viewer's is vital, or a district's")
	}
	var readers []*Reader
	for i := range mostVital + 1 {
		national.Last += time.Second
		if readers = append(readers, must(fs.Join(duty, national))); readers[i].IsVital() != (i < mostVital) {
			t.Errorf("feed %d is vital: %v", i, readers[i].IsVital())
		}
	}
	for readers[0].Leave(); !readers[mostVital].IsVital(); {
		time.Sleep(10 * time.Millisecond) // until its next round
	}
}

// movingHost lets a test play each connection of a relay, and say that another source is better.
type movingHost struct {
	*testHost
	better      atomic.Bool
	connections chan playedConnection
}

type playedConnection struct {
	source int
	lastID string
	events chan api.Event
	ended  <-chan struct{}
}

func (h *movingHost) Source(_, avoid int) int       { return 2 + (avoid+1)%2 }
func (h *movingHost) HasBetterSource(int, int) bool { return h.better.Load() }

func (h *movingHost) Follow(ctx context.Context, _ admit.Client, control int, _ api.StreamQuery, lastID string) iter.Seq2[api.Event, error] {
	c := playedConnection{control, lastID, make(chan api.Event, 10), ctx.Done()}
	h.connections <- c
	return func(yield func(api.Event, error) bool) {
		for e := range c.events {
			if !yield(e, nil) {
				return
			}
		}
		yield(api.Event{}, io.EOF)
	}
}

func TestARelayMovesOnlyForABetterSourceAndBringsNewsMeanwhile(t *testing.T) {
	base, fs := newHost()
	h := &movingHost{testHost: base, connections: make(chan playedConnection, 100)}
	fs.Host, fs.Sources = h, h
	relayed, _ := newIdleFeed(fs, standing(4, 7)).followOtherShards(t.Context())
	first := <-h.connections
	first.events <- api.Event{Label: &api.Labeling{ID: "first"}}
	<-relayed
	if time.Sleep(4 * reviewSourceEvery); len(h.connections) > 0 {
		t.Error("it has moved for no reason")
	}

	h.better.Store(true)
	second := <-h.connections
	h.better.Store(false)
	first.events <- api.Event{Change: &api.Change{Entries: api.Entries{Readings: []api.Reading{{Sensor: 1}}}}}
	if news := <-relayed; second.source == first.source || second.lastID != "first" || len(news.Readings) != 1 {
		t.Errorf("while it waits for %+v, it brings %+v", second, news)
	}
	second.events <- api.Event{Label: &api.Labeling{ID: "second"}}
	<-relayed
	<-first.ended

	close(second.events)
	if third := <-h.connections; third.source == second.source || third.lastID != "second" {
		t.Errorf("after a break it has begun %+v", third)
	}
}

func TestARelayIsSentOnlyWhatItReads(t *testing.T) {
	row, band := []api.Reading{{Sensor: 1}}, api.Gap{Sensor: 2, Band: &api.Band{}}
	got := newsIn(&api.Change{Entries: api.Entries{Readings: row, Gaps: []api.Gap{{Sensor: 3}, band}}, Gone: api.Entries{Readings: row}})
	if want := (&api.Change{Entries: api.Entries{Readings: row, Gaps: []api.Gap{band}}}); !reflect.DeepEqual(got, want) {
		t.Errorf("it is sent %+v", got)
	}
	if got := newsIn(&api.Change{Gone: api.Entries{Readings: row}}); got != nil {
		t.Errorf("of rows that have left, it is sent %+v", got)
	}
}

func TestAFeedThatNeedsLongToMakeALabelWaitsLessForItsShards(t *testing.T) {
	h, fs := newHost()
	f := newIdleFeed(fs, standing(0, subregions-1))
	// labelAge plays a round in which a shard is late, and whose label then takes some time to make.
	labelAge := func(making time.Duration) time.Duration {
		asked, allowed := h.now, f.timeForShards()
		h.now = h.now.Add(allowed + making)
		f.noteOverrun(asked.Stamp(), allowed)
		return h.now.Sub(asked)
	}
	for _, c := range []struct{ making, age time.Duration }{
		{usualOverrun, h.Patience() + usualOverrun},
		{450 * time.Millisecond, h.Patience() + usualOverrun},
		{900 * time.Millisecond, 2*h.plan.Deadline + 900*time.Millisecond},
		{0, h.Patience()},
	} {
		for range 20 {
			labelAge(c.making)
		}
		if got := labelAge(c.making); got != c.age {
			t.Errorf("if a label takes %v to make, it leaves after %v, not %v", c.making, got, c.age)
		}
	}
}

func TestAVitalFeedHasRoomForOneFirstAnswerAtATime(t *testing.T) {
	_, fs := newHost()
	defer fs.EndAll(io.EOF)
	national, duty := standing(0, subregions-1), admit.Client{Duty: true}
	first, second, viewer := must(fs.Join(duty, national)), must(fs.Join(duty, national)), must(fs.Join(admit.Client{}, national))
	if !first.takeRoom() || second.takeRoom() || viewer.takeRoom() {
		t.Error("the room is not the first reader's alone")
	}
	if first.Leave(); !second.takeRoom() {
		t.Error("a reader that has left keeps the room")
	}
}
