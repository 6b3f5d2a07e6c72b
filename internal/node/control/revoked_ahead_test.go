package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestReadingsThatRevokedSensorsDatedAheadNeitherHideNorFakeAFlood(t *testing.T) {
	for name, tc := range map[string]struct{ planted, measured roster.Value }{"hide": {ordinary, 1200}, "fake": {1200, ordinary}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, func(c *roster.Config) {
				c.Danger = []api.Rule{{Name: "severe", Threshold: api.Threshold{Level: api.LevelAction, Above: new(80.0), Share: 0.5, Count: 2}}}
			})
			captured, honest := []roster.SensorID{21, 23, 25}, []roster.SensorID{27, 29}
			first := b.plan.PeriodAt(b.now.Add(2 * time.Minute))
			for _, id := range captured {
				for p := range roster.Period(40) {
					b.hear(2, b.reading(id, first+p, tc.planted))
				}
				b.run(5 * time.Second)
				if err := b.revokeNamed(id); err != nil {
					t.Fatal(err)
				}
				b.mute[id] = true
			}
			b.passRevisions(0, 1)
			b.run(b.plan.PeriodStart(first).Sub(b.now))
			b.mute[honest[0]], b.mute[honest[1]] = true, true
			for p := first; p < first+24; p++ {
				b.run(b.plan.Period)
				for _, id := range honest {
					b.hear(2, b.reading(id, p, tc.measured))
				}
			}
			open := slices.ContainsFunc(b.alarmsOfKind(api.Danger), func(a api.Alarm) bool { return a.Closed == nil && a.Opened >= b.plan.PeriodStart(first).Stamp() })
			if open != (tc.measured != ordinary) {
				t.Errorf("the honest sensors read %v, and the alarms are %+v", tc.measured, b.alarmsOfKind(api.Danger))
			}
		})
	}
}

// revokeNamed is revoke for one of several sensors.
func (b *bench) revokeNamed(id roster.SensorID) error {
	err := errors.New("the order was never answered")
	b.control(0).RevokeSensor(b.now, id, api.Action{What: api.VerbRevoke, Subject: string(message.SensorName(id))}, func(_ api.Action, failure error) { err = failure })
	b.run(2 * time.Second)
	return err
}
