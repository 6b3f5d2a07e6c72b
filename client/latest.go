package client

import (
	"context"
	"net/http"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

// Latest returns each sensor's newest reading, highest first, or the worst places. Its label
// is that of a Query, and q.RequireComplete has the same effect.
func (c *Client) Latest(ctx context.Context, q api.LatestQuery) (*api.Latest, error) {
	reply, err := c.ExportLatest(ctx, q, "json")
	if err != nil {
		return nil, err
	}
	l := new(api.Latest)
	if err := notJSON(export.ReadLatestJSON(reply.Body, l)); err != nil {
		return nil, err
	}
	return l, reply.unmet(&api.Answer{Label: l.Label})
}

// ExportLatest returns the same as the server wrote it, in "json", "csv" or "geojson".
func (c *Client) ExportLatest(ctx context.Context, q api.LatestQuery, format string) (*Reply, error) {
	params := q.Values()
	params.Set("format", format)
	return c.do(ctx, c.balanced(q.Subregions), c.patience, http.MethodGet, "/v1/latest?"+params.Encode(), nil)
}
