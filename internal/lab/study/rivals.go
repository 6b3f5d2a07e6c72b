package study

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/detect"
)

// detector is what the study asks of Levee's detector and of its rivals. A
// rival returns a Finding whenever its rule holds.
type detector interface {
	Report(now roster.Time, logger int, r *report.Report, witnessed, spoiled []report.Claim)
	Findings(now roster.Time, well func(subregion int) bool) []detect.Finding
}

// rival is a detector at one setting.
type rival struct {
	family, setting string
	build           func(*roster.Plan) (detector, error)
}

func (r rival) name() string { return r.family + ", " + r.setting }

const levee = "Levee"

var rivals = func() (all []rival) {
	for _, allowed := range []float64{100, 10000} {
		all = append(all, rival{levee, fmt.Sprintf("allowed %g a day", allowed), func(plan *roster.Plan) (detector, error) {
			return detect.Open(plan, roster.Span{Last: plan.Subregions() - 1}, disk.NewMemory(), allowed)
		}})
	}
	for _, limit := range []float64{0.6, 0.3, 0.2, 0.14, 0.1, 0.02} {
		all = append(all, rival{"loss threshold", fmt.Sprintf("%.0f%%", 100*limit), func(plan *roster.Plan) (detector, error) {
			return &threshold{plan: plan, limit: limit, tallies: map[subregionPeriod]*losses{}, seen: map[roster.Slot]bool{}}, nil
		}})
	}
	for _, c := range []struct {
		setting string
		crosscheck
	}{
		{"alarming gaps", crosscheck{alarming: true}},
		{"any gap", crosscheck{}},
		{"alarming, no resends", crosscheck{alarming: true, noResends: true}},
	} {
		all = append(all, rival{"witness crosscheck", c.setting, func(plan *roster.Plan) (detector, error) {
			fresh := c.crosscheck
			fresh.plan, fresh.arrived = plan, map[roster.Slot]bool{}
			return &fresh, nil
		}})
	}
	return all
}()

// threshold alarms when too many of a subregion's readings, over five minutes,
// did not arrive at the first try.
type threshold struct {
	plan    *roster.Plan
	limit   float64
	tallies map[subregionPeriod]*losses
	seen    map[roster.Slot]bool
	judged  roster.Period
}

type subregionPeriod struct {
	subregion int
	period    roster.Period
}

type losses struct{ readings, resent int }

func (d *threshold) Report(_ roster.Time, _ int, r *report.Report, _, _ []report.Claim) {
	if !r.HasReading || d.seen[r.Slot] || r.Period < d.judged-1 {
		return
	}
	d.seen[r.Slot] = true
	key := subregionPeriod{r.Subregion, r.Period}
	l := d.tallies[key]
	if l == nil {
		l = new(losses)
		d.tallies[key] = l
	}
	l.readings++
	if r.Attempt > 0 {
		l.resent++
	}
}

func (d *threshold) Findings(now roster.Time, well func(int) bool) (findings []detect.Finding) {
	const window = 10 // periods
	period := d.plan.PeriodAt(now)
	if period == d.judged || period <= window/2 {
		return nil
	}
	d.judged = period
	maps.DeleteFunc(d.seen, func(s roster.Slot, _ bool) bool { return s.Period < period-1 })
	maps.DeleteFunc(d.tallies, func(k subregionPeriod, _ *losses) bool { return k.period < period-window })
	for s := range d.plan.Subregions() {
		var sum losses
		for p := period - window; p < period; p++ {
			if l := d.tallies[subregionPeriod{s, p}]; l != nil {
				sum = losses{sum.readings + l.readings, sum.resent + l.resent}
			}
		}
		if well(s) && float64(sum.resent) > d.limit*float64(sum.readings) {
			findings = append(findings, detect.Finding{Subregion: s})
		}
	}
	return findings
}

// crosscheck is the published rule: a reading that a witness knows of and the
// log lacks is an alarm against the storage node. The published networks do
// not resend, which noResends imitates by ignoring all but first sendings.
type crosscheck struct {
	alarming, noResends bool

	plan    *roster.Plan
	arrived map[roster.Slot]bool
	claims  []report.Claim
	swept   roster.Period
}

const crosscheckMemory = 2 * time.Minute

func (d *crosscheck) Report(now roster.Time, _ int, r *report.Report, witnessed, _ []report.Claim) {
	if r.HasReading && (r.Attempt == 0 || !d.noResends) {
		d.arrived[r.Slot] = true
	}
	for _, c := range witnessed {
		if (!d.alarming || d.plan.Scale(c.Sensor).Alarming(c.Band)) && !d.arrived[c.Slot] && now.Sub(d.plan.TimeOf(c.Slot)) < crosscheckMemory {
			d.claims = append(d.claims, c)
		}
	}
}

func (d *crosscheck) Findings(now roster.Time, well func(int) bool) (findings []detect.Finding) {
	d.claims = slices.DeleteFunc(d.claims, func(c report.Claim) bool {
		due := now.Sub(d.plan.TimeOf(c.Slot)) > d.plan.Lag
		if due && !d.arrived[c.Slot] && well(c.Subregion) {
			findings = append(findings, detect.Finding{Subregion: c.Subregion})
		}
		return due
	})
	if oldest := d.plan.PeriodAt(now.Add(-2 * crosscheckMemory)); oldest != d.swept {
		d.swept = oldest
		maps.DeleteFunc(d.arrived, func(s roster.Slot, _ bool) bool { return s.Period < oldest })
	}
	return findings
}
