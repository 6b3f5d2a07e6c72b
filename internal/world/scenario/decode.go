package scenario

import (
	"encoding"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"

	"example.com/levee/api"
)

// decode sets the target to the value. Left to itself the YAML library would
// take 2.5 for 2 and an empty value for 0, and describe errors in Go's terms.
func (s setting) decode(target reflect.Value) error {
	t := target.Type()
	if s.text != nil && t.Kind() == reflect.String {
		target.SetString(*s.text)
		return nil
	}
	if s.value == nil || s.value.Type() == ast.NullType {
		// An empty value can undo an inherited one. A list's item inherits nothing, so there it is a slip.
		if k := t.Kind(); k != reflect.Slice && (s.adds || k != reflect.Pointer && k != reflect.String) {
			return s.fail(fmt.Errorf("the value is missing: expected %s", describe(t)))
		}
		target.SetZero()
		return nil
	}
	if s.flag == "" {
		s.line = s.value.GetToken().Position.Line
	}
	s.text = nil
	mapping, isMapping := s.value.(*ast.MappingNode)
	list, isList := s.value.(*ast.SequenceNode)
	reader, isText := target.Addr().Interface().(encoding.TextUnmarshaler)
	switch {
	case t == reflect.TypeFor[Backhaul]():
		return s.decodeBackhaul(target.Addr().Interface().(*Backhaul))
	case isMapping && isSection(t):
		return s.decodeSection(target, mapping)
	case isList && t.Kind() == reflect.Slice:
		target.Set(reflect.MakeSlice(t, len(list.Values), len(list.Values)))
		for i, item := range list.Values {
			s.value = item
			if err := s.decode(target.Index(i)); err != nil {
				return err
			}
		}
		return nil
	case isText:
		if err := reader.UnmarshalText([]byte(textOf(s.value))); err != nil {
			return s.fail(err)
		}
		return nil
	}
	return s.decodeScalar(target)
}

func (s setting) decodeSection(target reflect.Value, mapping *ast.MappingNode) error {
	for _, entry := range mapping.Values {
		part, key := s, entry.Key.GetToken()
		part.line, part.value = key.Position.Line, entry.Value
		field, err := find(target, []string{key.Value})
		if err != nil {
			return part.fail(err)
		}
		part.path = append(slices.Clone(s.path), key.Value)
		if err := part.decode(field); err != nil {
			return err
		}
	}
	return nil
}

func (s setting) decodeScalar(target reflect.Value) error {
	text, t := textOf(s.value), target.Type()
	if t.Kind() == reflect.Pointer {
		target.Set(reflect.New(t.Elem()))
		target = target.Elem()
	}
	var value any
	err := errors.New("not a scalar")
	if _, scalar := s.value.(ast.ScalarNode); scalar {
		switch kind := target.Kind(); {
		case target.Type() == reflect.TypeFor[time.Duration]():
			value, err = ParseDuration(text)
		case kind == reflect.String:
			value, err = text, nil
		case kind == reflect.Bool:
			value, err = strconv.ParseBool(text)
		case target.CanInt():
			value, err = strconv.ParseInt(text, 10, target.Type().Bits())
		case target.CanUint():
			value, err = strconv.ParseUint(text, 10, target.Type().Bits())
		case target.CanFloat():
			value, err = parseNumber(text)
		}
	}
	if err != nil {
		return s.fail(fmt.Errorf("expected %s, not %q", describe(t), text))
	}
	target.Set(reflect.ValueOf(value).Convert(target.Type()))
	return nil
}

func parseNumber(text string) (float64, error) {
	x, err := strconv.ParseFloat(text, 64)
	if math.IsNaN(x) || math.IsInf(x, 0) {
		return 0, strconv.ErrRange
	}
	return x, err
}

// textOf returns a scalar without its quotes, and a list of them joined by commas.
func textOf(node ast.Node) string {
	switch n := node.(type) {
	case *ast.StringNode:
		return n.Value
	case *ast.LiteralNode:
		return n.Value.Value
	case *ast.SequenceNode:
		items := make([]string, len(n.Values))
		for i, item := range n.Values {
			items[i] = textOf(item)
		}
		return strings.Join(items, ",")
	}
	return strings.TrimSpace(node.String())
}

// ParseDuration is api.ParseDuration, but refuses
// more than ten years, so that sums of times cannot overflow.
func ParseDuration(text string) (time.Duration, error) {
	d, err := api.ParseDuration(text)
	if d.Abs() > 10*366*24*time.Hour {
		return 0, errors.New("it is more than ten years")
	}
	return d, err
}
