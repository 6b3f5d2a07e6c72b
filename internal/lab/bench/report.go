package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/lab/usage"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/radiohost"
	"example.com/levee/internal/world/scenario"
)

// Report is the checker's Result, and what only a real cluster can show.
type Report struct {
	Scenario   string  `json:"scenario"`
	Subregions int     `json:"subregions"`
	Seed       uint64  `json:"seed"`
	Rate       float64 `json:"queries_per_second"`
	// Seconds is how long the load ran after the warm-up.
	Seconds float64 `json:"seconds"`
	Cores   int     `json:"machine_cores"`
	// Surge says where and when the seed put a surge's events.
	Surge string `json:"surge,omitempty"`
	// Void says that the simulator fell behind real time, so the figures do not count. The promises still do.
	Void bool `json:"void"`

	// Ready and UntilComplete count from the cluster's launch.
	Ready         check.Took `json:"ready_ms"`
	UntilComplete check.Took `json:"first_complete_ms"`

	*check.Result
	// Radio covers the warm-up too. It is nil if a radio process was down at the end.
	Radio *radiohost.Figures `json:"radio"`
	// Usage is by role. It and the rest are in cores over the measured time.
	Usage          map[string]usage.Role `json:"usage"`
	Machine        usage.Machine         `json:"machine"`
	BusiestControl usage.Control         `json:"busiest_control"`
	// Paging is nil unless the run had receivers.
	Paging *Paging `json:"paging,omitempty"`
	// Floor is of the control processes' health checks.
	Floor *usage.Floor `json:"floor"`

	// memory is for the Result's Story.
	memory map[string][]float64
}

// String ends with a summary, or with a story's timeline.
func (r *Report) String() string {
	text := r.Details() + r.whereTheTimeGoes() + fmt.Sprintf("%s, %d subregions, seed %d, %.6g queries/s for %.0f s, %d cores\n",
		r.Scenario, r.Subregions, r.Seed, r.Rate, r.Seconds, r.Cores) + r.Summary()
	if r.Paging != nil {
		text += r.Paging.String()
	}
	if radio := r.Radio; radio != nil {
		verdict := "guard held"
		if r.Void {
			verdict = "guard MISSED"
		}
		text += check.Line(verdict, "simulator lag p99: %d ms%s", radio.LagP99Ms, radio.Overload())
		text += check.Line("radio", "on %.2f%%, busiest %.2f%%, first battery %.0f days; busiest transmits %.3f%%; all sent %.1f MB in %.0f s",
			100*radio.RadioOn.Mean, 100*radio.RadioOn.Busiest, radio.FirstDeathDays, 100*radio.Busiest.TransmitShare, float64(radio.SentBytes)/1e6, radio.Seconds)
	}
	text += r.usageLine("CPU cores", "%.2f", func(u usage.Role) float64 { return u.Cores })
	text += r.busiestLine() + r.usageLine("memory MB", "%.0f", func(u usage.Role) float64 { return u.Megabytes })
	text += check.Line("first complete", "%v after launch", r.UntilComplete)
	if w := r.WorstSurface; w != nil && r.Surge != "" { // its summary is longer than a screen
		text += check.Line("in short", "%d broken promises, %d missed guards; to surface, worst p99 %v, worst reading %v; wait p99 %v",
			r.BrokenPromises, len(r.MissedGuards()), w.P99, check.Took(r.StreamSurface.All.Quantile(1)), check.Took(r.Waits.All.Quantile(0.99)))
	}
	if r.Void {
		text += check.Line("VOID", "the simulator fell behind, so these figures do not count")
	}
	return text + r.Timeline()
}

func (r *Report) setRadio(radio *radiohost.Figures) {
	r.Radio, r.Void = radio, radio != nil && (radio.LagP99Ms > radiohost.MostLag.Milliseconds() || radio.OverloadedSeconds > 0)
}

// MissedGuards returns the names of those that did not hold, or could not be shown to.
func (r *Report) MissedGuards() []string {
	if r.Void || r.Radio == nil {
		return append(r.Result.MissedGuards(), "simulator lag")
	}
	return r.Result.MissedGuards()
}

// whereTheTimeGoes gives what the cores did, the floor of a request, and the tail.
func (r *Report) whereTheTimeGoes() string {
	text := usage.Rates{Machine: r.Machine, Roles: r.Usage}.String()
	if r.Floor != nil {
		text += check.Line("health checks", "%v", r.Floor)
	}
	return text + r.Tail()
}

func (r *Report) busiestLine() string {
	switch busiest := r.BusiestControl; {
	case busiest.LockHeld != nil:
		return check.Line("busiest control", "%.2f cores, lock held %.0f%%", busiest.Cores, 100**busiest.LockHeld)
	case busiest.Cores > 0:
		return check.Line("busiest control", "%.2f cores", busiest.Cores)
	}
	return ""
}

// describeSurge says in one line where the water is, and what fails when.
func describeSurge(sc *scenario.Scenario, plan *roster.Plan) string {
	events := sc.SurgeEvents(plan)
	var slow, cut []string
	var lastCut scenario.Fault
	for _, f := range events.Faults {
		switch {
		case f.What == scenario.Slow && !slices.Contains(slow, f.Who.String()):
			slow = append(slow, f.Who.String())
		case f.What == scenario.Cut:
			cut, lastCut = append(cut, api.Span(f.Who.Index, f.Who.Last()).String()), f
		}
	}
	text := fmt.Sprintf("subregions %v flood at %v, and are measured from %v to %v",
		api.Span(events.Water.First, events.Water.Last), sc.Surge.Onset, sc.Surge.HeightBegins(), sc.Surge.Ends())
	if len(slow) > 0 {
		text += "; slow: " + strings.Join(slow, ", ")
	}
	if len(cut) > 0 {
		text += fmt.Sprintf("; links %s are lost from %v to %v", strings.Join(cut, ","), lastCut.At, lastCut.At+lastCut.For)
	}
	if lost := events.LostShard; lost != nil {
		text += fmt.Sprintf("; the shard of %v is lost at %v", api.Span(lost.First, lost.Last), lost.At)
	}
	return text
}

func (r *Report) usageLine(name, format string, of func(usage.Role) float64) string {
	var total float64
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		if role != usage.Load {
			total += of(r.Usage[role])
			roles = append(roles, role+" "+fmt.Sprintf(format, of(r.Usage[role])))
		}
	}
	if len(roles) == 0 {
		return check.Line(name, "not measured")
	}
	return check.Line(name, format+": %s; load apart "+format, total, strings.Join(roles, ", "), of(r.Usage[usage.Load]))
}
