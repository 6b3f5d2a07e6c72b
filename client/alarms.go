package client

import (
	"context"
	"net/url"

	"example.com/levee/api"
)

// Acknowledge acknowledges an alarm as it was listed. If it has spread or grown
// since, it still wants an acknowledgement afterwards.
func (c *Client) Acknowledge(ctx context.Context, shown api.Alarm, note api.Note) (*api.Action, error) {
	return post(ctx, c, "/v1/alarms/"+url.PathEscape(shown.ID)+"/ack",
		api.AlarmNote{Note: identified(note), Shown: &api.Shown{Raised: shown.Raised, Affected: shown.Affected}})
}

// Maintenance returns the lone silent sensors, which raise no alarm, that were
// last heard in the subregions.
func (c *Client) Maintenance(ctx context.Context, subregions ...int) (*api.Sensors, error) {
	return get[api.Sensors](ctx, c, "/v1/maintenance", subregions, about(subregions))
}

// WebhookSecret returns the key that signs the webhook's events. It needs the operator token.
func (c *Client) WebhookSecret(ctx context.Context) (*api.WebhookSecret, error) {
	return get[api.WebhookSecret](ctx, c, "/v1/webhook/secret", nil, nil)
}
