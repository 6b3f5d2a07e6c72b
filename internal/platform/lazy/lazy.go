// Package lazy puts off work that a package would do as the program starts. One program is
// thousands of storage processes too, and each of them would keep the result for nothing.
package lazy

import (
	"regexp"
	"sync"
)

// Regexp is regexp.MustCompile at the first use.
func Regexp(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}
