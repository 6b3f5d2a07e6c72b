package posted

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
)

const (
	// senmlVersion is the latest that RFC 8428 defines.
	senmlVersion = 10
	// A time below relativeBelow counts from the present.
	relativeBelow = 1 << 28
)

// base is the fields that stand until a later record of the pack gives others.
type base struct {
	name, unit  string
	time, value float64
}

// readSenML takes one pack, or several after each other.
func (p *Post) readSenML(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	// The decoder stops before the comma and the spaces that lead to the next record.
	lineAt := func(offset int64) int {
		rest := bytes.TrimLeft(text[offset:], ", \t\r\n")
		return 1 + bytes.Count(text[:len(text)-len(rest)], []byte("\n"))
	}
	for records := 0; ; {
		start := decoder.InputOffset()
		if opening, err := decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		} else if opening != json.Delim('[') {
			return fmt.Errorf(`line %d: SenML is a list of records, such as [{"n": "river", "t": 1800000000, "v": 2.5}]`, lineAt(start))
		}
		var pack base
		for decoder.More() {
			start = decoder.InputOffset()
			records++
			var fields map[string]any
			err := decoder.Decode(&fields)
			if err != nil {
				err = fmt.Errorf("it is no JSON object: %w", err)
			} else {
				err = p.takeRecord(record{fields: fields}, &pack)
			}
			if err != nil {
				return fmt.Errorf("line %d, record %d: %w", lineAt(start), records, err)
			}
		}
		if _, err := decoder.Token(); err != nil {
			return fmt.Errorf("line %d: the list of records does not end with ], so it may have been cut off", lineAt(decoder.InputOffset()))
		}
	}
}

// record is one of a pack. err is the first fault in the fields that have been asked for.
type record struct {
	fields map[string]any
	err    error
}

func (r *record) has(label string) bool {
	_, found := r.fields[label]
	return found
}

func (r *record) text(label, otherwise string) string {
	text, is := r.fields[label].(string)
	if !r.has(label) {
		return otherwise
	} else if !is {
		r.err = cmp.Or(r.err, fmt.Errorf("%s must be text in quotes", label))
	}
	return text
}

func (r *record) number(label string, otherwise float64) float64 {
	if !r.has(label) {
		return otherwise
	}
	written, _ := r.fields[label].(json.Number)
	number, err := written.Float64()
	if err != nil {
		r.err = cmp.Or(r.err, fmt.Errorf("%s must be a number without quotes, and is %.40q", label, fmt.Sprint(r.fields[label])))
	}
	return number
}

func (p *Post) takeRecord(r record, pack *base) error {
	for label := range r.fields {
		if strings.HasSuffix(label, "_") {
			return fmt.Errorf("the field %.40q says that it must be understood, and is not", label)
		}
	}
	if r.number("bver", senmlVersion) > senmlVersion {
		return fmt.Errorf("bver: this is SenML of version %d", senmlVersion)
	}
	*pack = base{r.text("bn", pack.name), r.text("bu", pack.unit), r.number("bt", pack.time), r.number("bv", pack.value)}
	name, unit, seconds := pack.name+r.text("n", ""), r.text("u", pack.unit), pack.time+r.number("t", 0)
	value := math.NaN() // which null stands for
	if r.fields["v"] != nil {
		value = pack.value + r.number("v", 0)
	}
	onlyBase := (r.has("bn") || r.has("bt") || r.has("bu") || r.has("bv") || r.has("bver")) &&
		!r.has("n") && !r.has("t") && !r.has("vs") && !r.has("vb") && !r.has("vd") && !r.has("s")
	switch {
	case r.err != nil || onlyBase && !r.has("v"):
		return r.err
	case !r.has("v"):
		return errors.New("v is missing: an instrument's value is a number, or null if it has measured nothing")
	case name == "":
		return errors.New("n is missing: name the instrument")
	case seconds < relativeBelow:
		seconds += float64(p.now) / 1000
	}
	in, err := p.named(name, unit)
	if err != nil {
		return err
	}
	return p.add(in, seconds, value)
}
