package client

import (
	"context"
	"net/http"

	"example.com/levee/api"
)

// AlarmsIn is Alarms for those that were open at some time in a window.
func (c *Client) AlarmsIn(ctx context.Context, w api.Window, subregions ...int) (*api.Alarms, error) {
	return c.FindAlarms(ctx, api.AlarmQuery{Subregions: subregions, Window: w})
}

// FindAlarms returns the alarms that a query selects. The result has More if that is a page, and not the last.
func (c *Client) FindAlarms(ctx context.Context, q api.AlarmQuery) (*api.Alarms, error) {
	params := q.Page.AddTo(q.Window.AddTo(about(q.Subregions)))
	if q.ID == "" {
		return get[api.Alarms](ctx, c, "/v1/alarms", q.Subregions, params)
	}
	params.Set("id", q.ID)
	return get[api.Alarms](ctx, c, "/v1/alarms", placeOf(q.ID), params)
}

// ActionsIn is Actions for those of a window.
func (c *Client) ActionsIn(ctx context.Context, w api.Window, subregions ...int) (*api.Actions, error) {
	return c.FindActions(ctx, api.ActionQuery{Subregions: subregions, Window: w})
}

// FindActions is FindAlarms for the operator log.
func (c *Client) FindActions(ctx context.Context, q api.ActionQuery) (*api.Actions, error) {
	params := q.Page.AddTo(q.Window.AddTo(about(q.Subregions)))
	if q.Only != "" {
		params.Set("only", q.Only)
	}
	return get[api.Actions](ctx, c, "/v1/actions", q.Subregions, params)
}

// Note adds to the operator log, and returns once that is on two disks.
func (c *Client) Note(ctx context.Context, note api.PlacedNote) (*api.Action, error) {
	note.Note = identified(note.Note)
	subregions, _ := api.ParseSubregions(note.Subregions) // only a server knows the names of stretches
	return post(ctx, c, "/v1/notes", subregions, note)
}

// Report returns one HTML page about a window, which needs nothing else to be read.
func (c *Client) Report(ctx context.Context, w api.Window, subregions ...int) ([]byte, error) {
	reply, err := c.do(ctx, c.order(subregions), slowPatience, http.MethodGet, "/v1/report?"+w.AddTo(about(subregions)).Encode(), nil)
	if err != nil {
		return nil, err
	}
	return reply.Body, nil
}
