package api

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Level is how grave a danger is.
type Level string

// The levels: look closer, and act.
const (
	LevelWarning Level = "warning"
	LevelAction  Level = "action"
)

// Rule says when a subregion is in danger.
type Rule struct {
	// Name tells rules apart. In its subregions, a rule takes the place of earlier ones of that name.
	Name string `json:"name"`
	// Subregions is numbers, ranges and names of stretches, or a pattern such as "every 10 from 5", or empty
	// for all. The server gives numbers in place of names.
	Subregions string `json:"subregions,omitempty"`
	Threshold
}

// MaxRules is how many rules a network may have.
const MaxRules = 1000

// Threshold is the readings that meet a Rule. It has one of Above, Below and Rise.
type Threshold struct {
	// Kind is "pressure" if empty, and Level a warning.
	Kind  string   `json:"kind" yaml:"kind,omitempty"`
	Level Level    `json:"level" yaml:"level,omitempty"`
	Above *float64 `json:"above,omitempty" yaml:"above,omitempty"`
	Below *float64 `json:"below,omitempty" yaml:"below,omitempty"`
	// Rise is how much the readings' mean gains in a minute.
	Rise *float64 `json:"rise,omitempty" yaml:"rise,omitempty"`
	// At least Count readings, and at least this Share of those heard, must be
	// beyond the limit. For a Rise, Count is the fewest readings to judge by.
	Share float64 `json:"share,omitempty" yaml:"share,omitempty"`
	Count int     `json:"count" yaml:"count,omitempty"`
	// Over is how far back readings count: 2 minutes if 0.
	Over Duration `json:"over" yaml:"over,omitempty"`
	// Within, if not 0, judges each length of so many metres on its own.
	Within float64 `json:"within,omitempty" yaml:"within,omitempty"`
}

// String puts a threshold whose defaults are filled in into words.
func (t Threshold) String() string {
	unit := Units[t.Kind]
	if t.Rise != nil {
		return fmt.Sprintf("%s rising by %v %s a minute over %v", t.Kind, *t.Rise, unit, t.Over)
	}
	text := fmt.Sprint(t.Count, " or more")
	if t.Share > 0 {
		text = fmt.Sprintf("%s%% and at least %d", strconv.FormatFloat(100*t.Share, 'g', 4, 64), t.Count)
	}
	text += fmt.Sprintf(" of the %s readings %s over %v", t.Kind, t.Limit(), t.Over)
	if t.Within > 0 {
		text += fmt.Sprintf(", within %v m", t.Within)
	}
	return text
}

// Description is the name of a rule that was given none.
func (t Threshold) Description() string { return fmt.Sprintf("%s at %v", t.Level, t) }

// Limit is as in "above 80 kPa", or empty for a rise.
func (t Threshold) Limit() string {
	switch {
	case t.Above != nil:
		return fmt.Sprint("above ", *t.Above, " ", Units[t.Kind])
	case t.Below != nil:
		return fmt.Sprint("below ", *t.Below, " ", Units[t.Kind])
	}
	return ""
}

// Duration is a length of time whose text is as in "90s" or "2m".
type Duration time.Duration

func (d Duration) String() string {
	text := time.Duration(d).String()
	for _, zeros := range [...][2]string{{"m0s", "m"}, {"h0m", "h"}} {
		if rest, found := strings.CutSuffix(text, zeros[0]); found {
			text = rest + zeros[1]
		}
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads what ParseDuration does.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("expected a time with its unit, such as 90s or 2m, not %q", text)
	}
	*d = Duration(parsed)
	return nil
}

// Rules is the reply of /v1/rules: those in force, with their defaults filled in.
type Rules struct {
	// District is set if the reply is about one. Rules are then its own if Districts has it, and otherwise the network's there.
	District string `json:"district,omitempty"`
	Rules    []Rule `json:"rules"`
	// Applied is the action that put them in force, or nil for the scenario's.
	Applied *Action `json:"applied"`
	// Districts has those that have applied their own, which hold in place of the network's.
	Districts []DistrictRules `json:"districts,omitempty"`
	// Unwatched has the subregions that no rule covers, where no reading raises an alarm.
	Unwatched []int `json:"unwatched,omitempty"`
	// Unreadable says why later rules than these are not in force, if there are any.
	Unreadable string `json:"unreadable,omitempty"`
	// Reach is set only in the reply to a change.
	Reach
}

