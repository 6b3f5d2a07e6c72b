package httpapi

import (
	"net/http"

	"example.com/levee/api"
)

func (s *Server) settings(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	inForce := s.Plan.InForce()
	settings := api.Settings{
		Control: s.Index, Edition: inForce.Edition(), Retention: api.Duration(inForce.Retention), SealAfter: api.Duration(inForce.SealAfter), Remind: api.Duration(inForce.Remind),
		Stretches: append(api.Stretches{}, inForce.Stretches...), Districts: append(api.Districts{}, inForce.Districts...), Webhook: s.webhook.Address() != "",
		Subregions: inForce.Subregions(), Spares: inForce.Spares, Replicas: inForce.Replicas, Growth: []api.Growth{}, Breaks: append([]int{}, inForce.Breaks...),
	}
	for _, d := range inForce.DistrictIDs() {
		if s.webhook.AddressOf(d) != "" {
			settings.DistrictWebhooks = append(settings.DistrictWebhooks, d.Name)
		}
	}
	before := inForce.Origin()
	for _, g := range inForce.Growth {
		after, err := before.Grown(g)
		if err != nil {
			return err
		}
		settings.Growth = append(settings.Growth, api.Growth{
			From: inForce.PeriodStart(g.From).Stamp(), Subregions: append(api.Subregions{}, api.Span(before.Subregions(), after.Subregions()-1)...),
			FirstSensor: before.IDs(), LastSensor: after.IDs() - 1,
		})
		before = after
	}
	return c.writeJSON(http.StatusOK, &settings)
}
