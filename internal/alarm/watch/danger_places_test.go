package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// These stories are about water that is hard to tell from its surroundings: seeps, stray readings and second boils of
// the same pressure. They owe nothing to the judge. No reminder falls due in them.

const (
	// siteLength is 50 m, in the 256 positions of a subregion.
	siteLength = 26
	forever    = 1 << 30
)

// spell is what one site has for some seconds.
type spell struct {
	from, to int
	// share of its readings are beyond the limit, unless the noise is more.
	share   float64
	drowned bool
}

type site struct {
	west   int
	spells []spell
}

func boilAt(west, from int) site { return site{west, []spell{{from: from, to: forever, share: 1}}} }

func (s site) has(x int) bool { return s.west <= x && x < s.west+siteLength }

func (s site) at(second int) spell {
	for _, w := range s.spells {
		if w.from <= second && second < w.to {
			return w
		}
	}
	return spell{}
}

// siteStory has evenly spread pressure sensors in subregion 2, and one rule. Noise is the share of dry readings that are beyond its limit.
type siteStory struct {
	sensors, seconds int
	noise            float64
	rule             api.Threshold
	sites            []site
}

type siteReading struct {
	second, x int
	high      bool
}

// playedStory is a story that has been judged once a second.
type playedStory struct {
	siteStory
	*rig
	began    roster.Time
	readings []siteReading
}

func (st siteStory) play(t *testing.T, random *rand.Rand) *playedStory {
	r := newRig(t, func(c *roster.Config) {
		c.Period, c.Reach, c.Sensors, c.Remind = 30*time.Second, 0, []int{2, 2, 2 * st.sensors, 2, 2}, 24*time.Hour
		c.Danger = []api.Rule{{Name: "wet", Threshold: st.rule}}
	})
	sensors := slices.DeleteFunc(slices.Clone(r.Plan.Members(2)[:2*st.sensors]), func(id roster.SensorID) bool { return r.Plan.Kind(id) != roster.Pressure })
	p := &playedStory{siteStory: st, rig: r, began: r.Now()}
	for second := 1; second <= st.seconds; second++ {
		r.After(time.Second)
		var arriving []ledger.Verified
		for i, id := range sensors {
			period, x, w := r.Plan.LastDue(id, r.Now()), i*256/len(sensors), spell{}
			if j := slices.IndexFunc(st.sites, func(s site) bool { return s.has(x) }); j >= 0 {
				w = st.sites[j].at(second)
			}
			if period == r.Plan.LastDue(id, r.Now().Add(-time.Second)) || w.drowned {
				continue
			}
			high := random.Float64() < max(st.noise, w.share)
			rep := parttest.Reading(id, period)
			if rep.Subregion, rep.X, rep.Value = 2, uint8(x), roster.ValueOf(50); high {
				rep.Value = roster.ValueOf(95)
			}
			arriving, p.readings = append(arriving, ledger.Verified{Report: rep}), append(p.readings, siteReading{second, x, high})
		}
		r.Ledger.Enter(append(arriving, r.dryNextDoor()...))
		r.look()
	}
	return p
}

// dryNextDoor returns the last second's readings of the subregions beside 2. Without them, a cell at a border could not be known to be calm.
func (r *rig) dryNextDoor() (readings []ledger.Verified) {
	for _, s := range []int{1, 3} {
		for _, id := range r.Plan.Members(s)[:2] {
			if period := r.Plan.LastDue(id, r.Now()); period != r.Plan.LastDue(id, r.Now().Add(-time.Second)) {
				rep := parttest.Reading(id, period)
				rep.Subregion, rep.X, rep.Value = s, 128, roster.ValueOf(50)
				readings = append(readings, ledger.Verified{Report: rep})
			}
		}
	}
	return readings
}

// count returns how many readings of some positions are beyond the limit in the rule's window up to some second, and how many there are.
func (p *playedStory) count(second, west, end int) (high, all float64) {
	from, _ := slices.BinarySearchFunc(p.readings, second-p.window()+1, func(h siteReading, second int) int { return h.second - second })
	for _, h := range p.readings[from:] {
		if h.second > second {
			break
		}
		if west <= h.x && h.x < end {
			if all++; h.high {
				high++
			}
		}
	}
	return high, all
}

