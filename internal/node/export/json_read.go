package export

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"

	"example.com/levee/api"
)

// ReadJSON does what json.Unmarshal does, several times as fast if the readings are
// laid out as JSON writes them. It reuses the room that a has for readings.
func ReadJSON(text []byte, a *api.Answer) error {
	before, list, _ := bytes.Cut(text, []byte(`],"readings":[`))
	rows, laidOut := readRows(a.Readings[:0], list)
	head, parts, tail := cutParts(before)
	// What is left closes only if the readings were a field of the outermost object.
	if laidOut && json.Unmarshal(slices.Concat(head, tail, []byte(`],"readings":[]}`)), a) == nil && (parts == nil || len(a.Subregions) == 0) {
		a.Readings, a.Subregions = rows, append(a.Subregions, parts...)
		return nil
	}
	clear(a.Readings[:cap(a.Readings)]) // json.Unmarshal would keep the km of a row that has none
	return json.Unmarshal(text, a)
}

// cutParts takes the parts out of an answer's text, if all are complete and as appendPart writes them.
func cutParts(text []byte) (head []byte, parts []api.Part, tail []byte) {
	_, list, _ := bytes.Cut(text, []byte(`},"subregions":[`))
	s := scanner{rest: list}
	for more := true; more && !s.failed; more = s.take(",") {
		parts = append(parts, s.part())
	}
	if s.failed || !bytes.HasPrefix(s.rest, []byte(`],"gaps":[`)) {
		return text, nil, nil
	}
	return text[:len(text)-len(list)], parts, s.rest
}

// readPart is the inverse of appendPart.
func readPart(text []byte) (api.Part, error) {
	s := scanner{rest: text}
	if p := s.part(); !s.failed && len(s.rest) == 0 {
		return p, nil
	}
	var p api.Part
	err := json.Unmarshal(text, &p)
	return p, err
}

// readRows is the inverse of appendRow, for a list that ends an answer.
func readRows(rows []api.Reading, list []byte) (_ []api.Reading, laidOut bool) {
	const leastRowBytes = 64
	rows = slices.Grow(rows, len(list)/leastRowBytes+1)
	s := scanner{rest: list}
	for more := !bytes.HasPrefix(list, []byte("]")); more && !s.failed; more = s.take(",") {
		var r api.Reading
		r.Sensor, r.Subregion = s.whole(`{"sensor":`), s.whole(`,"subregion":`)
		r.Time, r.Value = s.time(`,"time":"`), s.number(`","value":`)
		if !s.take("}") {
			r.KM = s.number(`,"km":`)
			s.require(s.take("}"))
		}
		rows = append(rows, r)
	}
	return rows, !s.failed && s.take("]}") && len(bytes.TrimLeft(s.rest, "\n")) == 0
}

// scanner reads fields, each after the text that leads it. Once it has failed, what it returns means nothing.
type scanner struct {
	rest   []byte
	failed bool
}

func (s *scanner) part() api.Part {
	p := api.Part{Subregion: s.whole(`{"subregion":`), Label: api.Complete, Expected: s.whole(`,"label":"complete","expected":`),
		Delivered: s.whole(`,"delivered":`), WitnessedOnly: s.whole(`,"witnessed_only":`), Silent: s.whole(`,"silent":`),
		OutOfRange: s.whole(`,"out_of_range":`), Retired: s.whole(`,"retired":`)}
	s.require(s.take("}"))
	return p
}

func (s *scanner) require(ok bool) { s.failed = s.failed || !ok }

func (s *scanner) take(text string) bool {
	found := len(s.rest) >= len(text) && string(s.rest[:len(text)]) == text
	if found {
		s.rest = s.rest[len(text):]
	}
	return found
}

// digits returns a number's text, if it has no exponent.
func (s *scanner) digits(lead string) []byte {
	s.require(s.take(lead))
	n := 0
	for n < len(s.rest) && s.rest[n] >= '-' && s.rest[n] <= '9' {
		n++
	}
	text := s.rest[:n]
	s.rest = s.rest[n:]
	return text
}

func (s *scanner) whole(lead string) int {
	n, err := strconv.Atoi(string(s.digits(lead)))
	s.require(err == nil)
	return n
}

func (s *scanner) number(lead string) float64 {
	x, err := strconv.ParseFloat(string(s.digits(lead)), 64)
	s.require(err == nil)
	return x
}

func (s *scanner) time(lead string) (t api.Time) {
	s.require(s.take(lead))
	n := min(len(s.rest), len("2027-01-04T10:00:00.000Z"))
	s.require(t.UnmarshalText(s.rest[:n]) == nil)
	s.rest = s.rest[n:]
	return t
}
