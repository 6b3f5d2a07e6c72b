package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
)

// A scenario that says how long it lasts is a story. It can be told in any length of time, and is judged as a whole.

const (
	shortestStory = time.Minute
	longestStory  = 30 * day
	// Epilogue is how long a run goes on after its story, so that the last readings can arrive.
	Epilogue = 2 * time.Minute
)

// Last sets how long the story lasts. If it had a length, all its events are stretched to fit.
func (s *Scenario) Last(length time.Duration) error {
	if length != 0 && (length < shortestStory || length > longestStory) {
		return fmt.Errorf("a scenario cannot last %v: use 1m to 30d", length)
	}
	if s.Lasts != 0 && length != 0 {
		s.stretch(float64(length) / float64(s.Lasts))
	}
	s.Lasts = length
	return nil
}

func (s *Scenario) stretch(by float64) {
	scale := func(times ...*time.Duration) {
		for _, t := range times {
			*t = time.Duration(math.Round(min(float64(*t)*by, float64(maxPast))))
		}
	}
	for _, surge := range s.Values.Surges() {
		scale(&surge.At, &surge.For, &surge.Rise, &surge.Crosses)
		surge.Speed /= by
	}
	for i := range s.Values.Boils {
		scale(&s.Values.Boils[i].At, &s.Values.Boils[i].For, &s.Values.Boils[i].Rise)
	}
	for i := range s.Values.Spikes {
		scale(&s.Values.Spikes[i].At, &s.Values.Spikes[i].For)
	}
	s.Values.River.Stretch(scale)
	for i := range s.Radio.Squalls {
		scale(&s.Radio.Squalls[i].At, &s.Radio.Squalls[i].For)
	}
	for i := range s.Attackers {
		scale(&s.Attackers[i].At, &s.Attackers[i].For)
	}
	for i := range s.Faults {
		scale(&s.Faults[i].At, &s.Faults[i].For, &s.Faults[i].Age)
	}
	for i := range s.Changes {
		scale(&s.Changes[i].At)
	}
	for i := range s.Queries.Bursts {
		scale(&s.Queries.Bursts[i].At)
	}
	for i := range s.Queries.Crowds {
		scale(&s.Queries.Crowds[i].At, &s.Queries.Crowds[i].For)
	}
	for i := range s.Hints {
		scale(&s.Hints[i].At)
	}
}

// Happening is one of a scenario's events, in words.
type Happening struct {
	At, Until time.Duration
	// Ends is empty if nothing ends it.
	Begins, Ends string
}

// Happenings returns the floods, attacks, faults and crowds, in order.
func (s *Scenario) Happenings() (all []Happening) {
	add := func(at, lasts time.Duration, begins, ends string) {
		if lasts == 0 {
			lasts, ends = max(0, s.Lasts-at), ""
		}
		all = append(all, Happening{at, at + lasts, begins, ends})
	}
	for _, f := range s.Values.Floods {
		where := api.Subregions(f.Subregions.In(s.Layout.Subregions))
		add(f.At, f.For, fmt.Sprintf("flood in %v", where), fmt.Sprintf("the flood begins to leave %v", where))
	}
	for _, a := range s.Attackers {
		attack := fmt.Sprintf("attack %q in %v", a.Kind, api.Subregions(a.Subregions.In(s.Layout.Subregions)))
		add(a.At, a.For, attack, attack+" ends")
	}
	for _, f := range s.Faults {
		if repair, lasting := f.Repair(); lasting {
			add(f.At, f.For, f.inWords(), repair.inWords())
		} else {
			all = append(all, Happening{At: f.At, Until: f.At, Begins: f.inWords()})
		}
	}
	for _, c := range s.Queries.Crowds {
		add(c.At, c.For, fmt.Sprintf("a crowd asks %g times as much", c.Times), "the crowd leaves")
	}
	slices.SortStableFunc(all, func(a, b Happening) int { return cmp.Compare(a.At, b.At) })
	return all
}

func (f Fault) inWords() string {
	who, words := f.Who.String(), map[Action]string{
		Kill: "killed", Restart: "started", PowerLoss: "without power", Wipe: "disk lost", Cut: "cut off", Degrade: "on a poor link", Slow: "starved", Heal: "repaired",
	}
	if f.Who.InField() {
		words[Kill], words[Restart] = "dead", "rebooted"
	}
	if f.Who.Role == Subregion {
		who = fmt.Sprint("sensors in ", api.Span(f.Who.Index, f.Who.Last()))
	}
	if f.Share > 0 {
		who = fmt.Sprintf("%.3g%% of %s", 100*f.Share, who)
	}
	return who + " " + cmp.Or(words[f.What], string(f.What))
}
