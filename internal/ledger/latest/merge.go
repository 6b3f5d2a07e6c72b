package latest

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Merge makes the reply from the concluded answer to a query with Latest. The two share their gaps and pending entries.
func Merge(plan *roster.Plan, q *query.Query, a *api.Answer) (*api.Latest, error) {
	whole, err := joinShares(plan, q, a.Latest)
	if err != nil {
		return nil, err
	}
	scale := &plan.Scales[q.Kind]
	m := merger{plan, scale, &api.Latest{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To, Started: a.Started, Heading: a.Heading,
		Limits: scale.Normal.Limits(), Subregions: make([]api.LatestPart, len(a.Subregions)), Places: []api.Place{}, Gaps: a.Gaps, Pending: a.Pending}}
	for i, counts := range query.EntryCounts(a) {
		m.Subregions[i].Part, m.Subregions[i].Gaps = a.Subregions[i], counts.Gaps
	}
	for i := range whole.Places {
		p := &whole.Places[i]
		m.Census.Add(p.sensors())
		m.part(p.Subregion).Census.Add(p.sensors())
	}
	if q.Latest.ByPlace {
		for _, p := range worst(append(whole.Places, unlocatedPlaces(whole.Places, plan, scale)...), q.Latest.Top) {
			m.Places = append(m.Places, m.place(&p))
		}
	}
	m.Sensors, m.Silent = m.list(whole.Listed.highest(scale, Reporting, q.Latest.Top)), m.list(whole.Listed.highest(scale, Silent, q.Latest.Top))
	return m.Latest, nil
}

// joinShares returns one that has every subregion, even of a shard that gave none, and has counted every sensor once.
func joinShares(plan *roster.Plan, q *query.Query, packed [][]byte) (*Share, error) {
	whole, border, answered := new(Share), map[roster.SensorID]Reading{}, map[int]bool{}
	for _, blob := range packed {
		var sh Share
		if err := codec.DecodeOwn(blob, &sh); err != nil {
			return nil, fmt.Errorf("cannot read a shard's latest readings: %w", err)
		}
		shard := plan.ShardOf(sh.Places[0].Subregion)
		whole.Places, whole.Listed, answered[shard] = append(whole.Places, sh.Places...), append(whole.Listed, sh.Listed...), true
		for _, r := range sh.Border {
			// The newer word stands. Of two as new, it is that of the shard which labels the subregion.
			known, seen := border[r.Sensor]
			newer := cmp.Or(cmp.Compare(r.Heard, known.Heard), cmp.Compare(r.Delivered, known.Delivered))
			if !seen || newer > 0 || newer == 0 && plan.ShardOf(int(r.Subregion)) == shard {
				border[r.Sensor] = r
			}
		}
	}
	for _, s := range q.Subregions {
		if !answered[plan.ShardOf(s)] {
			whole.Places = append(whole.Places, wholeOf(plan, q, s))
		}
	}
	slices.SortStableFunc(whole.Places, func(a, b Place) int { return a.Subregion - b.Subregion })
	var settled readings
	for _, r := range border {
		if covers(plan, q, &r) {
			settled = append(settled, r)
		}
	}
	if countInto(whole.Places, settled, plan, &plan.Scales[q.Kind]); !q.Latest.ByPlace {
		whole.Listed = append(whole.Listed, settled...)
	}
	return whole, nil
}

// merger puts a Share into users' terms.
type merger struct {
	plan  *roster.Plan
	scale *roster.Scale
	*api.Latest
}

func (m merger) part(s int) *api.LatestPart {
	return &m.Subregions[sort.Search(len(m.Subregions), func(i int) bool { return m.Subregions[i].Subregion >= s })]
}

func (m merger) place(p *Place) api.Place {
	edge := func(cell int) float64 {
		return math.Round((float64(p.Subregion)+float64(cell)/Cells)*m.plan.Length) / 1000
	}
	place := api.Place{KM: api.KMRange{From: edge(int(p.First)), To: edge(int(p.Last) + 1)}, Subregion: p.Subregion, Stretches: m.plan.InForce().Stretches.Holding(p.Subregion),
		Label: m.part(p.Subregion).Label, Census: p.Census, PlaceUnknown: p.unknown, SilentBoil: p.silentBoil, Direction: api.Unclear}
	place.Whereabouts = m.plan.InForce().Map().Whereabouts([]int{p.Subregion}, &place.KM)
	place.Mean, place.SilentMean = p.means()
	if place.Mean != nil {
		place.Highest = new(p.Reporting.Highest.Float())
	}
	if place.SilentMean != nil {
		place.SilentTime = cmp.Or(p.Silent.Newest, p.Chosen.Newest).Stamp()
	}
	// Where readings may be missing unseen, nothing rules out a rise, nor shows a fall.
	if p.Rate != nil && (place.Label != api.Unavailable || p.Rate.Direction != api.Steady && p.Rate.Direction != api.Falling) {
		place.Direction, place.Rate = p.Rate.Direction, p.Rate
	}
	return place
}

func (m merger) list(all readings) []api.LastReading {
	// One allocation holds what all the entries point to.
	figures := make([]struct {
		time           api.Time
		age, value, km float64
	}, len(all))
	list := make([]api.LastReading, len(all))
	for i := range all {
		r, f, entry := &all[i], &figures[i], &list[i]
		entry.Sensor, entry.Subregion, entry.State = int(r.Sensor), int(r.Subregion), api.SensorReporting
		if r.State == Silent {
			entry.State, entry.Unheard = api.SensorSilent, m.part(entry.Subregion).Label == api.Unavailable
		}
		if r.Heard != None {
			f.time = r.taken(m.plan, r.Heard).Stamp()
			f.age, entry.Time, entry.AgeSeconds = float64(m.To-f.time)/1000, &f.time, &f.age
		}
		if r.Placed {
			f.km = m.plan.KM(int(r.PlacedIn), r.X)
		}
		if r.Placed && r.located(m.plan) {
			entry.KM = &f.km
		}
		if r.Witnessed {
			entry.Band = new(query.Edges(m.scale.Range(r.Band)))
		}
		switch {
		case r.Delivered == None:
		case r.Witnessed:
			entry.Delivered = &api.Sample{Time: r.taken(m.plan, r.Delivered).Stamp(), Value: r.Value.Float(), KM: f.km}
		default:
			f.value, entry.Value = r.Value.Float(), &f.value
		}
	}
	return list
}