func (st siteStory) window() int { return int(time.Duration(st.rule.Over) / time.Second) }

// meets reports whether a site meets the rule by its own readings. For a rule of the whole subregion, they must lie in one cell.
func (p *playedStory) meets(s site, second int) bool {
	end := s.west + siteLength
	high, all := p.count(second, s.west, end)
	if p.rule.Within == 0 {
		edge := s.west
		for edge < end && p.Plan.CellOf(uint8(edge)) == p.Plan.CellOf(uint8(s.west)) {
			edge++
		}
		west, _ := p.count(second, s.west, edge)
		high = max(west, high-west)
		_, all = p.count(second, 0, 256)
	}
	return high >= max(float64(p.rule.Count), p.rule.Share*all)
}

// calm reports whether the whole subregion is heard, and every 50 m within 100 m of a site is well under half of its part of the rule.
func (p *playedStory) calm(s site, second int) bool {
	if slices.ContainsFunc(p.sites, func(o site) bool { return o.at(second).drowned || o.at(second-p.window()).drowned }) {
		return false
	}
	least := float64(p.rule.Count)
	if p.rule.Within == 0 {
		least /= 14
	}
	for west := s.west - 2*siteLength; west < s.west+2*siteLength; west++ {
		high, all := p.count(second, west, west+siteLength)
		// A length across a border needs only half of its count from this side.
		atBorder := p.rule.Within > 0 && (west == 0 || west+siteLength == 256)
		if 2*high >= max(least, 0.75*p.rule.Share*all) || atBorder && 4*high >= least {
			return false
		}
	}
	return true
}

// asked reports whether a cell that has some of a site has asked within some seconds.
func (p *playedStory) asked(s site, from, to int) bool {
	during := alarm.Span{From: p.began.Add(time.Duration(from) * time.Second), To: p.began.Add(time.Duration(to) * time.Second)}
	return slices.ContainsFunc(p.Sub.Alarms.Episodes(), func(e alarm.Episode) bool {
		return slices.ContainsFunc(e.Asks, func(a alarm.Ask) bool {
			_, west := a.Cells.At(1 + p.Plan.CellOf(uint8(s.west)))
			_, east := a.Cells.At(1 + p.Plan.CellOf(uint8(s.west+siteLength-1)))
			return during.Has(a.At) && (west || east)
		})
	})
}

// anySiteStory has sites that are over 100 m apart. Each boils, and between its boils is dry, seeps or drowns.
func anySiteStory(random *rand.Rand) siteStory {
	st := siteStory{sensors: []int{50, 100, 100, 400}[random.IntN(4)], seconds: 1500}
	over := []int{60, 120, 120, 240}[random.IntN(4)]
	st.rule = api.Threshold{Above: new(80.0), Over: api.Duration(time.Duration(over) * time.Second), Level: []api.Level{api.LevelWarning, api.LevelAction}[random.IntN(2)]}
	// A site meets the rule with this share of its readings.
	share, atSite := 0.25+random.Float64()/3, float64(st.sensors*over)/300
	st.rule.Count, st.noise = int(0.8*share*atSite), share/10*random.Float64()/2
	switch random.IntN(4) {
	case 0:
	case 1:
		st.rule.Share = share / 10
	default:
		st.rule.Within, st.rule.Share, st.noise = 50, share, 10*st.noise
	}
	for west := random.IntN(40); west+siteLength < 256; west += 3*siteLength + random.IntN(40) {
		s := site{west: west}
		for from, boils := 0, false; from < st.seconds; boils = !boils {
			w := spell{from: from, to: from + max(over, 120) + 150 + random.IntN(200), share: 1}
			if !boils {
				w.share = []float64{0, 0, share / 2}[random.IntN(3)]
				if w.drowned = random.IntN(6) == 0; w.drowned {
					w.to += 180
				}
			}
			s.spells, from = append(s.spells, w), w.to
		}
		st.sites = append(st.sites, s)
	}
	return st
}

