package study

import (
	"context"
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/truth"
)

const (
	alarmLimit = loadgen.AlarmLimit
	// promptWithin is how soon a reading must be a row to count as prompt.
	promptWithin = 5 * time.Minute
	// repairGrace leaves the nodes' own start out of the time to surface.
	repairGrace = 10 * time.Second
)

// following is a run of the study of days, with the fate of each reading that is still on its way.
type following struct {
	*sim.Simulation
	out        roster.Span
	from, to   roster.Time
	progress   func(string)
	travelling map[roster.Slot]fate
	// taken counts the readings of each minute, and unreceipted those up to the repair that have no receipt.
	taken          []int
	unreceipted    int
	prompt, timely check.Ratio
	// inside and draining have the time to surface by the hour.
	inside, draining map[time.Duration]*check.Spread
}

// fate is what has yet to happen to a reading. A fresh one was taken while the backlog drained.
type fate struct{ watched, fresh, unseen, noRow, noReceipt bool }

func newFollowing(o *LongOutage) *following {
	w := &following{out: o.Case.out, from: sim.Start.Add(daysOutAt), to: sim.Start.Add(o.repair()), progress: func(string) {},
		travelling: map[roster.Slot]fate{}, inside: map[time.Duration]*check.Spread{}, draining: map[time.Duration]*check.Spread{}}
	if o.Progress != nil {
		w.progress = func(news string) { o.Progress(fmt.Sprintf("%s, %s, %s: %s", o.Name, o.Backhaul, roughly(o.For), news)) }
	}
	return w
}

// runTo is RunUntil, with news after each hour.
func (w *following) runTo(ctx context.Context, until time.Duration) error {
	for next := w.Elapsed().Truncate(time.Hour) + time.Hour; next <= until; next += time.Hour {
		if err := w.RunUntil(ctx, next); err != nil {
			return err
		}
		w.progress(fmt.Sprintf("after %.0f h, %d readings are no rows yet, and %d up to the repair have no receipt", next.Hours(), w.overdue(), w.unreceipted))
	}
	return w.RunUntil(ctx, until)
}

// Record implements truth.Sink.
func (w *following) Record(e truth.Event) {
	if e.Event != truth.Produced && e.Event != truth.Acknowledged {
		return
	}
	taken := query.Instant(e.Time)
	slot := roster.Slot{Sensor: roster.SensorID(e.Sensor), Period: w.Plan.PeriodAt(taken)}
	f := w.travelling[slot]
	if e.Event == truth.Acknowledged {
		if f.noReceipt && taken <= w.to {
			w.unreceipted--
		}
		f.noReceipt = false
		w.note(slot, f)
		return
	}
	f = fate{watched: w.out.Contains(e.Subregion) && taken > w.from, noRow: true, noReceipt: true}
	f.fresh = f.watched && taken > w.to.Add(repairGrace) && w.unreceipted > 0
	f.unseen = f.watched && e.Kind == roster.Pressure.String() && e.Value > alarmLimit
	w.note(slot, f)
	minute := int(max(0, taken.Sub(sim.Start)-1) / time.Minute)
	w.taken = append(w.taken, make([]int, max(0, minute+1-len(w.taken)))...)
	if w.taken[minute]++; taken <= w.to {
		w.unreceipted++
	}
	if f.watched && taken <= w.to.Add(-promptWithin) {
		w.prompt.Of++
	}
	if f.fresh {
		w.timely.Of++
	}
}

func (w *following) note(slot roster.Slot, f fate) {
	if w.travelling[slot] = f; !f.noRow && !f.noReceipt {
		delete(w.travelling, slot)
	}
}

func (w *following) hear(news []query.News) {
	for _, n := range news {
		slot, took := roster.Slot{Sensor: n.Sensor, Period: w.Plan.PeriodAt(n.Taken)}, w.Now().Sub(n.Taken)
		f := w.travelling[slot]
		if f.unseen {
			w.surfaced(n.Taken, took)
		}
		if f.watched && f.noRow && n.Delivered && took <= promptWithin && n.Taken <= w.to.Add(-promptWithin) {
			w.prompt.Count++
		}
		if f.fresh && f.noRow && n.Delivered && took <= w.Plan.Lag {
			w.timely.Count++
		}
		f.unseen, f.noRow = false, f.noRow && !n.Delivered
		w.note(slot, f)
	}
}

func (w *following) surfaced(taken roster.Time, took time.Duration) {
	hours, since := w.inside, taken.Sub(w.from)
	if taken > w.to.Add(repairGrace) {
		hours, since = w.draining, taken.Sub(w.to)
	} else if taken > w.to.Add(-promptWithin) {
		return // the repair may have cut its wait short
	}
	if hours[since/time.Hour] == nil {
		hours[since/time.Hour] = new(check.Spread)
	}
	hours[since/time.Hour].Add(took)
}

// overdue counts the readings that are no rows, though they have had their time.
func (w *following) overdue() (count int) {
	for slot, f := range w.travelling {
		if f.noRow && w.Now().Sub(w.Plan.TimeOf(slot)) > promptWithin {
			count++
		}
	}
	return count
}

// timesToSurface may be called once, at the end.
func (w *following) timesToSurface() (inside, draining check.Took) {
	for slot, f := range w.travelling {
		if taken := w.Plan.TimeOf(slot); f.unseen && w.Now().Sub(taken) > promptWithin {
			w.surfaced(taken, check.Infinite)
		}
	}
	worst := func(hours map[time.Duration]*check.Spread) (p99 check.Took) {
		for _, hour := range hours {
			p99 = max(p99, check.Took(hour.Quantile(0.99)))
		}
		return p99
	}
	return worst(w.inside), worst(w.draining)
}

// completion returns a test of whether the outage's own window is complete. It asks an hour at a time, and not again about one that was.
func (w *following) completion(ctx context.Context, above *float64) func() bool {
	from := w.from
	return func() bool {
		for ; from < w.to; from = from.Add(time.Hour) {
			q := api.Query{Kind: "pressure", Above: above, Subregions: api.Span(w.out.First, w.out.Last), From: from.Stamp(), To: min(w.to, from.Add(time.Hour)).Stamp()}
			if a, err := w.Ask(ctx, q); err != nil || a.Label != api.Complete || a.Watermark < q.To {
				return false
			}
		}
		return true
	}
}

// unreturned asks for all the readings of some whole minutes, an hour at a time. The checker sees that each row is true, and comes once.
func (w *following) unreturned(ctx context.Context, until time.Duration) (missing check.Ratio, _ error) {
	until = until.Truncate(time.Minute)
	for _, count := range w.taken[:min(len(w.taken), int(until/time.Minute))] {
		missing.Count, missing.Of = missing.Count+count, missing.Of+count
	}
	for from := time.Duration(0); from < until; from += time.Hour {
		for kind := range roster.Kind(roster.Kinds) {
			q := api.Query{Kind: kind.String(), From: sim.Start.Add(from).Stamp(), To: sim.Start.Add(min(until, from+time.Hour)).Stamp()}
			if from == 0 {
				q.From--
			}
			a, err := w.Ask(ctx, q)
			if err != nil {
				return missing, fmt.Errorf("the query about the hour from %v: %w", from, err)
			}
			missing.Count -= len(a.Readings)
		}
	}
	return missing, nil
}
