package watch

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// A rule that stands is known by its contents, which its Raise has. So no edit of the rules can close, lower or raise an alarm.

// stand is a rule that holds an episode open, and its last Raise.
type stand struct {
	rule *danger.Rule
	open *alarm.Episode
	last *alarm.Event
}

// cellsAt returns the open cells of the rule's row that a window with some end can bear on.
func (st stand) cellsAt(end roster.Time) cell.Steps {
	return st.open.CellsOpenSince(st.rule.Class(), levelOf(st.rule), end)
}

// causeOf puts a rule's contents into words. Its description rounds the share, and leaves out a rise's count.
func causeOf(r *danger.Rule) string { return fmt.Sprint(r.Description(), " ", r.Share, " ", r.Count) }

func levelOf(r *danger.Rule) int { return alarm.DangerExtent(r.Level, nil).Level }

// gravestFirst orders rules so that a flood that meets several at once asks only for the gravest.
func gravestFirst(rules []*danger.Rule) []*danger.Rule {
	return slices.SortedStableFunc(slices.Values(rules), func(a, b *danger.Rule) int { return cmp.Compare(levelOf(b), levelOf(a)) })
}

func hasRule(rules []*danger.Rule, r *danger.Rule) bool {
	return slices.ContainsFunc(rules, func(other *danger.Rule) bool { return danger.Same(other.Threshold, r.Threshold) })
}

// openDanger returns the subregion's episode that was raised on time and still stands, or nil.
func (j *dangerJudge) openDanger(s int) *alarm.Episode {
	if last := j.logOf(s).Latest(api.Danger); last != nil && last.Open() {
		return last
	}
	return nil
}

// standing returns the rules that stand in a subregion, in force or not.
func (j *dangerJudge) standing(s int) []stand {
	b := j.briefOf(s)
	if b.standing != nil {
		return b.standing
	}
	b.standing = []stand{}
	open := j.openDanger(s)
	if open == nil {
		return nil
	}
	for _, f := range open.Standing {
		last := open.LastRaise(f.Cause)
		if t := j.judgedBy(s, last); t != nil {
			if r, err := danger.Restore(j.plan, api.Rule{Name: cmp.Or(f.Name, f.Cause), Threshold: *t}); err == nil {
				b.standing = append(b.standing, stand{r, open, last})
			}
		}
	}
	return b.standing
}

// standsAs returns how a rule stands in a subregion, or nil.
func (j *dangerJudge) standsAs(s int, r *danger.Rule) *stand {
	for _, st := range j.standing(s) {
		if danger.Same(st.rule.Threshold, r.Threshold) {
			return &stand{r, st.open, st.last}
		}
	}
	return nil
}

// judgedBy returns the rule of a Raise, or nil. An earlier release's is looked up in the edition that it names.
func (j *dangerJudge) judgedBy(s int, ev *alarm.Event) *api.Threshold {
	if ev.Measure == nil {
		return nil
	} else if ev.Measure.Rule != nil {
		return ev.Measure.Rule
	}
	for _, r := range j.rules.asOf(ev.Measure.Rules).In(s) {
		if r.Name == ev.Cause {
			return &r.Threshold
		}
	}
	return nil
}
