package httpapi

import (
	"net/http"

	"example.com/levee/api"
)

func (s *Server) settings(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	plan := s.Plan
	settings := api.Settings{
		Control: s.Index, Edition: plan.Edition(), Retention: api.Duration(plan.Retention), SealAfter: api.Duration(plan.SealAfter), Remind: api.Duration(plan.Remind),
		Stretches: append(api.Stretches{}, plan.Stretches...), Webhook: s.webhook.Active(),
		Subregions: plan.Subregions(), Spares: plan.Spares, Replicas: plan.Replicas, Growth: []api.Growth{},
	}
	before := plan.Origin()
	for _, g := range plan.Growth {
		after, err := before.Grown(g)
		if err != nil {
			return err
		}
		settings.Growth = append(settings.Growth, api.Growth{
			From: plan.PeriodStart(g.From).Stamp(), Subregions: append(api.Subregions{}, api.Span(before.Subregions(), after.Subregions()-1)...),
			FirstSensor: before.IDs(), LastSensor: after.IDs() - 1,
		})
		before = after
	}
	return c.writeJSON(http.StatusOK, &settings)
}
