package check

import "example.com/levee/api"

// Rule names something that must hold in every answer or at every moment.
type Rule string

// The Authority's five promises.
const (
	oneLabel         Rule = "promise 1: the answer has one label, the worst of its parts"
	completeIsWhole  Rule = "promise 1: no stored reading is missing from a complete answer"
	nothingForged    Rule = "promise 2: no reading that its sensor never produced"
	witnessedListed  Rule = "promise 3: every witnessed missing reading is listed with a cause"
	storedSurvives   Rule = "promise 4: stored readings survive"
	downUnavailable  Rule = "promise 4: a node that is down or cut off is unavailable"
	watermarkIsSound Rule = "promise 5: the watermark is stated and no gap is newer"
)

// The rules that the promises rest on.
const (
	slotsAccounted    Rule = "every missing reading is a gap, witnessed or not"
	silenceIsAGap     Rule = "a dead sensor is a gap until it is retired"
	nothingExpires    Rule = "nothing expires or is hidden before the retention ends"
	excusesAreCounted Rule = "a part counts the retired sensors that it excuses"
	canBeMet          Rule = "a query that no reading could meet is refused or unavailable"
	answersTheQuery   Rule = "the answer covers the query's subregions and window"
	rowsBelong        Rule = "rows match the query, in order, once each"
	bandsAreTrue      Rule = "a gap's or pending entry's band holds the true value"
	positionsAreTrue  Rule = "a km is where the sensor was"
	dangerIsReal      Rule = "a danger alarm's readings met a rule, and its peak was read"
	dangerIsShown     Rule = "readings that meet a rule raise a danger alarm, and missing ones neither close nor lower it"
	everyPlaceAsks    Rule = "every place that meets a rule has an open cell, which asks until it is acknowledged at its step"
	dangerIsJudged    Rule = "readings that meet a rule get an alarm for their time, however late they arrive"
	alarmingComesOut  Rule = "most alarming readings are shown from inside an outage"
	silenceIsReal     Rule = "no silence alarm without silent sensors"
	silenceIsShown    Rule = "sensors that die together raise a silence alarm, once that can be known"
	gapsBelong        Rule = "gaps and pending entries match the query"
	watermarkKeepsUp  Rule = "the watermark is never older than lag, and moves up only over accounted slots"
	labelFits         Rule = "a part's label, reason and counts fit its gaps"
	countsAreTrue     Rule = "a complete part counts the readings that were taken"
	alarmIsSuspect    Rule = "a part that a misbehaviour alarm covers is suspect"
	noFalseWithheld   Rule = "an honest node withholds nothing"
	noFalseProof      Rule = "no honest node is proven a cheat"
	recordsAreKept    Rule = "alarms, proofs and operator actions are kept"
	eventsAddUp       Rule = "a stream's events add up to an answer"
	labelsAreFresh    Rule = "a stream's label is for a query asked just before"
	lapsesAreNamed    Rule = "what a stream's window passes while it is unavailable is sent, or named as missed"
	poorSiteIsHidden  Rule = "while one control site is poor, the others answer for healthy parts"
	poorSiteIsNamed   Rule = "a poor control site raises no alarm about sound storage nodes"
	truthIsSound      Rule = "the truth log fits the network"
)

const examplesPerRule = 3

// Violation is an example of a broken Rule.
type Violation struct {
	Rule   Rule     `json:"rule"`
	At     api.Time `json:"at"`
	Detail string   `json:"detail"`
}

// Verdict says which Rules a run broke, and how much was checked.
type Verdict struct {
	// BrokenPromises counts breaches of every Rule.
	BrokenPromises int          `json:"broken_promises"`
	Broken         map[Rule]int `json:"broken"`
	Violations     []Violation  `json:"violations"`

	// These count what was checked. Unchecked counts rows and gaps that were
	// older than the truth that was kept.
	Answers                   int `json:"answers"`
	StreamLabels              int `json:"stream_labels"`
	Rows                      int `json:"rows"`
	Withheld                  int `json:"withheld_gaps"`
	PartsWhileDown            int `json:"parts_while_down"`
	PartsBesidePoorSite       int `json:"parts_beside_poor_site"`
	UnavailableBesidePoorSite int `json:"unavailable_beside_poor_site"`
	// NodeDownBeyondPoorSite counts the alarms that were raised meanwhile about nodes with no known fault, where no poor process reaches.
	NodeDownBeyondPoorSite int `json:"node_down_beyond_poor_site"`
	DangerChecks           int `json:"danger_checks"`
	Unchecked              int `json:"unchecked"`
}

func newVerdict() Verdict { return Verdict{Broken: map[Rule]int{}, Violations: []Violation{}} }

func (v *Verdict) merge(o *Verdict) {
	v.BrokenPromises += o.BrokenPromises
	v.Violations = append(v.Violations, o.Violations...)
	addCounts(v.Broken, o.Broken)
	v.Answers += o.Answers
	v.StreamLabels += o.StreamLabels
	v.Rows += o.Rows
	v.Withheld += o.Withheld
	v.PartsWhileDown += o.PartsWhileDown
	v.PartsBesidePoorSite += o.PartsBesidePoorSite
	v.UnavailableBesidePoorSite += o.UnavailableBesidePoorSite
	v.NodeDownBeyondPoorSite += o.NodeDownBeyondPoorSite
	v.DangerChecks += o.DangerChecks
	v.Unchecked += o.Unchecked
}
