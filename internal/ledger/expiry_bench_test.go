package ledger_test

import (
	"runtime"
	"testing"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// A network that is older than its retention does this every hour, under the lock.
func BenchmarkExpireAnHourOfAShard(b *testing.B) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 200))
	if err != nil {
		b.Fatal(err)
	}
	d, err := pebbledisk.Open(b.TempDir(), pebbledisk.Options{Large: true, Queue: 1 << 28, Fail: func(err error) { panic(err) }})
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close()
	l, _ := ledger.Open(plan.Start, plan, d, keys.Authority{}, roster.Span{Last: plan.Subregions() - 1})
	for first := roster.Period(0); b.Loop(); first += plan.IntervalPeriods() {
		b.StopTimer()
		for s := range plan.Subregions() {
			seg := segment.Segment{Interval: segment.IntervalAt(plan, s, first)}
			for i := range 1000 { // enough for every tail
				seg.Readings = append(seg.Readings, segment.Reading{Slot: roster.Slot{Sensor: plan.Members(s)[i/100], Period: first + roster.Period(i%100)}, Value: roster.Value(i)})
			}
			unsigned := codec.Assemble('S', &seg, make([]byte, 64))
			segment.Store{Disk: d}.Put(seg.IDOf(unsigned), unsigned)
			l.Adopt(seg.IDOf(unsigned))
		}
		end := plan.PeriodStart(first + plan.IntervalPeriods())
		for l.Checkpoint(end); d.Queued() > 0; {
			runtime.Gosched()
		}
		b.StartTimer()
		l.Expire(end)
	}
}
