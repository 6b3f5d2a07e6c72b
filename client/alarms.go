package client

import (
	"context"
	"net/url"

	"example.com/levee/api"
)

// AlarmsByDistrict counts each district's open alarms, and lists at most so many of the gravest: first those that want an acknowledgement.
func (c *Client) AlarmsByDistrict(ctx context.Context, gravest int, subregions ...int) (*api.Alarms, error) {
	params := (&api.Page{Limit: gravest}).AddTo(about(subregions))
	params.Set("by", api.ByDistrict)
	return get[api.Alarms](ctx, c, "/v1/alarms", subregions, params)
}

// Acknowledge acknowledges an alarm as it was listed. If it has spread or grown
// since, it still wants an acknowledgement afterwards.
func (c *Client) Acknowledge(ctx context.Context, shown api.Alarm, note api.Note) (*api.Action, error) {
	return post(ctx, c, "/v1/alarms/"+url.PathEscape(shown.ID)+"/ack", placeOf(shown.ID),
		api.AlarmNote{Note: identified(note), Shown: new(shown.Shown())})
}

// ActOnAlarm does "ack" or "clear" to the alarm as it is now, and returns once that is on two disks.
// A clear is refused if the alarm has asked again since it was acknowledged.
func (c *Client) ActOnAlarm(ctx context.Context, id, what string, note api.Note) (*api.Action, error) {
	done, err := c.AnswerAlarm(ctx, id, what, note)
	if err != nil {
		return nil, err
	}
	return &done.Action, nil
}

// AnswerAlarm is ActOnAlarm, and also returns the alarm as the action covered it.
func (c *Client) AnswerAlarm(ctx context.Context, id, what string, note api.Note) (*api.AlarmAction, error) {
	request := api.AlarmNote{Note: identified(note)}
	// With shown, a later try covers no more than the first, even at a replica that has not heard of that.
	// If the alarm cannot be listed, or may not be cleared, the request says why.
	var listed *api.Alarm
	if list, err := c.FindAlarms(ctx, api.AlarmQuery{ID: id}); err == nil && id != "" && len(list.Alarms) == 1 {
		if a := &list.Alarms[0]; what != api.VerbClear || !a.AskedAgain() {
			listed, request.Shown = a, new(a.Shown())
		}
	}
	done, err := postFor[api.AlarmAction](ctx, c, "/v1/alarms/"+url.PathEscape(id)+"/"+what, placeOf(id), request)
	if err == nil && listed != nil {
		done.Alarm = listed
	}
	return done, err
}

// placeOf returns the subregion that an alarm's id names, or none.
func placeOf(id string) []int {
	if subregion, ok := api.SubregionOfAlarm(id); ok {
		return []int{subregion}
	}
	return nil
}

// Maintenance returns the lone silent sensors, which raise no alarm, that were
// last heard in the subregions.
func (c *Client) Maintenance(ctx context.Context, subregions ...int) (*api.Sensors, error) {
	return get[api.Sensors](ctx, c, "/v1/maintenance", subregions, about(subregions))
}

// WebhookSecret returns the key that signs the webhook's events. It needs an operator's token, and a district's gets that district's key.
func (c *Client) WebhookSecret(ctx context.Context) (*api.WebhookSecret, error) {
	return get[api.WebhookSecret](ctx, c, "/v1/webhook/secret", nil, nil)
}

// DistrictWebhookSecret is WebhookSecret for a district's own webhook. That district's token will do.
func (c *Client) DistrictWebhookSecret(ctx context.Context, district string) (*api.WebhookSecret, error) {
	return get[api.WebhookSecret](ctx, c, "/v1/webhook/secret", nil, url.Values{"district": {district}})
}
