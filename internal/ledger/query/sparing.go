package query

import (
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// To name the slots that a part counts in sealed history, it must decode every row. That changes the totals only where
// one shard has as silent what another has heard. So parts first say only what their shard has heard there,
// and the query is put again if they disagree.

// disputePeriods is the length of the blocks of time in which disagreements are given.
const disputePeriods = 128

// Sparing says where in sealed history a bordering part need not name its slots.
type Sparing struct {
	// Disputed are the blocks in which it must, ascending.
	Disputed []roster.Period `json:",omitempty"`
}

// Spares reports whether that holds for all the periods from first to last. A nil Sparing spares none.
func (s *Sparing) Spares(first, last roster.Period) bool {
	if s == nil {
		return false
	}
	i, _ := slices.BinarySearch(s.Disputed, first/disputePeriods)
	return i == len(s.Disputed) || s.Disputed[i] > last/disputePeriods
}

// Settle returns the answer that ask merges from all the shards, with enough named for its totals.
func Settle(plan *roster.Plan, q Query, ask func(Query) (*api.Answer, error)) (*api.Answer, error) {
	if len(q.Bordering) > 0 {
		q.Sparing = &Sparing{}
	}
	for {
		a, err := ask(q)
		if err != nil || q.Sparing == nil {
			return a, err
		}
		switch blocks := disputed(plan, a); {
		case len(blocks) == 0:
			return a, nil
		case len(q.Sparing.Disputed) == 0:
			q.Sparing = &Sparing{blocks}
		default: // other replicas have answered, or one is catching up
			q.Sparing = nil
		}
	}
}

// disputed returns the blocks in which a silent gap has a slot that some part says is heard.
func disputed(plan *roster.Plan, a *api.Answer) []roster.Period {
	var runs []slotRun
	for _, c := range a.Counted {
		if c.Heard && !c.Missing {
			runs = append(runs, slotRun{sensor: c.Sensor, from: c.From, to: c.To})
		}
	}
	runs = joinRuns(runs)
	blocks := map[roster.Period]bool{}
	blockAt := func(t api.Time) roster.Period { return plan.PeriodAt(Instant(t)) / disputePeriods }
	for i := range a.Gaps {
		g := &a.Gaps[i]
		if g.Band != nil {
			continue
		}
		for _, heard := range runsFrom(runs, g.Sensor, g.From) {
			if heard.sensor != g.Sensor || heard.from > g.To {
				break
			}
			for b, last := blockAt(max(g.From, heard.from)), blockAt(min(g.To, heard.to)); b <= last; b++ {
				blocks[b] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(blocks))
}
