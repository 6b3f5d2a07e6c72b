package logfile

import (
	"errors"
	"fmt"
)

// damage marks a fault that spoils one row, and says nothing of how the others are to be read.
type damage struct{ error }

func (d damage) Unwrap() error { return d.error }

// lineError is a refusal with the line that caused it.
type lineError struct {
	line int
	err  error
}

func (e lineError) Error() string { return fmt.Sprintf("line %d: %v", e.line, e.err) }
func (e lineError) Unwrap() error { return e.err }

// damagedRow returns the refusal of one row.
func damagedRow(line int, format string, args ...any) error {
	return lineError{line, damage{fmt.Errorf(format, args...)}}
}

// damagedLine returns the line of the row that a refusal is about, if the rest can be read without that.
func damagedLine(err error) (line int, alone bool) {
	at, hasLine := errors.AsType[lineError](err)
	_, isDamage := errors.AsType[damage](err)
	return at.line, hasLine && isDamage
}
