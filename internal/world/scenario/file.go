package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

// parseFile turns a YAML file into settings, after those that it extends.
func parseFile(name string, text []byte, depth int) ([]setting, error) {
	if len(text) > MaxFileSize {
		return nil, fmt.Errorf("%s: a scenario file holds at most %d KiB", name, MaxFileSize>>10)
	}
	root, err := parseYAML(text)
	if err != nil {
		return nil, setting{file: name, line: 1}.fail(err)
	}
	if root == nil {
		return nil, fmt.Errorf("%s is empty: it sets no key", name)
	}
	title := strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))
	own := []setting{{file: name, line: 1, path: []string{"name"}, text: &title}}
	var inherited []setting
	for _, s := range flatten(setting{file: name, line: 1, value: root}, reflect.TypeFor[Scenario]()) {
		if !slices.Equal(s.path, []string{"extends"}) {
			own = append(own, s)
			continue
		}
		var base string
		if yaml.NodeToValue(s.value, &base) != nil || base == "" {
			return nil, s.fail(errors.New("name one built-in scenario or file"))
		}
		if depth >= maxExtends {
			return nil, fmt.Errorf("%s extends itself, or more than %d others in a row", name, maxExtends)
		}
		if inherited, err = read(base, filepath.Dir(name), depth+1); err != nil {
			if depth == 0 {
				err = s.fail(err)
			}
			return nil, err
		}
	}
	return append(inherited, resizeFirst(own)...), nil
}

// parseYAML returns the one document of a text, or nil if there is none.
func parseYAML(text []byte) (ast.Node, error) {
	plain := strings.TrimPrefix(string(text), "\ufeff")
	tokens := lexer.Tokenize(plain)
	if err := cmp.Or(checkSpaces(plain), screen(tokens)); err != nil {
		return nil, err
	}
	file, err := parser.Parse(tokens, 0)
	if err != nil {
		return nil, blameTab(plain, err)
	}
	var root ast.Node
	for _, doc := range file.Docs {
		if doc.Body != nil && root != nil {
			return nil, &yaml.SyntaxError{Message: "a scenario is one YAML document", Token: doc.Body.GetToken()}
		}
		if doc.Body != nil {
			root = doc.Body
		}
	}
	return root, nil
}

// screen refuses YAML that no scenario needs and that would do harm.
func screen(tokens token.Tokens) error {
	brackets := 0
	for _, t := range tokens {
		tooDeep := false
		switch t.Type {
		case token.AliasType, token.AnchorType, token.TagType:
			// Settings are applied one by one, so an alias would not find its anchor.
			return &yaml.SyntaxError{Message: "YAML anchors, aliases and tags are not supported: use extends", Token: t}
		case token.SequenceStartType, token.MappingStartType:
			brackets++
			tooDeep = brackets > maxBrackets
		case token.SequenceEndType, token.MappingEndType:
			brackets = max(0, brackets-1)
		case token.SequenceEntryType, token.MappingKeyType, token.MappingValueType:
			tooDeep = brackets == 0 && t.Position.Column > maxColumn
		default:
		}
		if tooDeep { // the parser's memory grows with the square of the depth
			return &yaml.SyntaxError{Message: "this is nested more deeply than any setting", Token: t}
		}
	}
	return nil
}

// flatten splits a mapping into one setting for each leaf and each item of a
// list of events. t is the type that it sets, or nil if the key is unknown.
func flatten(s setting, t reflect.Type) []setting {
	var parts []setting
	switch node := s.value.(type) {
	case nil:
		return nil
	case *ast.MappingNode:
		if t == nil || !isSection(t) {
			return []setting{s}
		}
		for _, entry := range node.Values {
			part, key := s, entry.Key.GetToken()
			part.path, part.line, part.value = append(slices.Clone(s.path), key.Value), key.Position.Line, entry.Value
			f, _ := fieldOf(t, key.Value)
			parts = append(parts, flatten(part, f.Type)...)
		}
	case *ast.SequenceNode:
		if t == nil || t.Kind() != reflect.Slice || !isSection(t.Elem()) {
			return []setting{s}
		}
		s.value = nil
		parts = append(parts, s)
		for _, item := range node.Values {
			s.value, s.line, s.adds = item, item.GetToken().Position.Line, true
			parts = append(parts, s)
		}
	default:
		return []setting{s}
	}
	return parts
}

// resizeFirst moves a change of size or length ahead of the settings beside it, whose
// places and times are meant for the new one.
func resizeFirst(settings []setting) []setting {
	var first, rest []setting
	for _, s := range settings {
		if s.resizes() || s.stretches() {
			first = append(first, s)
		} else {
			rest = append(rest, s)
		}
	}
	return append(first, rest...)
}
