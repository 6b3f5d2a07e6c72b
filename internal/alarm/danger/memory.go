package danger

import (
	"maps"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// memory keeps what Uncovered has worked out about each step of a subregion's past, so that it need not read back to the last ask.
// None of that depends on the asks. A step stays as it was judged, under the outages and sensors known then, until a reading changes.
type memory struct {
	rules []*remembered
	// changedAfter is since when readings have changed, of which the rules' entries do not know yet.
	changedAfter roster.Time
}

// remembered is one rule's part of a memory.
type remembered struct {
	rule *Rule
	// signs has one for each step from the first on.
	first roster.Time
	signs []signs
	// stirring has what stirringAt has found, by step.
	stirring map[roster.Time]uint64
	used     bool
}

func newMemory() *memory { return &memory{changedAfter: roster.Never} }

// noteChangeAfter must be called when a reading has come or gone, in the subregion or beside it, that was taken after some time.
func (m *memory) noteChangeAfter(t roster.Time) { m.changedAfter = min(m.changedAfter, t) }

// forgetChanged drops the steps whose windows may have changed.
func (m *memory) forgetChanged() {
	if m.changedAfter != roster.Never {
		m.within(Span{0, m.changedAfter})
		m.changedAfter = roster.Never
	}
}

// keep drops the steps outside some time, and the rules that have not been used since the last call.
func (m *memory) keep(during Span) {
	m.rules = slices.DeleteFunc(m.rules, func(r *remembered) bool { return !r.used })
	for _, r := range m.rules {
		r.used = false
	}
	m.within(during)
}

func (m *memory) within(during Span) {
	for _, r := range m.rules {
		for len(r.signs) > 0 && r.first < during.From {
			r.first, r.signs = r.first.Add(Step), r.signs[1:]
		}
		for len(r.signs) > 0 && r.next().Add(-Step) > during.To {
			r.signs = r.signs[:len(r.signs)-1]
		}
		maps.DeleteFunc(r.stirring, func(step roster.Time, _ uint64) bool { return !during.Has(step) })
	}
}

// of returns a rule's part. Rules are made anew for the sensors in service, so they are told apart by what they say.
func (m *memory) of(rule *Rule) *remembered {
	i := slices.IndexFunc(m.rules, func(r *remembered) bool {
		return r.rule == rule || r.rule.beyond == rule.beyond && r.rule.yields == rule.yields && Same(r.rule.Threshold, rule.Threshold)
	})
	if i < 0 {
		i, m.rules = len(m.rules), append(m.rules, &remembered{stirring: map[roster.Time]uint64{}})
	}
	m.rules[i].rule, m.rules[i].used = rule, true
	return m.rules[i]
}

// next returns the first step that has no signs.
func (r *remembered) next() roster.Time { return r.first + roster.Time(len(r.signs))*roster.Time(Step) }
