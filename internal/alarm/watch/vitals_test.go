package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/view"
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

func TestEachDamagedStoreAsks(t *testing.T) {
	for _, answer := range []alarm.Step{alarm.Acknowledge, alarm.Clear} {
		r := newRig(t)
		for _, damaged := range []int{1, 2, 3, 0} {
			r.watcher.TakeVitals(message.StorageAddr(2), api.Vitals{DiskFree: 1 << 40, DiskSize: 1 << 40, DamagedStores: damaged})
			asks := 0
			for range 20 {
				r.After(view.Heartbeat)
				r.watcher.WatchDisks()
				if e := r.Sub.Alarms.Latest(api.Disk); e.Open() && !e.Answered() {
					asks++
					r.Office.RecordEvent(r.Sub, e.Answer(r.Now(), answer, api.Action{At: r.Now().Stamp()}))
				}
			}
			if asks != min(1, damaged) || damaged == 0 && len(r.Sub.Alarms.Open()) > 0 {
				t.Errorf("with %d damaged stores it asks %d times, and has %d open", damaged, asks, len(r.Sub.Alarms.Open()))
			}
		}
	}
}

func TestAnEarlierReleaseCanEndTheAlarmForASecondDamagedStore(t *testing.T) {
	r, who := newRig(t), message.StorageAddr(2)
	r.watcher.TakeVitals(who, api.Vitals{DiskFree: 1 << 40, DiskSize: 1 << 40, DamagedStores: 2})
	r.watcher.WatchDisks()
	r.After(time.Minute)
	r.Office.End(r.Sub, api.Disk, who.String()+" damage") // the only such cause that 0.5.0 ends
	if e := r.Sub.Alarms.Latest(api.Disk); e.Open() {
		t.Errorf("it is held open by %+v", e.Standing)
	}
}
