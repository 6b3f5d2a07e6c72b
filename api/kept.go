package api

import (
	"fmt"
	"strings"
)

// KeptState says what there is of the answer that goes with an action.
type KeptState string

// The states. The first three have a signed file.
const (
	KeptWhole KeptState = "whole"
	// KeptCut lacks some entries, since it had to fit the bound on its size, or there was no time to list them.
	KeptCut KeptState = "cut"
	// KeptSummary is the label and counts alone, as storage holds them. No control process that answered has the entries.
	KeptSummary KeptState = "summary"
	// KeptTaking lasts for some seconds after the action at most.
	KeptTaking KeptState = "taking"
	// KeptFailed means that no answer could be had in time.
	KeptFailed KeptState = "failed"
	// KeptMissing means that no control process that answered knows anything of it.
	KeptMissing KeptState = "missing"
)

// Signed reports whether there is a file.
func (s KeptState) Signed() bool { return s.HasEntries() || s == KeptSummary }

// HasEntries reports whether all that was kept is there.
func (s KeptState) HasEntries() bool { return s == KeptWhole || s == KeptCut }

// MaxKeptIDs is how many one request may ask about.
const MaxKeptIDs = 200

// Kept describes the answer that was kept with an action.
type Kept struct {
	// ID is the action's Kept.
	ID    string    `json:"id"`
	State KeptState `json:"state"`
	// Reason says why it has failed or is missing, or was cut for want of time.
	Reason string `json:"reason,omitempty"`
	// Query is the question in its URL form.
	Query string `json:"query,omitempty"`
	// Taken is when Control had the answer, or gave up.
	Taken   Time `json:"taken,omitempty"`
	Control *int `json:"control,omitempty"`
	// StandIn says that the process which took the action gave no answer, so this is the one that another had at that time.
	StandIn bool `json:"stand_in,omitempty"`
	// Served says that it is the very answer that Control served at Taken, and that the action's maker handed back.
	Served bool `json:"served,omitempty"`
	// Label, Watermark and Had are those of the whole answer. LeftOut is what was cut from it.
	Label     Label        `json:"label,omitempty"`
	Watermark Time         `json:"watermark,omitempty"`
	Had       *EntryCounts `json:"had,omitempty"`
	LeftOut   *EntryCounts `json:"left_out,omitempty"`
	// Late sums up an answer that has failed only by coming too late. It may count readings that came after the action.
	Late *ShownAnswer `json:"late,omitempty"`
	// Shown is what the action's maker says that they had before them, if they have said.
	Shown *ShownAnswer `json:"shown,omitempty"`
}

// KeepableAnswer is the reply to a query with keepable=true.
type KeepableAnswer struct {
	Answer
	Keepable Keepable `json:"keepable"`
}

// Keepable lets a note keep an answer just as it was served.
type Keepable struct {
	// Ticket goes in the note. Any control process takes it, at any later time. If there is none, Reason says why.
	Ticket string `json:"ticket,omitempty"`
	Reason string `json:"reason,omitempty"`
	// LeftOut is set if the answer would be kept only in part, since it is too large.
	LeftOut *EntryCounts `json:"left_out,omitempty"`
}

// ShownAnswer sums up an answer that somebody has read.
type ShownAnswer struct {
	// Query is the question in its URL form, with the answer's from and to. A Kept has its own instead.
	Query string      `json:"query,omitempty"`
	Label Label       `json:"label"`
	Had   EntryCounts `json:"had"`
}

// EntryCounts counts an answer's entries.
type EntryCounts struct {
	Readings int `json:"readings"`
	Gaps     int `json:"gaps"`
	Pending  int `json:"pending"`
}

func (c EntryCounts) String() string {
	count := func(n int, plural string) string {
		if n == 1 {
			plural = strings.TrimSuffix(plural, "s")
		}
		return fmt.Sprint(n, " ", plural)
	}
	text := count(c.Readings, "readings") + ", " + count(c.Gaps, "gaps")
	if c.Pending > 0 {
		text += ", " + count(c.Pending, "pending")
	}
	return text
}

// String is as in "unavailable, 20 readings, 3 gaps".
func (k Kept) String() string {
	switch shown := k.Shown; {
	case k.Served:
		return fmt.Sprintf("%s; as served at %v", k.outcome(), k.Taken)
	case shown == nil:
		return k.outcome()
	case k.Had == nil:
		return fmt.Sprintf("%s; shown was %s, %v", k.outcome(), shown.Label, shown.Had)
	case shown.Label == k.Label && shown.Had == *k.Had:
		return k.outcome() + "; ASKED AGAIN: only its label and counts are known to be as shown"
	default:
		return fmt.Sprintf("%s; DIFFERS from what was shown: %s, %v", k.outcome(), shown.Label, shown.Had)
	}
}

func (k Kept) outcome() string {
	switch k.State {
	case KeptWhole:
		return fmt.Sprintf("%s, %v", k.Label, k.Had)
	case KeptCut:
		if k.Reason != "" {
			return fmt.Sprintf("CUT under load: was %s, %v; lacks %v", k.Label, k.Had, k.LeftOut)
		}
		return fmt.Sprintf("CUT to fit: was %s, %v; lacks %v", k.Label, k.Had, k.LeftOut)
	case KeptSummary:
		return fmt.Sprintf("SUMMARY ONLY: was %s, %v", k.Label, k.Had)
	case KeptTaking:
		return "being taken"
	}
	if k.Late != nil {
		return "LATE: " + k.Reason
	}
	return "NOT KEPT: " + k.Reason
}

// KeptList is the reply of /v1/kept, in the order of the ids.
type KeptList struct {
	Kept []Kept `json:"kept"`
}

// KeptIDs returns the Kept of those actions that have one.
func KeptIDs(actions []Action) (ids []string) {
	for _, a := range actions {
		if a.Kept != "" {
			ids = append(ids, a.Kept)
		}
	}
	return ids
}
