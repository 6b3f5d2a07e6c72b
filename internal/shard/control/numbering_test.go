package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
)

func TestAReplicaThatCannotReadTheRecordsReusesNoID(t *testing.T) {
	b := running(t)
	open := func() (ids []string) {
		for _, e := range b.control(0).Episodes() {
			if e.Open() {
				ids = append(ids, e.ID())
			}
		}
		slices.Sort(ids)
		return ids
	}
	// outage has the first replica start on a disk while its twin and storage 0 to 2 are down, and returns the ids that it shows.
	outage := func(d *disk.Memory) []string {
		disks := map[int]*disk.Memory{}
		for s := range 3 {
			disks[s] = b.afterPowerCut(store(s))
			b.kill(store(s))
		}
		twin := b.afterPowerCut(center(1))
		b.kill(center(1))
		if d != nil {
			b.start(center(0), d)
		}
		b.run(time.Minute)
		ids := open()
		for s := range 3 {
			b.start(store(s), disks[s])
		}
		b.start(center(1), twin)
		if b.run(2 * time.Minute); len(ids) == 0 || len(open()) > 0 {
			t.Fatalf("%v were open, and %v are", ids, open())
		}
		return ids
	}
	first, second := outage(nil), outage(disk.NewMemory())
	var kept []string
	for _, e := range b.control(1).Episodes() {
		kept = append(kept, e.IDs()...)
	}
	for _, id := range second {
		if slices.Contains(first, id) || !slices.Contains(kept, id) {
			t.Errorf("the first outage was %v and the second %v; in the end there are %v", first, second, kept)
		}
	}
}

// newestID returns the id of a replica's latest episode of a kind.
func (b *bench) newestID(replica int, kind api.AlarmKind) string {
	b.t.Helper()
	for _, e := range slices.Backward(b.control(replica).Episodes()) {
		if e.Kind == kind {
			return e.ID()
		}
	}
	b.t.Fatalf("control %d has no %s alarm", replica, kind)
	return ""
}

// idsOfTwoOutages has storage 2 go down twice, with only some control processes running each time.
// Between the two, every disk is put back as it was before the first.
func idsOfTwoOutages(t *testing.T, replicas ...[]int) (ids []string) {
	b, old := running(t), map[message.Addr]*disk.Memory{}
	for _, who := range b.order {
		old[who] = b.afterPowerCut(who)
	}
	for _, up := range replicas {
		clear(b.nodes)
		for _, who := range b.order {
			if who.Role == message.Storage || slices.Contains(up, who.Index) {
				b.start(who, old[who].Copy(0))
			}
		}
		b.run(time.Minute)
		b.kill(store(2))
		b.run(30 * time.Second)
		ids = append(ids, b.newestID(up[0], api.NodeDown))
	}
	return ids
}

func TestAReplicaOnAnOldDiskReusesNoIDThoughItsHoldersAreAsOld(t *testing.T) {
	t.Parallel()
	if ids := idsOfTwoOutages(t, []int{0, 1}, []int{1}); ids[1] == ids[0] {
		t.Error(ids)
	}
}

// The first replica's records reach nobody, and it stops before the other sees a second outage.
func TestReplicasThatCannotHearEachOtherGiveTwoAlarmsTwoIDs(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) || to == center(0) {
			return nil
		}
		return m
	}
	b.run(20 * time.Second)
	first := b.newestID(0, alarm.Isolation)
	b.kill(center(0))
	b.run(time.Minute)
	for s := range b.plan.Subregions() {
		b.kill(store(s))
	}
	if b.run(20 * time.Second); b.newestID(1, alarm.Isolation) == first {
		t.Errorf("both are %s", first)
	}
}

func TestNoIDIsUsedAgainOnceEveryDiskIsPutBack(t *testing.T) {
	t.Parallel()
	if ids := idsOfTwoOutages(t, []int{0, 1}, []int{0, 1}); ids[0] == ids[1] {
		t.Error(ids)
	}
}

// The twin has run all along, and has had no word of the first alarm.
func TestNoIDIsUsedAgainOnceItsOnlyDiskIsLost(t *testing.T) {
	t.Parallel()
	b := running(t)
	d := b.afterPowerCut(store(2))
	b.kill(store(2))
	b.run(5250 * time.Millisecond)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == center(0) || to == center(0) {
			return nil
		}
		return m
	}
	b.run(time.Second)
	first := b.newestID(0, api.NodeDown)
	b.start(center(0), disk.NewMemory())
	b.start(store(2), d)
	b.heal()
	b.run(5 * time.Minute)
	b.kill(store(2))
	b.run(30 * time.Second)
	if one, other := b.newestID(0, api.NodeDown), b.newestID(1, api.NodeDown); one == first || other != one {
		t.Errorf("the first was %s, and the second is %s and %s", first, one, other)
	}
}

// A replica raises an alarm just after it is cut off. The other then sees a second outage of the same node.
func TestAnAlarmRaisedAsACutBeginsKeepsItsID(t *testing.T) {
	for name, lost := range map[string]func(from, to message.Addr) bool{
		"both": func(from, to message.Addr) bool { return from == center(0) || to == center(0) },
		"in":   func(_, to message.Addr) bool { return to == center(0) },
	} {
		for _, after := range []time.Duration{5250 * time.Millisecond, 5750 * time.Millisecond} {
			t.Run(name+"/"+after.String(), func(t *testing.T) {
				t.Parallel()
				b := running(t)
				outage := func(meanwhile func()) {
					d := b.afterPowerCut(store(2))
					b.kill(store(2))
					meanwhile()
					b.start(store(2), d)
					b.run(time.Minute)
				}
				var shown []alarm.Episode
				outage(func() {
					b.run(after)
					b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
						if lost(from, to) {
							return nil
						}
						return m
					}
					before := len(b.control(0).Episodes())
					b.run(time.Second)
					if shown = b.control(0).Episodes(); before > 0 || len(shown) == 0 {
						t.Fatalf("it did not raise it in the cut's first second: %+v", shown)
					}
				})
				outage(func() { b.run(10 * time.Second) })
				shown = slices.Concat(shown, b.control(0).Episodes(), b.control(1).Episodes())
				b.heal()
				b.run(time.Minute)
				for _, was := range shown {
					same := func(e alarm.Episode) bool {
						return slices.Contains(e.IDs(), was.ID()) && e.Opened <= was.Opened && was.Opened <= e.Closed
					}
					if !slices.ContainsFunc(b.control(1).Episodes(), same) {
						t.Errorf("%s, opened at %v, has lost its id", was.ID(), was.Opened)
					}
				}
			})
		}
	}
}
