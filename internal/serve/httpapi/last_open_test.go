package httpapi

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAnAlarmOutlastsItsShardThoughNobodyHadAskedForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	inBackground(t, w.servers[0].watchControls)
	w.dead[6].Store(true)
	down := func(a api.Alarm) bool {
		return a.Kind == api.NodeDown && a.Closed == nil && slices.Contains(a.Subregions, 6)
	}
	w.eventually("control 0 has heard of it", func() bool {
		return slices.ContainsFunc(w.servers[0].lastOpen.all()[1].matching(alarmsQuery{}), func(e alarmEntry) bool { return down(*e.Alarm) })
	})
	w.kill(2)
	w.kill(3)
	list := must(w.client(0).Alarms(t.Context()))
	i := slices.IndexFunc(list.Alarms, down)
	if i < 0 {
		t.Fatalf("the list has %+v", list)
	}
	if _, report := w.request("GET", "/v1/report", operatorToken, ""); !strings.Contains(report, "storage 6 is down") {
		t.Errorf("the report lacks %s", list.Alarms[i].ID)
	}
	if !slices.Equal(list.Unreachable, api.Span(4, 7)) {
		t.Errorf("it may lack %v", list.Unreachable)
	}
}

func TestAServerThatStartsWhileAShardIsDeadListsItsOpenAlarms(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	inBackground(t, w.servers[1].watchControls)
	w.dead[6].Store(true)
	down := func(a api.Alarm) bool {
		return a.Kind == api.NodeDown && a.Closed == nil && slices.Contains(a.Subregions, 6)
	}
	w.eventually("control 1 has heard of it", func() bool {
		return slices.ContainsFunc(w.servers[1].lastOpen.all()[1].matching(alarmsQuery{}), func(e alarmEntry) bool { return down(*e.Alarm) })
	})
	w.kill(2)
	w.kill(3)
	inBackground(t, w.servers[0].watchControls) // it has never asked that shard
	w.eventually("control 0 lists it", func() bool {
		list := must(w.client(0).Alarms(t.Context()))
		return slices.ContainsFunc(list.Alarms, down) && slices.Equal(list.Unreachable, api.Span(4, 7))
	})
}

// Its disk may be old or empty, and it cannot tell.
func TestAProcessThatHasReachedNobodySaysThatItsListsMayBeShort(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	lacks := func(control int) []int {
		defer w.keepRunning()() // a list asks the twin, or storage
		c := w.client(control)
		alarms, actions := must(c.Alarms(t.Context(), 1, 2)).Unreachable, must(c.Actions(t.Context(), 1, 2)).Unreachable
		if !slices.Equal(alarms, actions) {
			t.Errorf("control %d may lack the alarms of %v, but the actions of %v", control, alarms, actions)
		}
		return alarms
	}
	run := func(d time.Duration) {
		for range d / (100 * time.Millisecond) {
			w.step(100 * time.Millisecond)
		}
	}
	w.cut[0].Store(true)
	run(30 * time.Second)
	if alone, twin := lacks(0), lacks(1); !slices.Equal(alone, []int{1, 2}) || twin != nil {
		t.Errorf("the lone process may lack %v, and its twin %v", alone, twin)
	}
	for s := range w.dead {
		w.dead[s].Store(true)
	}
	w.cut[0].Store(false)
	run(5 * time.Second)
	if got := lacks(0); got != nil {
		t.Errorf("having heard its twin, it may lack %v", got)
	}
}
