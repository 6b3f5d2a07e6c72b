package catalog

import (
	"flag"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// inMemory counts the items that are not shelved.
func (s *site) inMemory() (count int) {
	for _, b := range s.list(1).blocks {
		count += len(b.items)
	}
	return count
}

func (s *site) restart() {
	s.mail, s.Catalog = nil, New(s.Options)
	for subregion := range nodes {
		s.Recall(s.now, subregion)
	}
}

func TestShelvingChangesNoRequest(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		var both [2]*site
		for i, atHand := range []int{0, 1000} {
			both[i] = newSite(t)
			both[i].join()
			for _, s := range both[i].sites {
				s.Plan.SealAfter, s.list(1).atHand, s.list(1).blockPeriods = 10*time.Second, atHand, 4*s.Plan.IntervalPeriods()
			}
		}
		hours, anyNode := rapid.IntRange(0, 20), rapid.IntRange(0, nodes-1)
		each := func(do func(*site)) {
			do(both[0])
			do(both[1])
		}
		everywhere := func(do func(*site)) { each(func(s *site) { do(s); do(s.sites[1]) }) }
		rt.Repeat(map[string]func(*rapid.T){
			"file": func(rt *rapid.T) {
				hour, content, spare := hours.Draw(rt, "hour"), rapid.ByteMax(2).Draw(rt, "content"), rapid.Bool().Draw(rt, "spare")
				everywhere(func(s *site) {
					id := segment.IntervalAt(s.Plan, 1, roster.Period(hour)*s.Plan.IntervalPeriods()).IDOf([]byte{content})
					s.holders[content].Put(id, []byte{content})
					s.Add(s.now, Entry{ID: id, Size: 1, Made: s.date(), Spare: spare, Evidence: content == 1}, s.Store.Has(id))
				})
			},
			"restart a node": func(rt *rapid.T) {
				node := anyNode.Draw(rt, "node")
				if rapid.Bool().Draw(rt, "wiped") {
					each(func(s *site) { s.wipe(node) })
				}
				everywhere(func(s *site) { s.Restarted(node, 0) })
			},
			"lead": func(*rapid.T) { each(func(s *site) { s.leader ^= 1 }) },
			"expire": func(rt *rapid.T) {
				by := roster.Period(rapid.IntRange(0, 200).Draw(rt, "periods"))
				everywhere(func(s *site) { s.Expire(1, s.list(1).floor+by) })
			},
			"run": func(rt *rapid.T) {
				steps := time.Duration(rapid.IntRange(1, 20).Draw(rt, "steps"))
				each(func(s *site) { s.run(steps * step) })
			},
			"": func(rt *rapid.T) {
				hour, node := hours.Draw(rt, "hour"), anyNode.Draw(rt, "node")
				var seen [][]any
				everywhere(func(s *site) {
					made, safe := s.Safe(segment.IntervalAt(s.Plan, 1, roster.Period(hour)*s.Plan.IntervalPeriods()), s.Arrivals(), s.now)
					seen = append(seen, []any{s.sent, s.arrived, s.damage, s.list(1).length, s.Holds(1, node, s.date()), made, safe})
					s.sent = nil
				})
				if !reflect.DeepEqual(seen[:2], seen[2:]) {
					rt.Fatalf("with shelving %v, and without %v", seen[:2], seen[2:])
				}
			},
		})
	})
}

func TestOldSegmentsTakeNoMemoryAndAreStillRepaired(t *testing.T) {
	const hours = 3 * blocksAtHand * blockIntervals
	s := newSite(t)
	s.addHours(hours)
	if s.run(10 * time.Minute); len(s.arrived) != hours || s.inMemory() > blocksAtHand*blockIntervals {
		t.Fatalf("%d have arrived, and %d are in memory", len(s.arrived), s.inMemory())
	}
	s.wipe(0)
	if s.restart(); s.inMemory() > 0 || s.Holds(1, 1, s.date()) {
		t.Fatalf("a start reads %d entries, or counts a holder unasked", s.inMemory())
	}
	s.run(10 * time.Minute)
	if len(s.arrived) != hours || slices.ContainsFunc(s.arrived, func(id segment.ID) bool { return !s.has(0, Entry{ID: id}) }) {
		t.Errorf("%d have arrived, or the empty node lacks one", len(s.arrived))
	}
}

func TestASegmentArrivesAgainIfACrashTookItsAdoptionBack(t *testing.T) {
	s, e := settled(t)
	s.restart()
	later := e
	later.Made++
	s.Add(s.now, later, false)
	if _, until := s.Unread(s.Subregions, e.Made); until == 0 {
		t.Error("it passes for read")
	}
	if s.run(3 * time.Second); len(s.arrived) != 2 {
		t.Errorf("it has arrived %d times", len(s.arrived))
	}
}

func TestAnEntryComesBackFromTheDiskAsItWas(t *testing.T) {
	if fields := reflect.TypeFor[Entry]().NumField(); fields != 3+len(new(Entry).flags()) {
		t.Fatalf("pack does not know all %d fields", fields)
	}
	s := newSite(t)
	for i := range new(Entry).flags() {
		e, _ := s.segment(20_000*i, byte(i))
		*e.flags()[i] = true
		s.Add(s.now, e, true)
		e.Made--
		s.Add(s.now, e, true)
		if s.restart(); s.list(1).find(e.ID).Entry != e {
			t.Errorf("%+v is now %+v", e, s.list(1).find(e.ID).Entry)
		}
	}
}

var subregions = flag.Int("subregions", 3, "of BenchmarkStartAtTenYears")

func BenchmarkStartAtTenYears(b *testing.B) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1.8e18, *subregions))
	if err != nil {
		b.Fatal(err)
	}
	store, err := pebbledisk.Open(b.TempDir(), pebbledisk.Options{Large: true, Synced: func(uint64) {}, Fail: func(err error) { panic(err) }})
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	start := func(newHours roster.Period) *Catalog {
		c := New(Options{Plan: plan, Subregions: roster.Span{Last: *subregions - 1}, Store: segment.Store{Disk: store}})
		for s := range *subregions {
			c.Recall(1, s)
			for hour := range newHours {
				c.Add(1, Entry{ID: segment.IntervalAt(plan, s, hour*plan.IntervalPeriods()).IDOf([]byte{byte(hour)})}, true)
			}
		}
		return c
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // pools outlast one
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	c := start(3650 * 24)
	for b.Loop() {
		c = start(0)
	}
	with := heap()
	runtime.KeepAlive(c)
	b.ReportMetric((with-heap())/1e6, "MB")
}
