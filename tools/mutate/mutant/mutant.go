// Package mutant is what the mutate tool compiles into the code under test.
// Every mutant is in the one binary, and the environment turns one of them on.
package mutant

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
)

// The environment variables. Active is the number of the mutant to turn on, from 1.
// Trace names a file that gets the number of each mutant that would have made a difference.
const (
	Active = "LEVEE_MUTANT"
	Trace  = "LEVEE_MUTANT_TRACE"
)

// Most is the highest number that a mutant may have.
const Most = 1 << 16

var (
	active, _ = strconv.Atoi(os.Getenv(Active))
	trace, _  = os.OpenFile(os.Getenv(Trace), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	traced    [Most + 1]atomic.Bool
)

// On reports whether a mutant is turned on. It is called only where that makes a difference.
func On(id int) bool {
	if trace != nil && !traced[id].Load() && !traced[id].Swap(true) {
		fmt.Fprintln(trace, id)
	}
	return id == active
}

// Condition returns c, but always true for mutant id and always false for the next.
func Condition[B ~bool](id int, c B) B {
	if c {
		return B(!On(id + 1))
	}
	return B(On(id))
}

// Compare returns whether a and b are in the given order, -1 or 1, or else are
// equal and orEqual is set. The mutant has the opposite orEqual.
func Compare[T cmp.Ordered](id, order int, orEqual bool, a, b T) bool {
	if a == b {
		return orEqual != On(id)
	}
	return order < 0 && a < b || order > 0 && a > b
}
