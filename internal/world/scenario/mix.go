package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// maxRate is the most queries a second, or in one burst, that a Mix may ask for.
	maxRate = 1_000_000
	// maxStreams is the most streams that a Mix may hold.
	maxStreams = 100_000
	// maxOpen is the most consoles, and the most streams of each sort, of the Staff and the Center.
	maxOpen = 10_000

	// ExampleWindow is how far back the example query reaches.
	ExampleWindow = 10 * time.Minute
	// ShortestWindow is well over the watermark's lag: a window wholly after
	// the watermark is unavailable by definition.
	ShortestWindow = time.Minute
)

// Mix describes the queries. Shares are from 0 to 1, and times count from the
// start of the load.
type Mix struct {
	// Rate is queries a second, arriving independently of each other.
	Rate float64 `yaml:"rate" json:"rate"`
	// Hot is the subregions that draw HotShare of the queries; the rest fall
	// evenly. If it is empty, the seed picks one subregion in twenty.
	Hot      []int   `yaml:"hot" json:"hot"`
	HotShare float64 `yaml:"hot_share" json:"hot_share"`

	// Example is the share that ask for pressure above 80 kPa in 16 subregions
	// over the last ten minutes.
	Example float64 `yaml:"example" json:"example"`
	// Flood is the share that ask for pressure above FloodAbove instead, for
	// large answers.
	Flood      float64 `yaml:"flood" json:"flood"`
	FloodAbove float64 `yaml:"flood_above" json:"flood_above"`
	// Everywhere is the share that ask about every subregion.
	Everywhere float64 `yaml:"everywhere" json:"everywhere"`

	// The other queries draw a threshold, a width and a window up to these.
	MinAbove  float64       `yaml:"min_above" json:"min_above"`
	MaxAbove  float64       `yaml:"max_above" json:"max_above"`
	MaxWidth  int           `yaml:"max_width" json:"max_width"`
	MaxWindow time.Duration `yaml:"max_window" json:"max_window"`

	// Watch is how many times a second a watcher asks for alarming readings
	// everywhere, on top of Rate. Unless it is 0, the watcher holds a stream of them too.
	Watch float64 `yaml:"watch" json:"watch"`
	// Streams is how many streams of the example query are held.
	Streams int `yaml:"streams,omitempty" json:"streams,omitempty"`
	// Census is how many times a second a query asks for every row and gap of
	// one subregion, on top of Rate, so that ordinary readings are checked too.
	// Half as many again have a km or sensors filter.
	Census float64 `yaml:"census" json:"census"`
	// Odd is how many times a second a query names a window or bounds that make
	// little sense, on top of Rate. Some of these are rightly refused.
	Odd float64 `yaml:"odd,omitempty" json:"odd,omitempty"`

	Staff  Staff  `yaml:"staff,omitempty" json:"staff,omitzero"`
	Center Center `yaml:"center,omitempty" json:"center,omitzero"`
	// Flooded is the subregions in which the Staff ask as in a flood, ascending. Scenario.Mix sets it.
	Flooded []int `yaml:"-" json:"-"`

	Bursts []Burst `yaml:"bursts" json:"bursts"`
	Crowds []Crowd `yaml:"crowds,omitempty" json:"crowds,omitempty"`
}

// Staff is what the districts ask, for every StandardShard subregions that are dry or flooded.
// The two rates count only if the Mix's Rate is 0.
type Staff struct {
	DryRate     float64 `yaml:"dry_rate" json:"dry_rate"`
	FloodedRate float64 `yaml:"flooded_rate" json:"flooded_rate"`
	// FloodedStreams are of the same mix as the queries.
	FloodedStreams int `yaml:"flooded_streams" json:"flooded_streams"`
}

// Center is what a national center asks about the whole levee, whatever its size.
type Center struct {
	// Lists is how many times a second it asks for an overview, the latest values or the alarms.
	Lists float64 `yaml:"lists" json:"lists"`
	// Consoles each ask what an open console does.
	Consoles int `yaml:"consoles" json:"consoles"`
	// WideStreams follow everything that is alarming, each with another window. The first measures time to surface.
	WideStreams int `yaml:"wide_streams" json:"wide_streams"`
	// WideAnswerEvery is the time between its queries for ten minutes of everything alarming, or 0 for none.
	WideAnswerEvery time.Duration `yaml:"wide_answer_every" json:"wide_answer_every"`
}

// Crowd makes the staff's rate so many Times as high for a while. A For of 0 lasts to the end.
type Crowd struct {
	At    time.Duration `yaml:"at" json:"at"`
	For   time.Duration `yaml:"for" json:"for"`
	Times float64       `yaml:"times" json:"times"`
	// Viewers has the crowd use the viewers' token and clients of its own, and multiply the Staff's streams too.
	Viewers bool `yaml:"viewers,omitempty" json:"viewers,omitempty"`
}

