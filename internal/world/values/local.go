package values

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A boil's defaults, in metres and kPa.
const (
	defaultBoilWidth = 30
	defaultBoilLift  = 60
)

// Boil raises pressure, and moisture with it, over a short length of levee.
type Boil struct {
	// KM is its middle, and Width its length along the levee in metres.
	KM    float64 `yaml:"km"`
	Width float64 `yaml:"width,omitempty"`
	// Lift is how many kPa it adds at the crest.
	Lift float64 `yaml:"lift,omitempty"`
	// At, For and Rise are as in a Surge.
	At   time.Duration `yaml:"at,omitempty"`
	For  time.Duration `yaml:"for,omitempty"`
	Rise time.Duration `yaml:"rise,omitempty"`
}

func (b *Boil) check(plan *roster.Plan) error {
	end := float64(plan.Subregions()) * plan.Length / 1000
	switch {
	case b.At < 0 || b.For < 0 || b.Rise < 0 || b.Width < 0:
		return errors.New("at, for, rise and width cannot be negative")
	case !(b.KM > 0 && b.KM < end):
		return fmt.Errorf("a boil at km %v: give its place, between 0 and %v", b.KM, end)
	case !(b.Lift >= 0 && b.Lift <= maxSize):
		return fmt.Errorf("lift %v: use 0 to %v kPa", b.Lift, maxSize)
	}
	return nil
}

// lift returns what the boil adds at x metres along the levee.
func (b *Boil) lift(x float64, elapsed time.Duration) float64 {
	if math.Abs(x-b.KM*1000) > cmp.Or(b.Width, defaultBoilWidth)/2 {
		return 0
	}
	return cmp.Or(b.Lift, defaultBoilLift) * level((elapsed-b.At).Seconds(), b.Rise, b.For)
}

// Spike makes one sensor read Value, wherever it is.
type Spike struct {
	Sensor int     `yaml:"sensor"`
	Value  float64 `yaml:"value"`
	// It covers the readings from At on for a time, or just the first if For is 0.
	At  time.Duration `yaml:"at,omitempty"`
	For time.Duration `yaml:"for,omitempty"`
}

func (s *Spike) check(plan *roster.Plan) error {
	switch {
	case s.At < 0 || s.For < 0:
		return errors.New("at and for cannot be negative")
	case s.Sensor < 0 || s.Sensor >= roster.MaxSensors || !plan.Exists(roster.SensorID(s.Sensor)):
		return fmt.Errorf("sensor %d is not in the roster", s.Sensor)
	case s.Value == 0 || !(math.Abs(s.Value) <= maxSize):
		return fmt.Errorf("value %v: give what the sensor reads, other than 0 and up to %v", s.Value, maxSize)
	}
	return nil
}

func (s *Spike) covers(id roster.SensorID, elapsed, period time.Duration) bool {
	return int(id) == s.Sensor && s.At <= elapsed && elapsed < s.At+cmp.Or(s.For, period)
}

// CheckLocal says what is wrong with the boils and spikes, which need more than a number of subregions to judge.
func (c *Config) CheckLocal(plan *roster.Plan) (err error) {
	for i := range c.Boils {
		err = cmp.Or(err, c.Boils[i].check(plan))
	}
	for i := range c.Spikes {
		err = cmp.Or(err, c.Spikes[i].check(plan))
	}
	return err
}
