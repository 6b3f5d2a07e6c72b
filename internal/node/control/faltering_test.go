package control

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// faltersEvery returns a heartbeat's watch, in which the primary has a mishap every so many seconds, and recovers at once.
func (r *rig) faltersEvery(seconds int, mishap func(*rig)) func(*subregion) {
	second := 0
	return func(sub *subregion) {
		if second++; second%seconds == 0 {
			mishap(r)
		}
		r.status(2, message.Status{})
		sub.audit.signedTo.Store(int64(r.now()))
		r.watcher.watchNode(sub)
		r.watcher.watchStuck(sub)
		r.watcher.watchLosses()
	}
}

func TestANodeThatKeepsFalteringHasAnAlarmUntilItStops(t *testing.T) {
	for name, mishap := range map[string]func(*rig){
		"down":       func(r *rig) { r.links.markDown(r.primary) },
		"restarted":  func(r *rig) { r.primary.incarnation++ },
		"in trouble": func(r *rig) { r.status(2, message.Status{Trouble: message.NoBackup}) },
	} {
		for _, every := range []int{1, 20, 60} {
			r := newRig(t)
			if got := r.until(api.NodeDown, true, r.faltersEvery(100, mishap)); got != -1 {
				t.Fatalf("%s: now and then is an incident after %d s", name, got)
			}
			if got := r.until(api.NodeDown, true, r.faltersEvery(every, mishap)); got == -1 || got > 10*max(10, every) {
				t.Fatalf("%s every %d s: it opens after %d s", name, every, got)
			}
			if got := r.until(api.NodeDown, false, r.faltersEvery(every, mishap)); got != -1 {
				t.Errorf("%s every %d s: it closes after %d s, while that goes on", name, every, got)
			}
			if got := r.until(api.NodeDown, false, r.faltersEvery(1, func(*rig) {})); got == -1 || got > 130 {
				t.Errorf("%s every %d s: it closes %d s after that has stopped", name, every, got)
			}
		}
	}
}