// StaffRate returns the queries a second about so many dry and flooded subregions, without a crowd.
func (m *Mix) StaffRate(dry, flooded int) float64 {
	return cmp.Or(m.Rate, (m.Staff.DryRate*float64(dry)+m.Staff.FloodedRate*float64(flooded))/StandardShard)
}

// HasViewers reports whether any of the crowds is of viewers.
func (m *Mix) HasViewers() bool {
	return slices.ContainsFunc(m.Crowds, func(c Crowd) bool { return c.Viewers })
}

// HighestRate returns the queries a second about a levee of so many subregions, with all the crowds at once.
func (m *Mix) HighestRate(subregions int) float64 {
	times := 1.0
	for _, c := range m.Crowds {
		times += c.Times - 1
	}
	return times * m.StaffRate(subregions-len(m.Flooded), len(m.Flooded))
}

// Burst is so many queries at one instant, all covering one subregion.
type Burst struct {
	At        time.Duration `yaml:"at" json:"at"`
	Queries   int           `yaml:"queries" json:"queries"`
	Subregion int           `yaml:"subregion" json:"subregion"`
	// Every repeats the burst, if it is not zero.
	Every time.Duration `yaml:"every" json:"every"`
}

// DefaultMix returns the Authority's 300 queries a second.
func DefaultMix() Mix {
	return Mix{
		Rate: 300, HotShare: 0.5, Example: 0.4, FloodAbove: 50, Everywhere: 0.002,
		MinAbove: 72, MaxAbove: 95, MaxWidth: 32, MaxWindow: 15 * time.Minute,
		Watch: 4, Census: 2,
	}
}

// lightMix is little more than it takes to measure time to surface.
func lightMix() Mix {
	m := DefaultMix()
	m.Rate, m.Everywhere, m.Watch, m.Census, m.Center.WideStreams = 5, 0, 0, 0.5, 1
	return m
}

// Validate checks the Mix for a network of a given number of subregions.
func (m *Mix) Validate(subregions int) error {
	within := func(most float64, xs ...float64) bool {
		return !slices.ContainsFunc(xs, func(x float64) bool { return !(0 <= x && x <= most) })
	}
	switch {
	case !within(maxRate, m.Rate, m.Watch, m.Census, m.Odd):
		return fmt.Errorf("rate, watch, census and odd must be 0 to %d a second", maxRate)
	case !within(maxRate, m.Staff.DryRate, m.Staff.FloodedRate, m.Center.Lists):
		return fmt.Errorf("dry_rate, flooded_rate and lists must be 0 to %d a second", maxRate)
	case m.Streams < 0 || m.Streams > maxStreams:
		return fmt.Errorf("streams must be 0 to %d", maxStreams)
	case !within(maxOpen, float64(m.Staff.FloodedStreams), float64(m.Center.Consoles), float64(m.Center.WideStreams)):
		return fmt.Errorf("flooded_streams, consoles and wide_streams must be 0 to %d", maxOpen)
	case m.Center.WideAnswerEvery != 0 && m.Center.WideAnswerEvery < time.Second:
		return errors.New("wide_answer_every must be at least 1s, or 0 for none")
	case !within(1, m.HotShare, m.Example, m.Flood, m.Everywhere):
		return errors.New("hot_share, example, flood and everywhere must be 0 to 1")
	case !(m.MinAbove <= m.MaxAbove):
		return fmt.Errorf("min_above %v is over max_above %v", m.MinAbove, m.MaxAbove)
	case m.MaxWidth < 1:
		return errors.New("max_width must be at least 1 subregion")
	case m.MaxWindow < ShortestWindow:
		return fmt.Errorf("max_window must be at least %v", ShortestWindow)
	}
	for _, c := range m.Crowds {
		if c.At < 0 || c.For < 0 || !(c.Times > 1) || m.HighestRate(subregions) > maxRate {
			return fmt.Errorf("the crowd at %v needs times above 1, no negative time, and at most %d queries a second", c.At, maxRate)
		}
	}
	places := slices.Clone(m.Hot)
	for _, b := range m.Bursts {
		if b.At < 0 || b.Queries < 1 || b.Queries > maxRate || b.Every != 0 && b.Every < time.Second {
			return fmt.Errorf("the burst at %v needs 1 to %d queries, no negative time, and at least 1s between repeats", b.At, maxRate)
		}
		places = append(places, b.Subregion)
	}
	for _, s := range places {
		if s < 0 || s >= subregions {
			return fmt.Errorf("the queries name subregion %d, but there are only 0 to %d", s, subregions-1)
		}
	}
	return nil
}

// Rescale moves every subregion that the Mix names.
func (m *Mix) Rescale(place func(int) int) {
	m.Hot, m.Bursts = slices.Clone(m.Hot), slices.Clone(m.Bursts)
	for i, s := range m.Hot {
		m.Hot[i] = place(s)
	}
	for i, b := range m.Bursts {
		m.Bursts[i].Subregion = place(b.Subregion)
	}
}

// LongestWindow returns how far back any of the queries reaches.
func (m *Mix) LongestWindow() time.Duration { return max(m.MaxWindow, ExampleWindow) }
