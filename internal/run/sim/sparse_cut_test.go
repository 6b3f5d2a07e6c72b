package sim_test

import (
	"math"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

const radioCutAt = 2 * time.Minute

// sparseCut cuts a node from its radio, among so many sensors in 500 m. It returns its subregion's label at a time after the cut.
func sparseCut(t *testing.T, sensors int) func(after time.Duration) api.Label {
	t.Helper()
	sc := small(t, "faults: [{what: cut, who: storage 1, from: radio, at: "+radioCutAt.String()+"}]")
	sc.Layout.Sensors, sc.Layout.Length, sc.Mobility.Roam = sensors, 500, 400
	s, err := sim.New(sc, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return func(after time.Duration) api.Label {
		if err := s.RunUntil(t.Context(), radioCutAt+after); err != nil {
			t.Fatal(err)
		}
		a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{1}, Last: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		return a.Label
	}
}

func TestARadioCutShowsIn3SecondsAmongEightNeighbours(t *testing.T) {
	t.Parallel()
	label := sparseCut(t, 40)
	if before, after := label(-time.Second), label(3*time.Second); before == api.Unavailable || after != api.Unavailable {
		t.Errorf("the subregion is %v before the cut, and %v after it", before, after)
	}
}

func TestARadioCutShowsIn3SecondsInASparseNetwork(t *testing.T) {
	t.Parallel()
	label := sparseCut(t, 20)
	if before := label(-time.Second); before == api.Unavailable {
		t.Errorf("before the cut the subregion is %v", before)
	}
	for _, after := range []time.Duration{3 * time.Second, 95 * time.Second} {
		if l := label(after); l != api.Unavailable {
			t.Errorf("%v after the cut the subregion is %v", after, l)
		}
	}
}

// Three neighbours often walk out of range together, which is just like a cut.
func TestKnownIssueARadioCutShowsLateAmongFewerThanFourNeighbours(t *testing.T) {
	t.Parallel()
	label := sparseCut(t, 16)
	var found string
	if l := label(3 * time.Second); l != api.Unavailable {
		found = "3 s after the cut the subregion is " + string(l)
	}
	known.Issue(t, found)
	if l := label(127 * time.Second); l != api.Unavailable {
		t.Errorf("once the 124 s that the manual gives have passed, the subregion is %v", l)
	}
}

// Four neighbours at times all walk out of range, which is just like a cut.
func TestKnownIssueASparseSubregionIsAtTimesUnavailableWithNoFault(t *testing.T) {
	t.Parallel()
	sc := small(t, "")
	sc.Layout.Sensors, sc.Layout.Length, sc.Mobility.Roam = 20, 500, 400
	s, found := tellWith(t, sc, sim.Options{}), ""
	for at := time.Minute; at < 30*time.Minute && found == ""; at += 5 * time.Second {
		s.runUntil(at)
		if a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Last: time.Minute}); err == nil && a.Label == api.Unavailable {
			found = "the answer is unavailable at " + at.String()
		}
	}
	known.Issue(t, found)
}

// With this seed of the drill flapping, the last sensor leaves node 10's range at 383 s, and the next one comes at 406 s.
func TestKnownIssueANodeIsUnavailableWhileAllEightNeighboursAreAway(t *testing.T) {
	t.Parallel()
	const node = 10
	sc, err := scenario.Parse(t.Name(), []byte("extends: storm\nseed: 77502\nlayout: {subregions: 12, sensors: 40}\nqueries: {rate: 0, watch: 0, census: 0}"))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := sc.Plan(sim.Start)
	if err != nil {
		t.Fatal(err)
	}
	ground, err := sc.Field(plan)
	if err != nil {
		t.Fatal(err)
	}
	x, y := plan.StorageAt(node)
	w, found := tellWith(t, sc, sim.Options{}), ""
	for at := 370 * time.Second; at < 420*time.Second; at += time.Second {
		w.runUntil(at)
		a, err := w.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{node}, Last: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		if a.Label != api.Unavailable {
			continue
		}
		found = "the subregion is unavailable at " + at.String()
		for id := range roster.SensorID(12 * 40) {
			inRange := func(ago time.Duration) bool {
				p := ground.Locate(id, sim.Start.Add(at-ago))
				return math.Hypot(p.X-x, p.Y-y) < plan.Range
			}
			// A node hails only in the second half of its limit. Whether it meets a sensor that leaves before then is chance.
			if inRange(roster.ContactLimit) && inRange(roster.ContactLimit/2) {
				t.Errorf("%s, though sensor %d has been in range", found, id)
			}
		}
	}
	known.Issue(t, found)
}
