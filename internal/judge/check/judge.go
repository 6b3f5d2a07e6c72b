package check

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// judge holds answers and observations against the Rules.
type judge struct {
	history *history
	verdict Verdict

	// stamps counts the parts, and stamp is that of the one being checked; see reading.
	stamps, stamp uint64
	// warmed is scratch space for that part. warmth only keeps the compiler from dropping the reads of warm.
	warmed []*sensor
	warmth uint64

	// sums holds what each stream's events add up to.
	sums map[string]*streamSum
	// views holds what has been shown to the observers of each scope.
	views map[roster.Span]*view
	// aboutProcess has the kind of each alarm that was shown with no subregion, by id.
	aboutProcess map[string]api.AlarmKind
	// dropped has when a list of other subregions first left out each alarm about a process, which must have closed by then.
	dropped map[string]api.Time
	// alarmed holds the moment at which each subregion's first misbehaviour alarm appeared.
	alarmed map[int]interval
	// framed holds the honest nodes that have been called proven cheats.
	framed map[string]bool
	// accused holds the ids of the alarms that blamed the innocent.
	accused map[string]bool
	dangers dangers
	// firstAlarms is for the Result.
	firstAlarms []FirstAlarm
	silences    silences
	poorSpells  map[*fault]siteTally
}

func newJudge(h *history) *judge {
	return &judge{
		history: h, verdict: newVerdict(), sums: map[string]*streamSum{}, views: map[roster.Span]*view{}, poorSpells: map[*fault]siteTally{},
		aboutProcess: map[string]api.AlarmKind{}, dropped: map[string]api.Time{}, alarmed: map[int]interval{}, framed: map[string]bool{}, accused: map[string]bool{},
		dangers: dangers{placed: map[int][]*api.Rule{}, judged: map[any]bool{}, owed: map[dangerDue]api.Time{}, placesTried: map[dangerDue]api.Time{},
			listed: map[listedBy]*api.Alarm{}, past: map[dangerDue]*hindsight{}},
		silences: silences{judged: map[alarmPlace]bool{}, inSight: map[nodeView]api.Time{}},
	}
}

// breach counts a broken rule and keeps its first few examples.
func (j *judge) breach(rule Rule, at api.Time, format string, args ...any) {
	j.verdict.BrokenPromises++
	j.verdict.Broken[rule]++
	if j.verdict.Broken[rule] <= examplesPerRule {
		j.verdict.Violations = append(j.verdict.Violations, Violation{rule, at, fmt.Sprintf(format, args...)})
	}
}

func (j *judge) broke(rule Rule, p *part, format string, args ...any) {
	if j.verdict.Broken[rule] >= examplesPerRule {
		j.breach(rule, p.received, "") // only counted, and there may be millions
		return
	}
	j.breach(rule, p.received, "subregion %d (%s): %s; %v", p.Subregion, p.Label, fmt.Sprintf(format, args...), p.asked)
}

// lazyText puts off making a text until it is printed.
type lazyText func() string

func (l lazyText) String() string { return l() }
