package client

import (
	"context"
	"net/http"
	"net/url"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

// Series returns each subregion's readings summed up step by step, with a label for each step.
func (c *Client) Series(ctx context.Context, q api.SeriesQuery) (*api.Series, error) {
	reply, err := c.ExportSeries(ctx, q, "json")
	if err != nil {
		return nil, err
	}
	defer reply.Release()
	series := new(api.Series)
	if err := notJSON(export.ReadSeriesJSON(reply.Body, series)); err != nil {
		return nil, err
	}
	return series, nil
}

// Rules returns the danger rules in force.
func (c *Client) Rules(ctx context.Context) (*api.Rules, error) {
	return get[api.Rules](ctx, c, "/v1/rules", nil, nil)
}

// RulesOf returns those in force in one district: its own, or else the network's there.
func (c *Client) RulesOf(ctx context.Context, district string) (*api.Rules, error) {
	return get[api.Rules](ctx, c, "/v1/rules", nil, url.Values{"district": {district}})
}

// ApplyRules replaces the network's danger rules, and returns once that is on two disks. None brings back the default ones.
// With a token that is limited to a district, it is ApplyRulesOf that.
func (c *Client) ApplyRules(ctx context.Context, rules []api.Rule, note api.Note) (*api.Rules, error) {
	return c.ApplyRulesOf(ctx, "", rules, note)
}

// ApplyRulesOf replaces a district's own rules. None brings back the network's.
func (c *Client) ApplyRulesOf(ctx context.Context, district string, rules []api.Rule, note api.Note) (*api.Rules, error) {
	note = identified(note)
	applied, err := revise[api.Rules](ctx, c, "/v1/rules/apply", api.RulesChange{Note: note, District: district, Rules: append([]api.Rule{}, rules...)})
	return applied, namingRequest(err, note)
}

// Subregions returns those that a text such as "3,Pump house" names. It asks the server only about names.
func (c *Client) Subregions(ctx context.Context, text string) (api.Subregions, error) {
	subregions, err := api.ParseSubregions(text)
	if err == nil {
		return subregions, nil
	}
	status, err := c.Status(ctx, 0)
	if err != nil {
		return nil, err
	}
	if subregions, err = status.Names().Parse(text); err != nil {
		return nil, &api.Problem{Type: "about:blank", Title: http.StatusText(http.StatusBadRequest), Status: http.StatusBadRequest, Detail: err.Error()}
	}
	return subregions, nil
}
