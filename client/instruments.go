package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"example.com/levee/api"
)

// Instruments lists those that a query's names, quantity and subregions choose, with how each stands.
func (c *Client) Instruments(ctx context.Context, q api.InstrumentQuery) (*api.Instruments, error) {
	q.Window, q.Step, q.Zone = api.Window{}, "", ""
	return get[api.Instruments](ctx, c, "/v1/instruments", q.Subregions, q.Values())
}

// InstrumentSchedules returns what the named instruments owe. A poster's token may ask this.
func (c *Client) InstrumentSchedules(ctx context.Context, names ...string) (*api.InstrumentSchedules, error) {
	return get[api.InstrumentSchedules](ctx, c, "/v1/instruments/schedules", nil, url.Values{"names": {strings.Join(names, ",")}})
}

// ApplyInstruments declares or changes instruments, and returns once that is on two disks.
func (c *Client) ApplyInstruments(ctx context.Context, change api.InstrumentsChange) (*api.InstrumentsApplied, error) {
	change.Note, change.Instruments = identified(change.Note), append([]api.Instrument{}, change.Instruments...)
	applied, err := revise[api.InstrumentsApplied](ctx, c, "/v1/instruments/apply", change)
	return applied, namingRequest(err, change.Note)
}

// Post sends instruments' readings as SenML in JSON, or as CSV, and returns once they are on two disks. It is safe to repeat.
// The subregions, if any are given, say which shard to try first.
func (c *Client) Post(ctx context.Context, body []byte, subregions ...int) (*api.Posted, error) {
	return decoded[api.Posted](c.do(ctx, c.order(subregions), slowPatience, http.MethodPost, "/v1/instruments/post", body))
}

// InstrumentReadings returns the answer to a query about instruments. Each part's label says how far it can be trusted.
func (c *Client) InstrumentReadings(ctx context.Context, q api.InstrumentQuery) (*api.InstrumentAnswer, error) {
	return decoded[api.InstrumentAnswer](c.do(ctx, c.forReading(q.Subregions), slowPatience, http.MethodGet, "/v1/instruments/readings?"+q.Values().Encode(), nil))
}
