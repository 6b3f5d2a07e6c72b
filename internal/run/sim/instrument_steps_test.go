package sim_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
)

// gaugeDesk posts for some gauges with a limit of 5 m, and acknowledges whatever asks.
type gaugeDesk struct {
	story
	gauges []api.Instrument
	now    time.Duration
}

func newGaugeDesk(t *testing.T, faults string, count int) *gaugeDesk {
	d := &gaugeDesk{story: tell(t, faults), now: time.Minute}
	for i := range count {
		d.gauges = append(d.gauges, gaugeIn(1, fmt.Sprintf("river-%02d", i), time.Minute))
		d.gauges[i].Below = new(1.0)
	}
	d.runUntil(30 * time.Second)
	d.DeclareInstruments(d.gauges)
	d.runUntil(d.now)
	return d
}

func (d *gaugeDesk) post(gauge int, readings ...instrument.Reading) {
	d.Post(&d.gauges[gauge], readings, func(bool) {})
}

// wait returns the reason of each ask in so long.
func (d *gaugeDesk) wait(long time.Duration) (asks []string) {
	for end := d.now + long; d.now < end; {
		d.now += 5 * time.Second
		d.runUntil(d.now)
		for _, a := range d.AlarmsOf(0) {
			if a.Kind == api.InstrumentLimit && a.Acknowledged == nil {
				asks = append(asks, a.Reason)
				d.ActOnAlarm(a.ID, api.VerbAck)
			}
		}
	}
	return asks
}

// requireAsks posts a value a minute for the last gauge. Just the wanted ones must ask, each once.
func (d *gaugeDesk) requireAsks(values []float64, want ...float64) {
	d.Helper()
	var asked []float64
	for _, value := range values {
		d.post(len(d.gauges)-1, readingAt(d.now, value))
		for range d.wait(time.Minute) {
			asked = append(asked, value)
		}
	}
	if !slices.Equal(asked, want) {
		d.Fatalf("of %v, %v asked, and %v should have", values, asked, want)
	}
}

func TestAGaugeThatGoesOnRisingAsksAtEachStep(t *testing.T) {
	t.Parallel()
	// Processes that read those readings again ask nothing.
	d := newGaugeDesk(t, "faults: [{what: wipe, who: control 1, at: 5m20s, for: 5s}, {what: kill, who: control 1, at: 9m20s, for: 5s}]", 1)
	d.requireAsks([]float64{5.1, 5.2, 5.3, 5.2, 5.4, 5.6, 5.4, 5.7, 7, 7.1, 6.9}, 5.1, 5.3, 5.6, 7)
}

func TestAGaugeAmongManyAsksAsItRises(t *testing.T) {
	t.Parallel()
	// The last two of fourteen share one cause, and the other of them is the worse.
	d := newGaugeDesk(t, "", 14)
	for i := range 13 {
		d.post(i, readingAt(d.now, 6))
	}
	d.requireAsks([]float64{5.1, 5.2, 5.6, 5.6, 6.5}, 5.1, 5.6, 6.5)
}

func TestASpikeDoesNotHideTheRiseThatFollows(t *testing.T) {
	t.Parallel()
	d := newGaugeDesk(t, "", 1)
	d.requireAsks(slices.Concat([]float64{5.1, 999}, slices.Repeat([]float64{5.1}, 11), []float64{5.3, 5.6}), 5.1, 999, 5.3, 5.6)
}

func TestAFallUnderOneLimitDoesNotHideARiseOverTheOther(t *testing.T) {
	t.Parallel()
	newGaugeDesk(t, "", 1).requireAsks([]float64{-99, 5.1, 5.3}, -99, 5.1, 5.3)
}

func TestAPeakThatComesLateAsksThoughItsAlarmIsOpen(t *testing.T) {
	t.Parallel()
	d := newGaugeDesk(t, "", 1)
	d.requireAsks([]float64{5.1}, 5.1)
	d.wait(15 * time.Minute)
	// The upload follows another reading so closely that its alarm has just been recorded.
	d.post(0, readingAt(d.now, 5.3))
	d.runUntil(d.now + 2*time.Second)
	d.post(0, readingAt(3*time.Minute, 8), readingAt(4*time.Minute, 5.2))
	if asks := d.wait(time.Minute); len(asks) == 0 || !strings.Contains(asks[len(asks)-1], "of 8 m") {
		t.Errorf("the asks are %q", asks)
	}
	d.requireAsks([]float64{5.3, 5.6}, 5.6)
}

func TestWaterThatHoversAsksAtMostTenTimesInTenMinutes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ mean, wave float64 }{{5, 0.05}, {5, 1}, {5.25, 0.05}, {6, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			d, random, asks := newGaugeDesk(t, "", 1), rand.New(rand.NewPCG(1, 2)), 0
			for range 150 {
				d.post(0, readingAt(d.now, math.Round(100*(c.mean+c.wave*(2*random.Float64()-1)))/100))
				asks += len(d.wait(10 * time.Second))
			}
			if asks == 0 || asks > 10 {
				t.Errorf("it asked %d times in 25 minutes", asks)
			}
		})
	}
}
