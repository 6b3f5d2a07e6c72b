package danger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// The limits on rules.
const (
	maxPerSubregion = 16
	maxName         = 100
	// MaxOver keeps a rule within the readings that are in memory.
	MaxOver = time.Hour
)

const (
	defaultOver = 2 * time.Minute
	// defaultRiseCount readings are the fewest from which a slope means anything.
	defaultRiseCount = 20
)

// Rule is a checked api.Rule, with its defaults filled in.
type Rule struct {
	api.Rule
	Measures roster.Kind
	// beyond is the values past the limit, or all of them for a rise.
	beyond roster.Range
	// cells is how many of a subregion's cells are judged together.
	cells int
	// span is how many are judged together across a border, of two subregions at most. It is 0 without Within.
	span int
	// yields has the sides, west and east, whose subregion has a rule that meets every length which this one does.
	yields [2]bool
	// normal is the values that are not carried from an outage, and strays the share of readings that are beyond in calm weather.
	normal roster.Range
	strays float64
	// usual is how many readings a window holds in the rule's subregion. Only a rise has it.
	usual float64
}

// Window returns how far back readings count.
func (r *Rule) Window() time.Duration { return time.Duration(r.Over) }

// Restore returns a rule that was recorded, whatever its name.
func Restore(plan *roster.Plan, recorded api.Rule) (*Rule, error) {
	r, err := newRule(plan, api.Rule{Threshold: recorded.Threshold})
	if err == nil {
		r.Name = recorded.Name
	}
	return r, err
}

func newRule(plan *roster.Plan, given api.Rule) (r *Rule, err error) {
	r = &Rule{Rule: given, beyond: roster.AllValues, cells: cells}
	r.Kind, r.Level = cmp.Or(strings.ToLower(r.Kind), roster.Pressure.String()), cmp.Or(api.Level(strings.ToLower(string(r.Level))), api.LevelWarning)
	r.Over = cmp.Or(r.Over, api.Duration(defaultOver))
	if r.Rise != nil {
		r.Count = cmp.Or(r.Count, defaultRiseCount)
	}
	r.Count = cmp.Or(r.Count, 1)
	r.Measures, err = roster.ParseKind(r.Kind)
	if err != nil {
		return nil, err
	}
	if err := r.check(); err != nil {
		return nil, err
	}
	r.Name = cmp.Or(r.Name, r.Description())
	if r.Above != nil {
		r.beyond.Min = roster.ValueOf(*r.Above) + 1
	}
	if r.Below != nil {
		r.beyond.Max = roster.ValueOf(*r.Below) - 1
	}
	r.normal, r.strays = plan.Scales[r.Measures].Normal, strayShare(&plan.Scales[r.Measures], r.beyond)
	if r.Within > 0 {
		r.span = int(max(1, min(2*cells, math.Ceil(r.Within/plan.Length*cells))))
		r.cells = min(r.span, cells)
	}
	return r, nil
}

func (r *Rule) check() error {
	given := slices.DeleteFunc([]*float64{r.Above, r.Below, r.Rise}, func(x *float64) bool { return x == nil })
	switch {
	case len(r.Name) > maxName && r.Name != r.Description() || strings.ContainsFunc(r.Name, unicode.IsControl):
		return fmt.Errorf("a name is one line of at most %d bytes", maxName)
	case r.Level != api.LevelWarning && r.Level != api.LevelAction:
		return fmt.Errorf("unknown level %q: use warning or action", r.Level)
	case len(given) != 1:
		return errors.New("give one of above, below and rise")
	case r.Window() < time.Second || r.Window() > MaxOver:
		return fmt.Errorf("over %v: use 1s to %v", r.Over, api.Duration(MaxOver))
	case !(r.Share >= 0 && r.Share <= 1):
		return fmt.Errorf("share %v: use 0 to 1, such as 0.05 for 5%% of the readings", r.Share)
	case r.Count < 0 || !(r.Within >= 0):
		return errors.New("count and within cannot be negative")
	case math.IsInf(r.Within, 0) || math.IsInf(*given[0], 0):
		return errors.New("limits and lengths cannot be infinite")
	case r.Rise != nil && (r.Share > 0 || r.Within > 0):
		return errors.New("a rise is that of a whole subregion's mean, so it takes no share or within")
	case r.Rise != nil && !(*r.Rise > 0):
		return fmt.Errorf("rise %v: give how much the mean gains in a minute, above 0", *r.Rise)
	case r.Rise == nil && !measurable(*given[0]):
		return fmt.Errorf("the limit %v is not a whole number of tenths between %v and %v", *given[0], roster.MinValue.Float(), roster.MaxValue.Float())
	}
	return nil
}

func measurable(limit float64) bool {
	v := roster.ValueOf(limit)
	return math.Abs(v.Float()-limit) < 1e-9 && roster.MinValue < v && v < roster.MaxValue
}

// SameClass reports whether two rules are about one measure and one direction: above, below or rising.
func SameClass(a, b api.Threshold) bool {
	return a.Kind == b.Kind && (a.Above == nil) == (b.Above == nil) && (a.Below == nil) == (b.Below == nil)
}

// Same reports whether two rules have the same contents. It is asked of every record of an open alarm, many times a second.
func Same(a, b api.Threshold) bool {
	equal := func(x, y *float64) bool { return x == y || x != nil && y != nil && *x == *y }
	limits := equal(a.Above, b.Above) && equal(a.Below, b.Below) && equal(a.Rise, b.Rise)
	a.Above, a.Below, a.Rise = b.Above, b.Below, b.Rise
	return limits && a == b
}

func asGrave(a, b api.Threshold) bool { return a.Level == b.Level || a.Level == api.LevelAction }

// CalmFor returns how long a rule must be under half its threshold to end. Even a short window passes over a slot of each sensor in that.
func CalmFor(plan *roster.Plan) time.Duration { return max(30*time.Second, plan.Period) }
