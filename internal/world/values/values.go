// Package values says what a simulated sensor measures, as a pure function of
// the seed, the sensor, the place and the time.
package values

import (
	"cmp"
	"math"
	"sort"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/chance"
)

// wetting is how many percent of moisture come with each kPa of a surge.
const wetting = 0.8

// Source is immutable, and safe for concurrent use.
type Source struct {
	plan *roster.Plan
	// past is how long after the network's start the settings' times begin.
	past           time.Duration
	normal         [roster.Kinds]Normal
	noise, stagger chance.Draw
	ground         []ground
	boils          []Boil
	spikes         []Spike
	// bank is nil without a river, whose times begin riverPast after the network's start.
	bank      *bank
	riverPast time.Duration
}

// ground is what sets the values in one subregion.
type ground struct {
	// tapes is nil for a kind that is drawn from its Normal.
	tapes  [roster.Kinds]*tape
	swells []swell
	// bygone are the floods of the past, in order. No two are at once.
	bygone []swell
}

// swell is a Surge in one subregion.
type swell struct {
	*Surge
	speed float64
	// crest is how far it lifts pressure, and origin where its front starts.
	crest, origin float64
	// floor is the lowest pressure at the crest, or minus infinity.
	floor float64
}

// New returns the values of one seed. It reads the files to replay.
func New(c Config, seed uint64, plan *roster.Plan) (*Source, error) {
	n := plan.Subregions()
	if err := cmp.Or(c.Check(n), c.CheckLocal(plan)); err != nil {
		return nil, err
	}
	s := &Source{
		plan: plan, normal: [...]Normal{roster.Pressure: c.Pressure, roster.Moisture: c.Moisture},
		noise: chance.From(seed, "values"), stagger: chance.From(seed, "stagger"), ground: make([]ground, n),
		boils: c.Boils, spikes: c.Spikes,
	}
	if c.River.Flows() {
		s.bank, s.normal[roster.Pressure].Spread = newBank(c.River, seed), c.River.noise()
	}
	for _, r := range c.Replays {
		t, err := r.open()
		if err != nil {
			return nil, err
		}
		for _, sub := range r.where().On(plan) {
			s.ground[sub].tapes[r.Kind()] = t
		}
	}
	s.addSurges(c.Surges())
	return s, nil
}

// GivePast puts some time before that of the settings, with floods of its own and no replays. Call it before any other method.
// A river flows through the past too, and so must not depend on the overrun, which is known only once that has been made.
func (s *Source) GivePast(planned, overrun time.Duration, floods []*Surge) {
	s.past, s.riverPast = planned+overrun, planned
	s.addSurges(floods)
}

func (s *Source) addSurges(surges []*Surge) {
	for _, surge := range surges {
		origin, speed := surge.front(s.plan)
		for _, sub := range surge.Subregions.On(s.plan) {
			g := &s.ground[sub]
			above, share, floor := cmp.Or(surge.Above, 80), surge.Share, math.Inf(-1)
			if share == 1 { // no lift takes all of a normal distribution over a limit, so the lowest few are raised to it
				share, floor = 0.999, above+0.1
			}
			exceeded := s.normal[roster.Pressure].Mean - s.pressureSpread()*quantile(share)
			if t := g.tapes[roster.Pressure]; t != nil && surge.At >= 0 {
				exceeded = t.exceeded(share)
			}
			// Values are rounded to tenths, so "above 80" begins at 80.05.
			crest := above + 0.05 - exceeded
			if w := (swell{Surge: surge, crest: crest, origin: origin, speed: speed, floor: floor}); surge.At < 0 {
				g.bygone = append(g.bygone, w)
			} else {
				g.swells = append(g.swells, w)
			}
		}
	}
}

// pressureSpread returns that of the drawn pressures of all places at one time.
func (s *Source) pressureSpread() float64 {
	if s.bank == nil {
		return s.normal[roster.Pressure].Spread
	}
	return math.Hypot(s.normal[roster.Pressure].Spread, s.bank.offset)
}

// byRiver returns what a river adds to a drawn value.
func (s *Source) byRiver(kind roster.Kind, x float64, elapsed time.Duration) float64 {
	if kind == roster.Moisture {
		return wetting * s.bank.lift(elapsed)
	}
	return s.bank.lift(elapsed) + s.bank.offsetAt(x)
}

// Probe is Measure in the form of a field.Probe.
func (s *Source) Probe(slot roster.Slot, x, _ float64) (roster.Value, bool) {
	return s.Measure(slot.Sensor, x, s.plan.TimeOf(slot))
}

// Measure returns what the sensor measures at x metres along the levee. False
// means that it has no measurement. Without a river, drawn readings are independent of each
// other, so a protocol gains nothing by guessing one from the last.
func (s *Source) Measure(id roster.SensorID, x float64, t roster.Time) (roster.Value, bool) {
	elapsed, kind, g := t.Sub(s.plan.Start)-s.past, s.plan.Kind(id), &s.ground[s.plan.SubregionAt(x)]
	var v, lift float64
	if tape := g.tapes[kind]; tape != nil && elapsed >= 0 {
		v = tape.at(s.stagger.With(uint64(id)), elapsed)
	} else {
		n := s.normal[kind]
		v = n.Mean + n.Spread*quantile(s.noise.With(uint64(id)).With(uint64(elapsed+s.past)).Between(1e-12, 1-1e-12))
		if s.bank != nil {
			v += s.byRiver(kind, x, t.Sub(s.plan.Start)-s.riverPast)
		}
	}
	swells := g.swells
	if elapsed < 0 {
		later := sort.Search(len(g.bygone), func(i int) bool { return g.bygone[i].At > elapsed })
		swells = g.bygone[max(0, later-1):later]
	}
	for i := range swells {
		level := swells[i].level(x, elapsed)
		lift = max(lift, swells[i].crest*level)
		if level == 1 && kind == roster.Pressure && v+lift < swells[i].floor {
			lift = swells[i].floor - v
		}
	}
	for i := range s.boils {
		lift = max(lift, s.boils[i].lift(x, elapsed))
	}
	for i := range s.spikes {
		if s.spikes[i].covers(id, elapsed, s.plan.Period) {
			v, lift = s.spikes[i].Value, 0
		}
	}
	switch {
	case math.IsNaN(v):
		return 0, false
	case kind == roster.Moisture:
		return roster.ValueOf(max(0, min(100, v+wetting*lift))), true
	}
	return roster.ValueOf(v + lift), true
}

// level returns how far the surge has risen, from 0 to 1.
func (w *swell) level(x float64, elapsed time.Duration) float64 {
	t := (elapsed - w.At).Seconds()
	if w.speed > 0 {
		t -= (x - w.origin) / w.speed
	}
	return level(t, w.Rise, w.For)
}

// level returns how far water has risen t seconds after it began to.
func level(t float64, rise, lasts time.Duration) float64 {
	ramp := func(t float64) float64 {
		switch {
		case t < 0:
			return 0
		case t >= rise.Seconds():
			return 1
		}
		return t / rise.Seconds()
	}
	if lasts == 0 {
		return ramp(t)
	}
	return ramp(t) - ramp(t-lasts.Seconds())
}

// quantile inverts the standard normal distribution.
func quantile(p float64) float64 { return math.Sqrt2 * math.Erfinv(2*p-1) }
