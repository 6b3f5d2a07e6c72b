package cell

import (
	"math/rand/v2"
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestACellAsksWhenItOpensRisesOrRemindsAndNeverElse(t *testing.T) {
	var r Row
	for i, step := range []struct {
		found    Steps
		reminder roster.Time
		closes   bool
		why      Reason
		asking   Steps
	}{
		{found: ".00.", why: Opened, asking: ".00."},
		{found: ".0.."},
		{found: ".01.", why: Rose, asking: "..1."},
		{found: ".00."},
		{found: ".2.0", why: Spread, asking: ".2.0"},
		{reminder: 100, why: Reminder, asking: ".210"},
		{reminder: 100},
		{closes: true},
		{reminder: 200},
		{found: ".0..", why: Opened, asking: ".0.."},
	} {
		why := DoesNotAsk
		switch {
		case step.closes:
			r.Closed = true
		case step.reminder == 0:
			_, why = r.Raise(roster.Time(1+i), step.found)
		case r.Remind(step.reminder):
			why = Reminder
		}
		if why != step.why || r.Asks() != step.asking.Any() || r.Asks() && r.Asking() != step.asking {
			t.Errorf("step %d: it asks for reason %d, in %q", i, why, r.Asking())
		}
		r.Acknowledge(r.Show())
	}
	if r.Highest != ".210" {
		t.Errorf("its highest steps are %q", r.Highest)
	}
}

// Acknowledgements of any age come at random. A row is quiet just if, for each cell, one of them has shown all that it now has.
func TestAnAcknowledgementCoversOnlyWhatWasShown(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var r Row
		var views, given []Shown
		for now := roster.Time(1); now < 60; now++ {
			switch choice := random.IntN(10); {
			case choice < 4 || views == nil:
				r.Raise(now, None(3).With(random.IntN(4), Step(random.IntN(3))))
			case choice == 4:
				r.Closed = true
			case choice == 5:
				r.Remind(now)
			default:
				given = append(given, views[len(views)-1-random.IntN(min(4, len(views)))])
				r.Acknowledge(given[len(given)-1])
			}
			views = append(views, r.Show())
			seen, reminded := Steps(""), r.Reminded == 0
			for _, shown := range given {
				if shown.Generation == r.Generation {
					seen, reminded = seen.Join(shown.Steps), reminded || shown.Reminded == r.Reminded
				}
			}
			if want := r.Steps.Passes(seen) || !reminded; r.Asks() != want {
				t.Fatalf("seed %d, at %d: %+v after %+v", seed, now, r, given)
			}
		}
	}
}

func TestAStepGoesByTheThirdWorstSensor(t *testing.T) {
	for name, c := range map[string]struct {
		limit Size
		sizes map[roster.SensorID][]Size
		want  Step
	}{
		"two liars":                {800, map[roster.SensorID][]Size{1: {9000, 9000}, 2: {9000}, 3: {900}, 4: {850}}, 0},
		"only two sensors":         {800, map[roster.SensorID][]Size{1: {9000, 9001, 9002}, 2: {9000}}, 0},
		"three, each at its worst": {800, map[roster.SensorID][]Size{1: {1200, 810}, 2: {810, 1700}, 3: {1300}, 4: {900}}, 1},
		"twice the limit":          {800, map[roster.SensorID][]Size{1: {1600}, 2: {1600}, 3: {1600}}, 2},
		"a low limit":              {-200, map[roster.SensorID][]Size{1: {-100}, 2: {-90}, 3: {-20}}, 1},
		"a limit of zero":          {0, map[roster.SensorID][]Size{1: {65}, 2: {65}, 3: {65}}, 2},
	} {
		var w Worst
		for sensor, sizes := range c.sizes {
			for _, size := range sizes {
				w.Add(sensor, size)
			}
		}
		if got := w.Step(c.limit); got != c.want {
			t.Errorf("%s: step %d", name, got)
		}
	}
}

func TestStepsOfAnyLengthCombine(t *testing.T) {
	a, b := Steps(".1"), Steps("0.2")
	if a.Join(b) != "012" || b.Beyond(a) != "0.2" || a.Within(b) != "..." || Steps("~\x00").Within("11") != "1." || None(2).With(1, 999) != ".z." || None(2).Any() {
		t.Errorf("%q, %q, %q", a.Join(b), b.Beyond(a), a.Within(b))
	}
}
