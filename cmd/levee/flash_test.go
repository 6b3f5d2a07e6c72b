package main

import (
	"testing"
	"time"

	"example.com/levee/api"
)

func TestABacklogOutlastsTheProcessOfItsSensors(t *testing.T) {
	t.Parallel()
	underLoad(t, func(r running) {
		r.fault("kill storage 0-3")
		from := time.Now()
		time.Sleep(7 * time.Second)
		r.fault("kill sensors 0")
		r.fault("restart sensors 0")
		r.fault("restart storage 0-3")
		dark := api.Query{Kind: "pressure", From: api.TimeOf(from), To: api.TimeOf(from.Add(4 * time.Second))}
		eventually(t, "the outage's readings", func() bool {
			a, err := r.client.Query(t.Context(), dark)
			return err == nil && a.Label == api.Complete && len(a.Readings) > 0
		})
	})
}
