package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

type readingKey struct {
	sensor int
	taken  api.Time
}

// watched runs a scenario, and keeps the pressure readings that its sensors take.
type watched struct {
	story
	taken []truth.Event
}

func watch(t *testing.T, text string) *watched {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte("extends: storm\nqueries: {rate: 0, watch: 0, census: 0}\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	w := &watched{}
	w.story = tellWith(t, sc, sim.Options{RememberAll: true, Truth: sinkFunc(func(e truth.Event) {
		if e.Event == truth.Produced && e.Kind == "pressure" {
			w.taken = append(w.taken, e)
		}
	})})
	return w
}

// unshown asks about a window, and counts the wanted readings and those of them that the answer lacks. A gap with a band counts if bands do.
func (w *watched) unshown(from, to time.Duration, bands bool, wanted func(truth.Event) bool) (lacking, all int) {
	w.Helper()
	q := api.Query{Kind: "pressure", From: sim.Start.Add(from).Stamp(), To: sim.Start.Add(to).Stamp(), AllGaps: true}
	a, err := w.Ask(w.Context(), q)
	if err != nil {
		w.Fatal(err)
	}
	shown := map[readingKey]bool{}
	for _, r := range a.Readings {
		shown[readingKey{r.Sensor, r.Time}] = true
	}
	for _, g := range a.Gaps {
		if bands && g.Band != nil {
			shown[readingKey{g.Sensor, g.From}] = true
		}
	}
	for _, e := range w.taken {
		if q.From < e.Time && e.Time <= q.To && wanted(e) {
			if all++; !shown[readingKey{e.Sensor, e.Time}] {
				lacking++
			}
		}
	}
	return lacking, all
}

func alarming(e truth.Event) bool { return e.Value > 80 }

// The chain of sensors breaks now and then, for longer than a train waits.
func TestAlarmingReadingsComeOutOfASparseOutageWithinFiveMinutes(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 5, sensors: 10, length: 120, width: 40}
mobility: {roam: 85}
deployment: {backhaul: cellular}
values: {floods: [{subregions: 0-1, at: 2m, rise: 1m, share: 0.8}]}
faults: [{what: cut, who: storage 0-3, from: backhaul, at: 1m}]`)
	w.requireShownWithinFiveMinutes(40 * time.Minute)
}

// The flood is long over when the first link comes back, four subregions from it.
func TestAlarmingReadingsWaitForAWayOut(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 6, sensors: 16, length: 80, width: 40}
mobility: {roam: 20}
values: {pressure: {mean: 30}, floods: [{subregions: 0, at: 2m, for: 10m, share: 0.8}]}
faults: [{what: power-loss, who: storage 0-3, at: 1m}, {what: cut, who: storage 4-5, from: backhaul, at: 1m, for: 89m}]`)
	w.runUntil(100 * time.Minute)
	if lacking, all := w.unshown(2*time.Minute, 15*time.Minute, true, alarming); all < 100 || lacking*100 > all {
		t.Errorf("%d of %d alarming readings are not shown, ten minutes after a link came back", lacking, all)
	}
}

// So long a path is seldom whole at any one time.
func TestTrainsWaitAtEachBreakOfALongThinPath(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 6, sensors: 10, length: 120}
deployment: {backhaul: cellular, replicas: 1}
values: {floods: [{subregions: 1-5, at: 2m, share: 0.33}]}
faults: [{what: power-loss, who: storage 1-5, at: 1m}]`)
	w.requireShownWithinFiveMinutes(85 * time.Minute)
}

func (w *watched) requireShownWithinFiveMinutes(until time.Duration) {
	late, all := 0, 0
	for at := 3 * time.Minute; at < until; at += time.Minute {
		w.runUntil(at + 5*time.Minute)
		lacking, of := w.unshown(at, at+time.Minute, true, alarming)
		late, all = late+lacking, all+of
	}
	if all < 400 || late*100 > all {
		w.Errorf("%d of %d alarming readings were not shown within five minutes", late, all)
	}
}

// The trains have tired every relay by then, and no sensor has had a receipt for minutes.
func TestAFloodsFreshReadingsShowAtOnceWhenAllLinksReturn(t *testing.T) {
	t.Parallel()
	const repair = 150 * time.Second
	w := watch(t, `
layout: {subregions: 3}
deployment: {replicas: 1, backhaul: cellular}
values: {floods: [{subregions: all, at: 5s, rise: 5s, share: 0.95}]}
faults: [{what: cut, who: storage 0-2, from: backhaul, at: 30s, for: 2m}]`)
	w.runUntil(repair + 15*time.Second)
	if lacking, all := w.unshown(repair-10*time.Second, repair+13*time.Second, true, alarming); all < 150 || lacking*10 > all {
		t.Errorf("%d of the %d latest alarming readings do not show", lacking, all)
	}
}

// Until a receipt has come by, a relay refuses most ordinary readings. Each that it refuses waits a period, and holds the watermark back.
func TestAFloodsOrdinaryReadingsArriveAgainSoonAfterAllLinksReturn(t *testing.T) {
	t.Parallel()
	const repair = 90 * time.Second
	w := watch(t, `
layout: {subregions: 8}
deployment: {replicas: 1}
radio: {loss: 0.12}
values: {floods: [{subregions: all, at: 5s, rise: 5s, share: 0.5}]}
faults: [{what: cut, who: storage 0-7, from: backhaul, at: 30s, for: 1m}]`)
	w.runUntil(repair + 30*time.Second)
	ordinary := func(e truth.Event) bool { return !alarming(e) }
	lacking, all := w.unshown(repair+5*time.Second, repair+12*time.Second, false, ordinary)
	if all < 50 || lacking*12 > all {
		t.Errorf("%d of %d ordinary readings have not come by the watermark", lacking, all)
	}
}
