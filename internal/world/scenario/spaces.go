package scenario

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/token"
)

// Tabs, and the spaces that web pages and word processors paste, look like the
// spaces that YAML needs. Its library's errors do not name them.
var (
	// oddSpace finds one in a line's indentation, or beside its key.
	oddSpace  = regexp.MustCompile(`^[ \t-]*(?:[\w.]+:? *)?([\x{a0}\x{2000}-\x{200b}\x{202f}\x{3000}])`)
	tabIndent = regexp.MustCompile(`^ *\t`)
)

func errorAt(line int, message string) error {
	return &yaml.SyntaxError{Message: message, Token: &token.Token{Position: &token.Position{Line: line}}}
}

// checkSpaces refuses an odd space where YAML would take it for part of a key or a value.
func checkSpaces(text string) error {
	for i, line := range strings.Split(text, "\n") {
		if m := oddSpace.FindStringSubmatch(line); m != nil && strings.Contains(line, ":") {
			return errorAt(i+1, fmt.Sprintf("it has a no-break space, or another that YAML does not know (%U): type an ordinary one", []rune(m[1])[0]))
		}
	}
	return nil
}

// blameTab rewords a syntax error if its line is indented with a tab.
func blameTab(text string, err error) error {
	located, ok := errors.AsType[yaml.Error](err)
	if !ok {
		return err
	}
	lines, at := strings.Split(text, "\n"), located.GetToken().Position.Line
	if at >= 1 && at <= len(lines) && tabIndent.MatchString(lines[at-1]) {
		return errorAt(at, "it is indented with a tab: use spaces")
	}
	return err
}
