package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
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

// Only the primary and one replica have the reading, and both are dead when the sensor is revoked. That replica may show it at any time.
func TestAPrimarysReturnExcusesNoSlotOfWhichADeadReplicaHasARow(t *testing.T) {
	t.Parallel()
	b := running(t)
	start := func(who message.Addr) { // with a book of its own, so that revisions spread only by gossip
		b.book = b.emptyBook()
		b.start(who, b.disks[who])
	}
	for _, who := range b.order {
		start(who)
	}
	b.run(30 * time.Second)
	apart := []message.Addr{store(2), center(1)}
	b.split(apart...)
	b.run(20 * time.Second)
	due := b.plan.PeriodAt(b.now.Add(3 * time.Minute))
	b.hear(2, b.reading(21, due, alarming))
	b.run(5 * time.Second)
	q := query.Query{Kind: b.plan.Kind(21), Values: roster.AllValues, Subregions: []int{2}, From: b.plan.PeriodStart(due) - 1, To: b.plan.PeriodStart(due+1) - 1}
	for _, who := range apart {
		b.kill(who)
	}
	b.heal()
	_ = b.revoke(21) // it is confirmed only after the taker's turn
	b.mute[21] = true
	b.run(20 * time.Second)
	start(store(2))
	b.run(4 * time.Minute)
	q.Watermark = b.watermark()
	a := b.askAt(0, q)
	if a.Label != api.GapsExplained || !slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == 21 }) {
		t.Errorf("the part is %+v", a.Subregions[0])
	}
	start(center(1))
	b.run(30 * time.Second)
	if !slices.ContainsFunc(b.askAt(0, q).Readings, func(r api.Reading) bool { return r.Sensor == 21 }) {
		t.Error("the row does not come back with the replica")
	}
}

// revokeNamed is revoke for one of several sensors.
func (b *bench) revokeNamed(id roster.SensorID) error {
	err := errors.New("the order was never answered")
	b.control(0).RevokeSensor(b.now, id, api.Action{What: api.VerbRevoke, Subject: string(message.SensorName(id))}, func(_ api.Action, failure error) { err = failure })
	b.run(2 * time.Second)
	return err
}
