package past

import (
	"context"
	"runtime"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/office"
)

// One job seals about jobReadings readings, of at most jobWidth subregions.
const jobReadings, jobWidth = 1_000_000, 25

// seal writes what the control center would have made of the sealed periods from first on.
// It tells progress how many periods it has done, counting each subregion's.
func (w *Writer) seal(ctx context.Context, first roster.Period, progress func(periods int)) error {
	if w.sealed == 0 {
		return nil
	}
	n, interval := w.plan.Subregions(), w.plan.IntervalPeriods()
	columns := (n + jobWidth - 1) / jobWidth
	length := interval * roster.Period(max(1, jobReadings*columns/w.plan.Enrolled()/int(interval)))
	rows := 8*runtime.GOMAXPROCS(0)/columns + 1
	for from := first; from < w.sealed; from += roster.Period(rows) * length {
		entries := make([][]catalog.Entry, rows*n) // by row, then subregion
		_ = inParallel(ctx, rows*columns, func(job int) {
			row, west := job/columns, job%columns*jobWidth
			span, begin := roster.Span{First: west, Last: min(west+jobWidth, n) - 1}, from+roster.Period(row)*length
			survey, segments := w.Survey(span), make([]segment.Segment, span.Len())
			for p := begin; p < min(begin+length, w.sealed); p += interval {
				w.measure(survey, p, segments)
				for i := range segments {
					entries[row*n+west+i] = append(entries[row*n+west+i], w.store(&segments[i]))
				}
				progress(span.Len() * int(min(interval, w.sealed-p)))
			}
		})
		err := inParallel(ctx, n, func(s int) {
			for row := range rows {
				for _, e := range entries[row*n+s] {
					appendTo(w.offices[s], w.signer, ^author, office.EntryRecord(e)) // a chain of their own, so that they can expire
				}
			}
		})
		if err != nil {
			return err
		}
	}
	for s, copies := range w.logs {
		// One empty batch stands for all those that were deleted.
		h := signedlog.Horizon{Log: copies[0].Log, Floor: signedlog.Vector{appendTo(copies, w.Keys[s].Signer, author)}, Sealed: w.plan.PeriodStart(w.sealed)}
		if first > 0 {
			h.Time = w.plan.PeriodStart(first)
		}
		for _, log := range copies {
			log.Expire(h.Sign(w.signer))
		}
	}
	return nil
}

// measure fills in the segments of a survey's subregions, for the interval that begins with a period.
func (w *Writer) measure(survey *Survey, first roster.Period, segments []segment.Segment) {
	for i := range segments {
		segments[i] = segment.Segment{Interval: segment.IntervalAt(w.plan, survey.span.First+i, first), Readings: segments[i].Readings[:0]}
	}
	survey.Each(first, min(segments[0].Last, w.sealed-1), func(r *Reading) {
		switch seg := &segments[r.Subregion-survey.span.First]; r.Fate {
		case Delivered:
			seg.Readings = append(seg.Readings, segment.Reading{Slot: r.Slot, Value: r.Value, X: r.X})
		case Witnessed:
			seg.Notes = append(seg.Notes, segment.Note{Slot: r.Slot, Band: r.Claim(w.plan).Band, Witnesses: w.witnessesOf(r)})
		case Silent:
		}
	})
}

// witnessesOf returns two other sensors of the reading's subregion, if it has so many.
func (w *Writer) witnessesOf(r *Reading) (ids []roster.SensorID) {
	for _, id := range w.plan.Members(r.Subregion)[:w.plan.Sensors[r.Subregion]] {
		if id != r.Sensor && len(ids) < 2 {
			ids = append(ids, id)
		}
	}
	return ids
}

// store signs a segment, gives it to its holders, and returns its entry.
func (w *Writer) store(seg *segment.Segment) catalog.Entry {
	id, signed := seg.Sign(w.signer)
	for _, n := range w.plan.Holders(seg.Subregion) {
		segment.Store{Disk: w.Disks[n]}.Put(id, signed)
	}
	return catalog.Entry{ID: id, Size: len(signed), Made: w.plan.PeriodStart(min(seg.Last+1, w.sealed))}
}
