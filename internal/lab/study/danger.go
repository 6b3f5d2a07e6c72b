package study

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/world/scenario"
)

// Danger measures the default danger rules: how soon a sudden flood raises an
// alarm, and how often ordinary readings do.
type Danger struct {
	Subregions int
	// Seed is the first of Seeds.
	Seed  uint64
	Seeds int
	// Share is the part of a flood's readings that is above 80 kPa.
	Share float64
	// Real runs processes and waits for the webhook. Otherwise time is virtual, and ends when the alarm opens.
	// The figure then includes the delivery: a median of 11.9 s, against 9.6 s. It is off because the
	// floods then take real time. Turn it on to time the whole path. See journal/danger-alarms.md.
	Real bool
}

// Each flood is one subregion wide, which is the slowest case: a wider one alarms with its quickest subregion.
const (
	dangerEvery  = 4
	dangerAt     = 75 * time.Second
	dangerRun    = dangerAt + 45*time.Second
	dangerTarget = 20 * time.Second
)

// DangerTimes is how long floods took to raise an alarm.
type DangerTimes struct {
	Share float64
	// Took is in ascending order.
	Took []time.Duration
	// Missed counts the floods with no alarm, and Needless the alarms with no flood.
	Missed, Needless int
}

// Times floods every fourth subregion of the storm scenario, once for each seed.
func (o Danger) Times(ctx context.Context) (*DangerTimes, error) {
	play := alarmsInSimulation
	if o.Real {
		play = alarmsAtWebhook
	}
	times := &DangerTimes{Share: o.Share}
	for i := range uint64(o.Seeds) {
		sc, err := scenario.Parse("floods", fmt.Appendf(nil, `
extends: storm
seed: %d
layout: {subregions: %d}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: every %d from 1, at: %v, share: %v}]}`, o.Seed+i, o.Subregions, dangerEvery, dangerAt, o.Share))
		if err != nil {
			return nil, err
		}
		alarmed, err := play(ctx, sc)
		if err != nil {
			return nil, err
		}
		times.add(o.Subregions, alarmed)
	}
	if len(times.Took) == 0 {
		return nil, fmt.Errorf("none of %d floods raised an alarm", times.Missed)
	}
	slices.Sort(times.Took)
	return times, nil
}

func (t *DangerTimes) add(subregions int, alarmed firstAlarms) {
	for s := range subregions {
		switch at, found := alarmed[s]; {
		case s%dangerEvery == 1 && at > dangerAt:
			t.Took = append(t.Took, at-dangerAt)
		case found:
			t.Needless++
		case s%dangerEvery == 1:
			t.Missed++
		}
	}
}

func (t *DangerTimes) String() string {
	n := len(t.Took)
	inTime, _ := slices.BinarySearch(t.Took, dangerTarget+1)
	return fmt.Sprintf("%d floods of %.0f%%: %d within %v, %d not within %v, %d needless alarms. Median %.1f s, p95 %.1f s, slowest %.1f s",
		n+t.Missed, 100*t.Share, inTime, dangerTarget, t.Missed, dangerRun-dangerAt, t.Needless,
		t.Took[n/2].Seconds(), t.Took[n*95/100].Seconds(), t.Took[n-1].Seconds())
}
