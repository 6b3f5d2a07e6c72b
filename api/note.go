package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits on a Note, in characters as the OpenAPI file counts them.
const (
	maxName      = 100
	maxComment   = 1000
	maxRequestID = 64
)

// Check refuses a note that is too long for the operator log.
func (n Note) Check() error {
	if utf8.RuneCountInString(n.By) > maxName || utf8.RuneCountInString(n.Comment) > maxComment {
		return fmt.Errorf("the note is too long: by may have %d characters and comment %d", maxName, maxComment)
	}
	if utf8.RuneCountInString(n.RequestID) > maxRequestID {
		return fmt.Errorf("request_id may have %d characters", maxRequestID)
	}
	return nil
}

// Action returns the note's entry for the operator log.
func (n Note) Action(at Time, what, subject string) Action {
	return Action{At: at, What: what, Subject: subject, By: cmp.Or(unlessBlank(n.By), "operator"), Comment: unlessBlank(n.Comment), RequestID: n.RequestID}
}

// unlessBlank returns a text as it is, or nothing if it is only spaces.
func unlessBlank(text string) string {
	if strings.TrimSpace(text) == "" {
		return ""
	}
	return text
}

// Repeats reports whether two actions are tries of one request.
func (a Action) Repeats(earlier Action) bool {
	return a.RequestID != "" && a.request() == earlier.request()
}

// request returns what all tries of a request share. Another person may repeat it, in other words.
// But a note is nothing but its words, so one with others is another note.
func (a Action) request() Action {
	shared := Action{RequestID: a.RequestID, What: a.What, Subject: a.Subject}
	if a.What == VerbNote {
		shared.Comment = a.Comment
	}
	return shared
}

// WithoutRepeats keeps the first entry of each request in a log that is oldest first. A request that
// was sent to a hung process and then to another may be recorded by both. A repeat is kept
// if another sort of action on its subject came between, since it then changed something. To acknowledge and
// to clear are one sort: a repeat of either covers only what its first try did.
func WithoutRepeats(log []Action) []Action {
	type run struct {
		what     string
		requests map[Action]bool
	}
	bySubject := map[string]run{}
	return slices.DeleteFunc(log, func(a Action) bool {
		what := a.What
		if what == VerbClear {
			what = VerbAck
		}
		if bySubject[a.Subject].what != what {
			delete(bySubject, a.Subject)
		}
		if a.RequestID == "" {
			return false
		}
		if _, begun := bySubject[a.Subject]; !begun {
			bySubject[a.Subject] = run{what, map[Action]bool{}}
		}
		a = a.request()
		repeat := bySubject[a.Subject].requests[a]
		bySubject[a.Subject].requests[a] = true
		return repeat
	})
}
