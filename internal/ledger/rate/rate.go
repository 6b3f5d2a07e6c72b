package rate

import (
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const (
	// Window is the least time over which readings as noisy as a levee's show a rate.
	Window = 2 * time.Minute
	// fewest readings give a rate. With fewer, their scatter is hardly known.
	fewest = 8
	// errors is how many standard errors make a margin. Noise passes it once in 16,000 tries,
	// and a levee of 200 subregions is tried 6,000 times an hour.
	errors = 4
	// rounding is the variance of a value that is given in tenths.
	rounding = 0.01 / 12
)

// Fit is the straight line that fits some readings best, by least squares. The zero Fit has none.
type Fit struct {
	count       int
	first, last roster.Time
	// The means of the times, in minutes, and of the values, and the sums of products about those means.
	t, v, tt, tv, vv float64
	// levels is how many more than one were fitted. Only a Panel sets these, in a fit that it adds nothing to.
	levels   int
	levelled bool
	// tilt is how far absent sensors can have changed the slope.
	tilt float64
}

// Of returns the fit of one reading.
func Of(taken roster.Time, value float64) Fit {
	return Fit{count: 1, first: taken, last: taken, t: time.Duration(taken).Minutes(), v: value}
}

// OfTotals stands for readings of from <= time <= to, of which only totals are left.
// It takes their scatter from their range, as if they were normally distributed.
func OfTotals(from, to roster.Time, count int, lowest, mean, highest float64) Fit {
	f := Fit{count: count, first: from, last: to, t: time.Duration(from + (to-from)/2).Minutes(), v: mean}
	if n := float64(count); count > 1 {
		deviation := (highest - lowest) / (2 * math.Sqrt2 * math.Erfinv((n-1)/(n+0.25)))
		f.vv = (n - 1) * deviation * deviation
	}
	return f
}

// Add takes in the readings of another fit.
func (f *Fit) Add(o Fit) {
	if o.count == 0 {
		return
	}
	if f.count == 0 {
		*f = o
		return
	}
	share := float64(o.count) / float64(f.count+o.count)
	dt, dv, weight := o.t-f.t, o.v-f.v, share*float64(f.count)
	*f = Fit{count: f.count + o.count, first: min(f.first, o.first), last: max(f.last, o.last), t: f.t + share*dt, v: f.v + share*dv,
		tt: f.tt + o.tt + weight*dt*dt, tv: f.tv + o.tv + weight*dt*dv, vv: f.vv + o.vv + weight*dv*dv}
}

// Count returns how many readings there are.
func (f *Fit) Count() int { return f.count }

// freedom is how many readings are left to show the scatter.
func (f *Fit) freedom() float64 { return float64(f.count - f.levels - 2) }

func (f *Fit) sloped() bool { return f.freedom() > 0 && f.tt > 0 }

// Covers reports whether the readings are spread over about half of a window, or more.
func (f *Fit) Covers(window time.Duration) bool {
	return f.sloped() && math.Sqrt(f.tt/float64(f.count)) >= window.Minutes()/7
}

// Slope returns the gain in a minute and its standard error, or zeros if there is no line.
// It is for comparing with a threshold. What is shown to anyone is the Rate.
func (f *Fit) Slope() (perMinute, standardError float64) {
	if !f.sloped() {
		return 0, 0
	}
	return f.tv / f.tt, math.Sqrt(max(rounding, f.residue()/f.freedom()) / f.tt)
}

// residue is the sum of the squares that the line leaves unexplained.
func (f *Fit) residue() float64 {
	if f.tt == 0 {
		return f.vv
	}
	return f.vv - f.tv*f.tv/f.tt
}

// usualLean comes of the sensors' turns to report, and of those that cross a border.
const usualLean = 0.5

// lean is how far the readings crowd towards one end of their time, as they do if sensors fall silent or come back.
// Sensors that read four deviations above the rest would then tilt the line by so many margins. See journal/rates-of-rise.md.
func (f *Fit) lean() float64 {
	if f.levelled || !f.sloped() {
		return 0
	}
	return math.Abs(f.t-time.Duration(f.first+(f.last-f.first)/2).Minutes()) * float64(f.count) / math.Sqrt(f.tt)
}

// Uneven reports whether so many sensors have come or gone that a Panel could tell much more.
func (f *Fit) Uneven() bool { return f.lean() > 2*usualLean }

// Rate returns nil if the readings are too few.
func (f *Fit) Rate() *api.Rate {
	if f.count-f.levels < fewest || !f.sloped() {
		return nil
	}
	slope, standardError := f.Slope()
	margin := standardError * studentErrors(f.freedom())
	margin += max(f.tilt, margin*(f.lean()-usualLean))
	scale := math.Pow10(api.RateDecimals(margin))
	r := &api.Rate{PerMinute: math.Round(slope*scale)/scale + 0, From: f.first.Stamp(), To: f.last.Stamp(), Readings: f.count}
	setMargin(r, margin)
	return r
}

// LikelyFast reports whether a rate is likely to be faster than steady, even if it is unclear.
func LikelyFast(r *api.Rate) bool { return r.PerMinute > max(api.SteadyWithin, r.Margin/2) }

// AllowForChoice widens the margin of a rate whose place was picked, among a few dozen, for its high readings.
// Noise then passes it about as seldom as at a fixed place.
func AllowForChoice(r *api.Rate) { setMargin(r, r.Margin*1.2) }

// setMargin also sets the direction that follows from it.
func setMargin(r *api.Rate, margin float64) {
	scale := math.Pow10(api.RateDecimals(margin))
	r.Direction, r.Margin = api.Unclear, math.Ceil(margin*scale)/scale
	switch {
	case r.PerMinute > r.Margin:
		r.Direction = api.Rising
	case r.PerMinute < -r.Margin:
		r.Direction = api.Falling
	case math.Abs(r.PerMinute)+r.Margin <= api.SteadyWithin:
		r.Direction = api.Steady
	}
}

// studentErrors widens errors for a scatter that is itself estimated. It approximates the quantile of Student's t.
func studentErrors(freedom float64) float64 {
	return math.Sqrt(freedom * math.Expm1(errors*errors*(freedom-1.5)/((freedom-1)*(freedom-1))))
}
