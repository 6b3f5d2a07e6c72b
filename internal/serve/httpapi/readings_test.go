package httpapi

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/export"
)

const settled = 3 * time.Minute

func labels(a *api.Answer) (all []api.Label) {
	for _, p := range a.Subregions {
		all = append(all, p.Label)
	}
	return all
}

func TestEveryControlGivesTheWholeAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := alarming(0, subregions-1)
	want := []api.Label{api.Complete, api.GapsExplained, api.Complete, api.Suspect, api.Complete, api.Complete, api.GapsExplained, api.Complete}
	for i := range w.controls {
		a := must(w.client(i).Query(t.Context(), q))
		if a.Label != api.Suspect || !slices.Equal(labels(a), want) {
			t.Errorf("control %d: %s, parts %+v", i, a.Label, a.Subregions)
		}
		if rows := w.produced(q); len(rows) < 100 || !slices.Equal(a.Readings, rows) {
			t.Errorf("control %d gave %d rows, which are not the %d produced", i, len(a.Readings), len(rows))
		}
	}
}

func TestLabelHeadersAndRequireComplete(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for subregion, want := range map[int]int{0: http.StatusOK, 1: http.StatusConflict} {
		q := alarming(subregion, subregion)
		q.RequireComplete = true
		resp, body := w.request("GET", "/v1/readings?"+q.Values().Encode(), viewerToken, "")
		var a api.Answer
		if err := json.Unmarshal([]byte(body), &a); err != nil || resp.StatusCode != want || !slices.Equal(a.Readings, w.produced(q)) {
			t.Errorf("subregion %d: %s, %v: %s", subregion, resp.Status, err, body)
		}
		if h := resp.Header; h.Get(api.LabelHeader) != string(a.Label) || h.Get(api.WatermarkHeader) != a.Watermark.String() || h.Get("Cache-Control") != "no-store" {
			t.Errorf("subregion %d: headers %v", subregion, h)
		}
	}
}

func TestAllGapsListsThoseOutOfRange(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := alarming(1, 1)
	q.Above = new(85.0)
	for q.AllGaps = range map[bool]bool{false: true, true: true} {
		a := must(w.client(2).Query(t.Context(), q))
		if a.Label != api.Complete || a.Subregions[0].OutOfRange != 1 || (len(a.Gaps) == 1) != q.AllGaps {
			t.Errorf("gaps=all is %v: %+v, %+v", q.AllGaps, a.Subregions, a.Gaps)
		}
	}
}

func TestADeadStorageNodeIsUnavailableAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.dead[5].Store(true)
	a := must(w.client(0).Query(t.Context(), alarming(4, 5)))
	if a.Label != api.Unavailable || !slices.Equal(labels(a), []api.Label{api.Complete, api.Unavailable}) {
		t.Errorf("got %s: %+v", a.Label, a.Subregions)
	}
}

func TestAShardOutlivesOneReplicaAndIsUnavailableWithoutBoth(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c := w.client(0)
	q := api.Query{Kind: "moisture", Subregions: api.Subregions{0, 4, 5}, From: alarming(0, 0).From, To: alarming(0, 0).To}
	w.kill(2)
	if a := must(c.Query(t.Context(), q)); a.Label != api.Complete || !slices.Equal(a.Readings, w.produced(q)) {
		t.Errorf("with one replica: %+v", a.Subregions)
	}

	w.kill(3)
	a := must(c.Query(t.Context(), q))
	q.Subregions = q.Subregions[:1]
	if a.Label != api.Unavailable || !slices.Equal(labels(a), []api.Label{api.Complete, api.Unavailable, api.Unavailable}) || !slices.Equal(a.Readings, w.produced(q)) {
		t.Errorf("with none: %s, %+v", a.Label, a.Subregions)
	}
	if alarms := must(c.Alarms(t.Context())); !slices.Equal(alarms.Unreachable, api.Span(4, 7)) {
		t.Errorf("the alarms do not say what they lack: %+v", alarms)
	}
	if alarms := must(c.Alarms(t.Context(), 3)); len(alarms.Alarms) != 1 || alarms.Unreachable != nil {
		t.Errorf("the alarms of subregion 3: %+v", alarms)
	}
	if alarms := must(c.Alarms(t.Context(), 0)); len(alarms.Alarms) != 0 {
		t.Errorf("the alarms of subregion 0: %+v", alarms)
	}
	if status := must(c.Status(t.Context())); len(status.Nodes) != subregions || status.Nodes[3].State != "up" || status.Nodes[4].State != "unknown" {
		t.Errorf("status: %+v", status.Nodes)
	}
}

func TestAReplicaThatIsCutOffCostsNoAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.cut[0].Store(true)
	w.cut[3].Store(true)
	w.eventually("control 0 and 3 know it", func() bool { return w.controls[0].Isolated() && w.controls[3].Isolated() })
	q := alarming(0, 0)
	q.Subregions = api.Subregions{0, 5}
	// Control 1 would rather ask control 3 about subregion 5.
	if a := must(w.client(0, 1).Query(t.Context(), q)); a.Label != api.Complete || !slices.Equal(a.Readings, w.produced(q)) {
		t.Errorf("with a twin: %+v", a.Subregions)
	}
	if a := must(w.client(0).Query(t.Context(), q)); a.Label != api.Complete || !slices.Equal(a.Readings, w.produced(q)) {
		t.Errorf("with a twin that only it can reach: %+v", a.Subregions)
	}
	w.kill(1)
	if a := must(w.client(0).Query(t.Context(), q)); !slices.Equal(labels(a), []api.Label{api.Unavailable, api.Complete}) {
		t.Errorf("alone: %+v", a.Subregions)
	}
	if resp, body := w.request("GET", "/readyz", "", ""); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz: %s", body)
	}
}

