//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
	"example.com/levee/client"
)

// decoder reads JSON answers. Decoding each in full would take several times the cores that serve
// them. But most entries have been in an earlier answer, byte for byte, and so are only looked up.
type decoder struct {
	rows map[string]api.Reading
	gaps map[string]api.Gap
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
		decoders.idle = append(decoders.idle, &decoder{map[string]api.Reading{}, map[string]api.Gap{}})
	}
	d := decoders.idle[len(decoders.idle)-1]
	decoders.idle = decoders.idle[:len(decoders.idle)-1]
	decoders.Unlock()
	defer func() {
		decoders.Lock()
		defer decoders.Unlock()
		decoders.idle = append(decoders.idle, d)
	}()
	rest, rowsErr := takeList(reply.Body, "readings", d.rows, &a.Readings)
	rest, gapsErr := takeList(rest, "gaps", d.gaps, &a.Gaps)
	rows, gaps := a.Readings, a.Gaps
	a.Readings, a.Gaps = nil, nil
	err := gojson.Unmarshal(rest, a)
	a.Readings, a.Gaps = rows, gaps
	return errors.Join(rowsErr, gapsErr, err)
}

// takeList decodes a list of flat objects, and empties it in the text.
func takeList[T any](text []byte, name string, seen map[string]T, list *[]T) (rest []byte, _ error) {
	_, left, found := bytes.Cut(text, []byte(`"`+name+`":[`))
	if !found {
		return nil, fmt.Errorf("the answer has no %s", name)
	}
	rest = text[:len(text)-len(left)]
	for len(left) > 0 && left[0] != ']' {
		object := left[:bytes.IndexByte(left, '}')+1]
		entry, ok := seen[string(object)]
		if !ok {
			var decoded T
			if err := gojson.Unmarshal(object, &decoded); err != nil {
				return nil, fmt.Errorf("the answer's %s: %w", name, err)
			}
			entry, seen[string(object)] = decoded, decoded
		}
		*list, left = append(*list, entry), bytes.TrimPrefix(left[len(object):], []byte(","))
	}
	return append(rest, left...), nil
}
