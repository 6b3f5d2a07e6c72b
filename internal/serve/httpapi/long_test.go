package httpapi

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// inPieces returns a world in which even a short answer is sent as it is made, but by control 1.
func inPieces(t *testing.T) *world {
	t.Helper()
	w := newWorld(t, 4*time.Minute)
	for _, s := range w.servers {
		if s.pieceRows = 4; s.Index != 1 {
			s.longFrom = 8
		}
	}
	return w
}

var watermarks = regexp.MustCompile(`"watermark":"[^"]*"|\nanswer,[\w-]+,,,,,[^,]*`)

func TestALongAnswerIsTheSameAsOneMadeAtOnce(t *testing.T) {
	t.Parallel()
	t.Run("in short pieces", func(t *testing.T) { compareLongAnswers(t, inPieces(t)) })
	t.Run("in pieces of several parts", func(t *testing.T) {
		w := inPieces(t)
		for _, s := range w.servers {
			s.pieceRows = 1000
		}
		compareLongAnswers(t, w)
	})
	t.Run("in pieces that have more rows than the other shard sends at once", func(t *testing.T) {
		w := inPieces(t)
		w.servers[0].pieceRows = 1000
		compareLongAnswers(t, w)
	})
}

func compareLongAnswers(t *testing.T, w *world) {
	t.Parallel()
	everything, fewSensors := alarming(0, 7), alarming(0, 7)
	everything.Above, everything.AllGaps, fewSensors.Sensors = nil, true, api.SensorSet{{41, 47}, {hiddenSensor, hiddenSensor}, {deadSensor, deadSensor}}
	for _, q := range []api.Query{alarming(0, 7), alarming(5, 6), everything, fewSensors} {
		for _, format := range []string{"json", "csv"} {
			path := "/v1/readings?" + q.Values().Encode() + "&format=" + format
			head, long := w.requestAt(0, "GET", path, viewerToken, "")
			_, whole := w.requestAt(1, "GET", path, viewerToken, "")
			if head.Header.Get(api.ReadingsHeader) == "" || watermarks.ReplaceAllString(long, "") != watermarks.ReplaceAllString(whole, "") {
				t.Errorf("%s with %v is\n%s\nand made at once\n%s", path, head.Header, long, whole)
			}
		}
		long, whole := must(w.client(0).Query(t.Context(), q)), must(w.client(1).Query(t.Context(), q))
		if long.Watermark = whole.Watermark; !reflect.DeepEqual(long, whole) {
			t.Errorf("in Arrow it is\n%+v\nand made at once\n%+v", long, whole)
		}
	}
}

func TestAnOverviewCountsTheRowsOfItsAnswer(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	for _, sum := range must(w.client(0).Overview(t.Context(), alarming(0, 7))).Subregions {
		rows := w.produced(alarming(sum.Subregion, sum.Subregion))
		highest := slices.MaxFunc(rows, func(a, b api.Reading) int { return cmp.Compare(a.Value, b.Value) })
		if sum.Readings != len(rows) || *sum.Highest != highest.Value || *sum.Newest != rows[len(rows)-1].Time {
			t.Errorf("%+v for %d rows", sum, len(rows))
		}
	}
}

func TestALongSeriesIsTheSameAsOneMadeAtOnce(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	q := api.SeriesQuery{Query: api.Query{Kind: "pressure", From: start.Add(time.Second).Stamp(), To: start.Add(200 * time.Second).Stamp()}, Step: 30 * time.Second}
	head, long := w.requestAt(0, "GET", "/v1/series?"+q.Values().Encode(), viewerToken, "")
	_, whole := w.requestAt(1, "GET", "/v1/series?"+q.Values().Encode(), viewerToken, "")
	if head.ContentLength != -1 || watermarks.ReplaceAllString(long, "") != watermarks.ReplaceAllString(whole, "") {
		t.Errorf("%+v:\n%s\nand made at once\n%s", head, long, whole)
	}
}

// interrupted is a response that has something happen once it has begun.
type interrupted struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (i interrupted) Write(b []byte) (int, error) {
	i.meanwhile()
	return i.ResponseRecorder.Write(b)
}

// askWhile returns what control 0 sends of an answer, and whether it ended that in order.
func (w *world) askWhile(q api.Query, format, token string, meanwhile func()) (text []byte, whole bool) {
	req := httptest.NewRequestWithContext(w.Context(), "GET", "/v1/readings?"+q.Values().Encode()+"&format="+format, nil)
	req.Header.Set("Authorization", "Bearer "+token)
	return w.serveWhile(req, meanwhile)
}

func (w *world) serveWhile(req *http.Request, meanwhile func()) (text []byte, whole bool) {
	out := interrupted{httptest.NewRecorder(), sync.OnceFunc(meanwhile)}
	defer func() { text, whole = out.Body.Bytes(), recover() == nil }()
	w.servers[0].ServeHTTP(out, req)
	return nil, false
}

