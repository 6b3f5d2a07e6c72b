package trial

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// judgedAtOnce is how long a time is judged by the same rules, and without a pause.
const judgedAtOnce = 10 * time.Minute

// Ledger is the reads of a ledger.Ledger that need no other lock.
type Ledger interface {
	danger.Silences
	Covers(s int) bool
	AppendHeard(all []danger.Reading, s int, kind roster.Kind, from, to roster.Time) []danger.Reading
	SilentSlots(s int, kind roster.Kind, from, to roster.Time) int
	InService(s int, p roster.Period) ledger.Headcount
	Expected(s int, p roster.Period, dead map[roster.SensorID]bool) [roster.Kinds]int
}

// Trial is that of one subregion, on the windows that end in Ends.From < time <= Ends.To.
type Trial struct {
	Plan      *roster.Plan
	Ledger    Ledger
	Book      *danger.Book
	Subregion int
	Ends      danger.Span
	// Readable is the time that can have readings and be vouched for. The rest of Ends only gets its label.
	Readable danger.Span
	// Ask answers a query about the subregion. If counted is set, the answer need not list its rows.
	Ask func(kind roster.Kind, values roster.Range, window danger.Span, counted bool) (*api.Answer, error)
	// Pause is called between short pieces of work, and ends the trial if it fails.
	Pause func() error
}

// Outcome is what a trial has found.
type Outcome struct {
	Part   api.Part
	Gaps   []api.TrialGap
	Spells []Spell
}

// Spell is an api.Spell, and the cells in which its rule was met.
type Spell struct {
	api.Spell
	Cells cell.Steps
}

// run is a trial under way.
type run struct {
	*Trial
	account account
	sieves  []*sieve
	// tallies are those of the present hour, or nil while nothing has been read of that.
	tallies *danger.Tallies
	loaded  map[loadedKey]bool
	hour    danger.Span
	// standing has the rules that have been met and have not ended.
	standing []*stand
	ended    []Spell
}

type loadedKey struct {
	subregion int
	kind      roster.Kind
}

// Run tries the rules. It stops early once it has found more than api.MaxSpells.
func (t *Trial) Run() (Outcome, error) {
	r := &run{Trial: t, sieves: sievesFor(t.Plan, t.Book, t.Subregion)}
	for from := t.Ends.From; from < t.Ends.To && len(r.ended) <= api.MaxSpells; from = r.hour.To {
		r.hour, r.tallies = danger.Span{From: from, To: min(t.Ends.To, t.endOfHour(from))}, nil
		for _, s := range r.sieves {
			if err := s.advance(t, r.hour, &r.account); err != nil {
				return Outcome{}, err
			}
		}
		if err := r.judgeHour(); err != nil {
			return Outcome{}, err
		}
	}
	for _, st := range r.standing {
		r.ended = append(r.ended, st.Spell)
	}
	return Outcome{Part: r.account.part(), Gaps: r.account.gaps, Spells: r.ended}, nil
}

// endOfHour returns the last time of the whole sealed intervals, about an hour of them, that hold the moment after some time.
// All that is before the readable time counts as one hour, and so does all after it.
func (t *Trial) endOfHour(after roster.Time) roster.Time {
	switch {
	case after < t.Readable.From:
		return t.Readable.From
	case after >= t.Readable.To:
		return roster.Never
	}
	plan := t.Plan
	length := plan.IntervalPeriods() * max(1, roster.Period(time.Hour/plan.Period)/plan.IntervalPeriods())
	return min(t.Readable.To, plan.PeriodStart((plan.PeriodAt(after.Add(time.Millisecond))/length+1)*length).Add(-time.Millisecond))
}

func (r *run) judgeHour() error {
	for from := max(r.hour.From, r.Readable.From); from < min(r.hour.To, r.Readable.To); from = from.Add(judgedAtOnce) {
		ends := danger.Span{From: from, To: min(r.hour.To, from.Add(judgedAtOnce))}
		sensors := r.Ledger.InService(r.Subregion, r.Plan.PeriodAt(ends.To)).Usual
		for _, rule := range r.Book.For(r.Plan, r.Subregion, sensors) {
			r.judge(rule, ends, sensors[rule.Measures])
			if err := r.Pause(); err != nil {
				return err
			}
		}
		// The default rules follow the number of sensors, so one may stand that is no longer in force.
		for _, st := range slices.Clone(r.standing) {
			r.endIfCalm(st, ends.To, sensors[st.rule.Measures])
		}
	}
	return nil
}