// DistrictRules is the list that a district has applied.
type DistrictRules struct {
	District string `json:"district"`
	// Subregions, as in "3,40-55", is where it holds: in those of the district that any of its rules covers.
	Subregions string `json:"subregions"`
	Rules      []Rule `json:"rules"`
	Applied    Action `json:"applied"`
}

// RulesChange is the body of a request that replaces the rules. An empty list brings back the default ones, or in a district the network's.
type RulesChange struct {
	Note
	// District is the one whose rules these are. If it is empty they are those of the token's district, or else the network's.
	District string `json:"district,omitempty"`
	Rules    []Rule `json:"rules"`
}

// Peak is the furthest that a reading went during a danger alarm.
type Peak struct {
	Kind  string  `json:"kind"`
	Value float64 `json:"value"`
	// Low is set if it is the lowest reading, under a rule with Below.
	Low bool `json:"low,omitempty"`
	// ByBand is set if only its band is known. The reading lies beyond Value.
	ByBand    bool     `json:"by_band,omitempty"`
	Sensor    int      `json:"sensor"`
	Subregion int      `json:"subregion"`
	Time      Time     `json:"time"`
	KM        *float64 `json:"km,omitempty"`
}

// Beats reports whether p is the graver. Any peak beats nil, and high pressure beats any other sort.
func (p *Peak) Beats(o *Peak) bool {
	switch {
	case p == nil || o == nil:
		return p != nil
	case p.Kind != o.Kind:
		return p.Kind == "pressure"
	case p.Low != o.Low:
		return o.Low
	case p.Low:
		return p.Value < o.Value
	}
	return p.Value > o.Value
}

// String is as in "131.2 kPa at km 6.231".
func (p *Peak) String() string {
	text := fmt.Sprintf("%.1f %s", p.Value, Units[p.Kind])
	if p.ByBand {
		text += " or beyond"
	}
	if p.KM != nil {
		text += fmt.Sprint(" at km ", *p.KM)
	}
	return text
}

// Severity is what only a danger alarm has.
type Severity struct {
	// Level and Rules are those that stand. Once the alarm has closed, they are the gravest level and every rule.
	Level Level    `json:"level,omitempty"`
	Rules []string `json:"rules,omitempty"`
	Peak  *Peak    `json:"peak,omitempty"`
	// Why is a sentence that says why the alarm last asked for attention.
	Why string `json:"why,omitempty"`
	// Rate is the worst of the rates that were last recorded for its places, and Fastest the steepest rise that
	// was ever recorded. Both are in the unit of the Peak. Rise is the figure of that steepest rise, with no time.
	Rate    *LocalRate `json:"rate,omitempty"`
	Fastest *LocalRate `json:"fastest,omitempty"`
	Rise    float64    `json:"rise,omitempty"`
	// Late is set if the danger's beginning, or a peak half as high again, was found only after its time, from readings that arrived late. During is when the danger was.
	// An alarm that was raised on time has a During if it took in such a finding, and that is then the finding's own.
	// One with a During stays open until it is acknowledged, even if the danger is over.
	Late   bool      `json:"late,omitempty"`
	During *Interval `json:"during,omitempty"`
	// History is oldest first, by when the danger was. The webhook leaves it out.
	History []Stage `json:"history,omitempty"`
}

// Interval is a length of time, both ends included.
type Interval struct {
	From Time `json:"from"`
	To   Time `json:"to"`
}

// Stage is how a danger alarm stood from some time on.
type Stage struct {
	At Time `json:"at"`
	// Level and Subregions, as in "3,40-55", are empty once it has closed.
	Level      Level  `json:"level"`
	Subregions string `json:"subregions"`
	// Peak is the value of the alarm's peak so far.
	Peak float64 `json:"peak"`
}
