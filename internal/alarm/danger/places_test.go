package danger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// These stories test from the other side: not that what is covered stays quiet, but that what meets a rule has been shown.

// siteCells is 50 m. The sites are 100 m apart, or more.
const siteCells = 26

// weather is what one site has for some seconds.
type weather struct {
	from, to int
	// share of its readings are beyond the limit, besides the noise.
	share   float64
	drowned bool
}

type site struct {
	west    int
	weather []weather
}

func (s site) has(x int) bool { return s.west <= x && x < s.west+siteCells }

func (s site) at(second int) weather {
	for _, w := range s.weather {
		if w.from <= second && second < w.to {
			return w
		}
	}
	return weather{}
}

// story has evenly spread sensors, which report every 30 s. Noise is the share of calm readings that are above 80 kPa.
type story struct {
	sensors, seconds int
	noise            float64
	sites            []site
}

func (st story) readings(random *rand.Rand) (readings []danger.Reading) {
	order := random.Perm(st.sensors)
	for i := range st.seconds * st.sensors / 30 {
		sensor, taken := order[i%st.sensors], second(30*(i+1))/roster.Time(st.sensors)
		x, w := sensor*256/st.sensors, weather{}
		for _, s := range st.sites {
			if s.has(x) {
				w = s.at(int(taken / second(1)))
			}
		}
		h := danger.Reading{Taken: taken, Sensor: roster.SensorID(sensor), Value: exactly(50), X: uint8(x), Placed: true}
		if random.Float64() < max(st.noise, w.share) {
			h.Value = exactly(95)
		}
		if !w.drowned {
			readings = append(readings, h)
		}
	}
	return readings
}

// loneCase is caseOf with nothing next door.
func loneCase(plan *roster.Plan, readings []danger.Reading) danger.Case {
	c := caseOf(plan, readings)
	own := c.Heard
	c.Heard = func(side int, from, to roster.Time) []danger.Reading {
		if side != 0 {
			return nil
		}
		return own(0, from, to)
	}
	return c
}

// judgeLive tries the rules on the present, so often.
func judgeLive(c *danger.Case, seconds, every int) {
	for s := every; s <= seconds; s += every {
		for _, r := range c.Rules {
			asks, _ := r.Uncovered(*c, second(s)-1, second(s))
			c.Asks = append(c.Asks, asks...)
		}
	}
}

// count returns how many readings of some cells are beyond the limit, and how many there are.
func count(window []danger.Reading, west, cells int) (high, all float64) {
	for _, h := range window {
		if west <= int(h.X) && int(h.X) < west+cells {
			if all++; h.Value != exactly(50) {
				high++
			}
		}
	}
	return high, all
}

// meets reports whether the site meets a rule by its own readings.
func (s site) meets(rule api.Threshold, window []danger.Reading) bool {
	high, all := count(window, s.west, siteCells)
	if rule.Within == 0 {
		all = float64(len(window))
	}
	return high >= max(float64(rule.Count), rule.Share*all)
}

// calm reports whether every 50 m in and around the site is well under half of its part of a rule.
func (s site) calm(rule api.Threshold, window []danger.Reading) bool {
	least := float64(rule.Count)
	if rule.Within == 0 {
		least /= 14
	}
	for west := s.west - 2*siteCells; west < s.west+2*siteCells; west++ {
		if high, all := count(window, west, siteCells); 2*high >= max(least, 0.75*rule.Share*all) {
			return false
		}
	}
	return true
}

func (s site) shown(c danger.Case, from, to int) bool {
	return slices.ContainsFunc(c.Asks, func(a danger.Ask) bool {
		return second(from) <= a.At && a.At <= second(to) && a.KM.From <= c.Plan.KM(1, uint8(s.west+siteCells)) && c.Plan.KM(1, uint8(s.west)) <= a.KM.To
	})
}

// shownAlone is shown, by an ask that gave little else.
func (s site) shownAlone(c danger.Case, from, to int) bool {
	c.Asks = slices.DeleteFunc(slices.Clone(c.Asks), func(a danger.Ask) bool { return a.KM.To-a.KM.From > 0.075 })
	return s.shown(c, from, to)
}

