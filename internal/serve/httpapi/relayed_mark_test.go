package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
)

// worldWithOnlyACutOffReplicaInReach has control 0 reach only control 2 of the other shard.
func worldWithOnlyACutOffReplicaInReach(t *testing.T) *world {
	beyond := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(beyond.Close)
	w := newWorld(t, settled, func(o *Options) {
		if o.Index == 0 {
			o.Controls = append(o.Controls[:3:3], beyond.URL)
		}
	})
	w.cut[2].Store(true)
	w.eventually("control 2 knows it", w.controls[2].Stranded)
	return w
}

func TestAnotherShardsMarkIsKeptBeforeItsOtherReplicaIsFoundSilent(t *testing.T) {
	t.Parallel()
	w := worldWithOnlyACutOffReplicaInReach(t)
	for _, first := range []int{7, 0} {
		resp, _ := w.request(http.MethodGet, "/v1/readings?"+alarming(first, 7).Values().Encode(), operatorToken, "")
		if h := resp.Header; h.Get(api.LabelHeader) != string(api.Unavailable) || h.Get(api.DegradedHeader) == "" {
			t.Errorf("subregions %d-7 have the headers %v", first, h)
		}
	}
}

func TestAStreamKeepsTheMarkOfAnotherShardsOnlyReplicaInReach(t *testing.T) {
	t.Parallel()
	w := worldWithOnlyACutOffReplicaInReach(t)
	if l := must(w.resume(0, standing(0, 7), "")).label; l.Label != api.Unavailable || !l.Degraded || !l.Doubts.KeepShard() {
		t.Errorf("the label is %s, degraded is %t, and its doubts are %d", l.Label, l.Degraded, l.Doubts)
	}
}

func TestAnOutageThatBothReplicasOfAnotherShardSeeMarksNoStream(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for n := 5; n < subregions; n++ {
		w.dead[n].Store(true)
	}
	down := &api.Answer{Label: api.Unavailable, Subregions: []api.Part{{Subregion: 7, Label: api.Unavailable, Reason: "storage 7 is down or cut off"}}}
	w.eventually("both mark their answers", func() bool { return w.servers[2].degraded(down) && w.servers[3].degraded(down) })
	if l := must(w.resume(0, standing(7, 7), "")).label; l.Label != api.Unavailable || l.Degraded {
		t.Errorf("the label is %s, and degraded is %t", l.Label, l.Degraded)
	}
}

func TestAnAnswerKeepsTheMarkOfAnotherShardsOnlyReplicaInReach(t *testing.T) {
	t.Parallel()
	w := worldWithOnlyACutOffReplicaInReach(t)
	ask := func(control int) http.Header {
		resp, _ := w.requestAt(control, http.MethodGet, "/v1/readings?"+alarming(7, 7).Values().Encode(), operatorToken, "")
		return resp.Header
	}
	w.eventually("control 1 has the whole answer", func() bool { return ask(1).Get(api.LabelHeader) == string(api.Complete) })
	w.servers[0].peers.Check(t.Context(), 3)
	if h := ask(0); h.Get(api.LabelHeader) == string(api.Unavailable) && h.Get(api.DegradedHeader) == "" {
		t.Error("control 0 answers unavailable with no mark, so no client asks control 1")
	}
}

func TestAReplicasOwnReasonIsMarked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for reason, want := range map[availability.Reason]bool{availability.NearUnread: true, availability.HistoryUnread: true, availability.ClockWrong: true, availability.Expired: false} {
		for control, n := range map[int]int{0: 0, 2: subregions - 1} {
			part := api.Part{Subregion: n, Label: api.Unavailable, Reason: availability.Facts{Expired: w.now()}.Explain(reason, n)}
			if got := w.servers[control].degraded(&api.Answer{Label: api.Unavailable, Subregions: []api.Part{part}}); got != want {
				t.Errorf("subregion %d says %q, and the mark is %t", n, part.Reason, got)
			}
		}
	}
}
