package client

import (
	"context"

	"example.com/levee/api"
)

// Map returns the lines of some subregions, or of all. Its At gives the coordinates of any reading or gap.
// It changes only with the settings or a growth, so one map serves many answers.
func (c *Client) Map(ctx context.Context, subregions ...int) (*api.Map, error) {
	return get[api.Map](ctx, c, "/v1/map", subregions, about(subregions))
}
