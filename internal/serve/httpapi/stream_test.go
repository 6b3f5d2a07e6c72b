package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/stream"
)

func standing(first, last int) api.StreamQuery {
	return api.StreamQuery{Query: api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(first, last), Last: 100 * time.Second}}
}

// follow returns a function that reads a stream until an update is the one wanted.
func (w *world) follow(c *client.Client, q api.StreamQuery) func(what string, wanted func(client.Update) bool) client.Update {
	w.paced.Store(true) // the client holds a label's date against its own clock
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	next, stop := iter.Pull2(c.Stream(ctx, q))
	w.Cleanup(func() { cancel(); stop() })
	return func(what string, wanted func(client.Update) bool) client.Update {
		w.Helper()
		for {
			u, err, more := next()
			if !more || err != nil && !errors.Is(err, client.ErrNoLabel) {
				w.Fatalf("the stream ended before %s: %v", what, err)
			}
			if err == nil && wanted(u) {
				return u
			}
		}
	}
}

func labelled(u client.Update) bool { return u.Event.Label != nil }

func TestAStreamAddsUpToTheAnswerAcrossShards(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := standing(1, 7)
	q.AllParts = true
	until := w.follow(w.client(0), q)
	if first := until("it began", func(client.Update) bool { return true }); first.Event.Answer == nil || first.Answer.Query.Unit != "kPa" {
		t.Fatalf("it begins with %+v", first.Event)
	}
	for _, shard := range []int{0, 1} {
		until("news of a shard", func(u client.Update) bool {
			return u.Event.Change != nil && slices.ContainsFunc(u.Event.Change.Readings, func(r api.Reading) bool { return w.plan.ShardOf(r.Subregion) == shard })
		})
	}
	until("a row left the window", func(u client.Update) bool { return u.Event.Change != nil && len(u.Event.Change.Gone.Readings) > 0 })
	sum := until("a label", labelled).Answer

	same := q.Query
	same.Last, same.From, same.To = 0, sum.From, sum.Watermark
	rows := slices.DeleteFunc(slices.Clone(sum.Readings), func(r api.Reading) bool { return r.Time > sum.Watermark })
	// A query's watermark falls back to lag if a shard is slow to offer one, and its counts then cover less.
	var want *api.Answer
	w.eventually("an answer has the stream's watermark", func() bool {
		want = must(w.client(0).Query(t.Context(), same))
		return want.Watermark >= sum.Watermark || !reflect.DeepEqual(rows, want.Readings)
	})
	if len(rows) == 0 || !reflect.DeepEqual(rows, want.Readings) || sum.Label != want.Label || sum.Totals.Delivered != want.Totals.Delivered {
		t.Errorf("the stream adds up to\n%+v\nbut the answer is\n%+v", sum, want)
	}
}

func TestEveryLabelRestsOnANewProbe(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	until := w.follow(w.client(0), standing(4, 5))
	until("it was complete", func(u client.Update) bool { return labelled(u) && u.Answer.Subregions[0].Label == api.Complete })
	w.dead[4].Store(true)
	died := w.now().Stamp()
	if late := w.follow(w.client(0), standing(4, 5))("it began", func(client.Update) bool { return true }); late.Answer.Label != api.Unavailable {
		t.Errorf("a reader that joined after the death was first told %s", late.Answer.Label)
	}
	l := until("a later label", func(u client.Update) bool { return labelled(u) && u.Event.Label.Asked > died }).Event.Label
	if l.Label != api.Unavailable || l.Subregions[0].Subregion != 4 {
		t.Errorf("after the death: %+v", l)
	}
}

func TestReadersOfOneQueryShareAFeedThatEndsWithThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	feeds := w.servers[0].feeds
	t.Run("reading", func(t *testing.T) {
		inner := &world{TB: t}
		for _, q := range []api.StreamQuery{standing(0, 1), standing(0, 1), standing(0, 1), standing(0, 2)} {
			inner.follow(w.client(0), q)("a label", labelled)
		}
		if feeds.Queries() != 2 {
			t.Errorf("%d feeds serve %d streams", feeds.Queries(), feeds.Streams())
		}
	})
	w.eventually("the feeds have ended", func() bool { return feeds.Streams() == 0 && feeds.Queries() == 0 })
}

