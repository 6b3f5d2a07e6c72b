package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/values"
)

// StormSurge is a flood with its troubles, for a levee of any size. The seed decides the places.
// The water begins to rise at Onset, and stands for Filling. The Height follows, in which all else happens.
type StormSurge struct {
	// Flooded is the share of the levee that goes under water. With 0 there is no surge.
	Flooded float64 `yaml:"flooded,omitempty"`
	// In each flooded district, a share between these two of the pressures are alarming.
	LeastAlarming float64 `yaml:"least_alarming,omitempty"`
	MostAlarming  float64 `yaml:"most_alarming,omitempty"`

	Onset   time.Duration `yaml:"onset,omitempty"`
	Filling time.Duration `yaml:"filling,omitempty"`
	Height  time.Duration `yaml:"height,omitempty"`

	// Ebbs has the water leave and come back.
	Ebbs bool `yaml:"ebbs,omitempty"`
	// SandBoils is how many open in every StandardShard subregions.
	SandBoils float64 `yaml:"sand_boils,omitempty"`
	// Slowed is the share of storage and control processes that are short of CPU, or have slow syncs.
	Slowed float64 `yaml:"slowed,omitempty"`
	// LinksLost is the share of the flooded storage nodes that lose their backhaul for a while.
	LinksLost float64 `yaml:"links_lost,omitempty"`
	// ShardLost has a flooded shard lose all its replicas for good, if the network has another shard.
	ShardLost bool `yaml:"shard_lost,omitempty"`
	// Viewers is how many times the staff's load a crowd of viewers adds for a while.
	Viewers float64 `yaml:"viewers,omitempty"`
}

// StandardShard is the number of subregions to which a surge's rates and counts refer.
const StandardShard = 200

const (
	surgeRise      = 30 * time.Second
	shortestHeight = 30 * time.Second
	// towerLinks is how many neighbours lose their links together.
	towerLinks = 10
	// The boils' lifts are in kPa. One in the flood must stand out of the flood.
	dryBoilLift, wetBoilLift, boilWidth = 60, 90, 60
)

// The Height is divided into heightParts, which are minutes in the built-in surge. These say when each thing happens.
const (
	heightParts = 15

	crowdComes, crowdStays = 1, 1
	linksGo, linksStayAway = 3, 3
	waterLeaves            = 7
	waterReturns           = 10
	shardGoes              = 11
)

// Districts returns the plan's own, if they cover the levee as runs, in order. Otherwise it divides the levee into twentieths.
func Districts(plan *roster.Plan) []roster.Span {
	var runs []roster.Span
	next := 0
	for _, d := range plan.Districts {
		if run := (roster.Span{First: next, Last: next + len(d.Subregions) - 1}); d.Subregions[0] == run.First && slices.Max(d.Subregions) == run.Last {
			runs, next = append(runs, run), run.Last+1
		}
	}
	if next == plan.Subregions() {
		return runs
	}
	return equalShares(plan.Subregions(), 20)
}

// Happens reports whether the scenario has a surge.
func (s StormSurge) Happens() bool { return s.Flooded > 0 }

// HeightBegins returns when the flood has stood for Filling. Figures are measured from then.
func (s StormSurge) HeightBegins() time.Duration { return s.Onset + surgeRise + s.Filling }

// Ends returns when a run of the surge does: a minute after its Height, so that the last readings of that can surface.
func (s StormSurge) Ends() time.Duration { return s.HeightBegins() + s.Height + time.Minute }

// at returns the time at which so many parts of the Height have passed.
func (s StormSurge) at(parts float64) time.Duration {
	return s.HeightBegins() + time.Duration(float64(s.Height)*parts/heightParts).Round(time.Millisecond)
}

// lasting returns the length of so many parts, but at most as many minutes.
func (s StormSurge) lasting(parts float64) time.Duration {
	return min(s.at(parts)-s.at(0), time.Duration(parts*float64(time.Minute)))
}

