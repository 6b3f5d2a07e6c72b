package backfill

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/node/control"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/sensor"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/field"
)

// measureSpan returns each subregion's segment of the span that begins with a period.
func measureSpan(land *field.Field, first roster.Period) []segment.Segment {
	plan := land.Plan()
	segments := make([]segment.Segment, plan.Subregions())
	for s := range segments {
		segments[s].Interval = segment.IntervalAt(plan, s, first)
	}
	ids := make([]roster.SensorID, plan.Enrolled())
	for i := range ids {
		ids[i] = roster.SensorID(i)
	}
	// The control center writes them in this order.
	slices.SortStableFunc(ids, func(a, b roster.SensorID) int { return cmp.Compare(plan.Phase(a), plan.Phase(b)) })
	for _, id := range ids {
		instruments := land.Sensor(id)
		for period := first; period < first+plan.IntervalPeriods(); period++ {
			slot := roster.Slot{Sensor: id, Period: period}
			h := sensor.HeaderAt(plan, slot, instruments.Locate(plan.TimeOf(slot)))
			if value, measured := instruments.Measure(period); measured {
				segments[h.Subregion].Readings = append(segments[h.Subregion].Readings, segment.Reading{Slot: slot, Value: value, X: h.X})
			}
		}
	}
	return segments
}

// seal leaves on the storage nodes what the control center would have made of the periods before end.
func (f *filler) seal(ctx context.Context, end roster.Period, progress func(roster.Time)) error {
	signer, length := f.authority.Signer(), f.plan.IntervalPeriods()
	for first := roster.Period(0); first < end && ctx.Err() == nil; {
		spans := make([][]segment.Segment, min(runtime.GOMAXPROCS(0), int((end-first)/length)))
		var group errgroup.Group
		for i := range spans {
			group.Go(func() error {
				spans[i] = measureSpan(f.land, first+roster.Period(i)*length)
				return nil
			})
		}
		_ = group.Wait()
		first += roster.Period(len(spans)) * length
		for _, seg := range slices.Concat(spans...) {
			id, signed := seg.Sign(signer)
			entry := control.EntryRecord(catalog.Entry{ID: id, Size: len(signed), Made: f.plan.PeriodStart(seg.Last + 1)})
			for i, n := range f.plan.Holders(seg.Subregion) {
				segment.Store{Disk: f.disks[n]}.Put(id, signed)
				f.logs[seg.Subregion].offices[i].Append(signer, past, [][]byte{entry})
			}
			for _, r := range seg.Readings {
				f.note(seg.Subregion, r)
			}
		}
		progress(f.plan.PeriodStart(first))
	}
	if end == 0 {
		return nil
	}
	// One empty batch stands for all those that were deleted.
	for _, d := range f.logs {
		for _, log := range d.copies {
			deleted := log.Append(d.keys.Signer, past, nil)
			log.Expire(signedlog.Horizon{Log: log.Log, Floor: signedlog.Vector{deleted.Head}, Sealed: f.plan.PeriodStart(end)}.Sign(signer))
		}
	}
	return ctx.Err()
}
