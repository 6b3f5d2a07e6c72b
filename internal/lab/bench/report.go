package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/radiohost"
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

	// Ready and UntilComplete count from the cluster's launch.
	Ready         check.Took `json:"ready_ms"`
	UntilComplete check.Took `json:"first_complete_ms"`

	*check.Result
	// Radio covers the warm-up too. It is nil if a radio process was down at the end.
	Radio *radiohost.Figures `json:"radio"`
	Usage map[string]Usage   `json:"usage"`

	// memory is for the Result's Story.
	memory map[string][]float64
}

// String ends with a summary of under 2,000 characters, or with a story's timeline.
func (r *Report) String() string {
	text := r.Details() + fmt.Sprintf("%s, %d subregions, seed %d, %g queries/s for %.0f s, %d cores\n",
		r.Scenario, r.Subregions, r.Seed, r.Rate, r.Seconds, r.Cores) + r.Summary()
	if radio := r.Radio; radio != nil {
		verdict := "guard held"
		if radio.LagP99Ms > radiohost.MostLag.Milliseconds() || radio.OverloadedSeconds > 0 {
			verdict = "guard MISSED"
		}
		text += check.Line(verdict, "simulator lag p99: %d ms%s", radio.LagP99Ms, radio.Overload())
		text += check.Line("radio", "on %.2f%%, busiest %.2f%%, first battery %.0f days; busiest transmits %.3f%%; all sent %.1f MB in %.0f s",
			100*radio.RadioOn.Mean, 100*radio.RadioOn.Busiest, radio.FirstDeathDays, 100*radio.Busiest.TransmitShare, float64(radio.SentBytes)/1e6, radio.Seconds)
	}
	text += r.usageLine("CPU cores", "%.2f", func(u Usage) float64 { return u.Cores })
	text += r.usageLine("memory MB", "%.0f", func(u Usage) float64 { return u.Megabytes })
	return text + check.Line("first complete", "%v after launch", r.UntilComplete) + r.Timeline()
}

func (r *Report) usageLine(name, format string, of func(Usage) float64) string {
	var total float64
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(r.Usage)) {
		if role != loadRole {
			total += of(r.Usage[role])
			roles = append(roles, role+" "+fmt.Sprintf(format, of(r.Usage[role])))
		}
	}
	if len(roles) == 0 {
		return check.Line(name, "not measured")
	}
	return check.Line(name, format+": %s; load apart "+format, total, strings.Join(roles, ", "), of(r.Usage[loadRole]))
}
