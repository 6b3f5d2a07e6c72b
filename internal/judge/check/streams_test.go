package check

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// streamOf returns events that add up to the world's answer: its row comes in a change.
func streamOf(w *world) []api.Event {
	first := *w.Answer
	first.Readings = nil
	return []api.Event{
		{Answer: &first},
		{Change: &api.Change{Entries: api.Entries{Readings: w.Answer.Readings}}},
		{Label: &api.Labeling{Label: first.Label, Watermark: first.Watermark, From: first.From, To: first.To, Asked: first.To, Subregions: first.Subregions[1:]}},
	}
}

func TestAStreamIsHeldToThePromises(t *testing.T) {
	forged := api.Entries{Readings: []api.Reading{{Sensor: stored, Subregion: 1, Time: timeOf(stored), Value: 99}}}
	for name, c := range map[string]struct {
		broken Rule
		spoil  func(*world, []api.Event) []api.Event
	}{
		"honest":  {"", func(_ *world, e []api.Event) []api.Event { return e }},
		"thinned": {storedSurvives, func(_ *world, e []api.Event) []api.Event { return []api.Event{e[0], e[2]} }},
		"a row twice": {eventsAddUp, func(_ *world, e []api.Event) []api.Event {
			return []api.Event{e[0], e[1], e[1]}
		}},
		"a forged row, gone by the label": {nothingForged, func(_ *world, e []api.Event) []api.Event {
			return []api.Event{e[0], e[1], {Change: &api.Change{Entries: forged}}, {Change: &api.Change{Gone: forged}}, e[2]}
		}},
		"an old label": {labelsAreFresh, func(w *world, e []api.Event) []api.Event {
			w.Received = w.Received.Add(3 * time.Second)
			return e
		}},
		"an old label, while another process is paused": {labelsAreFresh, func(w *world, e []api.Event) []api.Event {
			w.fault(truth.Pause, "control 1", 0, start)
			w.Received = w.Received.Add(3 * time.Second)
			return e
		}},
		"an old label from a paused process": {"", func(w *world, e []api.Event) []api.Event {
			w.fault(truth.Pause, "control 0", 0, start)
			w.Received = w.Received.Add(3 * time.Second)
			return e
		}},
		"a node that died before it asked": {downUnavailable, func(w *world, e []api.Event) []api.Event {
			w.fault(truth.Kill, "storage 0", 0, w.Answer.To-second)
			return e
		}},
	} {
		w := newWorld()
		events := c.spoil(w, streamOf(w))
		checker := w.checker(Options{})
		for _, e := range events {
			checker.Streamed(&loadgen.Streamed{Stream: loadgen.Stream{Query: w.Query}, Received: w.Received, Event: e, Server: new(0)})
		}
		if r := checker.Result(); r.BrokenPromises != r.Broken[c.broken] || (r.BrokenPromises == 0) != (c.broken == "") {
			t.Errorf("%s: want %q, got\n%s", name, c.broken, r.Details())
		}
	}
}

func TestAPoorSiteExcusesAnOldLabelOnlyIfAShardOfTheStreamHasNoOtherReplica(t *testing.T) {
	for name, tc := range map[string]struct {
		replicas   int
		poor, dead string
		rule       Rule
	}{
		"its twin is dead":                   {2, "control 3", "control 2", allowed},
		"another shard's replica is dead":    {2, "control 3", "control 4", labelsAreFresh},
		"the poor one has died itself":       {2, "control 3", "control 3", labelsAreFresh},
		"the stream does not need the shard": {2, "control 5", "control 4", labelsAreFresh},
		"a third replica is sound":           {3, "control 4", "control 3", labelsAreFresh},
	} {
		w := newWorld()
		w.fault(truth.Degrade, tc.poor, 0, start)
		w.fault(truth.Kill, tc.dead, 0, start)
		c := w.checker(Options{Network: Network{Sharded: true, Replicas: tc.replicas}, Owns: func(control, s int) bool { return control/tc.replicas == s }})
		for _, e := range streamOf(w) {
			c.Streamed(&loadgen.Streamed{Stream: loadgen.Stream{Query: w.Query}, Received: w.Received.Add(3 * time.Second), Event: e, Server: new(0)})
		}
		expectOnly(t, name, c.Result(), tc.rule)
	}
}

func TestOnlyAPartThatAnotherZoneChecksIsNotAddedUp(t *testing.T) {
	const far = subregions - 1
	for name, c := range map[string]struct {
		zone    roster.Span
		ownLoad bool
		rowIn   int
		caught  bool
	}{
		"in the zone":                    {roster.Span{First: far, Last: far}, false, far, true},
		"in another zone":                {roster.Span{}, false, far, false},
		"of a load that no other checks": {roster.Span{}, true, far, true},
		"in a subregion that is no part": {roster.Span{}, false, far - 1, true},
	} {
		w := newWorld()
		w.Answer.Subregions = append(w.Answer.Subregions, api.Part{Subregion: far, Label: api.Complete})
		checker := w.checker(Options{Scope: &c.zone, OwnLoad: c.ownLoad, Covers: func(int) bool { return false }})
		neverSent := api.Entries{Readings: []api.Reading{{Sensor: 99, Subregion: c.rowIn, Time: timeOf(stored), Value: 90}}}
		for _, e := range []api.Event{{Answer: w.Answer}, {Change: &api.Change{Gone: neverSent}}} {
			checker.Streamed(&loadgen.Streamed{Stream: loadgen.Stream{Query: w.Query}, Received: w.Received, Event: e})
		}
		if r := checker.Result(); (r.Broken[eventsAddUp] > 0) != c.caught {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}
