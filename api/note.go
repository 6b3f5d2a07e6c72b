package api

import (
	"cmp"
	"fmt"
)

// Limits on a Note, in bytes.
const (
	maxName    = 100
	maxComment = 1000
)

// Check refuses a note that is too long for the operator log.
func (n Note) Check() error {
	if len(n.By) > maxName || len(n.Comment) > maxComment {
		return fmt.Errorf("the note is too long: by may have %d bytes and comment %d", maxName, maxComment)
	}
	return nil
}

// Action returns the note's entry for the operator log.
func (n Note) Action(at Time, what, subject string) Action {
	return Action{At: at, What: what, Subject: subject, By: cmp.Or(n.By, "operator"), Comment: n.Comment}
}