func TestAStreamMovesToAnotherReplica(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*world){
		"shut down": func(w *world) { w.servers[0].endStreams() },
		"cut off":   func(w *world) { w.cut[0].Store(true) },
		"clock":     func(w *world) { w.skew[0].Store(int64(time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, settled)
			until := w.follow(w.client(0, 1), standing(0, 0))
			until("a label", labelled)
			spoil(w)
			until("another answer", func(u client.Update) bool { return u.Event.Answer != nil && u.Answer.Label == api.Complete })
		})
	}
}

func TestStreamEventsFitTheirSchemas(t *testing.T) {
	t.Parallel()
	w, schemas := newWorld(t, settled), specification(t).Components.Schemas
	req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, w.web[0].URL+"/v1/readings/stream?"+standing(0, 7).Values().Encode(), nil))
	req.Header.Set("Authorization", "Bearer "+viewerToken)
	resp, err := w.web[0].Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.Header.Get("Content-Type") != api.StreamContentType || resp.Header.Get("Cache-Control") != "no-store" {
		t.Errorf("the headers are %v", resp.Header)
	}
	lines, schemaOf := bufio.NewReader(resp.Body), map[string]string{"answer": "Answer", "change": "Change", "label": "Labeling"}
	for seen := map[string]bool{}; len(seen) < len(schemaOf); {
		name, isEvent := strings.CutPrefix(strings.TrimSpace(must(lines.ReadString('\n'))), "event: ")
		if !isEvent {
			continue
		}
		var data any
		text, blank := strings.TrimPrefix(must(lines.ReadString('\n')), "data: "), must(lines.ReadString('\n'))
		if name == api.LabelEvent && strings.HasPrefix(blank, "id: ") {
			blank = must(lines.ReadString('\n'))
		}
		if err := errors.Join(json.Unmarshal([]byte(text), &data), schemas[schemaOf[name]].Value.VisitJSON(data)); err != nil || blank != "\n" {
			t.Fatalf("%s, ended by %q: %.600v", name, blank, err)
		}
		seen[name] = true
	}
}

func TestAStreamThatCannotBeIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for params, says := range map[string]string{
		"kind=pressure&from=2027-01-04T10:00:00Z&to=2027-01-04T10:01:00Z": "give last",
		"kind=pressure&last=1m&format=csv":                                "only value is json",
		"kind=pressure&last=1m&require=complete":                          "takes no require",
		"kind=pressure&last=1m&parts=some":                                "only value is all",
		"kind=pressure&last=1m&subregions=99":                             "no subregion 99",
	} {
		if resp, body := w.request(http.MethodGet, "/v1/readings/stream?"+params, viewerToken, ""); resp.StatusCode != http.StatusBadRequest || !strings.Contains(body, says) {
			t.Errorf("%s: %s %s", params, resp.Status, body)
		}
	}
}

func TestRevokingATokenEndsItsStreams(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	made := must(w.client(0).AddToken(t.Context(), api.TokenRequest{Name: "ana", Role: "viewer"}))
	ana := must(client.New(client.Config{Servers: []string{w.web[0].URL}, Token: made.Secret}))
	defer ana.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	revoke := sync.OnceFunc(func() { must(w.client(0).RevokeToken(ctx, "ana", api.Note{})) })
	var last error
	for u, err := range ana.Stream(ctx, standing(0, 1)) {
		last = err
		if labelled(u) {
			revoke()
		}
	}
	if p := asProblem(last); p == nil || p.Status != http.StatusUnauthorized {
		t.Errorf("the stream ended with %v", last)
	}
}

func TestShardsShareTheWatermarkOfTheLeastAdvanced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	lag := func(first, last int) time.Duration {
		a := must(w.client(0).Query(t.Context(), standing(first, last).Query))
		return a.To.UTC().Sub(a.Watermark.UTC())
	}
	w.eventually("the watermark has moved up across shards", func() bool { return lag(2, 4) < w.plan.Lag/2 })
	w.dead[4].Store(true)
	died := w.now().Stamp()
	w.eventually("the other shard's has moved on", func() bool { return must(w.client(0).Query(t.Context(), standing(0, 2).Query)).Watermark > died })
	if a := must(w.client(0).Query(t.Context(), standing(0, 4).Query)); a.Watermark > died || len(a.Gaps) > 0 && a.Gaps[len(a.Gaps)-1].Subregion == 4 {
		t.Errorf("storage 4 died at %v, but the watermark is %v, with the gaps %+v", died, a.Watermark, a.Gaps)
	}
}

