package scenario

import (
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

	Bursts []Burst `yaml:"bursts" json:"bursts"`
	Crowds []Crowd `yaml:"crowds,omitempty" json:"crowds,omitempty"`
}

// Crowd makes the Rate so many Times as high for a while. A For of 0 lasts to the end.
type Crowd struct {
	At    time.Duration `yaml:"at" json:"at"`
	For   time.Duration `yaml:"for" json:"for"`
	Times float64       `yaml:"times" json:"times"`
}

// HighestRate returns the Rate with all the crowds at once.
func (m *Mix) HighestRate() float64 {
	rate := m.Rate
	for _, c := range m.Crowds {
		rate += m.Rate * (c.Times - 1)
	}
	return rate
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

// Validate checks the Mix for a network of a given number of subregions.
func (m *Mix) Validate(subregions int) error {
	within := func(most float64, xs ...float64) bool {
		return !slices.ContainsFunc(xs, func(x float64) bool { return !(0 <= x && x <= most) })
	}
	switch {
	case !within(maxRate, m.Rate, m.Watch, m.Census, m.Odd):
		return fmt.Errorf("rate, watch, census and odd must be 0 to %d a second", maxRate)
	case m.Streams < 0 || m.Streams > maxStreams:
		return fmt.Errorf("streams must be 0 to %d", maxStreams)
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
		if c.At < 0 || c.For < 0 || !(c.Times > 1) || m.HighestRate() > maxRate {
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