// deliver has storage hear a report late, and waits until both replicas of its shard show it.
func (w *world) deliver(slot roster.Slot, value roster.Value) {
	home, _ := w.plan.Home(slot.Sensor)
	r := report.Report{Header: report.Header{Slot: slot, Subregion: home, X: 128, HasReading: true, Value: value}}
	w.later(func() { w.storage[home].Hear(w.now(), r.Encode(w.plan, w.ring.For(slot.Sensor))) })
	q := api.Query{Kind: "pressure", Min: new(value.Float()), Max: new(value.Float()), Subregions: api.Span(home, home), From: w.plan.TimeOf(slot).Stamp() - 1, To: w.plan.TimeOf(slot).Stamp()}
	for replica := range 2 {
		c := w.client(2*w.plan.ShardOf(home) + replica)
		w.eventually("the late reading", func() bool { return len(must(c.Query(w.Context(), q)).Readings) > 0 })
	}
}

func TestALongAnswerKeepsTheGapsThatAreFilledMeanwhile(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	before := must(w.client(1).Query(t.Context(), alarming(0, 7)))
	text, whole := w.askWhile(alarming(0, 7), "json", viewerToken, func() {
		w.deliver(roster.Slot{Sensor: lostSensor, Period: 2}, 850)
		w.deliver(roster.Slot{Sensor: deadSensor, Period: 3}, 990)
	})
	var a api.Answer
	if err := json.Unmarshal(text, &a); err != nil || !whole || !slices.Equal(a.Readings, before.Readings) || len(a.Gaps) != len(before.Gaps) {
		t.Errorf("whole: %v, %v, with %d rows and %d gaps for %d and %d", whole, err, len(a.Readings), len(a.Gaps), len(before.Readings), len(before.Gaps))
	}
}

func TestALongAnswerWhoseLabelStopsHoldingCannotPassForWhole(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	sensor := roster.SensorID(1)
	for format, read := range map[string]func([]byte) error{
		"json": func(text []byte) error { return json.Unmarshal(text, new(any)) },
		"csv": func(text []byte) error {
			_, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
			return err
		},
		"arrow": func(text []byte) error {
			r := must(ipc.NewReader(bytes.NewReader(text)))
			for r.Next() {
			}
			return r.Err()
		},
	} {
		sensor += 100 // in either shard
		text, whole := w.askWhile(alarming(0, 7), format, viewerToken, func() { w.deliver(roster.Slot{Sensor: sensor, Period: 1}, 1234) })
		if whole || read(text) == nil || !bytes.Contains(text, []byte("no longer has the")) {
			t.Errorf("%s after a second version of a reading: whole: %v, read: %v, and ends %q", format, whole, read(text), text[max(0, len(text)-200):])
		}
		if text, whole := w.askWhile(alarming(0, 7), format, viewerToken, func() {}); !whole || read(text) != nil {
			t.Errorf("%s asked again: whole: %v, read: %v", format, whole, read(text))
		}
	}
}

func TestALongAnswerEndsWithItsShard(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	if _, whole := w.askWhile(alarming(0, 7), "arrow", viewerToken, func() { w.kill(2) }); !whole {
		t.Error("it ended with one of the other shard's two replicas")
	}
	text, whole := w.askWhile(alarming(0, 7), "arrow", viewerToken, func() { w.kill(3) })
	if err := export.ReadArrow(text, new(api.Answer)); whole || err == nil || !strings.Contains(err.Error(), "no control process of shard 1") {
		t.Errorf("without the other shard: whole: %v, %v", whole, err)
	}
	if a := must(w.client(0).Query(t.Context(), alarming(0, 7))); a.Label != api.Unavailable || !slices.Equal(a.Readings, w.produced(alarming(0, 3))) {
		t.Errorf("asked again it is %s, with %d rows", a.Label, len(a.Readings))
	}
}

func TestAClientWaitsForLongWorkOnlyWhileItGetsOn(t *testing.T) {
	t.Parallel()
	var others atomic.Int32
	asked := make(chan struct{})
	slow := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		c := &call{ResponseWriter: rw, Request: r}
		c.keepWaiting()
		c.header().Set(api.LabelHeader, "complete")
		for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(time.Millisecond) {
			c.pulse.beat()
		}
		if r.URL.Path == "/hangs" {
			<-asked
		}
		_ = c.text("text/plain", "done")
	}))
	defer slow.Close()
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { others.Add(1) }))
	defer other.Close()
	c := must(client.New(client.Config{Servers: []string{slow.URL, other.URL}, Patience: 2 * time.Second}))
	defer c.Close()
	if reply := must(c.Do(t.Context(), "GET", "/works", nil)); string(reply.Body) != "done" || reply.Header.Get(api.LabelHeader) == "" || others.Load() > 0 {
		t.Errorf("%+v, and another server was asked %d times", reply, others.Load())
	}
	must(c.Do(t.Context(), "GET", "/hangs", nil))
	close(asked)
}
