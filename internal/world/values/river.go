package values

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"example.com/levee/internal/world/chance"
)

// A river's defaults.
const (
	defaultTidePeriod = 12*time.Hour + 25*time.Minute
	defaultLag        = 30 * time.Minute
	defaultResponse   = 0.7
	defaultOffset     = 5.0
	defaultNoise      = 1.0
)

const (
	// kPaPerMetre is the pressure under a metre of fresh water.
	kPaPerMetre = 9.80665
	// offsetLength is how far apart, in metres, two places are whose offsets have nothing in common.
	offsetLength = 100
	// maxLevel bounds a river's level, in metres.
	maxLevel = 100
)

// River drives every pressure, so that a sensor's readings follow one another as real ones do. The zero River is none.
//
// It is off by default because independent draws are the harder test: a protocol gains nothing by guessing
// a reading from the last. Turn it on to ask about rises, peaks or a gauge. See journal/river.md.
type River struct {
	// Tide is how many metres the water swings above and below the Hydrograph, once in each TidePeriod.
	Tide       float64       `yaml:"tide,omitempty"`
	TidePeriod time.Duration `yaml:"tide_period,omitempty"`
	// Hydrograph is joined by straight lines. The first level holds before it, and the last after it.
	Hydrograph []Stage `yaml:"hydrograph,omitempty"`
	// Lag is how long the ground takes to follow all but 1/e of a sudden change.
	Lag *time.Duration `yaml:"lag,omitempty"`
	// Response is the share of the water's head that reaches the sensors in the end.
	Response *float64 `yaml:"response,omitempty"`
	// Offset is the spread between places, and Noise that between readings of one place, in kPa. They take the place of the pressure's own spread.
	Offset *float64 `yaml:"offset,omitempty"`
	Noise  *float64 `yaml:"noise,omitempty"`
	// Gauge, unless it is 0, is the interval of an instrument to which a running cluster posts the level.
	Gauge time.Duration `yaml:"gauge,omitempty"`
}

// Stage is the river's Level at a time, in metres above the level at which pressures have their mean. A negative At is in the network's past.
type Stage struct {
	At    time.Duration `yaml:"at"`
	Level float64       `yaml:"level"`
}

// Flows reports whether there is a river.
func (r *River) Flows() bool { return r.Tide != 0 || len(r.Hydrograph) > 0 }

func (r *River) tidePeriod() time.Duration { return cmp.Or(r.TidePeriod, defaultTidePeriod) }
func (r *River) lag() time.Duration        { return *cmp.Or(r.Lag, new(defaultLag)) }
func (r *River) response() float64         { return *cmp.Or(r.Response, new(defaultResponse)) }
func (r *River) offset() float64           { return *cmp.Or(r.Offset, new(defaultOffset)) }
func (r *River) noise() float64            { return *cmp.Or(r.Noise, new(defaultNoise)) }

// Stretch has everything take so many times as long.
func (r *River) Stretch(scale func(times ...*time.Duration)) {
	if !r.Flows() {
		return
	}
	r.TidePeriod, r.Lag, r.Hydrograph = r.tidePeriod(), new(r.lag()), slices.Clone(r.Hydrograph)
	scale(&r.TidePeriod, r.Lag)
	for i := range r.Hydrograph {
		scale(&r.Hydrograph[i].At)
	}
}

func (r *River) check() error {
	switch {
	case !r.Flows() && (r.TidePeriod != 0 || r.Lag != nil || r.Response != nil || r.Offset != nil || r.Noise != nil || r.Gauge != 0):
		return errors.New("a river needs a tide or a hydrograph")
	case !(r.Tide >= 0 && r.Tide <= maxLevel):
		return fmt.Errorf("a tide of %v: use 0 to %v metres", r.Tide, maxLevel)
	case r.TidePeriod < 0 || r.lag() < 0:
		return errors.New("a river's tide_period and lag cannot be negative")
	case r.Gauge != 0 && (r.Gauge < time.Minute || r.Gauge%time.Second != 0):
		return fmt.Errorf("a gauge every %v: use a minute or more, in whole seconds", r.Gauge)
	case !(r.response() >= 0 && r.response() <= 1):
		return fmt.Errorf("response %v: use a share from 0 to 1", r.response())
	case !(min(r.offset(), r.noise()) >= 0 && max(r.offset(), r.noise()) <= maxSize):
		return fmt.Errorf("a river's offset and noise go from 0 to %v kPa", maxSize)
	}
	for i, stage := range r.Hydrograph {
		if !(math.Abs(stage.Level) <= maxLevel) {
			return fmt.Errorf("a level of %v: use -%[2]v to %[2]v metres", stage.Level, maxLevel)
		}
		if i > 0 && stage.At <= r.Hydrograph[i-1].At {
			return fmt.Errorf("a hydrograph's times must ascend, but %v follows %v", stage.At, r.Hydrograph[i-1].At)
		}
	}
	return nil
}