func (s StormSurge) check() error {
	switch {
	case !(min(s.Flooded, s.Slowed, s.LinksLost) >= 0 && max(s.Flooded, s.Slowed, s.LinksLost) <= 1):
		return errors.New("flooded, slowed and links_lost are shares from 0 to 1")
	case !s.Happens():
		return nil
	case !(0 < s.LeastAlarming && s.LeastAlarming <= s.MostAlarming && s.MostAlarming <= 1):
		return fmt.Errorf("least_alarming %v and most_alarming %v: use shares above 0 and up to 1, with the least first", s.LeastAlarming, s.MostAlarming)
	case s.Onset < 0 || s.Filling < 0 || s.Height < shortestHeight:
		return fmt.Errorf("a surge's height lasts at least %v, and its onset and filling cannot be negative", shortestHeight)
	case !(s.SandBoils >= 0 && s.SandBoils <= StandardShard):
		return fmt.Errorf("sand_boils %v: use 0 to %d", s.SandBoils, StandardShard)
	case !(s.Viewers >= 0 && s.Viewers <= 100):
		return fmt.Errorf("viewers %v: use 0 to 100 times the staff's load", s.Viewers)
	}
	return nil
}

// SurgeEvents is what a seed makes of a StormSurge.
type SurgeEvents struct {
	Water  roster.Span
	Floods []values.Surge
	Boils  []values.Boil
	Faults []Fault
	// LostShard is nil unless a shard loses its replicas.
	LostShard *LostShard
}

// LostShard is the subregions of a shard that loses its replicas, and when it does.
type LostShard struct {
	roster.Span
	At time.Duration
}

// SurgeEvents returns the same events in every process that has the seed, or none if there is no surge.
func (s *Scenario) SurgeEvents(plan *roster.Plan) SurgeEvents {
	if !s.Surge.Happens() {
		return SurgeEvents{}
	}
	d := surgeDraw{StormSurge: s.Surge, seed: s.Seed, plan: plan.Origin()}
	width := max(1, int(math.Round(d.Flooded*float64(d.plan.Subregions()))))
	first := d.dice("water").IntN(d.plan.Subregions() - width + 1)
	d.water = roster.Span{First: first, Last: first + width - 1}

	events := SurgeEvents{Water: d.water, Floods: d.floods(), Boils: d.boils(), LostShard: d.lostShard()}
	slow, cuts := d.slowProcesses(), d.lostLinks()
	events.Faults = slices.Concat(slow, cuts, slowAgain(slow, cuts))
	if lost := events.LostShard; lost != nil {
		for _, c := range d.plan.ReplicasOf(d.plan.ShardOf(lost.First)) {
			events.Faults = append(events.Faults, Fault{What: Wipe, Who: Target{Role: Control, Index: c}, At: lost.At})
		}
	}
	return events
}

// surgeDraw draws each kind of event with dice of its own, so that leaving one kind out moves no other.
type surgeDraw struct {
	StormSurge
	seed  uint64
	plan  *roster.Plan
	water roster.Span
}

func (d *surgeDraw) dice(purpose string) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(chance.From(d.seed, "surge "+purpose)), 0))
}

// floods gives each flooded district its own depth. They are spread evenly from the least to the most.
func (d *surgeDraw) floods() (floods []values.Surge) {
	var wet []field.Subregions
	for _, district := range Districts(d.plan) {
		if first, last := max(district.First, d.water.First), min(district.Last, d.water.Last); first <= last {
			wet = append(wet, field.ListOf(api.Span(first, last)...))
		}
	}
	for i, rank := range d.dice("depths").Perm(len(wet)) {
		share := d.MostAlarming - (d.MostAlarming-d.LeastAlarming)*float64(rank)/float64(max(1, len(wet)-1))
		flood := values.Surge{Subregions: wet[i], At: d.Onset, Rise: surgeRise, Share: share}
		if d.Ebbs {
			again := flood
			flood.For, again.At = d.at(waterLeaves)-d.Onset, d.at(waterReturns)
			floods = append(floods, again)
		}
		floods = append(floods, flood)
	}
	return floods
}

// boils opens at least one in the flood and one outside it, if there are any.
func (d *surgeDraw) boils() (boils []values.Boil) {
	random := d.dice("boils")
	open := func(subregions []int, lift float64) {
		for range int(math.Ceil(d.SandBoils * float64(len(subregions)) / StandardShard)) {
			along := float64(subregions[random.IntN(len(subregions))]) + 0.1 + 0.8*random.Float64()
			boils = append(boils, values.Boil{
				KM: along * d.plan.Length / 1000, Width: boilWidth, Lift: lift, At: d.at(random.Float64() * shardGoes), Rise: d.lasting(1),
			})
		}
	}
	open(slices.Collect(d.water.All), wetBoilLift)
	open(slices.DeleteFunc(api.Span(0, d.plan.Subregions()-1), d.water.Contains), dryBoilLift)
	return boils
}

