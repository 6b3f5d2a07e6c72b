package logfile

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"example.com/levee/internal/platform/lazy"
)

const (
	failureCodeForm = `(?i)^e\d*$`
	instrumentForm  = `(sensor|probe|piezometer|transducer|instrument|read(ing)?|measurement)`
	failureWordForm = `(err(or)?\d*|fail(ed|ure)?|fault|time ?out|invalid|bad|no (data|response|signal))`
)

var (
	nameWord = lazy.Regexp(`\p{Lu}?\p{Ll}+|\p{Lu}+|\d+`)
	// statusWords name a column of status. plainWords may stand beside them, and name no instrument.
	statusWords = []string{"status", "state", "flag", "flags", "err", "error", "errors", "fault", "quality", "qc"}
	plainWords  = []string{"code", "data", "sensor", "probe", "logger", "device", "instrument", "unit", "system", "reading", "measurement", "meas", "value", "message", "msg", "text"}
	// messageWords name a column of messages.
	messageWords = []string{"message", "messages", "msg", "note", "notes", "remark", "remarks", "comment", "comments", "meldung", "melding"}
	// failureCode says as much as a failureWord in a column of status. Elsewhere it may be a name or a direction.
	failureCode = lazy.Regexp(failureCodeForm)
	failureWord = lazy.Regexp(failureCodeForm + `|\b(` + failureWordForm + `|nok|not ok|offline)\b`)
	// bareFailure names nothing else that could have failed, as "battery fault" does.
	bareFailure = lazy.Regexp(`(?i)^` + failureWordForm + `$`)
	// verdict may be said of a levee as well as of an instrument.
	verdict = lazy.Regexp(`(?i)^\PL*(bad|fail(ed|ure)?)\PL*$`)
	// blamingStatus and blamingMessage name the instrument or nothing, as "modem timeout" and "rain sensor fault" do not.
	// A message may be about anything, so a bare "timeout" is not enough there.
	blamingStatus  = lazy.Regexp(`(?i)^(e\d|` + failureWordForm + `|` + instrumentForm + `|\PL)+$`)
	blamingMessage = lazy.Regexp(`(?i)^(err(or)?\d*|` + instrumentForm + `\W+` + failureWordForm + `|` + failureWordForm + `\W+` + instrumentForm + `)\W*$`)
	wellWord       = lazy.Regexp(`(?i)^(ok(ay)?|good|valid|normal|err(or)?[ _]?0+|no[ _-]?(err(or)?s?|faults?|failures?))$`)
	// registerLimit is the digits of an end of a 16-bit or 32-bit register, which a logger may have scaled.
	registerLimit = lazy.Regexp(`^-?(3276[78]|65535|214748364[78]|4294967295)$`)
)

// status is what a row says of how this instrument fared.
type status struct {
	// text has the cells of its own status columns and, if the row has no measurement, any other that tells of a failure.
	text string
	// failed is set if one of its own does.
	failed bool
	// failures has the cells that tell of one, whatever the row measured, but for other instruments' statuses.
	// Where its own says that all is well, no other column counts.
	failures []complaint
	// numbers has the other columns that hold a number, apart from the time, as in a row's filled.
	numbers uint64
}

// complaint is a cell that tells of a failure.
type complaint struct {
	column int
	text   string
	// own is set in one of this instrument's columns of status.
	own bool
	// decisive is set for a bare failure in the only such column. Of several, one may be another instrument's.
	decisive bool
	// blames is set if it names nothing else that could have failed, and stands in such a column or one of messages.
	blames bool
	// ambiguous is set for a verdict in a column whose name does not say what it judges.
	ambiguous bool
}

func tellsOfFailure(cell string) bool {
	return !wellWord().MatchString(cell) && failureWord().MatchString(strings.ReplaceAll(cell, "_", " "))
}

// ownColumns finds those that have one of some words in their name, and name no other instrument: "status" or "level_flag", but not "rain_flag".
func ownColumns(names []string, value int, called []string) (columns uint64) {
	if value >= len(names) {
		return 0
	}
	allowed := slices.Concat(called, plainWords, nameWord().FindAllString(names[value], -1))
	for i, name := range names {
		words := nameWord().FindAllString(name, -1)
		other := slices.ContainsFunc(words, func(word string) bool { return index(allowed, word) < 0 })
		if i != value && !other && index(words, called...) >= 0 {
			columns |= 1 << (i % 64)
		}
	}
	return columns
}

