package values

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
)

// maxSize is about the largest value that a roster.Value holds.
const maxSize = 3000.0

// Config is what the sensors measure. Pressure is in kPa and moisture in percent.
type Config struct {
	Pressure Normal `yaml:"pressure"`
	Moisture Normal `yaml:"moisture"`
	// Seepage and Floods differ only in their names, so that a scenario can
	// replace one list and inherit the other.
	Seepage []Surge `yaml:"seepage"`
	Floods  []Surge `yaml:"floods"`
	Boils   []Boil  `yaml:"boils"`
	Spikes  []Spike `yaml:"spikes"`
	// Replays take the place of Pressure or Moisture. Surges add to them.
	Replays []Replay `yaml:"replays"`
	// River moves the drawn pressures. Surges add to that too.
	River River `yaml:"river,omitempty"`
}

// Normal is a normal distribution.
type Normal struct {
	Mean   float64 `yaml:"mean"`
	Spread float64 `yaml:"spread"`
}

// Surge raises pressure, and moisture with it, in some places for a while.
type Surge struct {
	Subregions field.Subregions `yaml:"subregions"`
	// At counts from the network's start. A For of 0 lasts to the end.
	At  time.Duration `yaml:"at,omitempty"`
	For time.Duration `yaml:"for,omitempty"`
	// Share of the pressure readings are above Above (80 kPa if 0) at the crest.
	Share float64 `yaml:"share"`
	Above float64 `yaml:"above,omitempty"`
	// Rise is how long it takes to reach the crest, and to drain after For.
	Rise time.Duration `yaml:"rise,omitempty"`
	// Speed, in metres a second, makes a front that travels up from the
	// lowest subregion. At 0 all places rise together.
	Speed float64 `yaml:"speed,omitempty"`
	// Crosses, in place of Speed, is how long the front takes over all its subregions, whatever their length.
	// It goes on at that speed into any that are added.
	Crosses time.Duration `yaml:"crosses,omitempty"`
}

// front returns where the surge begins, in metres along the levee, and its speed. Growth changes neither,
// since processes that started before and after it must agree on every value.
func (s *Surge) front(plan *roster.Plan) (origin, speed float64) {
	where := s.Subregions.In(plan.Origin().Subregions())
	origin, speed = float64(where[0])*plan.Length, s.Speed
	if s.Crosses > 0 {
		speed = (float64(where[len(where)-1]+1)*plan.Length - origin) / s.Crosses.Seconds()
	}
	return origin, speed
}

// In returns when the water reaches one of its subregions, and when it has left all of that.
func (s *Surge) In(plan *roster.Plan, subregion int) (from, until time.Duration) {
	origin, speed := s.front(plan)
	reaches := func(border int) time.Duration {
		if speed == 0 {
			return s.At
		}
		return s.At + time.Duration(min((float64(border)*plan.Length-origin)/speed, roster.Lifetime.Seconds())*float64(time.Second))
	}
	return reaches(subregion), reaches(subregion+1) + cmp.Or(s.For, roster.Lifetime) + s.Rise
}

// DefaultConfig returns calm weather: 1% of pressure readings are above 80 kPa.
func DefaultConfig() Config {
	return Config{Pressure: Normal{Mean: 50, Spread: 12.92}, Moisture: Normal{Mean: 35, Spread: 6}}
}

// Check says what is wrong with the settings in a network of a given number of subregions. It opens
// no file; New does.
func (c *Config) Check(subregions int) error {
	for _, n := range []Normal{c.Pressure, c.Moisture} {
		if !(n.Spread >= 0 && n.Spread <= maxSize && n.Mean >= -maxSize && n.Mean <= maxSize) {
			return fmt.Errorf("mean %v and spread %v: a sensor measures up to %v, and a spread is not negative", n.Mean, n.Spread, maxSize)
		}
	}
	for _, s := range c.Surges() {
		if err := s.check(subregions); err != nil {
			return err
		}
	}
	for _, r := range c.Replays {
		if err := r.check(subregions); err != nil {
			return err
		}
	}
	return c.River.check()
}

func (s *Surge) check(subregions int) error {
	switch {
	case s.At < 0 || s.For < 0 || s.Rise < 0 || !(s.Speed >= 0):
		return errors.New("at, for, rise and speed cannot be negative")
	case s.Crosses < 0 || s.Crosses > 0 && s.Speed > 0:
		return errors.New("crosses takes the place of speed, and cannot be negative")
	case !(s.Share > 0 && s.Share <= 1):
		return fmt.Errorf("share %v: use a number above 0 and up to 1, such as 0.1 for 10%% of pressure readings", s.Share)
	case !(s.Above >= -maxSize && s.Above <= maxSize):
		return fmt.Errorf("above %v: a sensor measures up to %v", s.Above, maxSize)
	}
	return s.Subregions.Check(subregions)
}

// Surges returns the seepage and the floods.
func (c *Config) Surges() []*Surge {
	var all []*Surge
	for _, list := range [][]Surge{c.Seepage, c.Floods} {
		for i := range list {
			all = append(all, &list[i])
		}
	}
	return all
}

// Places returns every place that the settings name, for moving them.
func (c *Config) Places() []*field.Subregions {
	var places []*field.Subregions
	for _, s := range c.Surges() {
		places = append(places, &s.Subregions)
	}
	for i := range c.Replays {
		places = append(places, &c.Replays[i].Subregions)
	}
	return places
}
