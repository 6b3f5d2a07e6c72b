package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.com/levee/api"
)

// Kept describes the answers that were kept with some actions, in the order of their ids. api.KeptIDs gives those.
func (c *Client) Kept(ctx context.Context, ids ...string) (all []api.Kept, _ error) {
	for some := range slices.Chunk(ids, api.MaxKeptIDs) {
		list, err := get[api.KeptList](ctx, c, "/v1/kept", nil, url.Values{"ids": {strings.Join(some, ",")}})
		if err != nil {
			return nil, err
		}
		all = append(all, list.Kept...)
	}
	return all, nil
}

// Keepable is Query for an answer that a note may keep: give its Keepable.Ticket as the note's Ticket.
func (c *Client) Keepable(ctx context.Context, q api.Query) (*api.KeepableAnswer, error) {
	params := q.Values()
	params.Set("keepable", "true")
	a, err := get[api.KeepableAnswer](ctx, c, "/v1/readings", q.Subregions, params)
	if err == nil && q.RequireComplete && a.Label != api.Complete {
		err = notComplete(a.Label)
	}
	return a, err
}

// KeptAnswer returns the signed file of an action's Kept, for `levee verify`. It waits for one that is still being taken.
func (c *Client) KeptAnswer(ctx context.Context, id string) ([]byte, error) {
	reply, err := c.do(ctx, c.order(nil), slowPatience, http.MethodGet, "/v1/kept/"+url.PathEscape(id), nil)
	if err != nil {
		return nil, err
	}
	return reply.Body, nil
}
