package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"

	"example.com/levee/api"
	"example.com/levee/internal/platform/plaintext"
)

// maxInstrumentsFile has room for the most instruments, each with every field and a comment.
const maxInstrumentsFile = 8 << 20

// instrumentEntry is one of the list in a file of instruments.
type instrumentEntry struct {
	Name, Quantity, Unit, KM, Interval, Delay, From, Until, Above, Below scalar
}

// scalar is a value as it is written, so that a name such as 03287500 stays text. Its line is 0 if it is left out.
type scalar struct {
	text string
	line int
}

// UnmarshalYAML implements yaml.NodeUnmarshaler.
func (s *scalar) UnmarshalYAML(node ast.Node) error {
	token := node.GetToken()
	if _, is := node.(ast.ScalarNode); !is {
		return fmt.Errorf("line %d: give one value here", token.Position.Line)
	}
	*s = scalar{token.Value, token.Position.Line}
	return nil
}

// readInstruments reads a file's list. The server checks what the values mean.
func readInstruments(path string) ([]api.Instrument, error) {
	text, err := readUpTo(path, maxInstrumentsFile)
	if err != nil {
		return nil, err
	} else if len(text) > maxInstrumentsFile {
		return nil, fmt.Errorf("%s is over %d MiB", path, maxInstrumentsFile>>20)
	}
	if text, err = plaintext.Decode(text); err != nil {
		return nil, err
	}
	var file struct{ Instruments *[]instrumentEntry }
	decoder := yaml.NewDecoder(bytes.NewReader(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))), yaml.Strict())
	err = decoder.Decode(&file)
	if fault, is := errors.AsType[yaml.Error](err); is {
		return nil, fmt.Errorf("%s: line %d: %s. 'levee instruments apply --help' shows the keys", path, fault.GetToken().Position.Line, fault.GetMessage())
	} else if err != nil && len(bytes.TrimSpace(text)) > 0 {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.Instruments == nil {
		return nil, fmt.Errorf("%s has no list of instruments: 'levee instruments apply --help' shows one", path)
	}
	if decoder.Decode(new(any)) == nil {
		return nil, fmt.Errorf("%s has more than one YAML document: put all the instruments in one list", path)
	}
	list := make([]api.Instrument, len(*file.Instruments))
	for i, entry := range *file.Instruments {
		if list[i], err = entry.instrument(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return list, nil
}

func (e instrumentEntry) instrument() (in api.Instrument, err error) {
	fail := func(s scalar, key, advice string) {
		err = cmp.Or(err, fmt.Errorf("line %d: %s %.40q: %s", s.line, key, s.text, advice))
	}
	number := func(s scalar, key string) *float64 {
		x, fault := strconv.ParseFloat(s.text, 64)
		if s.line == 0 {
			return nil
		} else if fault != nil || strings.Trim(s.text, "0123456789+-.eE") != "" {
			fail(s, key, "use a number with a decimal point and no unit, such as 4.5")
		}
		return &x
	}
	duration := func(s scalar, key string) *api.Duration {
		d, fault := api.ParseDuration(s.text)
		if s.line == 0 {
			return nil
		} else if fault != nil {
			fail(s, key, "use a time with its unit, such as 15m, 1h or 1d")
		}
		return new(api.Duration(d))
	}
	date := func(s scalar, key string) api.Time {
		var when timeValue
		if s.line == 0 {
			return 0
		} else if when.Set(s.text) != nil || when.at.Unix() <= 0 {
			fail(s, key, "use a date after 1970 in UTC, such as 2027-01-04 06:00, or with its offset, such as 2027-01-04T06:00:00+01:00")
		}
		return api.TimeOf(when.at)
	}
	in = api.Instrument{Name: e.Name.text, Quantity: e.Quantity.text, Unit: e.Unit.text, KM: number(e.KM, "km"),
		Interval: *cmp.Or(duration(e.Interval, "interval"), new(api.Duration)), Delay: duration(e.Delay, "delay"),
		From: date(e.From, "from"), Until: date(e.Until, "until"), Above: number(e.Above, "above"), Below: number(e.Below, "below")}
	return in, err
}

// instrumentsYAML is the inverse of readInstruments. Names and units are printable, so Go quotes them as YAML does.
func instrumentsYAML(list *api.Instruments) string {
	if len(list.Instruments) == 0 {
		return "instruments: []\n"
	}
	var out strings.Builder
	out.WriteString("instruments:\n")
	for _, in := range list.Instruments {
		fmt.Fprintf(&out, "  - name: %q\n    quantity: %q\n    unit: %q\n    km: %v\n    interval: %v\n    delay: %v\n    from: %v\n",
			in.Name, in.Quantity, in.Unit, *in.KM, in.Interval, in.Delay, in.From)
		if in.Until != 0 {
			fmt.Fprintf(&out, "    until: %v\n", in.Until)
		}
		if in.Above != nil {
			fmt.Fprintf(&out, "    above: %v\n", *in.Above)
		}
		if in.Below != nil {
			fmt.Fprintf(&out, "    below: %v\n", *in.Below)
		}
	}
	return out.String()
}