// judge tries one rule on the windows with some ends.
func (r *run) judge(rule *danger.Rule, ends danger.Span, sensors int) {
	for _, may := range r.mayMeet(rule, ends) {
		past := r.talliesFor(r.Subregion, rule, may.From).Past(r.Subregion, rule, rule.ScaleOf(r.Plan, r.Book.In(r.Subregion)), may)
		past.Beside = func(end roster.Time) danger.Beside {
			return func(side int) *danger.Tally {
				return r.talliesFor(r.Subregion+side, rule, end).Beside(r.Subregion, rule, end)(side)
			}
		}
		spells, _ := rule.Spells(past)
		for i := range spells {
			r.addSpell(rule, &spells[i], sensors)
		}
	}
}

// mayMeet narrows the ends of some windows to those that can meet a rule.
func (r *run) mayMeet(rule *danger.Rule, ends danger.Span) []danger.Span {
	s := r.sieves[slices.IndexFunc(r.sieves, func(s *sieve) bool { return s.kind == rule.Measures })]
	if s.values != roster.AllValues {
		return rule.MayBeMetIn(ends, s.found)
	}
	return rule.MayBeMetIn(ends, r.talliesFor(r.Subregion, rule, ends.From).Readings(r.Subregion, rule.Measures, ends.From.Add(-rule.Window()), ends.To))
}

// addSpell has a rule stand, or go on standing.
func (r *run) addSpell(rule *danger.Rule, met *danger.Spell, sensors int) {
	st := r.standOf(rule)
	if st == nil || r.endIfCalm(st, met.First, sensors) {
		st = newStand(rule, r.Subregion, met.First)
		r.standing = append(r.standing, st)
	}
	st.add(r.Plan, met)
	// Readings across a border count only while a length there meets the rule, so this looks once a period.
	for end := met.First; end < met.Last.Add(r.Plan.Period); end = end.Add(r.Plan.Period) {
		r.notePeak(st, min(end, met.Last), max(rule.Window(), rate.Window))
	}
}

func (r *run) standOf(rule *danger.Rule) *stand {
	for _, st := range r.standing {
		if st.rule.Name == rule.Name && danger.Same(st.rule.Threshold, rule.Threshold) {
			return st
		}
	}
	return nil
}

// talliesFor returns those of the hour, for a rule's windows in subregion s that end after some time. They read the rest of the
// hour at once, since the ledger keeps only a few sealed intervals decoded, and other trials may be running.
func (r *run) talliesFor(s int, rule *danger.Rule, after roster.Time) *danger.Tallies {
	if r.tallies == nil {
		r.tallies, r.loaded = danger.NewTallies(r.Plan, source{r.Ledger, r.Plan}), map[loadedKey]bool{}
		r.tallies.Begin(r.hour.To, r.hour.To)
	}
	if key := (loadedKey{s, rule.Measures}); !r.loaded[key] {
		r.loaded[key] = true
		r.tallies.Readings(s, rule.Measures, after.Add(-rule.Window()), r.hour.To)
	}
	return r.tallies
}

// source is a danger.Source for one look at a past, in which nothing is read twice.
type source struct {
	Ledger
	plan *roster.Plan
}

// AppendStamps implements danger.Source.
func (source) AppendStamps(all []observed.Stamp, _ int, first, last roster.Period) []observed.Stamp {
	return append(all, make([]observed.Stamp, last-first+1)...)
}

// OutageIn implements danger.Source.
func (s source) OutageIn(subregion int, kind roster.Kind, _, newest roster.Time) danger.Outage {
	return danger.Outage{Sensors: s.Expected(subregion, s.plan.PeriodAt(newest), nil)[kind]}
}