func (h *header) statusOf(cells []string) (s status) {
	empty := h.at[valueCell] >= len(cells) || cells[h.at[valueCell]] == ""
	var said []string
	well := false
	for i, cell := range cells {
		if own := h.statusAt&(1<<(i%64)) != 0; (own || !startsNumber(cell) && !h.isOthersStatus(i)) && tellsOfFailure(cell) {
			spaced := strings.ReplaceAll(cell, "_", " ")
			decisive := own && bits.OnesCount64(h.statusAt) == 1 && bareFailure().MatchString(spaced)
			blames := own && blamingStatus().MatchString(spaced) || h.messagesAt&(1<<(i%64)) != 0 && blamingMessage().MatchString(spaced)
			ambiguous := own && verdict().MatchString(cell) && h.mayJudgeLevee(i)
			s.failures = append(s.failures, complaint{i, cell, own, decisive, blames, ambiguous})
		}
		switch bit := uint64(1) << (i % 64); {
		case cell == "" || i == h.at[dateCell] || i == h.at[timeCell]:
		case h.statusAt&bit != 0:
			said, s.failed = append(said, cell), s.failed || empty && tellsOfFailure(cell)
			well = well || wellWord().MatchString(cell)
		case startsNumber(cell):
			s.numbers |= bit
		case empty && tellsOfFailure(cell):
			said = append(said, cell)
		}
	}
	if well {
		s.failures = slices.DeleteFunc(s.failures, func(c complaint) bool { return !c.own })
	}
	s.text = strings.Join(said, "\n")
	return s
}

func (h *header) isOthersStatus(i int) bool {
	return i < len(h.names) && h.statusAt&(1<<(i%64)) == 0 && index(nameWord().FindAllString(h.names[i], -1), statusWords...) >= 0
}

// mayJudgeLevee reports whether a column is called "state" or "level_status", and not "probe_state" or "quality".
func (h *header) mayJudgeLevee(i int) bool {
	if i >= len(h.names) {
		return false
	}
	neutral := append(nameWord().FindAllString(h.names[h.at[valueCell]], -1), "state", "status", "system", "code", "text", "message", "msg")
	return !slices.ContainsFunc(nameWord().FindAllString(h.names[i], -1), func(word string) bool { return index(neutral, word) < 0 })
}

// voidFailedValues makes a gap of what a logger writes for nothing. That is any number beside a decisive failure. Beside another
// failure that no measurement has, it is a 0 or a code, or a repeated value if the failure blames the instrument.
// A crest may well be steady, so a message does not if another column lacks its number too, and may be what it means.
// What may be a flood is never voided by an ambiguous failure: the file is refused, or read if its network is established.
func voidFailedValues(rows []row, spec *Spec) error {
	filler := func(cell string) bool { return strings.Trim(cell, "0.,+-") == "" || mayBeCode(cell, spec) }
	repeated := repeats(rows)
	usual, count := map[complaint]bool{}, map[complaint]int{}
	var numbers uint64
	for i := range rows {
		numbers |= rows[i].status.numbers
		cell := rows[i].cells[valueCell]
		for _, c := range rows[i].status.failures {
			usual[c], count[c] = usual[c] || startsNumber(cell) && !filler(cell) && !repeated[i], count[c]+1
		}
	}
	for i := range rows {
		cell := &rows[i].cells[valueCell]
		voids := func(c complaint) bool {
			// A code that stands in every row is a name.
			isName := !c.own && count[c] == len(rows) && failureCode().MatchString(c.text)
			lacking := numbers &^ rows[i].status.numbers &^ (1 << (c.column % 64))
			return c.decisive || !usual[c] && !isName && (c.blames && (c.own || lacking == 0) || filler(*cell))
		}
		surely := func(c complaint) bool { return voids(c) && (!c.ambiguous || !usual[c] && filler(*cell)) }
		failures := rows[i].status.failures
		switch at := slices.IndexFunc(failures, voids); {
		case at < 0 || !startsNumber(*cell):
		case slices.ContainsFunc(failures, surely):
			*cell = ""
		case !spec.Established:
			return fmt.Errorf("line %d: %.40q under %.40q may describe the levee or the probe: rename that column levee_state to read the value beside it, or probe_state to make it a gap",
				rows[i].line, failures[at].text, rows[i].header.names[failures[at].column])
		}
	}
	return nil
}

// repeats marks the rows whose value is that of the nearest row with no failure, above or below, since a file may run either way.
func repeats(rows []row) []bool {
	repeated := make([]bool, len(rows))
	for _, way := range []iter.Seq2[int, row]{slices.All(rows), slices.Backward(rows)} {
		sound := ""
		for i, r := range way {
			if cell := trimmed(r.cells[valueCell]); len(r.status.failures) > 0 {
				repeated[i] = repeated[i] || cell == sound
			} else if startsNumber(cell) {
				sound = cell
			}
		}
	}
	return repeated
}

// trimmed writes a number with a point, and without the zeros that end its decimals.
func trimmed(number string) string {
	if number = strings.Replace(number, ",", ".", 1); strings.Contains(number, ".") {
		return strings.TrimSuffix(strings.TrimRight(number, "0"), ".")
	}
	return number
}

// mayBeCode reports whether a number is written like a code for a missing one, or is a register's limit.
func mayBeCode(cell string, spec *Spec) bool {
	return missingCode().MatchString(trimmed(cell)) || registerLimit().MatchString(strings.Replace(trimmed(cell), ".", "", 1)) ||
		slices.ContainsFunc(spec.Missing, func(code string) bool { return trimmed(code) == trimmed(cell) })
}
