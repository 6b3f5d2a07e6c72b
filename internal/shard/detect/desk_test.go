package detect

import (
	"math"
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// desk is a detector with no traffic, for examples small enough to work by hand.
type desk struct {
	*levee
	t *testing.T
}

const (
	// present is the period in which a desk begins.
	present roster.Period = 1000
	// gauge is a pressure sensor, and low and high are an ordinary and an alarming value.
	gauge     = first + 1
	low, high = 500, 900
)

func newDesk(t *testing.T) desk {
	k := desk{newLevee(t, 0), t}
	k.now = k.plan.PeriodStart(present + 1)
	return k
}

func (k desk) sub() *subregion { return k.detector.subregion(watched) }

// reading returns a sending of the given number of periods after the present.
func reading(id roster.SensorID, after roster.Period, alarms bool, attempt uint8) *report.Report {
	r := &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: present + after}, Subregion: watched, HasReading: true, Value: low}}
	r.Attempt = attempt
	if alarms {
		r.Value = high
	}
	return r
}

// take logs a report, no sooner than it is due, with the readings that it witnesses.
func (k desk) take(r *report.Report, witnessed ...*report.Report) {
	var claims []report.Claim
	for _, w := range witnessed {
		claims = append(claims, w.Claim(k.plan))
	}
	k.now = max(k.now, k.plan.TimeOf(r.Slot))
	k.detector.Report(k.now, watched, r, claims, nil)
}

// after lets time pass, with the log up to date, and returns the findings.
func (k desk) after(d time.Duration) []Finding {
	k.now = k.now.Add(d)
	k.sub().logged = k.now
	return k.detector.Findings(k.now, func(int) bool { return true })
}

// counted returns the census's totals.
func (k desk) counted() (all [classes]sample) {
	for _, row := range k.sub().census.rows {
		for _, strip := range row.counts {
			for class, n := range strip {
				all[class] = all[class].plus(sample{int(n.sent), int(n.lost)})
			}
		}
	}
	return all
}

// lossNats is what one loss at a chance of 12% says for a dropper of 90%.
var lossNats = math.Log(1 + 0.9*(1/0.12-1))

// lostAt returns the nth of a series of losses, a second apart. Each has its own origin and accuser.
func lostAt(who transceiver.Addr, n int) *trial {
	origin, accuser := transceiver.Addr(10_000+n), transceiver.Addr(20_000+n)
	return &trial{At: roster.Time(time.Hour).Add(time.Duration(n) * time.Second), Origin: origin, Bar: 15, Parts: []part{
		{Who: who, LastHolder: who, Accuser: accuser, Chance: 0.12, Failed: true},
	}}
}

func near(a, b float64) bool { return math.Abs(a-b) <= 1e-5*math.Max(math.Abs(a), math.Abs(b)) }
