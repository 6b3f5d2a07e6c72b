package logfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/internal/platform/lazy"
)

var (
	// unitLine and zoneLine match lines such as "UNIT: m", "#ts_unitsymbol;m" and "Time zone = UTC+1".
	unitLine = lazy.Regexp(`(?i)^[^:=,]*(?:\b|_)(?:units?(?:symbol|name)?|eenheid|einheit)\s*[:=,][\s,]*(.+)`)
	zoneLine = lazy.Regexp(`(?i)^[^:=,]*(?:time[ _]?zone|tijdzone|zeitzone)\s*[:=,][\s,]*(.+)`)
	// zoneSentence matches "All times are in CET", but not the time of an export.
	zoneSentence = lazy.Regexp(`(?i)\btime(?: ?stamp)?s?(?: (?:are|is|given|recorded|reported|shown|in))+ (.+)`)
	// noZone matches what a line of zoneLine's says if it leaves the zone to the scenario.
	noZone   = lazy.Regexp(`(?i)^(?:(?:local|logger|station|site)\b.*|lst|none|unknown|n/?a|-*)$`)
	keyMarks = strings.NewReplacer(":", " ", "=", " ")
)

// These bound the work on a file that is no logger's: the bytes of a remark, and the columns that one may be about.
const longestRemark, mostSubjects = 500, 1000

// preamble is the titles and comments above a table, where many loggers state the units and the zone.
type preamble []remark

type remark struct {
	line  int
	text  string
	cells []string
}

func (p *preamble) add(r *record) {
	if text := strings.Join(r.cells, ", "); len(*p) < headerLines && len(text) <= longestRemark && !isDate(text) {
		*p = append(*p, remark{r.line, text, slices.Clone(r.cells)})
	}
}

// inform gives a header the zone, and holds the unit against the Spec, unless the table has its own.
func (p preamble) inform(h *header, spec *Spec) error {
	for _, r := range p {
		if m := zoneLine().FindStringSubmatch(r.text); m != nil {
			// A zone that is not understood is kept too, so that the file is refused.
			h.zone = cmp.Or(h.zone, zoneIn(m[1]), noZone().ReplaceAllString(m[1], ""))
		} else if m := zoneSentence().FindStringSubmatch(r.text); m != nil {
			h.zone = cmp.Or(h.zone, zoneIn(m[1]))
		}
	}
	if h.hasUnit {
		return nil
	}
	// Lines that name no column may be about several, so one that agrees is enough.
	var refusal error
	for _, r := range p.about(h, spec) {
		found := unitIn(r.text, spec)
		if found.written == "" && lostPower().MatchString(r.text) && spec.Scale == 0 && !spec.oldSpellings {
			refusal = cmp.Or(refusal, fmt.Errorf("line %d gives a unit in %.60q", r.line, r.text))
		}
		if found.written == "" || found.kind != spec.Kind() {
			continue
		}
		err := found.check(r.text, spec)
		if err == nil {
			h.hasUnit = true
			return nil
		}
		refusal = cmp.Or(refusal, fmt.Errorf("by line %d, %w", r.line, err))
	}
	return refusal
}

// head has a header learn from the rows just above it that give its column a unit, as it would from one below.
func (p preamble) head(h *header, spec *Spec) error {
	const headingRows = 3
	for _, r := range p[max(0, len(p)-headingRows):] {
		above := &record{line: r.line, cells: r.cells}
		// "Unit, m" is a key and its value, which says nothing of the second column.
		keyed := len(r.cells) == 2 && r.cells[0] != "" && h.named > 2
		if !keyed && slices.ContainsFunc(phrases(above.cell(h.at[valueCell])), spec.isUnit) {
			if err := h.learn(above, spec); err != nil {
				return fmt.Errorf("by line %d, %w", r.line, err)
			}
		}
	}
	return nil
}

// amend is inform for remarks among the data, and returns the header of the rows below them.
// A note there may well speak of a depth, so only a line that is there to state a unit has one checked.
func (p preamble) amend(h *header, spec *Spec) (*header, error) {
	later := *h
	later.zone, later.hasUnit = "", !slices.ContainsFunc(p, func(r remark) bool { return r.statesUnit(h, spec) })
	if err := p.inform(&later, spec); err != nil || later.zone == "" {
		return h, err
	}
	return &later, nil
}

// statesUnit reports whether it is a line of units, or gives one after the column's name: "p in psi", "p (psi)".
func (r remark) statesUnit(h *header, spec *Spec) bool {
	if unitLine().MatchString(r.text) {
		return true
	}
	if h.at[valueCell] >= len(h.names) {
		return false
	}
	rest, _ := after(r.text, h.names[h.at[valueCell]])
	all := words(rest)
	for i := 1; i < len(all); i++ {
		if index([]string{"in", "to", "now"}, all[i-1]) >= 0 && all[i] != "in" && spec.isUnit(all[i]) {
			return true
		}
	}
	return spec.isUnit(rest)
}

// about returns what may state the unit of the Spec's column. That is the rest of a line that names the
// column, as in RDB, and a line of units under one, as Solinst writes. Failing those, it is every
// line of units that is under no column's name.
func (p preamble) about(h *header, spec *Spec) preamble {
	var own, general preamble
	const nobody = -1
	subject := nobody
	for _, r := range p {
		for i, name := range h.names[:min(len(h.names), mostSubjects)] {
			if rest, named := after(r.text, name); named && i != h.at[dateCell] && i != h.at[timeCell] {
				if subject = i; i == h.at[valueCell] {
					own = append(own, remark{line: r.line, text: rest})
					break
				}
			}
		}
		switch m := unitLine().FindStringSubmatch(r.text); {
		case m == nil:
		case subject == h.at[valueCell]:
			own = append(own, remark{line: r.line, text: m[1]})
		case subject == nobody && !spec.isSideColumn():
			general = append(general, remark{line: r.line, text: m[1]})
		}
	}
	if slices.ContainsFunc(own, func(r remark) bool { return unitIn(r.text, spec).written != "" }) {
		return own
	}
	return general
}

// isSideColumn reports whether the Spec reads a barometer in a file that is about something else.
func (s *Spec) isSideColumn() bool { return s.Column == s.Barometer && s.BarometerFile == "" }

// after returns the words that follow a name in a text, and whether the text has the name.
func after(text, name string) (string, bool) {
	if len(name) > len(text) {
		return "", false
	}
	all, wanted := words(keyMarks.Replace(text)), words(name)
	for i := 0; len(wanted) > 0 && i+len(wanted) <= len(all); i++ {
		if slices.EqualFunc(all[i:i+len(wanted)], wanted, strings.EqualFold) {
			return strings.Join(all[i+len(wanted):], " "), true
		}
	}
	return "", false
}
