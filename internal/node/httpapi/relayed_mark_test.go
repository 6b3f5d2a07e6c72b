package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

func TestKnownIssueAnAnswerDropsTheMarkOfAnotherShardsOnlyReplicaInReach(t *testing.T) {
	t.Parallel()
	beyond := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer beyond.Close()
	w := newWorld(t, settled, func(o *Options) {
		if o.Index == 0 {
			o.Controls = append(o.Controls[:3:3], beyond.URL)
		}
	})
	w.cut[2].Store(true)
	w.eventually("control 2 knows it", w.controls[2].Stranded)
	ask := func(control int) http.Header {
		resp, _ := w.requestAt(control, http.MethodGet, "/v1/readings?"+alarming(7, 7).Values().Encode(), operatorToken, "")
		return resp.Header
	}
	w.eventually("control 1 has the whole answer", func() bool { return ask(1).Get(api.LabelHeader) == string(api.Complete) })
	found := ""
	if h := ask(0); h.Get(api.LabelHeader) == string(api.Unavailable) && h.Get(api.DegradedHeader) == "" {
		found = "control 0 answers unavailable with no mark, so no client asks control 1"
	}
	known.Issue(t, found)
}
