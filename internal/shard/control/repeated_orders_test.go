package control

import (
	"errors"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/office"
)

func TestOnlyTheRepeatOfAnOrderThatWaitsAmongManyIsRefused(t *testing.T) {
	const sensor = 21
	crowd := func(r *rig) {
		const manyWaiting = 64
		for id, records := roster.SensorID(0), 0; records < manyWaiting; id++ {
			if id != sensor {
				r.order(id, api.VerbEnroll)
				records += r.Plan.Around(int(id / 10)).Len()
			}
		}
	}
	for name, tc := range map[string]struct {
		events func(*rig)
		want   error
	}{
		"it waits alone":      {func(r *rig) { r.order(sensor, api.VerbEnroll) }, nil},
		"only others wait":    {crowd, nil},
		"it waits among many": {func(r *rig) { r.order(sensor, api.VerbEnroll); crowd(r) }, office.ErrOrderWaits},
		"it has been countermanded": {func(r *rig) {
			r.order(sensor, api.VerbEnroll)
			r.after(time.Second)
			r.Synced(r.now(), r.order(sensor, api.VerbRetire).ticket)
			crowd(r)
		}, nil},
		"its wait is over": {func(r *rig) {
			r.order(sensor, api.VerbEnroll)
			crowd(r)
			r.after(abandonAfter + 1)
			r.office.Confirm()
			crowd(r)
		}, nil},
	} {
		r := newRig(t)
		tc.events(r)
		if err := r.ActOnSensor(r.now(), sensor, api.Action{What: api.VerbEnroll}, nil, func() {}); !errors.Is(err, tc.want) {
			t.Errorf("%s: got %v, want %v", name, err, tc.want)
		}
	}
}
