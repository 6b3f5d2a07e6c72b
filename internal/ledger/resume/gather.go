package resume

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/arrivals"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

const (
	// slack is taken off every time in an id. A primary may keep a batch out of its replies
	// for 3 s, two clocks that are in step may differ by 4 s, and messages take their time.
	slack = 10 * time.Second
	// step is how much of a subregion's history is read at once.
	step = time.Hour
)

// Knowledge is what Gather needs of a control process.
type Knowledge interface {
	KnownWithGaps(query.Query) api.Entries
	Arrivals() *arrivals.Log
	Level() Level
}

// Request asks one replica what a reader has missed.
type Request struct {
	// Query has the subregions of that replica's shard. Its To is where the reader's new window begins, and its From is unused.
	Query query.Query
	ID    ID
	// Most bounds the entries.
	Most int
}

// Reply is what a reader may have missed.
type Reply struct {
	query.Late
	// Untold are the subregions of which the replica cannot tell. Anything since the reader's Origin may be missed there.
	Untold []int
}

// Shared returns an id that gives the same Reply for the subregions before end, and is the same for most readers of one label.
func (id ID) Shared(plan *roster.Plan, end int) ID {
	if id.Floor = id.Oldest(end); query.Instant(id.Floor).Add(-slack-plan.Lag) > query.Instant(id.Origin) {
		id.Origin = 0
	}
	return id
}

// Gather answers a request at a control process. It calls proceed before each step, and once that is false, the rest is missed.
func Gather(plan *roster.Plan, control int, now roster.Time, from Knowledge, r Request, proceed func() bool) Reply {
	g := gatherer{plan: plan, now: now, from: from, Request: r, proceed: proceed}
	for _, s := range r.Query.Subregions {
		if r.ID.New {
			g.read(s, query.Instant(r.ID.Floor), r.Query.To, nil)
		} else {
			g.gather(s, query.Instant(r.ID.since(s, control, from.Level().Began)).Add(-slack))
		}
	}
	return g.Reply
}

type gatherer struct {
	plan    *roster.Plan
	now     roster.Time
	from    Knowledge
	proceed func() bool
	Request
	Reply
}

// gather adds what has come of a subregion since a time.
func (g *gatherer) gather(s int, since roster.Time) {
	q, origin := &g.Query, query.Instant(g.ID.Origin)
	// What has come in time was taken after prompt.
	prompt := max(since.Add(-g.plan.Lag), origin)
	runs, all := g.from.Arrivals().Since(s, since, func(r arrivals.Run) bool {
		return g.plan.Exists(r.Sensor) && g.plan.Kind(r.Sensor) == q.Kind && q.Filter.Wants(r.Sensor) && q.Values.Overlaps(roster.Range{Min: r.Min, Max: r.Max})
	})
	if (!all || since > g.now || !g.proceed()) && prompt > origin {
		g.Untold = append(g.Untold, s)
		return
	}
	slices.SortFunc(runs, func(a, b arrivals.Run) int { return cmp.Compare(g.timeOf(a, a.First), g.timeOf(b, b.First)) })
	// Runs that overlap are read together.
	var from, to roster.Time
	wanted := map[int][]arrivals.Run{}
	for _, r := range runs {
		first, last := g.timeOf(r, r.First).Add(-time.Millisecond), min(g.timeOf(r, r.Last), prompt, q.To)
		switch {
		case first >= last:
			continue
		case r.Sealed:
			g.miss(s, first, last)
			continue
		case first > to:
			g.read(s, from, to, wanted)
			from, wanted = first, map[int][]arrivals.Run{}
		}
		to, wanted[int(r.Sensor)] = max(to, last), append(wanted[int(r.Sensor)], r)
	}
	g.read(s, from, to, wanted)
	g.read(s, prompt, q.To, nil)
}

func (g *gatherer) timeOf(r arrivals.Run, p roster.Period) roster.Time {
	return g.plan.TimeOf(roster.Slot{Sensor: r.Sensor, Period: p})
}

// read adds what was taken in from < time <= to, of some sensors' runs. If that is nil it adds all, and the gaps too.
func (g *gatherer) read(s int, from, to roster.Time, wanted map[int][]arrivals.Run) {
	unwanted := func(sensor int, taken api.Time) bool {
		p := g.plan.PeriodAt(query.Instant(taken))
		return wanted != nil && !slices.ContainsFunc(wanted[sensor], func(r arrivals.Run) bool { return r.First <= p && p <= r.Last })
	}
	q := g.Query
	q.Subregions, q.Bordering, q.AllGaps = []int{s}, nil, false
	from = max(from, g.plan.StartOf(s).Add(-time.Millisecond))
	expired := min(to, g.now.Add(-g.plan.InForce().Retention))
	g.miss(s, from, expired)
	for q.From = max(from, expired); q.From < to; q.From = q.To {
		if !g.proceed() {
			g.miss(s, q.From, to)
			return
		}
		q.To = min(to, q.From.Add(step))
		if q.Watermark = q.From; wanted == nil {
			q.Watermark = max(q.From, min(q.To, g.now.Add(-g.plan.Lag)))
		}
		e := g.from.KnownWithGaps(q)
		e.Pending = append(api.BandsOf(e.Gaps), e.Pending...)
		e.Gaps = slices.DeleteFunc(e.Gaps, func(g api.Gap) bool { return g.Band != nil && g.Value == nil })
		e.Readings = slices.DeleteFunc(e.Readings, func(r api.Reading) bool { return unwanted(r.Sensor, r.Time) })
		e.Pending = slices.DeleteFunc(e.Pending, func(p api.Pending) bool { return unwanted(p.Sensor, p.Time) })
		if g.Len()+e.Len() > g.Most {
			g.miss(s, q.From, to)
			return
		}
		g.Readings, g.Pending, g.Gaps = append(g.Readings, e.Readings...), append(g.Pending, e.Pending...), append(g.Gaps, e.Gaps...)
	}
}

func (g *gatherer) miss(s int, from, to roster.Time) {
	if from.Stamp() < to.Stamp() {
		g.Missed = g.Missed.Join(&api.Missed{Subregions: []int{s}, From: from.Stamp(), To: to.Stamp()})
	}
}
