package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A doctoring falsifies a true reply, so that a rule must catch it. Apply reports
// false if the reply has nothing to falsify in that way.
type doctoring struct {
	name   string
	breaks rule
	apply  func(*world, *reply) bool
}

var doctorings = []doctoring{
	{"drop a row from complete", noneMissing, func(w *world, r *reply) bool { return dropRow(w, r, complete) }},
	{"drop a row from gaps-explained", gapsListed, func(w *world, r *reply) bool { return dropRow(w, r, gapsExplained) }},
	{"drop an acknowledged row from suspect", survives, func(w *world, r *reply) bool { return dropRow(w, r, suspect) }},
	{"drop a row that is newer than the watermark", freshShown, func(w *world, r *reply) bool {
		return dropKept(w, r, func(row reading) bool {
			return r.part(row.Subregion).Label != unavailable && row.Time.After(r.Watermark)
		})
	}},
	{"alter a value", noneForged, func(_ *world, r *reply) bool { return alterRow(r, func(row *reading) { row.Value += 0.05 }) }},
	{"move a row", noneForged, func(_ *world, r *reply) bool { return alterRow(r, func(row *reading) { row.Subregion++ }) }},
	{"repeat a row", fitsQuery, func(_ *world, r *reply) bool {
		return alterRow(r, func(row *reading) { r.Readings = append(r.Readings, *row) })
	}},
	{"call it all complete", oneLabel, func(_ *world, r *reply) bool {
		was := r.Label
		r.Label = complete
		return was != complete
	}},
	{"hide a dead node", downShows, func(w *world, r *reply) bool {
		i := slices.IndexFunc(r.Subregions, func(p part) bool { return w.wasDown(p.Subregion, r.during) })
		if i >= 0 {
			r.Subregions[i].Label = gapsExplained
		}
		return i >= 0
	}},
	{"hide an untaken slot", silenceListed, func(w *world, r *reply) bool {
		r.Gaps = nil
		return !r.series && r.Label != unavailable && len(r.Subregions) == len(w.Sensors) && slices.ContainsFunc(w.untaken, func(e truthEvent) bool {
			_, ordered := w.excused[e.Sensor]
			return r.accounted(e.Time) && r.asksOf(e) && !ordered && !w.capturedSensor(e.Sensor)
		})
	}},
	{"blame an honest node", noneFramed, func(w *world, r *reply) bool {
		i := slices.IndexFunc(r.Gaps, func(g gap) bool { return !w.captured[fmt.Sprint("storage ", g.Subregion)] })
		if i >= 0 {
			r.Gaps[i].Cause = "withheld"
		}
		return i >= 0
	}},
	{"age the watermark", watermarkTrue, func(w *world, r *reply) bool {
		r.Watermark = r.during.from.Add(-w.Lag - 3*time.Second)
		return r.Label != unavailable
	}},
	{"invent a pending entry", pendingTrue, func(_ *world, r *reply) bool {
		r.Pending = append(r.Pending, pending{Sensor: -1, Time: r.Watermark.Add(time.Millisecond)})
		return !r.series
	}},
	{"expire a recent window", keptInFull, func(w *world, r *reply) bool {
		r.Subregions[0].Reason = "the window reaches into expired data"
		return r.From.After(w.expiredAt(r.during.to))
	}},
	{"inflate a step", seriesTrue, func(_ *world, r *reply) bool {
		if r.series && r.km == unbounded {
			r.Subregions[0].Steps[0].Count += 1000
		}
		return r.series && r.km == unbounded
	}},
}

func alterRow(r *reply, alter func(*reading)) bool {
	if len(r.Readings) > 0 {
		alter(&r.Readings[0])
	}
	return len(r.Readings) > 0
}

// dropRow takes a reading that is accounted for out of a part with the given label.
func dropRow(w *world, r *reply, label string) bool {
	return dropKept(w, r, func(row reading) bool { return r.part(row.Subregion).Label == label && r.accounted(row.Time) })
}

// dropKept takes out an honest sensor's acknowledged reading, if one is fit.
func dropKept(w *world, r *reply, fit func(reading) bool) bool {
	i := slices.IndexFunc(r.Readings, func(row reading) bool {
		_, ordered := w.excused[row.Sensor]
		return fit(row) && w.kept(row.slot(), r.during) && r.km == unbounded && !ordered && !w.capturedSensor(row.Sensor)
	})
	if i >= 0 {
		r.Readings = slices.Delete(r.Readings, i, i+1)
	}
	return i >= 0
}

// tallies has, for each doctoring, the replies that were falsified and those that the judge caught.
type tallies []tally

type tally struct{ tried, caught int }

// doctor tries each doctoring on about a thousand replies, spread over the record.
func doctor(w *world, replies []reply) tallies {
	all := make(tallies, len(doctorings))
	for i, d := range doctorings {
		for some := range slices.Chunk(replies, 1+len(replies)/1000) {
			r, v := some[0], newVerdict()
			r.answer = r.clone()
			if d.apply(w, &r) {
				v.judgeReply(w, &r)
				all[i].tried++
				all[i].caught += min(1, len(v.broken[d.breaks]))
			}
		}
	}
	return all
}

func (all tallies) missed() bool {
	return slices.ContainsFunc(all, func(t tally) bool { return t.caught < t.tried })
}

func (all tallies) String() string {
	var b strings.Builder
	for i, t := range all {
		fmt.Fprintf(&b, "  %9d doctored, %d missed: %s\n", t.tried, t.tried-t.caught, doctorings[i].name)
	}
	return b.String()
}
