package scenario

import (
	"fmt"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/world/field"
)

// Hint tells whoever runs the scenario where to look, and from when.
type Hint struct {
	At         time.Duration    `yaml:"at"`
	Subregions field.Subregions `yaml:"subregions"`
	// Label is what a query there should then say, if the hint expects one.
	Label api.Label `yaml:"label,omitempty"`
	Text  string    `yaml:"text"`
}

// Advice returns the hints as lines to print, each with a query to try. Flags,
// such as "--dir d", is added to every query.
func (s *Scenario) Advice(flags string) []string {
	var lines []string
	for _, h := range s.Hints {
		text := h.Text
		if h.Label != "" {
			text = fmt.Sprintf("%s: %s", h.Label, text)
		}
		where := api.Subregions(h.Subregions.In(s.Layout.Subregions))
		if h.Subregions.Listed() == nil {
			where = where[:1]
		}
		lines = append(lines, fmt.Sprintf("After %v, %s", h.At, text), "  "+QueryToTry(where, flags))
	}
	return lines
}

// QueryToTry is the command that asks some subregions for their alarming readings.
func QueryToTry(where api.Subregions, flags string) string {
	return strings.TrimSpace(fmt.Sprintf("levee query 'pressure > 80' --subregions %s --last 10m %s", where, flags))
}
