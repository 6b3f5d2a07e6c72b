package detect

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

// gauged is the sendings that show the weather. An attacker's drops of the
// others must not pass for it.
var gauged = []class{plain, witnessing, erraticOrdinary}

// alarmingReadings is all of them, whatever their sensors' records.
var alarmingReadings = []class{alarming, erraticAlarming}

// weather estimates the honest loss of a sending made at t from the strip. The
// log is complete up to known. The estimate is the whole subregion's over a
// minute, unless a sudden trouble or a local one stands out from that by more
// than its own noise. Taking the highest of the three as they are would
// overstate a steady 12% by a third, and cost as much evidence.
func (c *census) weather(t, known roster.Time, strip int) float64 {
	until := min(known, t.Add(16*time.Second))
	steady, _ := c.sum(t.Add(-time.Minute), until, 0, strips-1, gauged).share()
	sudden, suddenNoise := c.sum(t.Add(-8*time.Second), until, 0, strips-1, gauged).share()
	nearby, nearbyNoise := c.sum(t.Add(-30*time.Second), until, max(0, strip-1), min(strip+1, strips-1), gauged).share()
	return max(steady, sudden-suddenNoise, nearby-nearbyNoise)
}

// urgent returns the alarming readings a second over lookBack, or over the last quarter of that if it stands out.
func (c *census) urgent(until roster.Time) float64 {
	count := func(back time.Duration) float64 {
		return float64(c.sum(until.Add(-back), until, 0, strips-1, alarmingReadings).Sent)
	}
	latest := count(lookBack / 4)
	return max(count(lookBack), 4*(latest-2*math.Sqrt(latest))) / lookBack.Seconds()
}

// An honest relay can lead into a dead end, where no neighbour is nearer to storage or none has budget
// left. It then loses all that it takes. The weather does not show that for long, since sensors that
// are not heard owe nothing. It shows at the start, as ordinary readings that no resend brings to the primary either.
// Some get round by a neighbouring storage node, which shows nothing about the way to this one.
const (
	// A dead end cuts off at least cutOffReadings of them, and cutOffShare of those nearby.
	cutOffReadings, cutOffShare = 3, 0.2
	// deadEndFor is how long it is taken to last.
	deadEndFor = 5 * time.Minute
)

// deadEnd reports whether sensors near the strip were cut off around t. The log is complete up to known.
func (c *census) deadEnd(t, known roster.Time, strip int) bool {
	from, until, first, last := t.Add(-30*time.Second), min(known, t.Add(4*time.Second)), max(0, strip-1), min(strip+1, strips-1)
	unheard := c.sum(from, until, first, last, gauged)
	for row := range c.between(from, until) {
		for _, n := range row.rescued[first : last+1] {
			unheard.Lost -= int(n)
		}
	}
	return unheard.Lost >= cutOffReadings && float64(unheard.Lost) >= cutOffShare*float64(unheard.Sent)
}

// share returns the fraction lost and its standard error. It counts one more loss than it saw.
// The expected inverse of that estimate is at most the inverse of the true rate, so a bet at
// its odds stays valid however few the samples.
func (s sample) share() (share, noise float64) {
	share = float64(s.Lost+1) / float64(s.Sent+1)
	return share, math.Sqrt(share * (1 - share) / float64(s.Sent+1))
}
