package danger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

const (
	// calmShare of the readings are taken to be beyond an alarm limit with nothing wrong.
	calmShare = 0.01
	// byChance is how rarely those may reach a default rule's count in one window.
	byChance = 2e-8
	// reachable is the most of its usual readings that a subregion needs to reach a count.
	reachable = 1.0 / 3
)

// Defaults returns the rules for each of the plan's alarm limits. Their shares
// alone would be met by chance where there are few readings, as in a sparse
// network or a run's first seconds, so each has a count too, which follows its subregion's size.
func Defaults(plan *roster.Plan) (rules []api.Rule) {
	for kind := range roster.Kind(roster.Kinds) {
		normal := plan.Scales[kind].Normal
		if normal.Max < roster.MaxValue {
			rules = append(rules, defaultsFor(plan, kind, "high", api.Threshold{Above: new(normal.Max.Float())})...)
		}
		if normal.Min > roster.MinValue {
			rules = append(rules, defaultsFor(plan, kind, "low", api.Threshold{Below: new(normal.Min.Float())})...)
		}
	}
	return rules
}

func defaultsFor(plan *roster.Plan, kind roster.Kind, side string, limit api.Threshold) []api.Rule {
	limit.Kind = kind.String()
	rules := func(name string, t api.Threshold, level api.Level, share float64, over time.Duration, within float64) []api.Rule {
		t.Level, t.Share, t.Over, t.Within = level, share, api.Duration(over), within
		return fitted(plan, kind, api.Rule{Name: name + " " + side + " " + t.Kind, Threshold: t})
	}
	return slices.Concat(
		rules("widespread", limit, api.LevelWarning, 0.05, defaultOver, 0),
		rules("sudden", limit, api.LevelWarning, 0.15, 20*time.Second, 0),
		rules("local", limit, api.LevelWarning, 0.25, defaultOver, 50),
		rules("severe", limit, api.LevelAction, 0.2, defaultOver, 0),
		rules(extreme, further(kind, limit), api.LevelAction, 0.25, defaultOver, 50))
}

// extreme begins the name of the default rule that earlier releases lacked.
const extreme = "extreme"

// margin is half of a value, and 3 kPa or percent at least.
func margin(value int) int { return max(30, value/2) }

// further returns a limit that is half as far again. One boil is too short to meet a whole subregion's share, however high it reads.
// Moisture ends at 0 and 100%, so where no reading could pass that limit, it lies half way to the end.
func further(kind roster.Kind, t api.Threshold) api.Threshold {
	limit, saturated := int(roster.ValueOf(*cmp.Or(t.Above, t.Below))), int(roster.ValueOf(100))
	above, below := min(limit+margin(limit), int(roster.MaxValue)-1), max(limit-margin(limit), int(roster.MinValue)+1)
	if kind == roster.Moisture && limit < saturated && above >= saturated {
		above = (limit + saturated) / 2
	}
	if kind == roster.Moisture && limit > 0 && below <= 0 {
		below = (limit + 1) / 2
	}
	if t.Above != nil {
		t.Above = new(roster.Value(above).Float())
	} else {
		t.Below = new(roster.Value(below).Float())
	}
	return t
}

// fitted returns a rule once for each count and window that some subregions need. The commonest
// comes first and names none, so that a list that is written from these also covers subregions that are added.
func fitted(plan *roster.Plan, kind roster.Kind, rule api.Rule) (rules []api.Rule) {
	var where []api.Subregions
	for s := range plan.Subregions() {
		r := rule
		r.Count, r.Over = fit(plan, plan.SensorsOf(s, kind), rule.Threshold)
		i := slices.Index(rules, r)
		if i < 0 {
			i, rules, where = len(rules), append(rules, r), append(where, nil)
		}
		where[i] = append(where[i], s)
	}
	commonest := 0
	for i := range rules {
		rules[i].Subregions = where[i].String()
		if len(where[i]) > len(where[commonest]) {
			commonest = i
		}
	}
	rules[0], rules[commonest] = rules[commonest], rules[0]
	rules[0].Subregions = ""
	return rules
}

// fit returns the count and the window for a subregion with so many sensors. With very few, even a flood cannot
// reach a count that chance does not. The rules for the whole subregion then look further back.
func fit(plan *roster.Plan, sensors int, t api.Threshold) (count int, _ api.Duration) {
	part, over := 1.0, time.Duration(t.Over)
	if t.Within > 0 {
		part = min(1, t.Within/plan.Length)
	}
	for ; ; over += defaultOver {
		usual := observed.UsualOf(plan, sensors, over) * part
		count = unlikelyCount(calmShare*usual, byChance*part)
		if !stretches(t) || float64(count) <= reachable*usual {
			return count, api.Duration(over)
		}
	}
}

// stretches reports whether a default rule is one of those.
func stretches(t api.Threshold) bool { return t.Within == 0 && time.Duration(t.Over) >= defaultOver }

// Usual returns how many readings of a kind subregion s has in some time, with all its sensors in service.
func Usual(plan *roster.Plan, s int, kind roster.Kind, over time.Duration) float64 {
	return observed.UsualOf(plan, plan.SensorsOf(s, kind), over)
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
