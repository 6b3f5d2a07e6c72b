package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// failInSpells has storage 2 fail for part of each minute. It either says nothing, or names a batch and keeps it back.
func (b *bench) failInSpells(spell time.Duration, playsDead bool) {
	const phantom = 7
	began := b.now
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		failing := b.now.Sub(began)%time.Minute < spell
		switch {
		case playsDead && failing && from == store(2), to == store(2) && m.Fetch != nil && m.Fetch.After.Incarnation == phantom:
			return nil
		case to == store(2) && m.Probe != nil:
			m.Probe.Version = 0
		case from == store(2) && m.Status != nil && failing:
			for i, h := range m.Status.Holdings {
				if h.Log == (signedlog.Log{Subregion: 2}) {
					m.Status.Holdings[i].Vector = h.Vector.With(signedlog.Head{Incarnation: phantom, Seq: 1})
				}
			}
		}
		return m
	}
}

func (b *bench) alarmsOfKind(kind api.AlarmKind) []api.Alarm {
	return slices.DeleteFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind != kind })
}

func TestANodeThatFailsInSpellsMutesNoSilence(t *testing.T) {
	for name, tc := range map[string]struct {
		spell     time.Duration
		playsDead bool
		drowned   int
		within    time.Duration
	}{
		"short stalls":                 {7 * time.Second, false, 6, 90 * time.Second},
		"long stalls":                  {50 * time.Second, false, 18, 130 * time.Second},
		"dead spells, and many drown":  {10 * time.Second, true, 18, 4 * time.Minute},
		"dead spells, and a few drown": {10 * time.Second, true, 6, 14 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBench(t, func(c *roster.Config) {
				c.Period, c.Length, c.Sensors = 30*time.Second, 120, slices.Repeat([]int{30}, 5)
			})
			b.run(2 * time.Minute)
			b.failInSpells(tc.spell, tc.playsDead)
			b.run(2 * time.Minute)
			if alarms := b.alarmsOfKind(api.Silence); len(alarms) > 0 {
				t.Fatalf("with nobody drowned: %+v", alarms)
			}
			for _, id := range b.plan.Members(2)[:tc.drowned] {
				b.mute[id] = true
			}
			b.run(tc.within)
			if alarms := b.alarmsOfKind(api.Silence); len(alarms) != 1 || !slices.Equal(alarms[0].Subregions, []int{2}) {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}

func TestANodeThatKeepsStallingRaisesOneAlarm(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.failInSpells(25*time.Second, false)
	b.run(7 * time.Minute)
	if alarms := b.alarms(0); len(alarms) != 1 || alarms[0].Kind != api.NodeDown || alarms[0].Closed != nil {
		t.Fatalf("got %+v", alarms)
	}
	b.tamper = nil
	b.run(150 * time.Second)
	if alarms := b.alarms(0); len(alarms) != 1 || alarms[0].Closed == nil {
		t.Errorf("once it has stopped: %+v", alarms)
	}
}

// stallFor has storage 2 keep a batch back for a time.
func (b *bench) stallFor(spell time.Duration) {
	b.failInSpells(time.Minute, false)
	b.run(spell)
	b.failInSpells(0, false)
}

func TestCatchingUpAfterAStartMakesNoPatternOfOneLongSpell(t *testing.T) {
	for name, tc := range map[string]struct {
		started bool
		spells  []time.Duration
		held    bool
	}{
		"a start and a long spell":        {true, []time.Duration{90 * time.Second}, false},
		"a start and a short spell":       {true, []time.Duration{40 * time.Second}, true},
		"a start, a short and a long one": {true, []time.Duration{40 * time.Second, 90 * time.Second}, true},
		"a short spell and a long one":    {false, []time.Duration{90 * time.Second}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			if tc.started {
				b.start(center(0), disk.NewMemory())
				b.start(center(1), disk.NewMemory())
			}
			b.stallFor(55 * time.Second)
			for _, spell := range tc.spells {
				b.run(20 * time.Second)
				b.stallFor(spell)
				if alarms := b.alarmsOfKind(api.NodeDown); len(alarms) != 1 || alarms[0].Closed != nil {
					t.Fatalf("after a spell of %v: %+v", spell, alarms)
				}
			}
			b.run(30 * time.Second)
			if alarms := b.alarmsOfKind(api.NodeDown); len(alarms) != 1 || (alarms[0].Closed == nil) != tc.held {
				t.Errorf("30 s after the last spell: %+v", alarms)
			}
		})
	}
}

func TestAnAlarmForSeveralSpellsSaysWhenTheLastIsOver(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.stallFor(55 * time.Second)
	b.run(20 * time.Second)
	b.stallFor(90 * time.Second)
	b.run(time.Minute)
	if node := b.control(0).Nodes(b.now)[2]; node.State != api.StateUp {
		t.Fatalf("a minute after the last spell: %+v", node)
	}
	for _, a := range b.alarmsOfKind(api.NodeDown) {
		if a.Closed == nil && strings.Contains(a.Reason, "has been unavailable") {
			t.Error(a.Reason)
		}
	}
}

func TestADeadReplicaAlarmsWhateverElseHasHappened(t *testing.T) {
	for name, event := range map[string]func(*bench){
		"most storage is down": func(b *bench) {
			for s := range 4 {
				b.kill(store(s))
			}
			b.run(20 * time.Second)
		},
		"this one has just started": func(b *bench) { b.start(center(0), disk.NewMemory()) },
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			b.kill(center(1))
			event(b)
			for range 8 {
				b.run(time.Second)
				b.control(0).SawControl(b.now, 1, false)
			}
			if !slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return a.Closed == nil && slices.Contains(a.Processes, "control 1") }) {
				t.Errorf("got %+v", b.alarms(0))
			}
		})
	}
}

