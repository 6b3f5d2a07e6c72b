package client

import (
	"context"
	"net/http"
	"net/url"

	"example.com/levee/api"
)

// Peaks returns the places that were worst in a window, and what its gaps could hide.
func (c *Client) Peaks(ctx context.Context, q api.PeaksQuery) (*api.Peaks, error) {
	return decoded[api.Peaks](c.ExportPeaks(ctx, q, "json"))
}

// ExportPeaks returns the same as the server wrote it, in "json" or "csv".
func (c *Client) ExportPeaks(ctx context.Context, q api.PeaksQuery, format string) (*Reply, error) {
	return c.readSlowly(ctx, "/v1/peaks", q.Subregions, q.Values(), format)
}

// TryRules returns the alarms that some rules would have raised in a past window. It changes nothing.
func (c *Client) TryRules(ctx context.Context, q api.TrialQuery) (*api.Trial, error) {
	params, err := q.Values()
	if err != nil {
		return nil, err
	}
	return decoded[api.Trial](c.readSlowly(ctx, "/v1/rules/trial", q.Subregions, params, "json"))
}

// ExportSeries returns a series as the server wrote it: in "json", or as a table in "csv" or "arrow", with a label in each row.
func (c *Client) ExportSeries(ctx context.Context, q api.SeriesQuery, format string) (*Reply, error) {
	return c.readSlowly(ctx, "/v1/series", q.Subregions, q.Values(), format)
}

// readSlowly is for a read that may go through much history.
func (c *Client) readSlowly(ctx context.Context, path string, subregions []int, params url.Values, format string) (*Reply, error) {
	if format != "json" {
		params.Set("format", format)
	}
	return c.do(ctx, c.balanced(subregions), slowPatience, http.MethodGet, path+"?"+params.Encode(), nil)
}
