//go:build linux

package main

import (
	"bytes"
	"fmt"
	"sync"

	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
	"example.com/levee/client"
)

// decoder reads JSON answers. Decoding each in full would take several times the cores that serve them.
// But most entries have been in an earlier answer, byte for byte, and mostly after the same one. So they are only compared.
type decoder struct {
	rows seen[api.Reading]
	gaps seen[api.Gap]
	// rest is the answer without those.
	rest []byte
}

// decoders is not a sync.Pool, which would forget what they have seen.
var decoders struct {
	sync.Mutex
	idle []*decoder
}

func decode(reply *client.Reply, format string, a *api.Answer) error {
	if format != "json" {
		return reply.Answer(a)
	}
	decoders.Lock()
	if len(decoders.idle) == 0 {
		decoders.idle = append(decoders.idle, &decoder{rows: seen[api.Reading]{}, gaps: seen[api.Gap]{}})
	}
	d := decoders.idle[len(decoders.idle)-1]
	decoders.idle = decoders.idle[:len(decoders.idle)-1]
	decoders.Unlock()
	defer func() {
		decoders.Lock()
		defer decoders.Unlock()
		decoders.idle = append(decoders.idle, d)
	}()
	rows, gaps := a.Readings, a.Gaps
	head, left, err := d.gaps.takeList(reply.Body, `],"gaps":[`, &gaps)
	if err != nil {
		return err
	}
	middle, tail, err := d.rows.takeList(left, `],"readings":[`, &rows)
	if err != nil {
		return err
	}
	d.rest, a.Readings, a.Gaps = append(append(append(d.rest[:0], head...), middle...), tail...), nil, nil
	err = gojson.Unmarshal(d.rest, a)
	a.Readings, a.Gaps = rows, gaps
	return err
}

// seen has entries by their text.
type seen[T any] map[string]*entry[T]

type entry[T any] struct {
	text    string
	decoded T
	// next followed it last time.
	next *entry[T]
}

// takeList decodes the flat objects that follow an opening, and returns the text before and after them.
func (s seen[T]) takeList(text []byte, opening string, list *[]T) (before, after []byte, _ error) {
	_, left, found := bytes.Cut(text, []byte(opening))
	if !found {
		return nil, nil, fmt.Errorf("the answer has no %s", opening)
	}
	before = text[:len(text)-len(left)]
	for last := new(entry[T]); len(left) > 0 && left[0] != ']'; last = last.next {
		if e := last.next; e == nil || string(left[:min(len(left), len(e.text))]) != e.text {
			var err error
			if last.next, err = s.lookUp(left[:bytes.IndexByte(left, '}')+1]); err != nil {
				return nil, nil, fmt.Errorf("after the answer's %s: %w", opening, err)
			}
		}
		if *list, left = append(*list, last.next.decoded), left[len(last.next.text):]; len(left) > 0 && left[0] == ',' {
			left = left[1:]
		}
	}
	return before, left, nil
}

func (s seen[T]) lookUp(object []byte) (*entry[T], error) {
	if e := s[string(object)]; e != nil {
		return e, nil
	}
	e := &entry[T]{text: string(object)}
	if err := gojson.Unmarshal(object, &e.decoded); err != nil {
		return nil, err
	}
	s[e.text] = e
	return e, nil
}
