package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
)

// A sensor that nobody has answered sends an ordinary reading only once, and tired relays still refuse a few. One silent slot holds the watermark.
func TestKnownIssueTheWatermarkStaysOldAfterALongCutInAFlood(t *testing.T) {
	t.Parallel()
	const repair = 210 * time.Second
	w := watch(t, `
layout: {subregions: 10}
deployment: {replicas: 1}
radio: {loss: 0.12}
values: {floods: [{subregions: all, at: 5s, rise: 5s, share: 0.5}]}
faults: [{what: cut, who: storage 0-9, from: backhaul, at: 30s, for: 3m}]`)
	var oldest time.Duration
	for at := repair + 30*time.Second; at < repair+time.Minute; at += time.Second {
		w.runUntil(at)
		asked := w.Now()
		a, err := w.Ask(w.Context(), api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		if a.Label == api.Unavailable {
			t.Errorf("%v after the repair, the answer is unavailable", at-repair)
		}
		oldest = max(oldest, asked.Sub(roster.TimeOf(a.Watermark.UTC())))
	}
	known.IssueIf(t, oldest > 12*time.Second, "over 30 s after the repair, a watermark is over 12 s old")
}
