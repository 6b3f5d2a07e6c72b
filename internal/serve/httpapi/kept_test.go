package httpapi

import (
	"crypto/ed25519"
	"encoding/json"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/proof"
)

const unknownKept = "20270104T100000.000Z-000000000000"

// keptAt fetches and verifies the answer of an action.
func (w *world) keptAt(control int, a *api.Action) (answer api.Answer, q api.Query) {
	w.Helper()
	text := must(w.client(control).KeptAnswer(w.Context(), a.Kept))
	v := must(proof.VerifyKept(text, authority.Signer().Public().(ed25519.PublicKey)))
	if err := json.Unmarshal(text, &answer); err != nil || v.Action != *a || v.Kept.State != api.KeptWhole {
		w.Fatalf("%+v has %+v: %v", a, v, err)
	}
	return answer, must(api.ParseQuery(must(url.ParseQuery(v.Kept.Query))))
}

func TestAKeptAnswerStaysAsItWasAtAnyProcess(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.paced.Store(true)
	w.dead[4].Store(true)
	// The node's deadline is in virtual time, which on a busy machine is slower than the time that an answer gets.
	w.eventually("it is seen to be down", func() bool { return w.controls[2].Nodes(w.now())[0].State == api.StateDown })
	w.eventually("the other shard, which has it as a backup, has stopped waiting for it too", func() bool {
		_, err := w.client(2).Query(t.Context(), alarming(3, 4))
		return err == nil
	})
	note := must(w.client(2).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Subregions: "Pump house", Keep: "pressure > 80"}))
	then, q := w.keptAt(1, note)
	if then.Label != api.Unavailable || len(then.Subregions) != 2 || then.To != note.At || *q.Above != 80 || len(then.Readings) < len(w.produced(alarming(3, 4))) {
		t.Fatalf("%s with %d readings, for %v", then.Label, len(then.Readings), q.Values())
	}
	w.eventually("it has been sent on", func() bool { return kept.Store{Disk: w.disks[0]}.Describe(note.Kept).State == api.KeptWhole })
	if _, page := w.request("GET", "/v1/report", viewerToken, ""); !strings.Contains(page, "pressure above 80 kPa in subregions 3-4 (Pump house)") || !strings.Contains(page, "<td>unavailable, ") {
		t.Error("the report does not say what was known")
	}
	for _, other := range []int{1, 2, 3} {
		w.kill(other)
	}
	if later, _ := w.keptAt(0, note); !reflect.DeepEqual(later, then) {
		t.Error("another process has another answer")
	}
	if resp, body := w.request("GET", "/v1/kept/"+unknownKept, viewerToken, ""); resp.StatusCode != 503 {
		t.Errorf("a dead process may have it, but: %s", body)
	}
}

func TestAnAlarmsActionsKeepAnAnswerAndARepeatTakesNoLaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, what := range []string{api.VerbAck, api.VerbClear} {
		first := must(w.client(3).ActOnAlarm(t.Context(), cheatAlarm, what, api.Note{RequestID: what}))
		a, q := w.keptAt(0, first)
		if q.Subregions.String() != "3" || len(a.Readings) == 0 || what == api.VerbAck && a.Label != api.Suspect {
			t.Errorf("%s: %s with %d readings, for %v", what, a.Label, len(a.Readings), q.Values())
		}
		w.eventually("time has passed", func() bool { return w.now().Stamp() > first.At })
		if again := must(w.client(3).ActOnAlarm(t.Context(), cheatAlarm, what, api.Note{RequestID: what})); again.Kept != first.Kept {
			t.Errorf("a repeated %s has the answer %s, and the first %s", what, again.Kept, first.Kept)
		}
	}
}

func TestTheSummaryOfAKeptAnswerGoesInAnOfficeLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(1) // it is sent nothing, and still reads the logs
	note := must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Subregions: "0", Keep: "pressure"}))
	whole, _ := w.keptAt(0, note)
	store := kept.Store{Disk: w.disks[1]}
	w.eventually("the replica has read it", func() bool { return store.Describe(note.Kept).State == api.KeptSummary })
	if k := store.Describe(note.Kept); k.Label != whole.Label || k.Had.Readings != len(whole.Readings) {
		t.Errorf("the summary is %v", k)
	}
}