func TestAProcessThatIsCatchingUpAnswersNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	for path, want := range map[string]int{"/v1/readings?kind=pressure&last=1m": 503, "/v1/alarms": 503, "/readyz": 503, "/healthz": 200} {
		if resp, body := w.request("GET", path, viewerToken, ""); resp.StatusCode != want || (want == 503) != (resp.Header.Get("Retry-After") != "") {
			t.Errorf("%s: %s %v %s", path, resp.Status, resp.Header, body)
		}
	}
}

func TestOverviewCountsWhatTheAnswerLists(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	o := must(w.client(0).Overview(t.Context(), alarming(0, 7)))
	for s, got := range o.Subregions {
		a := must(w.client(0).Query(t.Context(), alarming(s, s)))
		highest := slices.MaxFunc(a.Readings, func(a, b api.Reading) int { return int(10 * (a.Value - b.Value) * 10) }).Value
		if got.Part != a.Subregions[0] || got.Readings != len(a.Readings) || got.Gaps != len(a.Gaps) || *got.Highest != highest || *got.Newest != a.Readings[len(a.Readings)-1].Time {
			t.Errorf("subregion %d: %+v", s, got)
		}
	}
	if o.Label != api.Suspect || o.Subregions[1].BandedGaps != 1 || o.Subregions[6].BandedGaps != 0 {
		t.Errorf("got %+v", o)
	}
}

// breaking is a client that goes away after the first piece.
type breaking struct{ *httptest.ResponseRecorder }

func (b breaking) Write(piece []byte) (int, error) {
	if b.Body.Len() > 0 {
		return 0, errors.New("connection reset")
	}
	return b.ResponseRecorder.Write(piece)
}

func TestLargeAnswersStream(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15*time.Minute)
	q := api.Query{Kind: "moisture", Subregions: api.Span(0, 7), From: start.Stamp(), To: start.Add(14 * time.Minute).Stamp()}
	want := w.produced(q)
	path := "/v1/readings?" + q.Values().Encode()

	resp, body := w.request("GET", path, viewerToken, "")
	var a api.Answer
	if err := client.Decode([]byte(body), &a); err != nil || len(body) < 2*export.Piece || resp.ContentLength != -1 || !reflect.DeepEqual(a.Readings, want) {
		t.Errorf("JSON: %d bytes, %d rows of %d, %v", len(body), len(a.Readings), len(want), err)
	}
	lines := must(csv.NewReader(bytes.NewReader(must(w.client(0).Export(t.Context(), q, "csv")).Body)).ReadAll())
	if len(lines) != 3+subregions+len(want) || lines[1][1] != string(a.Label) || lines[len(lines)-1][0] != "end" {
		t.Errorf("CSV: %d lines for %d rows, ending %q", len(lines), len(want), lines[len(lines)-1])
	}

	// Returning normally would send the closing chunk, and half an answer would look whole.
	defer func() {
		if p, _ := recover().(error); !errors.Is(p, http.ErrAbortHandler) {
			t.Errorf("a failed write ended with %v", p)
		}
	}()
	req := httptest.NewRequestWithContext(t.Context(), "GET", path, nil)
	req.Header.Set("Authorization", "Bearer "+viewerToken)
	w.servers[0].ServeHTTP(breaking{httptest.NewRecorder()}, req)
}

func TestQueriesPastALimitAreRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	s := w.servers[0]
	w.clock.Store(int64(start.Add(30 * 24 * time.Hour)))
	month := must(query.Resolve(w.plan, api.Query{Kind: "pressure", Last: 1000 * time.Hour}, w.now(), w.now()))
	if err := s.reserveProof(nil, &month); err == nil || !strings.Contains(err.Error(), "limit is 300000") {
		t.Errorf("a month's proof: %v", err)
	}
}

func TestAWindowOfCenturiesIsAnswered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	_, body := w.request("GET", "/v1/readings?kind=pressure&subregions=0&from=1970-01-01T00:00:00Z&to=2199-01-01T00:00:00Z", viewerToken, "")
	var a api.Answer
	if err := json.Unmarshal([]byte(body), &a); err != nil || len(a.Readings) < 100 {
		t.Errorf("%v: %.300s", err, body)
	}
}

func TestABurstOfQueriesAboutOldDataIsNotPassedOnToStorage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ledger.Recent+settled)
	q, c := alarming(0, 0), w.client(0)
	want := w.produced(q)
	var burst sync.WaitGroup
	for range 400 {
		burst.Go(func() {
			a, err := c.Query(t.Context(), q)
			if p := asProblem(err); p != nil && p.Status == http.StatusTooManyRequests {
				return
			}
			if err != nil || a.Label != api.Complete || !slices.Equal(a.Readings, want) {
				t.Errorf("got %+v, %v", a, err)
			}
		})
	}
	burst.Wait()
	if most := w.mostInquiries.Load(); most > 2 {
		t.Errorf("storage 0 had %d inquiries from control 0 at once", most)
	}
}
