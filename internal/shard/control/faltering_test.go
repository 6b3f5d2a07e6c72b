package control

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// faltersEvery returns a heartbeat's watch, in which the primary has a mishap every so many seconds, and recovers at once.
func (r *rig) faltersEvery(seconds int, mishap func(*rig)) func(s int) {
	second := 0
	return func(s int) {
		sub := r.sub
		if second++; second%seconds == 0 {
			mishap(r)
		}
		lagged := sub.holders[0].lagging
		r.status(2, message.Status{})
		r.auditedTo(sub, r.now())
		sub.holders[0].lagging = lagged
		r.watcher.WatchNode(s)
		sub.holders[0].lagging = false
		r.watcher.WatchStuck(s)
		r.watchLosses()
	}
}

func TestANodeThatKeepsFalteringHasAnAlarmUntilItStops(t *testing.T) {
	for name, mishap := range map[string]func(*rig){
		"down":       func(r *rig) { r.links.markDown(r.primary) },
		"lagging":    func(r *rig) { r.sub.holders[0].lagging = true },
		"restarted":  func(r *rig) { r.primary.incarnation++ },
		"in trouble": func(r *rig) { r.status(2, message.Status{Trouble: message.NoBackup}) },
	} {
		for _, every := range []int{1, 20, 60} {
			if name == "lagging" && every == 1 {
				continue // that is no moment's trouble, but lasting
			}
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

func TestAFewRestartsHaveAnAlarmIfItIsAlarmingReadingsThatTheyTake(t *testing.T) {
	// In three spells of three periods, the first sending of every alarming reading is lost. A crash takes the others too, and alarming readings go on between crashes.
	attack := func(feign, crash bool) (r *rig, drops, restarts int) {
		r = newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{200}, 5) })
		watch := r.faltersEvery(1, func(*rig) {})
		for p := roster.Period(60); p < 120; p++ {
			dropping := p%20 >= 10 && p%20 < 13
			r.at(r.Plan.PeriodStart(p+1) - 1)
			for _, id := range r.inSlotOrder(2) {
				rep := &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: 2, HasReading: true, Value: 500}}
				high := (dropping || crash) && id%4 == 1 && roster.Period(id/4%3) == p%3
				if high {
					rep.Value = 900
				}
				if dropping && (high || crash) {
					rep.Attempt = 1
					drops++
				}
				r.reader.detector.Report(r.now(), 2, rep, nil, nil)
			}
			if dropping && feign {
				r.primary.incarnation++
				restarts++
			}
			watch(r.sub.index)
		}
		return r, drops, restarts
	}
	if r, drops, _ := attack(false, false); !r.stands(api.Misbehaviour) {
		t.Fatalf("with no restart, %d drops raise %+v", drops, r.Episodes())
	}
	if r, drops, restarts := attack(true, false); len(r.Episodes()) == 0 || slices.ContainsFunc(r.Episodes(), func(e alarm.Episode) bool { return e.Kind != api.NodeDown }) {
		t.Errorf("%d drops around %d restarts in ten minutes raise %+v", drops, restarts, r.Episodes())
	}
	if r, _, restarts := attack(true, true); len(r.Episodes()) != 0 {
		t.Errorf("%d crashes raise %+v", restarts, r.Episodes())
	}
}

func TestALastingFaultAsksAgainUnderAnAlarmForFaltering(t *testing.T) {
	r := newRig(t)
	if r.until(api.NodeDown, true, r.faltersEvery(12, func(r *rig) { r.primary.incarnation++ })) == -1 {
		t.Fatal("it never opens")
	}
	for range 30 {
		r.after(heartbeat)
		r.status(2, message.Status{Trouble: message.DiskStalled})
		r.watcher.WatchNode(r.sub.index)
	}
	if all := r.sub.alarms.Episodes(); len(all) != 1 || len(all[0].Asks) != 2 {
		t.Errorf("the episodes are %+v", all)
	}
}

func TestTheTenthRestartInTenMinutesOpensAnAlarm(t *testing.T) {
	restart := func(r *rig) { r.primary.incarnation++ }
	for name, mishap := range map[string]func(*rig){
		"plainly": restart,
		"after it was given up": func(r *rig) {
			r.links.markDown(r.primary)
			r.watcher.WatchNode(r.sub.index)
			r.watchLosses()
			restart(r)
		},
		"with most of the other nodes": func(r *rig) { restart(r); r.startup.cutOffAt = r.now() },
	} {
		for _, every := range []int{1, 3, 9, 11, 66} {
			r, restarts := newRig(t), 0
			opened := r.until(api.NodeDown, true, r.faltersEvery(every, func(r *rig) { mishap(r); restarts++ }))
			if opened == -1 || restarts != 10 {
				t.Errorf("%s, every %d s: it opens after %d s and %d restarts", name, every, opened, restarts)
			}
		}
	}
}
