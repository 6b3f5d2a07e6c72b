package proof

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// MaxSize is the most bytes that a proof may have.
const MaxSize = 256 << 20

// ErrTooLarge means that a proof has more than MaxSize bytes.
var ErrTooLarge = fmt.Errorf("a proof may have %d MiB at most", MaxSize>>20)

// maxDepth is that of the edge of a gap's band, the deepest value in a proof.
const maxDepth = 4

// finerThanMilliseconds matches a time with digits that decoding would drop.
var finerThanMilliseconds = regexp.MustCompile(`^\d+-\d+-\d+T[\d:]+[.,]\d{3}0*[1-9]`)

// decodeStrictly reads all of a text into v, and counts its fields. Its outermost value is at a given depth.
func decodeStrictly(text []byte, depth int, v any) (census, error) {
	fields, err := checkText(text, depth)
	if err != nil {
		return nil, fmt.Errorf("the file is not a whole proof: %w", err)
	}
	// A field that a reader would see and this check would skip is refused.
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	switch err := d.Decode(v); {
	case err != nil:
		return nil, fmt.Errorf("the file is not a whole proof: %.200w", err)
	case len(bytes.TrimSpace(text[d.InputOffset():])) > 0:
		return nil, errors.New("the file has more text after the proof")
	}
	return fields, nil
}

// checkText refuses what a reader would see in a file and decoding would pass
// over, and what would cost the decoder too much. It counts the file's fields too.
func checkText(text []byte, depth int) (census, error) {
	switch {
	case len(text) > MaxSize:
		return nil, ErrTooLarge
	case !utf8.Valid(text):
		return nil, errors.New("it is not UTF-8")
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	c := census{}
	return c, c.checkValue(d, place{}, depth)
}

// checkValue reads the value of a field, or of an item in a list.
func (c census) checkValue(d *json.Decoder, at place, depth int) error {
	if depth > maxDepth {
		return errors.New("it is nested more deeply than a proof")
	}
	token, err := d.Token()
	if err != nil {
		return err
	}
	if err := c.count(at, token == nil); err != nil {
		return err
	}
	switch token {
	case json.Delim('{'):
		err = c.checkFields(d, at, depth+1)
	case json.Delim('['):
		err = c.checkItems(d, at, depth+1)
	default:
		if text, _ := token.(string); finerThanMilliseconds.MatchString(text) && (at.of != "action" || at.field == "at") { // the rest of an action is its operator's words
			return fmt.Errorf("the time %.40q was changed: a proof's are whole milliseconds", text)
		}
		return nil
	}
	if err == nil {
		_, err = d.Token() // the closing bracket
	}
	return err
}

func (c census) checkFields(d *json.Decoder, at place, depth int) error {
	const maxFields = 64
	for seen := map[string]bool{}; d.More(); {
		token, err := d.Token()
		name, _ := token.(string)
		switch {
		case err != nil:
			return err
		case strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_") != "":
			// The decoder would take "Label" for "label".
			return fmt.Errorf("it has the unknown field %.40q", name)
		case seen[name]:
			// Readers disagree on which of the two counts.
			return fmt.Errorf("it gives a field twice: %.40q", name)
		case len(seen) == maxFields:
			return errors.New("it has an object with more fields than any in a proof")
		}
		seen[name] = true
		if err := c.checkValue(d, place{of: at.field, field: name}, depth); err != nil {
			return err
		}
	}
	return nil
}

func (c census) checkItems(d *json.Decoder, at place, depth int) error {
	// An empty entry takes 3 bytes of text, and thirty times that once decoded.
	const maxItems = 2_000_000
	items := 0
	for ; d.More(); items++ {
		if items == maxItems {
			return fmt.Errorf("its list %.40q is longer than any in a proof", at.field)
		}
		if err := c.checkValue(d, place{of: at.of, field: at.field, item: true}, depth); err != nil {
			return err
		}
	}
	if at.field == "band" && !at.item && items != 2 {
		return fmt.Errorf("a band has %d items instead of two edges", items)
	}
	return nil
}
