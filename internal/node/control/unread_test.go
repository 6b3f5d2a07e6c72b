package control

import (
	"testing"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

func TestAHoldersWordThatItHasAnEnrolmentEndsWithItsDisk(t *testing.T) {
	for name, wiped := range map[string]bool{"it is wiped": true, "it only restarts": false} {
		r, confirmed := newRig(t), false
		r.office.record(r.sub, record{Order: &ledger.Order{Sensor: 21, Verb: ledger.Enroll}}, func() { confirmed = true })
		r.office.takeSync(r.office.syncs)
		stored := &message.Stored{Log: r.sub.office.Log, Head: r.office.written(r.sub)}
		r.office.stored(r.primary, stored)
		if r.primary.incarnation++; !wiped {
			r.sub.holders[0].claim([]message.Holding{{Log: stored.Log, Vector: signedlog.Vector{stored.Head}}})
		}
		r.layout.node(3).down = true
		if r.office.stored(r.layout.node(1), stored); confirmed == wiped {
			t.Errorf("%s, and confirmed is %v", name, confirmed)
		}
	}
}
