package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/proto/message"
)

func TestADiskThatFinishesNoSyncRaisesAnAlarmUntilItDoes(t *testing.T) {
	r := newRig(t)
	r.watcher.TakeVitals(message.ControlAddr(r.Index), api.Vitals{DiskFree: 1 << 40, DiskSize: 1 << 40})
	for _, step := range []struct {
		what         string
		lasts        time.Duration
		frozen, open bool
	}{
		{"always one sync behind", 2 * frozenAfter, false, false},
		{"briefly frozen", frozenAfter / 2, true, false},
		{"frozen", frozenAfter, true, true},
		{"thawed", frozenAfter, false, false},
	} {
		for range step.lasts / view.Heartbeat {
			if ticket := r.Office.Sync(); !step.frozen {
				r.Office.TakeSync(ticket - 1)
			}
			r.After(view.Heartbeat)
			r.watcher.WatchDisks()
		}
		if e := r.Layout.Keeper().Alarms.Latest(api.Disk); (e != nil && e.Open()) != step.open {
			t.Fatalf("%s: the alarm is %+v", step.what, e)
		}
	}
}
