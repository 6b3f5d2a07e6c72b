package danger

import (
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const (
	// calmShare of the readings are taken to be beyond an alarm limit with nothing wrong.
	calmShare = 0.01
	// byChance is how rarely those may reach a default rule's count in one window.
	byChance = 2e-8
)

// Defaults returns the rules for each of the plan's alarm limits. Their shares
// alone would be met by chance where there are few readings, as in a sparse
// network or a run's first seconds, so each has a count too.
func Defaults(plan *roster.Plan) (rules []api.Rule) {
	for kind := range roster.Kind(roster.Kinds) {
		normal := plan.Scales[kind].Normal
		if normal.Max < roster.MaxValue {
			rules = append(rules, defaultsFor(plan, "high", api.Threshold{Kind: kind.String(), Above: new(normal.Max.Float())})...)
		}
		if normal.Min > roster.MinValue {
			rules = append(rules, defaultsFor(plan, "low", api.Threshold{Kind: kind.String(), Below: new(normal.Min.Float())})...)
		}
	}
	return rules
}

func defaultsFor(plan *roster.Plan, side string, limit api.Threshold) []api.Rule {
	perSecond := float64(plan.Enrolled()) / float64(plan.Subregions()) / roster.Kinds / plan.Period.Seconds()
	rule := func(name string, level api.Level, share float64, over time.Duration, within float64) api.Rule {
		t, part := limit, 1.0
		if within > 0 {
			part = min(1, within/plan.Length)
		}
		t.Level, t.Share, t.Over, t.Within = level, share, api.Duration(over), within
		t.Count = unlikelyCount(calmShare*perSecond*over.Seconds()*part, byChance*part)
		return api.Rule{Name: name + " " + side + " " + t.Kind, Threshold: t}
	}
	return []api.Rule{
		rule("widespread", api.LevelWarning, 0.05, defaultOver, 0),
		rule("sudden", api.LevelWarning, 0.15, 20*time.Second, 0),
		rule("local", api.LevelWarning, 0.25, defaultOver, 50),
		rule("severe", api.LevelAction, 0.2, defaultOver, 0),
	}
}

// unlikelyCount returns the least count, above the mean, that a Poisson variable takes with less than this chance.
func unlikelyCount(mean, chance float64) int {
	for k := math.Floor(mean) + 1; ; k++ {
		logFactorial, _ := math.Lgamma(k + 1)
		if k*math.Log(mean)-mean-logFactorial < math.Log(chance) {
			return int(k)
		}
	}
}
