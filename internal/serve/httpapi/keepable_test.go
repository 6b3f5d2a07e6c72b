package httpapi

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestANoteKeepsTheAnswerThatWasServedAndNotALaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.paced.Store(true)
	labelIs := func(down bool) func() bool {
		return func() bool {
			a, err := w.client(2).Query(t.Context(), alarming(4, 4))
			return err == nil && (a.Label == api.Unavailable) == down
		}
	}
	w.dead[4].Store(true)
	w.eventually("it is seen to be down", labelIs(true))
	var served *api.KeepableAnswer
	w.eventually("both shards answer", func() bool {
		var err error
		served, err = w.client(2).Keepable(t.Context(), alarming(3, 4))
		return err == nil
	})
	w.dead[4].Store(false)
	w.eventually("it is back", labelIs(false))

	note := must(w.client(1).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Ticket: served.Keepable.Ticket}))
	kept, q := w.keptAt(0, note)
	if kept.Label != api.Unavailable || len(kept.Readings) == 0 || !reflect.DeepEqual(kept, served.Answer) || q.From != served.From || q.To != served.To {
		t.Errorf("served was %+v, and for %v this is kept: %+v", served.Answer, q.Values(), kept)
	}
	if k := must(w.client(3).Kept(t.Context(), note.Kept))[0]; !k.Served || *k.Control != 2 || k.Taken >= note.At {
		t.Errorf("%#v", k)
	}
}

func TestANoteWithABadTicketIsNotAdded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	ticket := must(w.client(0).Keepable(t.Context(), alarming(0, 1))).Keepable.Ticket
	for _, note := range []api.PlacedNote{{Ticket: ticket[:len(ticket)/2]}, {Ticket: "?"}, {Ticket: ticket, Keep: "pressure"}, {Ticket: ticket, Shown: &api.ShownAnswer{}}} {
		note.Comment = "x"
		if resp, body := w.request("POST", "/v1/notes", operatorToken, string(must(json.Marshal(note)))); resp.StatusCode != 400 || !strings.Contains(body, "ticket") {
			t.Errorf("%+v: %s", note, body)
		}
	}
	if log := must(w.client(0).Actions(t.Context())).Actions; len(log) > 0 {
		t.Errorf("the log has %v", log)
	}
	for _, params := range []string{"keepable=no", "keepable=true&format=csv", "keepable=true&keepable=true"} {
		if resp, body := w.request("GET", "/v1/readings?kind=pressure&last=1m&"+params, viewerToken, ""); resp.StatusCode != 400 {
			t.Errorf("%s: %.200s", params, body)
		}
	}
}

func TestAnAnswerThatWasAskedAgainNeverPassesForTheOneShown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := api.Query{Kind: "pressure", Subregions: api.Span(0, 1), To: must(w.client(0).Query(t.Context(), alarming(0, 1))).Watermark}
	q.From = q.To - 60_000
	a := must(w.client(0).Query(t.Context(), q))
	shown := api.ShownAnswer{Query: q.Values().Encode(), Label: a.Label, Had: api.EntryCounts{Readings: len(a.Readings), Gaps: len(a.Gaps)}}
	note := must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Shown: &shown}))
	w.keptAt(0, note)
	if k := must(w.client(0).Kept(t.Context(), note.Kept))[0]; !strings.Contains(k.String(), "ASKED AGAIN") {
		t.Error(k)
	}
}