func TestACutBetweenTwoOfThreeReplicasKeepsAnAlarm(t *testing.T) {
	t.Parallel()
	b := running(t, func(c *roster.Config) { c.Replicas = 3 })
	for _, cut := range []bool{true, false} {
		for range 60 {
			b.run(time.Second)
			for seer := range 3 {
				for _, other := range []int{(seer + 1) % 3, (seer + 2) % 3} {
					b.control(seer).SawControl(b.now, other, !cut || seer+other != 1)
				}
			}
		}
		if all := b.alarmsOfKind(api.ControlDown); len(all) > 2 || slices.ContainsFunc(all, func(a api.Alarm) bool { return a.Closed == nil }) != cut {
			t.Errorf("cut: %v; the alarms are %+v", cut, all)
		}
	}
}

// An overloaded process waits longer before it gives a node up. With short periods, two slots pass meanwhile.
func TestSlotsAfterANodesLastReplyRaiseNoSilenceAlarm(t *testing.T) {
	t.Parallel()
	b := newBench(t, func(c *roster.Config) { c.Period, c.Lag, c.Deadline = 2*time.Second, 2*time.Second, time.Second })
	b.grace = func() time.Duration { return 4 * time.Second }
	b.start(center(0), b.afterPowerCut(center(0)))
	b.start(center(1), b.afterPowerCut(center(1)))
	b.run(time.Minute)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if slices.ContainsFunc([]message.Addr{store(1), store(2), store(3)}, func(a message.Addr) bool { return a == from || a == to }) {
			return nil
		}
		return m
	}
	b.run(20 * time.Second)
	if alarms := b.alarmsOfKind(api.Silence); len(alarms) > 0 || len(b.alarmsOfKind(api.NodeDown)) == 0 {
		t.Errorf("with three nodes cut off and nobody drowned: %+v", alarms)
	}
}

func TestTheShortestPeriodMutesNoDrowning(t *testing.T) {
	t.Parallel()
	b := newBench(t, func(c *roster.Config) { c.Period = time.Second })
	b.timersLate = time.Millisecond
	b.run(time.Minute)
	if alarms := b.alarmsOfKind(api.Silence); len(alarms) > 0 {
		t.Fatalf("with nobody drowned: %+v", alarms)
	}
	for _, id := range b.plan.Members(2) {
		b.mute[id] = true
	}
	b.run(3*b.plan.Period + b.plan.Lag + time.Second)
	if alarms := b.alarmsOfKind(api.Silence); len(alarms) != 1 {
		t.Errorf("got %+v", alarms)
	}
}
