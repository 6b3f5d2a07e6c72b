package httpapi

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
)

func TestAnswersAreCompressedForAClientThatAsks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15*time.Minute)
	share := &w.servers[0].compression.near
	get := func(path, accepts string, owed time.Duration) (head, []byte) {
		share.spend(time.Now(), owed)
		req := must(http.NewRequestWithContext(t.Context(), "GET", w.web[0].URL+path, nil))
		req.Header = http.Header{"Authorization": {"Bearer " + viewerToken}, "Accept-Encoding": {accepts}}
		resp := must(w.web[0].Client().Do(req)) //nolint:bodyclose // on the next line
		defer resp.Body.Close()
		return head{resp.Status, resp.StatusCode, resp.Header, resp.ContentLength}, must(io.ReadAll(resp.Body))
	}
	for last, wide := range map[int]bool{0: false, 7: true} {
		q := api.Query{Kind: "moisture", Subregions: api.Span(0, last), From: start.Stamp(), To: start.Add(14 * time.Minute).Stamp()}
		path := "/v1/readings?" + q.Values().Encode()
		resp, body := get(path, "br, GZIP; q=0.5", -time.Hour)
		text := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(body)))))
		var a api.Answer
		if err := client.Decode(text, &a); err != nil || len(a.Readings) != len(w.produced(q)) || 4*len(body) > len(text) ||
			resp.Header.Get("Content-Encoding") != "gzip" || resp.ContentLength != int64(len(body)) {
			t.Errorf("%d rows in %d bytes of %d: %v, %v", len(a.Readings), len(body), len(text), resp.Header, err)
		}
		for _, accepts := range []string{"identity", "gzip;q=0"} {
			if resp, body := get(path, accepts, -time.Hour); resp.Header.Get("Content-Encoding") != "" || client.Decode(body, &a) != nil {
				t.Errorf("%s: %v", accepts, resp.Header)
			}
		}
		// Once the share is spent, only a large answer is compressed.
		for _, format := range []string{"json", "csv", "arrow"} {
			plainHead, plain := get(path+"&format="+format, "identity", 0)
			resp, body := get(path+"&format="+format, "gzip", 100*time.Hour)
			compressed := resp.Header.Get("Content-Encoding") == "gzip"
			if compressed {
				body = must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(body)))))
			}
			if large := len(plain) > mostWhole; compressed != large || plainHead.ContentLength < 0 != large || len(body) != len(plain) || format == "json" && large != wide {
				t.Errorf("%d bytes of %s, where the plain answer has %d: %v", len(body), format, len(plain), resp.Header)
			}
		}
	}
	if resp, body := get("/v1/readings", "gzip", -time.Hour); resp.StatusCode != http.StatusBadRequest || client.Decode(body, new(api.Problem)) != nil {
		t.Errorf("a refusal: %s: %q", resp.Status, body)
	}
}

func TestAnAnswerIsNotCompressedIfOthersTookTheShareWhileItWaited(t *testing.T) {
	body := make([]byte, leastCompressed)
	for name, respond := range map[string]func(*call) error{
		"whole":     func(c *call) error { return c.writeWhole(http.StatusOK, "text/plain", body) },
		"in pieces": func(c *call) error { c.begin(http.StatusOK, "text/plain"); return c.send(body) },
	} {
		s, got := new(Server), httptest.NewRecorder()
		c := &call{ResponseWriter: got, Request: httptest.NewRequestWithContext(t.Context(), "GET", "/", nil)}
		c.Request.Header.Set("Accept-Encoding", "gzip")
		c.gzip = s.compressorFor(c)
		s.compression.near.spend(time.Now().Add(time.Hour), time.Hour)
		if err := respond(c); err != nil || got.Header().Get("Content-Encoding") != "" || !bytes.Equal(got.Body.Bytes(), body) {
			t.Errorf("%s: %d bytes, %v, %v", name, got.Body.Len(), got.Header(), err)
		}
	}
}

func TestCompressionKeepsToItsShare(t *testing.T) {
	var share timeShare
	done := 0
	for now := range time.Duration(100_000) {
		if at := time.Unix(1, 0).Add(now * time.Millisecond); share.left(at) {
			share.spend(at, 50*time.Millisecond)
			done++
		}
	}
	if want := int((100*time.Second + savedUp) / (50 * time.Millisecond)); done != want {
		t.Errorf("%d were compressed, and the share covers %d", done, want)
	}
}

func TestACompressedAnswerThatIsCutOffCannotPassForWhole(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	sensor := roster.SensorID(1)
	for _, format := range []string{"json", "csv", "arrow"} {
		sensor += 100
		w.servers[0].compression.near.spend(time.Now(), -time.Hour)
		req := httptest.NewRequestWithContext(t.Context(), "GET", "/v1/readings?"+alarming(0, 7).Values().Encode()+"&format="+format, nil)
		req.Header = http.Header{"Authorization": {"Bearer " + viewerToken}, "Accept-Encoding": {"gzip"}}
		body, whole := w.serveWhile(req, func() { w.deliver(roster.Slot{Sensor: sensor, Period: 1}, 1234) })
		text, err := io.ReadAll(must(gzip.NewReader(bytes.NewReader(body))))
		if whole || !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.Contains(text, []byte("no longer has the")) {
			t.Errorf("%s: whole: %v, read: %v, and ends %q", format, whole, err, text[max(0, len(text)-200):])
		}
	}
}
