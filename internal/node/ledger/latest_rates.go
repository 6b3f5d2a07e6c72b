package ledger

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/latest"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/node/rate"
	"example.com/levee/internal/proto/roster"
)

// placeRater finds the rates of one subregion's places at a time, from the readings of from < time <= to.
type placeRater struct {
	*Ledger
	q        *query.Query
	from, to roster.Time
	// panels has one for each place, and numbered how many sensors each has.
	panels   []rate.Panel
	numbered [latest.Spots]int32
	placeOf  [latest.Spots]uint32
	// numbers has each sensor's in a place's panel, or -1 if it is revoked. The key is sensor*Spots + place.
	numbers map[uint32]int32
}

// ratePlaces sets the rate of some places, which are in order.
func (l *Ledger) ratePlaces(places []latest.Place, q *query.Query, between func() error) error {
	end := min(q.To, q.Watermark)
	longest := rate.Until(end, l.plan.Period)
	pr := placeRater{Ledger: l, q: q, from: longest.From(), to: end, numbers: map[uint32]int32{}}
	for len(places) > 0 {
		n := 1
		for n < len(places) && places[n].Subregion == places[0].Subregion {
			n++
		}
		pr.rate(places[:n])
		if err := between(); err != nil {
			return err
		}
		places = places[n:]
	}
	return nil
}

func (pr *placeRater) rate(places []latest.Place) {
	clear(pr.numbers)
	clear(pr.numbered[:])
	pr.panels = slices.Grow(pr.panels[:0], len(places))[:len(places)]
	for i := range places {
		pr.panels[i].Reset(pr.to, pr.plan.Period)
		for spot := latest.SpotOf(places[i].First); spot <= latest.SpotOf(places[i].Last); spot++ {
			pr.placeOf[spot] = uint32(i)
		}
	}
	pr.readAll(source{places[0].Subregion, pr.q.Kind})
	for i := range places {
		places[i].Rate = pr.panels[i].Rate()
		if places[i].Rate != nil && len(places) > 1 {
			rate.AllowForChoice(places[i].Rate)
		}
	}
}

func (pr *placeRater) readAll(from source) {
	pr.mu.RLock()
	defer pr.mu.RUnlock()
	for periods := (run{max(0, pr.plan.PeriodAt(pr.from)), pr.plan.PeriodAt(pr.to)}); !periods.empty(); {
		periods.First = pr.readPages(from, periods, func(period roster.Period, p *page) { pr.addRows(from, period, p.Rows[from.kind]) })
	}
}

func (pr *placeRater) addRows(where source, period roster.Period, rs rows) {
	start := pr.plan.PeriodStart(period)
	from, to := max(pr.from, start-1), min(pr.to, pr.plan.PeriodStart(period+1)-1)
	window := partBuilder{ledger: pr.Ledger}
	rs = rs[window.upTo(rs, start, from):window.upTo(rs, start, to)]
	if !where.fair(pr.plan, totalsOf(rs, pr.plan.Scales[where.kind].Normal), to.Sub(from)) {
		return
	}
	began := start.Stamp()
	for _, r := range narrow(&pr.q.Filter, pr.plan, where.subregion, rs) {
		spot, id := latest.SpotOf(r.x()), r.key().sensor()
		place := pr.placeOf[spot]
		key := uint32(id)*latest.Spots + place
		number, known := pr.numbers[key]
		if !known {
			if number = -1; !pr.revokedBy(id, pr.q.To) {
				number = pr.numbered[place]
				pr.numbered[place]++
			}
			pr.numbers[key] = number
		}
		if number >= 0 {
			pr.panels[place].Add(spot, int(number), began+api.Time(r.key().millis()), r.value())
		}
	}
}