// slowProcesses leaves half of them a tenth to a half of their CPU, and gives the others syncs of 0.2 to 1 s.
func (d *surgeDraw) slowProcesses() (faults []Fault) {
	random, nodes := d.dice("slow"), d.plan.Subregions()
	processes := random.Perm(nodes + d.plan.Controls())
	for i, p := range processes[:int(math.Ceil(d.Slowed*float64(len(processes))))] {
		f := Fault{What: Slow, Who: Target{Role: Storage, Index: p}, At: d.Onset + surgeRise}
		if p >= nodes {
			f.Who = Target{Role: Control, Index: p - nodes}
		}
		if i%2 == 0 {
			f.CPU = float64(10+random.IntN(41)) / 100
		} else {
			f.Delay = time.Duration(200+random.IntN(801)) * time.Millisecond
		}
		faults = append(faults, f)
	}
	return faults
}

// lostLinks cuts runs of neighbours, as the loss of some cell towers would.
func (d *surgeDraw) lostLinks() (faults []Fault) {
	left := int(math.Ceil(d.LinksLost * float64(d.water.Len())))
	for _, tower := range d.dice("links").Perm((d.water.Len() + towerLinks - 1) / towerLinks) {
		if left == 0 {
			break
		}
		first := d.water.First + tower*towerLinks
		links := min(left, towerLinks, d.water.Last+1-first)
		left -= links
		faults = append(faults, Fault{
			What: Cut, From: BackhaulLinks, Who: Target{Role: Storage, Index: first, More: links - 1}, At: d.at(linksGo), For: d.lasting(linksStayAway),
		})
	}
	return faults
}

// slowAgain slows the nodes whose links return, since the repair of a cut ends all of a node's troubles.
func slowAgain(slow, cuts []Fault) (faults []Fault) {
	for _, f := range slow {
		for _, cut := range cuts {
			if cut.Who.Includes(f.Who.Process()) {
				f.At = cut.At + cut.For
				faults = append(faults, f)
			}
		}
	}
	return faults
}

func (d *surgeDraw) lostShard() *LostShard {
	if !d.ShardLost || d.plan.Shards() == 1 {
		return nil
	}
	shard := d.plan.ShardOf(d.water.First + d.dice("shard").IntN(d.water.Len()))
	return &LostShard{d.plan.Owned(d.plan.ReplicasOf(shard)[0]), d.at(shardGoes)}
}

// Water returns what the sensors measure, with the floods and boils of any surge.
func (s *Scenario) Water(plan *roster.Plan) values.Config {
	water, surge := s.Values, s.SurgeEvents(plan)
	water.Floods, water.Boils = slices.Concat(water.Floods, surge.Floods), slices.Concat(water.Boils, surge.Boils)
	return water
}

// Flooded returns the subregions that a flood reaches at any time, ascending.
func (s *Scenario) Flooded(plan *roster.Plan) []int {
	var flooded []int
	for _, flood := range s.Water(plan).Floods {
		flooded = append(flooded, flood.Subregions.On(plan)...)
	}
	return field.ListOf(flooded...).Listed()
}

// Mix returns the queries of a load that begins so long after the scenario did. The crowds of a surge or a story keep their place in it.
func (s *Scenario) Mix(plan *roster.Plan, elapsed time.Duration) Mix {
	mix := s.Queries
	mix.Flooded = s.Flooded(plan)
	var placed []Crowd
	if s.Lasts > 0 {
		placed, mix.Crowds = slices.Clone(mix.Crowds), nil
	}
	if surge := s.Surge; surge.Happens() && surge.Viewers > 0 {
		placed = append(placed, Crowd{At: surge.at(crowdComes), For: surge.lasting(crowdStays), Times: 1 + surge.Viewers, Viewers: true})
	}
	mix.Crowds = slices.Clone(mix.Crowds)
	for _, c := range placed {
		if c.For == 0 || c.At+c.For > elapsed {
			c.At, c.For = max(0, c.At-elapsed), max(0, min(c.For, c.At+c.For-elapsed))
			mix.Crowds = append(mix.Crowds, c)
		}
	}
	return mix
}
