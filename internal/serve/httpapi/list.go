package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"

	"example.com/levee/api"
	"example.com/levee/internal/serve/buffers"
	"example.com/levee/internal/serve/export"
)

// listScope is what a request for alarms or actions selects.
type listScope struct {
	subregions []int
	window     api.Window
	page       *api.Page
	// everyNote is for what is saved or signed, which must have the notes of any distance.
	everyNote bool
	// polled is for a screen that asks again and again. Another shard then answers without waiting for a word from its replicas.
	polled bool
}

// isShort reports whether each shard gives its page in one piece.
func (scope listScope) isShort() bool { return scope.page != nil && scope.page.Limit <= listPiece }

// listScope also returns the one parameter that is the path's own.
func (s *Server) listScope(c *call, own string) (scope listScope, value string, err error) {
	if scope.subregions, scope.window, err = s.subregionsAndWindow(c, "limit", "before", own); err != nil {
		return scope, "", err
	}
	params, _ := url.ParseQuery(c.URL.RawQuery) // it has just been read
	if scope.page, err = api.ParsePage(params); err != nil {
		return scope, "", badRequest(err)
	}
	if value = params.Get(own); value == "" && params.Has(own) {
		return scope, "", problem(http.StatusBadRequest, "%s is empty: give it a value, or leave it out", own)
	}
	return scope, value, nil
}

// listEnd is the fields that follow a list.
type listEnd struct {
	More *api.More `json:"more,omitempty"`
	api.Coverage
}

const (
	// A list is sent listPiece entries at a time, of which each takes about listedBytes.
	listPiece, listedBytes = 1000, 2 << 10
	// A shortList takes little more than its request's seat stands for, so others' answers cannot keep it from being sent.
	shortList = 100
)

// writeList sends a JSON object that has a list under a name. A long one is sent as it is made, so that years of alarms need little memory.
func writeList[T, Shown any](c *call, name string, list []T, show func(T) Shown, end listEnd) error {
	if len(list) > shortList {
		if err := c.permit.Hold(room(list) + int64(min(len(list), listPiece))*listedBytes); err != nil {
			return err
		}
	}
	// Consoles ask every second, and each collection of their garbage must pass over years of alarms.
	buf, shown := buffers.Take(2*export.Piece), new(Shown)
	defer buffers.Return(buf)
	out := bytes.NewBuffer(append(*buf, `{"`+name+`":[`...))
	encoder := json.NewEncoder(out)
	for i := range list {
		if i%listPiece == 0 && i > 0 {
			if c.status == 0 {
				c.begin(http.StatusOK, "application/json")
			}
			if err := c.send(out.Bytes()); err != nil {
				return err
			}
			out.Reset()
		}
		if i%listPiece == 0 && len(list) > listPiece { // a page need not queue behind queries
			if err := c.permit.Work(c.Context()); err != nil {
				return err
			}
		}
		if *shown = show(list[i]); i > 0 {
			out.WriteByte(',')
		}
		if err := encoder.Encode(shown); err != nil {
			return err
		}
		out.Truncate(out.Len() - len("\n"))
	}
	body := out.Bytes()
	text, err := jsonLine(end)
	if err != nil {
		return err
	}
	if body = append(body, ']'); len(text) > len("{}\n") {
		body = append(body, ',')
	}
	if body = append(body, text[len("{"):]...); c.status != 0 {
		return c.send(body)
	}
	return c.writeWhole(http.StatusOK, "application/json", body)
}