func TestEachSiteThatMeetsARuleHasAskedSinceItWasLastCalm(t *testing.T) {
	// A cell closes after 30 s of calm, which is looked for every 5 s, and at the watermark too. A rule is judged within its turn.
	const calmLasts, turn = 90, 5
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			p := anySiteStory(random).play(t, random)
			for _, s := range p.sites {
				calm, stirred := 0, 0
				for now := turn; now <= p.seconds-turn; now += turn {
					if !p.calm(s, now) {
						stirred = now
					} else if now-stirred > calmLasts {
						calm = now - calmLasts
					}
					if p.meets(s, now) && p.meets(s, now+turn) && !p.asked(s, calm, now+turn) {
						t.Errorf("%v, %d sensors, noise %.3f: the site at %d was calm at %d s, meets it at %d s, and has not asked", p.rule, p.sensors, p.noise, s.west, calm, now)
						break
					}
				}
			}
		})
	}
}

// In each story the first site begins to boil at 400 s, while an alarm stands for the others.
func TestASecondPlaceAsks(t *testing.T) {
	window := api.Duration(2 * time.Minute)
	local, wide := api.Threshold{Above: new(80.0), Share: 0.5, Count: 16, Within: 50, Over: window}, api.Threshold{Above: new(80.0), Share: 0.05, Count: 20, Over: window}
	after := func(before ...spell) site { return site{115, append(before, spell{from: 400, to: forever, share: 1})} }
	seep, twoBoils := after(spell{to: 400, share: 0.2}), []site{boilAt(20, 100), boilAt(210, 100)}
	for name, st := range map[string]siteStory{
		"among dry readings beyond the limit": {rule: local, noise: 0.125, sites: []site{boilAt(200, 400), boilAt(40, 100)}},
		"a seep between two boils":            {rule: local, sites: append([]site{seep}, twoBoils...)},
		"a few strays between two boils":      {rule: wide, sites: append([]site{after(spell{to: 400, share: 0.05})}, twoBoils...)},
		"a boil that returns after strays":    {rule: local, sites: append([]site{after(spell{to: 100, share: 1}, spell{from: 100, to: 400, share: 0.05})}, twoBoils...)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			st.sensors, st.seconds = 100, 520
			if p := st.play(t, rand.New(rand.NewPCG(1, 1))); !p.asked(st.sites[0], 400, 520) || p.dangerAsks() > 4 {
				t.Errorf("after %d asks, the last is %+v", p.dangerAsks(), p.Sub.Alarms.Latest(api.Danger).Asks)
			}
		})
	}
}

// Each half of the seep has too few readings for the rule, and under a third of the boil's.
func TestKnownIssueASeepOnACellsEdgeAsksNobodyBesideAWorseBoil(t *testing.T) {
	t.Parallel()
	play := func(west int) (asked bool) {
		seep := site{west, []spell{{from: 200, to: forever, share: 0.45}}}
		rule := api.Threshold{Above: new(80.0), Count: 60, Over: api.Duration(2 * time.Minute)}
		p := siteStory{sensors: 400, seconds: 600, rule: rule, sites: []site{seep, boilAt(10, 0)}}.play(t, rand.New(rand.NewPCG(1, 1)))
		if high, _ := p.count(p.seconds, west, west+siteLength); high < float64(rule.Count) {
			t.Fatalf("the seep has only %v readings beyond the limit", high)
		}
		return p.asked(seep, 200, p.seconds)
	}
	if !play(165) {
		t.Fatal("it does not ask in the middle of a cell")
	}
	known.IssueIf(t, !play(141), "a seep that meets the rule by itself has not asked")
}

func TestKnownIssueABoilAsksNobodyInACellThatSeepageHasOpened(t *testing.T) {
	t.Parallel()
	rule, boil := api.Threshold{Above: new(80.0), Share: 0.05, Count: 20, Over: api.Duration(2 * time.Minute)}, boilAt(115, 400)
	p := siteStory{sensors: 100, seconds: 600, noise: 0.1, rule: rule, sites: []site{boil}}.play(t, rand.New(rand.NewPCG(1, 1)))
	if !p.asked(boil, 0, 400) {
		t.Fatal("the seepage has not asked there")
	}
	known.IssueIf(t, !p.asked(boil, 400, p.seconds), "every sensor of 50 m is now beyond the limit, and nobody is asked")
}