func anyStory(random *rand.Rand) (story, api.Threshold) {
	st := story{sensors: []int{50, 100, 100, 400}[random.IntN(4)], seconds: 1500}
	over := []int{60, 120, 120, 240}[random.IntN(4)]
	atSite := float64(st.sensors*over) / 300
	rule := api.Threshold{Above: new(80.0), Over: api.Duration(time.Duration(over) * time.Second), Level: []api.Level{api.LevelWarning, api.LevelAction}[random.IntN(2)]}
	// A site meets the rule with this share of its readings.
	share := 0.25 + random.Float64()/3
	rule.Count, st.noise = int(0.8*share*atSite), share/10*random.Float64()/2
	switch random.IntN(4) {
	case 0:
	case 1:
		rule.Share = share / 10
	default:
		rule.Within, rule.Share, st.noise = 50, share, 10*st.noise
	}
	for west := random.IntN(40); west+siteCells < 256; west += 3*siteCells + random.IntN(40) {
		s := site{west: west}
		for from, boils := 0, false; from < st.seconds; boils = !boils {
			w := weather{from: from, to: from + max(over, 120) + 150 + random.IntN(200), share: 1}
			if !boils {
				w.share = []float64{0, 0, share / 2}[random.IntN(3)]
				if w.drowned = random.IntN(6) == 0; w.drowned {
					w.to += 180
				}
			}
			s.weather, from = append(s.weather, w), w.to
		}
		st.sites = append(st.sites, s)
	}
	return st, rule
}

// unshownIn returns the first place of a seed's story that should have been shown and was not, or "".
func unshownIn(t *testing.T, seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 4))
	st, threshold := anyStory(random)
	c := loneCase(planOf(t, 2*st.sensors), st.readings(random))
	c.Rules, c.Remind = []*danger.Rule{rule(t, threshold)}, []time.Duration{5 * time.Minute, 30 * time.Minute, 24 * time.Hour}[random.IntN(3)]
	judgeLive(&c, st.seconds, 5)
	over := int(c.Rules[0].Window() / time.Second)
	for _, s := range st.sites {
		calm, stirred, met := 0, 0, []int{}
		for now := 5; now <= st.seconds; now += 5 {
			window := c.Heard(0, second(now-over), second(now))
			if !s.calm(threshold, window) || s.at(now).drowned || s.at(now-over).drowned {
				stirred = now
			} else if now-stirred > 35 {
				calm = now - 30
			}
			if s.meets(threshold, window) {
				if met = append(met, now); !s.shown(c, calm, now) {
					return fmt.Sprintf("%v, noise %.3f: cell %d was calm at %d s, meets it at %d s, and has not been shown", threshold, st.noise, s.west, calm, now)
				}
			}
		}
		// With or without a calm before it, a boil asks by the time that it has filled the window, unless its seep met the rule,
		// had an ask to itself, or was shown in the last two minutes.
		for _, w := range s.weather {
			full := w.from + max(over, 120)
			seeps := s.at(w.from - 1).from
			if seeps > 0 {
				seeps += over // the boil before it is then out of the window
			}
			if w.share == 1 && full <= st.seconds && !s.shown(c, w.from-120, full) && !s.shownAlone(c, seeps, w.from) &&
				!slices.ContainsFunc(met, func(m int) bool { return seeps < m && m <= w.from }) {
				return fmt.Sprintf("%v, noise %.3f, %d sensors: nobody is shown the boil at cell %d from %d s, after %+v", threshold, st.noise, st.sensors, s.west, w.from, s.at(w.from-1))
			}
		}
	}
	return ""
}

func TestRandomStoriesShowEachPlaceThatMeetsARule(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if missed := unshownIn(t, seed); missed != "" {
				t.Error(missed)
			}
		})
	}
}

func TestAnAskCoversNoMoreThanItShowed(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"a boil that begins just before an ask about another place": {165, 311, 349, 368},
		"a boil in the strip where an ask's km ends":                {128, 140, 275},
		"a boil where nothing had been heard for minutes":           {179, 356},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seeds {
				if missed := unshownIn(t, seed); missed != "" {
					t.Errorf("seed %d: %s", seed, missed)
				}
			}
		})
	}
}

