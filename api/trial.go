package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// The limits on a trial of rules.
const (
	// MaxTrialHours bounds the window's hours times the subregions of any one shard: about ten days of 200, or a month of 64.
	MaxTrialHours = 50_000
	// MaxSpells bounds how often the rules may begin to stand.
	MaxSpells = 20_000
)

// TrialQuery asks which alarms some rules would have raised. It changes nothing.
type TrialQuery struct {
	// Rules are as in a RulesChange for the whole network. None stands for the default ones.
	Rules []Rule
	// Subregions is empty for all of them.
	Subregions Subregions
	// Window needs a Last or a From.
	Window
}

// TrialParameters are those that /v1/rules/trial takes.
var TrialParameters = []string{"rules", "subregions", "last", "from", "to"}

// Values returns the query as URL parameters. It fails if a rule has a number that is not finite.
func (q TrialQuery) Values() (url.Values, error) {
	rules, err := json.Marshal(append([]Rule{}, q.Rules...))
	v := q.AddTo(url.Values{"rules": {string(rules)}})
	if len(q.Subregions) > 0 {
		v.Set("subregions", q.Subregions.String())
	}
	return v, err
}

// ParseTrialQuery is the inverse of TrialQuery.Values.
func ParseTrialQuery(v url.Values) (q TrialQuery, _ error) {
	if err := checkNames(v, "a trial takes", TrialParameters); err != nil {
		return q, err
	}
	rules, err := decodeTriedRules(v.Get("rules"))
	if !v.Has("rules") || err == nil && rules == nil {
		return q, errors.New("rules is missing: give the whole list as JSON, or [] for the default rules")
	} else if err != nil {
		return q, fmt.Errorf("rules must be one list in JSON, by itself or as /v1/rules gives it: %w", err)
	}
	place := without(v, "rules")
	place.Set("kind", "pressure") // the rules say which kinds count
	asked, err := ParseQuery(place)
	q.Rules, q.Subregions, q.Window = rules, asked.Subregions, Window{asked.Last, asked.From, asked.To}
	return q, err
}

// decodeTriedRules takes a list, or a reply of /v1/rules, of which only the list counts.
func decodeTriedRules(text string) ([]Rule, error) {
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	var reply Rules
	var into any = &reply.Rules
	if strings.HasPrefix(text, "{") {
		into = &reply
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil || decoder.More() {
		return nil, cmp.Or(err, errors.New("more follows it"))
	}
	return reply.Rules, nil
}

// Trial is the reply of /v1/rules/trial. The rules are judged by all that has arrived since, as if it had come on time.
// The parts are those of a query for the values that the rules count, from as far before From as the rules look back.
// So in a part that is complete, no missing reading can have been beyond a rule's limit.
type Trial struct {
	Review
	// Rules have their defaults filled in. Unwatched has the subregions that none of them covers.
	Rules     []Rule     `json:"rules"`
	Unwatched Subregions `json:"unwatched"`
	// Alarms are in the order in which they would have opened.
	Alarms []TriedAlarm `json:"alarms"`
	// Gaps has each subregion's first few, of those that could have met a rule.
	Gaps []TrialGap `json:"gaps"`
}

// TrialGap is a gap, and the kind of its reading.
type TrialGap struct {
	Kind string `json:"kind"`
	Gap
}

// TriedAlarm is a danger alarm that would have been raised: a time in which some rule stood in a block, without a break.
type TriedAlarm struct {
	Subregions Subregions `json:"subregions"`
	Stretches  []string   `json:"stretches,omitempty"`
	KM         KMRange    `json:"km"`
	// Label is the worst of its subregions'.
	Label Label `json:"label"`
	// Opened is at the window's start for a danger that stood already. Closed is nil if it would be open at the window's end.
	Opened Time  `json:"opened"`
	Closed *Time `json:"closed"`
	// Level is the gravest of its Rules, which are in the order in which they were first met.
	Level Level    `json:"level"`
	Rules []string `json:"rules"`
	Peak  *Peak    `json:"peak"`
	// Cells are those in which a rule was met, each at its worst.
	Cells  []CellRun `json:"cells"`
	Spells []Spell   `json:"spells"`
	Whereabouts
}

// Spell is a time in which one rule stood in one subregion. It was first met at From, and last at LastMet.
// It ended at Until, which is nil if it had not by the window's end. Missing readings never end one.
type Spell struct {
	Rule      string  `json:"rule"`
	Level     Level   `json:"level"`
	Subregion int     `json:"subregion"`
	From      Time    `json:"from"`
	LastMet   Time    `json:"last_met"`
	Until     *Time   `json:"until"`
	KM        KMRange `json:"km"`
	Peak      *Peak   `json:"peak"`
}