// Level returns the water's, in metres, so long after the settings' times began. The tide is then rising through its middle.
func (r *River) Level(elapsed time.Duration) float64 {
	level, _, _ := r.leg(elapsed)
	return level + r.Tide*math.Sin(r.tideAngle(elapsed))
}

func (r *River) tideAngle(elapsed time.Duration) float64 {
	return 2 * math.Pi * float64(elapsed%r.tidePeriod()) / float64(r.tidePeriod())
}

// leg returns the hydrograph's level, its slope in metres a second, and the last stage that has been reached, or -1.
func (r *River) leg(elapsed time.Duration) (level, slope float64, reached int) {
	stages := r.Hydrograph
	if len(stages) == 0 {
		return 0, 0, -1
	}
	reached = sort.Search(len(stages), func(i int) bool { return stages[i].At > elapsed }) - 1
	if reached < 0 || reached == len(stages)-1 {
		return stages[max(0, reached)].Level, 0, reached
	}
	from, to := stages[reached], stages[reached+1]
	slope = (to.Level - from.Level) / (to.At - from.At).Seconds()
	return from.Level + slope*(elapsed-from.At).Seconds(), slope, reached
}

// bank is the ground beside a river. Its head h follows the level by lag * dh/dt = level - h,
// which has a closed form for a sine and for straight lines. So a value needs no earlier one.
type bank struct {
	river *River
	// lag is in seconds, and gain in kPa for each metre.
	lag, gain, offset float64
	// The tide reaches the sensors with this amplitude, and later by this angle.
	tide, tideDelay float64
	// behind is how many metres the head is below each stage's level at that stage's time, without the tide.
	behind []float64
	places chance.Draw
}

func newBank(r River, seed uint64) *bank {
	b := &bank{river: &r, lag: r.lag().Seconds(), gain: r.response() * kPaPerMetre, offset: r.offset(), places: chance.From(seed, "river offsets")}
	turn := 2 * math.Pi * b.lag / r.tidePeriod().Seconds()
	b.tide, b.tideDelay = r.Tide/math.Hypot(1, turn), math.Atan(turn)
	b.behind = make([]float64, len(r.Hydrograph))
	for i := 1; i < len(b.behind); i++ {
		_, slope, _ := r.leg(r.Hydrograph[i-1].At)
		b.behind[i] = b.behindAfter(i-1, slope, r.Hydrograph[i].At)
	}
	return b
}

// behindAfter returns how far the head is below the hydrograph, on the leg that begins with a stage.
func (b *bank) behindAfter(stage int, slope float64, elapsed time.Duration) float64 {
	if stage < 0 || b.lag == 0 {
		return 0
	}
	settled := slope * b.lag
	return settled + (b.behind[stage]-settled)*math.Exp(-(elapsed-b.river.Hydrograph[stage].At).Seconds()/b.lag)
}

// lift returns how many kPa the river adds everywhere.
func (b *bank) lift(elapsed time.Duration) float64 {
	level, slope, reached := b.river.leg(elapsed)
	return b.gain * (level - b.behindAfter(reached, slope, elapsed) + b.tide*math.Sin(b.river.tideAngle(elapsed)-b.tideDelay))
}

// offsetAt returns the lasting offset x metres along the levee. It passes smoothly from one draw to the next, with the same spread everywhere.
func (b *bank) offsetAt(x float64) float64 {
	post := math.Floor(x / offsetLength)
	draw := func(post float64) float64 {
		return quantile(b.places.With(uint64(int64(post))).Between(1e-12, 1-1e-12))
	}
	east, west := math.Sincos((x/offsetLength - post) * math.Pi / 2)
	return b.offset * (west*draw(post) + east*draw(post+1))
}