// Four sensors read 200 kPa throughout, truly or not. Far from them, a flood doubles to the same.
func TestAFloodAsksAsItGrowsToAPeakThatWasShownElsewhere(t *testing.T) {
	for level, want := range map[float64]int{100: 0, 200: 1} {
		var readings []danger.Reading
		for s := 3; s <= 900; s += 3 {
			h := danger.Reading{Taken: second(s), Sensor: roster.SensorID(s / 3 % 8), Value: exactly(100), X: 200, Placed: true}
			if h.Sensor < 4 {
				h.Value, h.X = exactly(200), 40
			} else if s > 600 {
				h.Value = exactly(level)
			}
			readings = append(readings, h)
		}
		c := loneCase(planOf(t, 60), readings)
		c.Rules, c.Remind = []*danger.Rule{rule(t, api.Threshold{Above: new(80.0), Count: 9})}, 24*time.Hour
		judgeLive(&c, 900, 5)
		if later := slices.DeleteFunc(c.Asks, func(a danger.Ask) bool { return a.At <= second(600) }); len(later) != want {
			t.Errorf("at %v kPa it asks %+v", level, later)
		}
	}
}

func TestASecondPlaceAsks(t *testing.T) {
	local := api.Threshold{Above: new(80.0), Share: 0.5, Count: 16, Within: 50}
	boil := func(west, from int) site { return site{west, []weather{{from: from, to: math.MaxInt, share: 1}}} }
	seep := site{115, []weather{{to: 400, share: 0.2}, {from: 400, to: math.MaxInt, share: 1}}}
	for name, tc := range map[string]struct {
		rule  api.Threshold
		noise float64
		sites []site
	}{
		"among calm readings beyond the limit": {local, 0.125, []site{boil(200, 400), boil(40, 100)}},
		"a seep between two boils":             {local, 0, []site{seep, boil(20, 100), boil(210, 100)}},
		"a boil in widespread seepage":         {api.Threshold{Above: new(80.0), Share: 0.05, Count: 20}, 0.1, []site{seep}},
	} {
		st := story{100, 520, tc.noise, tc.sites}
		c := loneCase(planOf(t, 200), st.readings(rand.New(rand.NewPCG(1, 1))))
		c.Rules = []*danger.Rule{rule(t, tc.rule)}
		if judgeLive(&c, st.seconds, 5); !tc.sites[0].shown(c, 400, 520) || len(c.Asks) > 4 {
			t.Errorf("%s: %d asks, the last since: %s", name, len(c.Asks), c.Asks[len(c.Asks)-1].Why)
		}
	}
}

// After a boil and perhaps a calm, the place seeps for over an hour, half way to the rule. Then it just meets that.
func TestAReturnAsksHoweverLongAgoTheCalmWas(t *testing.T) {
	const seconds = 5400
	for name, tc := range map[string]struct{ calmUntil, seepsEvery, asks int }{"a return": {600, 20, 2}, "met throughout": {0, 10, 1}} {
		var readings []danger.Reading
		for s := 2; s <= seconds; s += 2 {
			h := danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 30), Value: exactly(50), X: 100, Placed: true}
			if (s < 200 || s > 5000) && s%10 == 0 || s > tc.calmUntil && s%tc.seepsEvery == 0 {
				h.Value = exactly(85)
			}
			readings = append(readings, h)
		}
		c := loneCase(planOf(t, 30), readings)
		c.Rules, c.Remind = []*danger.Rule{rule(t, api.Threshold{Above: new(80.0), Count: 10, Within: 50})}, 24*time.Hour
		if judgeLive(&c, seconds, 20); len(c.Asks) != tc.asks {
			t.Errorf("%s: %+v", name, c.Asks)
		}
	}
}

// A flood rises past a second limit, and never lets up.
func TestAnAskClaimsNoCalmAndNoGraverRuleThatThereWasNot(t *testing.T) {
	var readings []danger.Reading
	for s := 1; s <= 500; s++ {
		readings = append(readings, danger.Reading{Taken: second(s), Sensor: roster.SensorID(s % 10), Value: exactly(float64(100 + s/300*15)), X: 40, Placed: true})
	}
	warning, action := api.Threshold{Above: new(80.0), Count: 9}, api.Threshold{Above: new(80.0), Count: 20, Level: api.LevelAction}
	higher := api.Threshold{Above: new(110.0), Count: 20, Level: api.LevelAction}
	for _, earlier := range [][]api.Threshold{{warning, action}, {action, {Above: new(110.0), Count: 5}}} {
		c := loneCase(planOf(t, 60), readings)
		for _, threshold := range append(earlier, higher) {
			c.Rules = append(c.Rules, rule(t, threshold))
		}
		judgeLive(&c, 500, 5)
		if last := c.Asks[len(c.Asks)-1]; last.At < second(315) || strings.Contains(last.Why, "calm") || strings.Contains(last.Why, "graver") {
			t.Errorf("after %v, at %v: %s", earlier, last.At, last.Why)
		}
	}
}
