package client

import (
	"context"

	"example.com/levee/api"
)

// Settings returns what can be changed of the network's plan. A change is signed with the root key, and sent with AddRevisions.
func (c *Client) Settings(ctx context.Context) (*api.Settings, error) {
	return get[api.Settings](ctx, c, "/v1/settings", nil, nil)
}
