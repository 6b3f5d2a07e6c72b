package main

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"time"

	"example.com/levee/api"
)

// answers keeps a digest of each, to be held against what every subregion's own shard says afterwards.
type answers struct {
	mu  sync.Mutex
	all []digest
}

type digest struct {
	query                     api.Query
	sent, from, to, watermark api.Time
	label                     api.Label
	// parts counts those that are in their places, and rows is the sum of the hashes of those up to the watermark.
	parts, expected int
	rows            uint64
}

var seed = maphash.MakeSeed()

func hash(r api.Reading) uint64 {
	return maphash.Comparable(seed, [...]int64{int64(r.Sensor), int64(r.Subregion), int64(r.Time), int64(r.Value * 1000), int64(r.KM * 1e6)})
}

func (seen *answers) add(q api.Query, sent time.Time, a *api.Answer) {
	d := digest{query: q, sent: api.TimeOf(sent), from: a.From, to: a.To, watermark: min(a.Watermark, a.To), label: a.Label, expected: a.Totals.Expected}
	for i, p := range a.Subregions {
		if p.Subregion == i {
			d.parts++
		}
	}
	for _, r := range a.Readings {
		if r.Time <= d.watermark {
			d.rows += hash(r)
		}
	}
	seen.mu.Lock()
	defer seen.mu.Unlock()
	seen.all = append(seen.all, d)
}

// check requires that each answer's window ended after it was asked for, and that it has every part, counts every slot once, and has exactly the rows.
func (seen *answers) check(ctx context.Context, n *network) error {
	if len(seen.all) == 0 {
		return nil
	}
	high, slots, err := n.reference(ctx, seen.all[0].from-api.Time(10*time.Minute.Milliseconds()))
	if err != nil {
		return err
	}
	upTo := func(t api.Time) int { return sort.Search(len(slots), func(i int) bool { return slots[i].time > t }) }
	complete := 0
	for _, d := range seen.all {
		var rows uint64
		for _, r := range high {
			if d.from < r.Time && r.Time <= d.watermark && r.Value > *d.query.Above {
				rows += hash(r)
			}
		}
		if expected := upTo(d.watermark) - upTo(d.from); d.to < d.sent || d.to-d.from != api.Time(d.query.Last.Milliseconds()) || d.parts != n.subregions ||
			d.expected != expected || d.label == api.Complete && d.rows != rows {
			return fmt.Errorf("this answer should count %d slots, and its rows should add up to %d: %+v", expected, rows, d)
		}
		if d.label == api.Complete {
			complete++
		}
	}
	fmt.Printf("all %d answers are right, and %d are complete\n", len(seen.all), complete)
	return nil
}

type slot struct {
	time   api.Time
	sensor int
}

// reference returns the rows that a load may have asked for, and all slots in order of time. No answer that it uses crosses a shard.
func (n *network) reference(ctx context.Context, from api.Time) (high []api.Reading, slots []slot, err error) {
	status, err := n.controls[0].Status(ctx, 0)
	if err != nil {
		return nil, nil, err
	}
	for s := range n.subregions {
		a, err := n.owner(s).Query(ctx, api.Query{Kind: "pressure", Subregions: []int{s}, From: from, AllGaps: true})
		if err != nil {
			return nil, nil, err
		}
		for _, r := range a.Readings {
			if slots = append(slots, slot{r.Time, r.Sensor}); r.Value > 78 {
				high = append(high, r)
			}
		}
		for _, p := range a.Pending {
			slots = append(slots, slot{p.Time, p.Sensor})
		}
		for _, g := range a.Gaps {
			for t := g.From; t <= g.To; t += api.Time(status.PeriodSeconds * 1000) {
				slots = append(slots, slot{t, g.Sensor})
			}
		}
	}
	slices.SortFunc(slots, func(a, b slot) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.sensor, b.sensor)) })
	return high, slices.Compact(slots), nil
}
