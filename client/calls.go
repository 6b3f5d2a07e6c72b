package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

// ErrNotComplete comes with an answer that lacks the label its query required.
var ErrNotComplete = errors.New("the answer is not complete")

// Query returns the answer to a range query. Its label says how far it can be
// trusted; with q.RequireComplete, any label but the best also gives ErrNotComplete.
func (c *Client) Query(ctx context.Context, q api.Query) (*api.Answer, error) {
	reply, err := c.first(ctx, c.balanced(q.Subregions), c.patience, queryRequest(q))
	if err != nil {
		return nil, err
	}
	defer reply.Release()
	a := new(api.Answer)
	if err := reply.Answer(a); err != nil {
		return nil, err
	}
	return a, reply.unmet(a)
}

// queryRequest asks for Arrow, which is read many times as fast as JSON.
func queryRequest(q api.Query) request {
	return request{method: http.MethodGet, path: "/v1/readings?" + q.Values().Encode(), accept: export.ContentTypes["arrow"] + ", application/json"}
}

func (r *Reply) unmet(a *api.Answer) error {
	if r.Status == http.StatusConflict {
		return notComplete(a.Label)
	}
	return nil
}

func notComplete(label api.Label) error { return fmt.Errorf("%w: it is %s", ErrNotComplete, label) }

// Export returns an answer as the server wrote it, in "json", "csv", "arrow" or "geojson".
func (c *Client) Export(ctx context.Context, q api.Query, format string) (*Reply, error) {
	params := q.Values()
	if format != "json" {
		params.Set("format", format)
	}
	return c.do(ctx, c.balanced(q.Subregions), c.patience, http.MethodGet, "/v1/readings?"+params.Encode(), nil)
}

// Answer reads a reply that holds an answer, in JSON or Arrow.
func (r *Reply) Answer(a *api.Answer) error {
	if r.Header.Get("Content-Type") != export.ContentTypes["arrow"] {
		return notJSON(export.ReadJSON(r.Body, a))
	}
	if err := export.ReadArrow(r.Body, a); err != nil {
		return fmt.Errorf("the server's reply is not Levee's Arrow: %w", err)
	}
	return nil
}

// Decode reads the JSON of a reply, such as an api.Answer.
func Decode(body []byte, v any) error { return notJSON(json.Unmarshal(body, v)) }

func notJSON(err error) error {
	if err != nil {
		return fmt.Errorf("the server's reply is not Levee's JSON: %w", err)
	}
	return nil
}

// Overview returns a query's answer with each subregion's entries only counted. q.RequireComplete has the same effect as in Query.
func (c *Client) Overview(ctx context.Context, q api.Query) (*api.Overview, error) {
	o, err := get[api.Overview](ctx, c, "/v1/overview", q.Subregions, q.Values())
	if err == nil && q.RequireComplete && o.Label != api.Complete {
		err = notComplete(o.Label)
	}
	return o, err
}

// BriefOverview is Overview in the short form, which sums up each district.
func (c *Client) BriefOverview(ctx context.Context, q api.Query) (*api.BriefOverview, error) {
	params := q.Values()
	params.Set("by", api.ByDistrict)
	o, err := get[api.BriefOverview](ctx, c, "/v1/overview", q.Subregions, params)
	if err == nil && q.RequireComplete && o.Label != api.Complete {
		err = notComplete(o.Label)
	}
	return o, err
}

// Proof returns a signed answer with its evidence, for `levee verify`.
func (c *Client) Proof(ctx context.Context, q api.Query) (*Reply, error) {
	return c.do(ctx, c.balanced(q.Subregions), slowPatience, http.MethodGet, "/v1/proof?"+q.Values().Encode(), nil)
}

// Status returns the network's settings and the state of the subregions' storage
// nodes. Here and below, naming no subregion means all of them.
func (c *Client) Status(ctx context.Context, subregions ...int) (*api.Status, error) {
	return get[api.Status](ctx, c, "/v1/status", subregions, about(subregions))
}

// StatusByDistrict is Status in its short form, which sums up each district and lists only what needs attention.
func (c *Client) StatusByDistrict(ctx context.Context, subregions ...int) (*api.Status, error) {
	params := about(subregions)
	params.Set("by", api.ByDistrict)
	return get[api.Status](ctx, c, "/v1/status", subregions, params)
}

// Alarms returns the alarms, open or closed, that touch the subregions.
func (c *Client) Alarms(ctx context.Context, subregions ...int) (*api.Alarms, error) {
	return get[api.Alarms](ctx, c, "/v1/alarms", subregions, about(subregions))
}

// Sensors returns the sensors whose home is one of the subregions (none means
// all) and that are in the state (empty means any).
func (c *Client) Sensors(ctx context.Context, homes api.Subregions, state string) (*api.Sensors, error) {
	params := about(homes)
	if state != "" {
		params.Set("state", state)
	}
	return get[api.Sensors](ctx, c, "/v1/sensors", homes, params)
}

// Evidence returns what the control center holds about the reading that the
// sensor owed at a time, such as a gap's From.
func (c *Client) Evidence(ctx context.Context, sensor, subregion int, at api.Time) (*api.Evidence, error) {
	return get[api.Evidence](ctx, c, "/v1/evidence", []int{subregion},
		url.Values{"sensor": {strconv.Itoa(sensor)}, "subregion": {strconv.Itoa(subregion)}, "time": {at.String()}})
}

// Actions returns the operator log of the shards that own the subregions.
func (c *Client) Actions(ctx context.Context, subregions ...int) (*api.Actions, error) {
	return get[api.Actions](ctx, c, "/v1/actions", subregions, about(subregions))
}

// ActOnSensor does "retire", "enroll" or "revoke", and returns once that is on two disks.
func (c *Client) ActOnSensor(ctx context.Context, sensor int, what string, note api.Note) (*api.Action, error) {
	return post(ctx, c, "/v1/sensors/"+strconv.Itoa(sensor)+"/"+what, nil, identified(note))
}

func about(subregions api.Subregions) url.Values {
	params := url.Values{}
	if len(subregions) > 0 {
		params.Set("subregions", subregions.String())
	}
	return params
}

func get[T any](ctx context.Context, c *Client, path string, subregions []int, params url.Values) (*T, error) {
	reply, err := c.do(ctx, c.forReading(subregions), c.patience, http.MethodGet, path+"?"+params.Encode(), nil)
	if err == nil && reply.Header.Get(api.DegradedHeader) != "" {
		c.degraded.Add(1)
	}
	return decoded[T](reply, err)
}

// DegradedLists counts the lists that have been returned although they were marked as degraded, for want of a better one.
func (c *Client) DegradedLists() uint64 { return c.degraded.Load() }

// identified gives a note a request id if it has none. A server that is given up for
// the next may have passed the action on, which would then be logged twice.
func identified(note api.Note) api.Note {
	note.RequestID = cmp.Or(note.RequestID, rand.Text())
	return note
}

// post sends an action to the shard of some subregions first, if any are given.
func post(ctx context.Context, c *Client, path string, subregions []int, note any) (*api.Action, error) {
	return postFor[api.Action](ctx, c, path, subregions, note)
}

func postFor[T any](ctx context.Context, c *Client, path string, subregions []int, note any) (*T, error) {
	body, err := json.Marshal(note)
	if err != nil {
		return nil, err
	}
	return decoded[T](c.do(ctx, c.order(subregions), slowPatience, http.MethodPost, path, body))
}

func decoded[T any](reply *Reply, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	v := new(T)
	if err := Decode(reply.Body, v); err != nil {
		return nil, err
	}
	return v, nil
}
