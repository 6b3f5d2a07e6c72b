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

// movingHost has relays that hear nothing, and says that another source is better when it is told to.
type movingHost struct {
	*testHost
	better  atomic.Bool
	sources chan int
}

func (h *movingHost) Source(_, avoid int) int       { return 2 + (avoid+1)%2 }
func (h *movingHost) HasBetterSource(int, int) bool { return h.better.Load() }

func (h *movingHost) Follow(ctx context.Context, _ admit.Client, control int, _ api.StreamQuery, _ string) iter.Seq2[api.Event, error] {
	return func(func(api.Event, error) bool) {
		h.sources <- control
		<-ctx.Done()
	}
}

func TestARelayStaysWithoutLabelsAndMovesForABetterSource(t *testing.T) {
	base, fs := newHost()
	h := &movingHost{testHost: base, sources: make(chan int, 100)}
	fs.Host, fs.Sources = h, h
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	newIdleFeed(fs, standing(4, 7)).followOtherShards(ctx)
	first := <-h.sources
	if time.Sleep(4 * reviewSourceEvery); len(h.sources) > 0 {
		t.Error("it has moved for no reason")
	}
	if h.better.Store(true); <-h.sources == first {
		t.Error("it has gone back to the same replica")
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
