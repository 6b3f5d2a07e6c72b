package scenario

import (
	"encoding"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
)

// isSection reports whether t is written as a mapping of keys.
func isSection(t reflect.Type) bool {
	return t.Kind() == reflect.Struct && !reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// keysOf returns a section's fields by key, those of inline sections included.
func keysOf(t reflect.Type) map[string]reflect.StructField {
	fields := map[string]reflect.StructField{}
	for _, f := range reflect.VisibleFields(t) {
		if key, _, _ := strings.Cut(f.Tag.Get("yaml"), ","); key != "" && key != "-" {
			fields[key] = f
		}
	}
	return fields
}

func fieldOf(t reflect.Type, key string) (reflect.StructField, bool) {
	f, ok := keysOf(t)[key]
	return f, ok
}

func oneOf[V any](choices map[string]V) string {
	return strings.Join(slices.Sorted(maps.Keys(choices)), ", ")
}

// find follows keys and list indices down from v.
func find(v reflect.Value, path []string) (reflect.Value, error) {
	for _, key := range path {
		switch {
		case isSection(v.Type()):
			f, ok := fieldOf(v.Type(), key)
			if !ok {
				return v, unknownKey(v.Type(), key)
			}
			v = v.FieldByIndex(f.Index)
		case v.Kind() == reflect.Slice:
			i, err := strconv.Atoi(key)
			if err != nil || i < 0 || i >= v.Len() {
				return v, fmt.Errorf("no item %q: the list has %d, counted from 0", key, v.Len())
			}
			v = v.Index(i)
		default:
			return v, fmt.Errorf("unknown key %q: this is %s and has no keys", key, describe(v.Type()))
		}
	}
	return v, nil
}

func unknownKey(section reflect.Type, key string) error {
	if below := endingIn(section, key); len(below) == 1 {
		return fmt.Errorf("unknown key %q: it belongs under %s", key, strings.Join(below[0][:len(below[0])-1], "."))
	}
	return fmt.Errorf("unknown key %q: use one of %s", key, oneOf(keysOf(section)))
}

// endingIn returns the shortest paths through nested sections that end in key.
func endingIn(section reflect.Type, key string) [][]string {
	var paths [][]string
	fields := keysOf(section)
	for _, k := range slices.Sorted(maps.Keys(fields)) {
		if k == key {
			paths = append(paths, []string{k})
		}
		if t := fields[k].Type; isSection(t) && t != reflect.TypeFor[Past]() { // "floods" alone means those of the present
			for _, rest := range endingIn(t, key) {
				paths = append(paths, append([]string{k}, rest...))
			}
		}
	}
	shortest := math.MaxInt
	for _, path := range paths {
		shortest = min(shortest, len(path))
	}
	return slices.DeleteFunc(paths, func(path []string) bool { return len(path) > shortest })
}

// expand completes a short path, such as "witnesses", from the top.
func expand(short []string) ([]string, error) {
	top := reflect.TypeFor[Scenario]()
	if _, ok := fieldOf(top, short[0]); ok || presets[short[0]] != nil {
		return short, nil
	}
	var paths [][]string
	var names []string
	for _, path := range endingIn(top, short[0]) {
		// "pressure.high" is not ambiguous, though "pressure" is.
		if v, _ := find(reflect.New(top).Elem(), path); len(short) > 1 && isSection(v.Type()) {
			if _, ok := fieldOf(v.Type(), short[1]); !ok {
				continue
			}
		}
		path = append(path, short[1:]...)
		paths, names = append(paths, path), append(names, strings.Join(path, "."))
	}
	switch key := strings.Join(short, "."); len(paths) {
	case 0:
		return nil, fmt.Errorf("unknown key %q: `levee scenario show` prints them all", key)
	case 1:
		return paths[0], nil
	default:
		return nil, fmt.Errorf("%q could mean %s", key, strings.Join(names, " or "))
	}
}

// describe names a type for people who write YAML.
func describe(t reflect.Type) string {
	switch k := t.Kind(); {
	case t == reflect.TypeFor[time.Duration]():
		return "a time with its unit, such as 90s, 10m or 35d (ten years at most)"
	case isSection(t):
		return "keys, such as " + oneOf(keysOf(t))
	case k == reflect.Slice:
		return "a list"
	case k == reflect.Int || k == reflect.Uint64:
		return "a whole number"
	case k == reflect.Pointer:
		return describe(t.Elem())
	case k == reflect.Float64:
		return "a number"
	case k == reflect.Bool:
		return "true or false"
	}
	return "text"
}