func TestAReadingTooLateForTheWindowIsSentFromAnyShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := standing(0, 7)
	q.Above, q.Last = nil, 3*time.Second
	// The dead sensor's subregion is in the second shard.
	for period, control := range map[roster.Period]int{2: 0, 3: 2} {
		until, slot := w.follow(w.client(control), q), roster.Slot{Sensor: deadSensor, Period: period}
		home, _ := w.plan.Home(deadSensor)
		until("news of that shard", func(u client.Update) bool {
			return u.Event.Change != nil && w.now().Sub(w.plan.TimeOf(slot)) > 2*q.Last &&
				slices.ContainsFunc(u.Event.Change.Readings, func(r api.Reading) bool { return r.Subregion == home })
		})
		r := report.Report{Header: report.Header{Slot: slot, Subregion: home, X: 128, HasReading: true, Value: 912}}
		w.later(func() { w.storage[home].Hear(w.now(), r.Encode(w.plan, w.ring.For(deadSensor))) })
		var late []api.Reading
		until("the late reading", func(u client.Update) bool {
			if u.Event.Change != nil && u.Event.Change.Late != nil {
				// What the window has passed since the stream began comes as late too, if a shard's news was slow to start.
				late = slices.DeleteFunc(u.Event.Change.Late.Readings, func(r api.Reading) bool { return r.Time >= start.Add(settled-q.Last).Stamp() })
			}
			return len(late) > 0
		})
		want := api.Reading{Sensor: deadSensor, Subregion: home, Time: w.plan.TimeOf(slot).Stamp(), Value: 91.2, KM: w.plan.KM(home, 128)}
		if !slices.Equal(late, []api.Reading{want}) {
			t.Errorf("control %d sent %+v", control, late)
		}
	}
}

func TestAStreamOfAStretchEndsWhenThatIsRedefined(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, w.web[0].URL+"/v1/readings/stream?kind=pressure&last=40s&subregions=Pump+house", nil))
	req.Header.Set("Authorization", "Bearer "+viewerToken)
	resp, err := w.web[0].Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	lines := bufio.NewReader(resp.Body)
	goesOnAfter := func(a roster.Amendment) bool {
		w.reviseAsRoot(revision.Change{Amend: &a})
		for changed := w.now().Stamp(); ; {
			line, err := lines.ReadString('\n')
			var l api.Labeling
			if err != nil || json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &l) == nil && l.Asked > changed {
				return err == nil
			}
		}
	}
	if !goesOnAfter(roster.Amendment{Edition: 1, Remind: time.Hour}) {
		t.Error("another setting has ended it")
	}
	if goesOnAfter(roster.Amendment{Edition: 2, Stretches: &api.Stretches{{Name: "Pump house", Subregions: api.Span(2, 4)}}}) {
		t.Error("it goes on with the old subregions")
	}
}

func TestAnotherShardsStreamBeginsWithoutTheRowsThatARoundWillBring(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), standing(4, 7)
	q.Above = nil
	whole := w.follow(w.client(0), q)("a label", labelled).Answer
	path := shardStreamPath + "?" + q.Values().Encode()
	for e, err := range w.servers[0].peers.ShardClient(1).EventsAt(t.Context(), path) {
		if err != nil { // it goes on trying
			continue
		}
		left := stream.LeftToRounds(e.Answer)
		if len(e.Answer.Readings) == 0 || slices.ContainsFunc(e.Answer.Readings, left.Covers) || !slices.ContainsFunc(whole.Readings, left.Covers) {
			t.Errorf("it has %d rows, where a reader has %d, and leaves out %+v", len(e.Answer.Readings), len(whole.Readings), left)
		}
		return
	}
	t.Error("it was refused")
}

// A refusal here is retried for ever and in silence, and the stream's reader then lacks that shard's late readings.
func TestAnotherShardStreamsOnBehalfOfAnyClient(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), standing(4, 7)
	who := admit.Client{Name: "desk", District: "North", Duty: true, Round: true, Essential: true}
	path := shardStreamPath + "?" + q.Values().Encode() + "&" + onBehalfOf(who)
	var refusal error
	for _, err := range w.servers[0].peers.ShardClient(1).EventsAt(t.Context(), path) {
		if refusal = err; err == nil {
			return
		}
	}
	t.Errorf("it was refused: %v", refusal)
}