func TestAKeptAnswerCountsTheRowsThatAreTooManyToList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.servers[0].mostToCut, w.servers[2].mostToCut = 500, 100
	for _, control := range []int{0, 2} {
		note := must(w.client(control).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Keep: "pressure"}))
		var file struct {
			Kept    api.Kept
			Excerpt api.Answer
		}
		if err := json.Unmarshal(must(w.client(control).KeptAnswer(t.Context(), note.Kept)), &file); err != nil {
			t.Fatal(err)
		}
		upTo := func(to api.Time) int {
			return len(w.produced(api.Query{Kind: "pressure", Subregions: api.Span(0, 7), To: to}))
		}
		if k, listed := file.Kept, len(file.Excerpt.Readings); k.State != api.KeptCut || k.Had.Readings < upTo(k.Watermark) || k.Had.Readings > upTo(note.At) ||
			listed != k.Had.Readings-k.LeftOut.Readings || (listed > 0) != (control == 0) {
			t.Errorf("control %d lists %d: %v", control, listed, k)
		}
	}
}

func TestBadRequestsAboutKeptAnswersAreRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, condition := range []string{"pressure >", "wind > 3", "pressure > 80 kPa", "90 < pressure < 80", " "} {
		if resp, body := w.request("POST", "/v1/notes", operatorToken, `{"comment":"x","keep":"`+condition+`"}`); resp.StatusCode != 400 || !strings.Contains(body, "keep: ") {
			t.Errorf("%q: %s", condition, body)
		}
	}
	window := "&from=" + (w.now().Stamp() - 1000).String() + "&to=" + w.now().Stamp().String()
	for _, shown := range []api.ShownAnswer{{Query: "kind=pressure&last=1m", Label: api.Complete}, {Query: "kind=wind" + window, Label: api.Complete},
		{Query: "kind=pressure" + window, Label: "fine"}, {Query: "kind=pressure" + window, Label: api.Complete, Had: api.EntryCounts{Gaps: -1}}} {
		if _, err := w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "x"}, Shown: &shown}); err == nil || !strings.Contains(err.Error(), "shown: ") {
			t.Errorf("%+v: %v", shown, err)
		}
	}
	if log := must(w.client(0).Actions(t.Context())).Actions; len(log) > 0 {
		t.Errorf("the log has %v", log)
	}
	for _, path := range []string{"", "?ids=x", "/x", "/" + unknownKept + "0", "?ids=" + unknownKept + strings.Repeat(","+unknownKept, api.MaxKeptIDs)} {
		if resp, body := w.request("GET", "/v1/kept"+path, viewerToken, ""); resp.StatusCode != 400 {
			t.Errorf("%.80s: %s", path, body)
		}
	}
}

func TestAVoteShowsWhichAnswersAreKept(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, certified)
	w.keptAt(0, must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Keep: "pressure > 80"})))
	if got, want := w.canvass(newBook()).Kept, (kept.Store{Disk: w.disks[0]}).Under(""); len(got) == 0 || !reflect.DeepEqual(kept.Digests(got), want) {
		t.Errorf("it has %x, and the store %x", got, want)
	}
}

func TestProcessesThatAreShortOfCPUStillKeepTheLabelAndCounts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, s := range w.servers {
		for i := range 300 {
			if _, _ = s.shedder.Admit(admit.Client{Name: strconv.Itoa(i), Duty: true}); i < 100 {
				s.shedder.Observe(time.Second)
			}
		}
	}
	note := must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Keep: "pressure"}))
	var file struct{ Kept api.Kept }
	if err := json.Unmarshal(must(w.client(0).KeptAnswer(t.Context(), note.Kept)), &file); err != nil {
		t.Fatal(err)
	}
	if k := file.Kept; k.Label != api.Suspect || k.Had.Readings == 0 || !strings.HasPrefix(k.String(), "CUT under load") {
		t.Errorf("%v", k)
	}
}
