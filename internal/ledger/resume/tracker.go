package resume

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

const (
	// mostHolds keeps an id within LongestID, however many faults there are.
	mostHolds = 12
	// alike is how far apart two times may be for the earlier to stand for both.
	alike = api.Time(5 * time.Second / time.Millisecond)
)

// Sources says how far a feed had been told its news when a round began. It never changes.
type Sources struct {
	Own Level
	// Relayed has the latest position of the stream from each other shard.
	Relayed map[int]Position
}

// Tracker gives the positions of one feed's labels.
type Tracker struct {
	Plan *roster.Plan
	// Control is negative at a gateway, which has no shard of its own.
	Control int
	// caughtUp has, for each subregion, the time of its source at the latest round in which that had read all its logs.
	caughtUp map[int]api.Time
}

// Confirm takes a round's answer, and returns the position of a reader who has been sent that.
func (t *Tracker) Confirm(from Sources, a *api.Answer) Position {
	if t.caughtUp == nil {
		t.caughtUp = map[int]api.Time{}
	}
	p := Position{By: t.Control, At: from.common()}
	own, shard := -1, -1
	if t.Control >= 0 {
		own = t.Plan.Serves(t.Control)
	}
	var source Position
	for _, part := range a.Subregions {
		s := part.Subregion
		if shard != t.Plan.ShardOf(s) {
			if shard = t.Plan.ShardOf(s); shard == own {
				source = from.Own.position(t.Control)
			} else {
				source = from.Relayed[shard]
			}
			p.Holds = append(p.Holds, source.Holds...)
		}
		behind := shard == own && slices.ContainsFunc(from.Own.Behind, func(b roster.Span) bool { return b.Contains(s) })
		switch {
		case query.Unanswered(part): // a reader who joins now lacks its window
			t.caughtUp[s] = min(t.caughtUp[s], a.From)
		case part.Label != api.Unavailable && !behind:
			t.caughtUp[s] = source.proven()
		}
		if h := (Hold{First: s, Last: s, At: t.caughtUp[s]}); h.At < p.At {
			if shard == own && source.At >= p.At { // the reader has all that this process knows, however little
				h.For, h.Control = AllBut, t.Control
			}
			p.hold(h)
		}
		p.End = s + 1
	}
	p.shorten()
	return p
}

// position is that of a reader who has all that a process knew at this level.
func (l *Level) position(control int) Position {
	p := Position{At: l.At, Holds: slices.Clone(l.Apart)}
	for i := range p.Holds {
		if p.Holds[i].For == Unproven {
			p.Holds[i].Control = control
		}
	}
	return p
}

// proven returns as much of At as stays true whatever becomes of the clocks.
func (p *Position) proven() api.Time {
	at := p.At
	for _, h := range p.Holds {
		if h.For == Unproven {
			at = min(at, h.At)
		}
	}
	return at
}

// common returns the earliest of the sources' times that is like the latest.
func (s Sources) common() api.Time {
	times := []api.Time{s.Own.At}
	for _, p := range s.Relayed {
		times = append(times, p.At)
	}
	latest := slices.Max(times)
	return slices.Min(slices.DeleteFunc(times, func(at api.Time) bool { return at < latest-alike }))
}

// hold adds one, or stretches the last over it.
func (p *Position) hold(h Hold) {
	if len(p.Holds) > 0 {
		last := &p.Holds[len(p.Holds)-1]
		if last.Last+1 == h.First && last.For == h.For && last.Control == h.Control && max(last.At-h.At, h.At-last.At) <= alike {
			last.cover(h)
			return
		}
	}
	p.Holds = append(p.Holds, h)
}

// cover makes a hold say no more than either did.
func (h *Hold) cover(o Hold) {
	if h.For != o.For || h.Control != o.Control {
		h.For, h.Control = All, 0
	}
	h.First, h.Last, h.At = min(h.First, o.First), max(h.Last, o.Last), min(h.At, o.At)
}

// shorten joins neighbouring holds until there are few enough, and keeps apart those that differ most. That costs only repeats.
func (p *Position) shorten() {
	holds := p.Holds
	if len(holds) <= mostHolds {
		return
	}
	slices.SortStableFunc(holds, func(a, b Hold) int { return a.First - b.First })
	area := func(h Hold) float64 { return float64(h.Last-h.First+1) * float64(p.At-h.At) }
	cost, starts := make([]float64, len(holds)), []int{}
	for i := 1; i < len(holds); i++ {
		both := holds[i-1]
		both.cover(holds[i])
		cost[i], starts = area(both)-area(holds[i-1])-area(holds[i]), append(starts, i)
	}
	slices.SortStableFunc(starts, func(i, j int) int { return cmp.Compare(cost[j], cost[i]) })
	p.Holds = nil
	for i, h := range holds {
		if i == 0 || slices.Contains(starts[:mostHolds-1], i) {
			p.Holds = append(p.Holds, h)
		} else {
			p.Holds[len(p.Holds)-1].cover(h)
		}
	}
}
