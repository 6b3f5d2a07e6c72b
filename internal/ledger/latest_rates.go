package ledger

import (
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// placeRater finds the rates of one subregion's places at a time, from the readings of from < time <= to.
type placeRater struct {
	*Ledger
	q        *query.Query
	from, to roster.Time
	// panels has one for each place, and numbered how many sensors each has.
	panels   []rate.Panel
	numbered [latest.Cells]int32
	placeOf  [latest.Cells]uint8
	// numbers has each sensor's in a place's panel, from 1, or 0 if it is revoked. The key is sensor*Cells + place.
	numbers map[uint32]int32
	// inService counts the sensors of the subregion and kind that are being read.
	inService int
	// newest is the time of the newest reading that any panel has been given.
	newest api.Time
	// thin has the periods that wait to be judged fair.
	thin thinRun
	// recent has some of those at hand. Most rows then need no look in the map.
	recent [1024]struct {
		key    uint32
		number int32
	}
}

func (l *Ledger) raterFor(q *query.Query) *placeRater {
	pr := placeRaters.Get().(*placeRater)
	pr.Ledger, pr.q, pr.newest = l, q, 0
	return pr
}

var placeRaters = sync.Pool{New: func() any { return &placeRater{numbers: map[uint32]int32{}} }}

func (pr *placeRater) putBack() {
	pr.Ledger, pr.q = nil, nil
	placeRaters.Put(pr)
}

// ratePlaces sets the rate of those of a share's places that may be listed.
func (l *Ledger) ratePlaces(share *latest.Share, q *query.Query, between func() error) error {
	places, wanted := share.Places, share.Contenders(l.plan, q.Latest.Top)
	// One silent sensor holds the watermark back by the whole lag, and a trend must not be as old as a long one.
	pr, end := l.raterFor(q), min(q.To, max(q.Watermark, q.To.Add(-l.plan.Period)))
	defer pr.putBack()
	for len(places) > 0 {
		n := 1
		for n < len(places) && places[n].Subregion == places[0].Subregion {
			n++
		}
		if wanted[places[0].Subregion] {
			pr.rateUpTo(places[:n], l.plan.Start.Add(-l.plan.Period), end)
		}
		if err := between(); err != nil {
			return err
		}
		places = places[n:]
	}
	return nil
}

// rate reads the rows of one subregion's places. The caller holds the lock.
func (pr *placeRater) rate(places []latest.Place) {
	clear(pr.numbers)
	clear(pr.numbered[:])
	clear(pr.recent[:])
	pr.panels = slices.Grow(pr.panels[:0], len(places))[:len(places)]
	for i := range places {
		pr.panels[i].Reset(pr.to, pr.plan.Period)
		for x := int(places[i].First); x <= int(places[i].Last); x++ {
			pr.placeOf[x] = uint8(i)
		}
	}
	pr.readAll(source{places[0].Subregion, pr.q.Kind})
	for i := range places {
		places[i].Rate = pr.panels[i].PresentRate()
	}
}

func (pr *placeRater) readAll(from source) {
	pr.inService = pr.headcount(from.subregion, pr.plan.PeriodAt(pr.to), nil).Usual[from.kind]
	for periods := (run{max(0, pr.plan.PeriodAt(pr.from)), pr.plan.PeriodAt(pr.to)}); !periods.empty(); {
		add := func(period roster.Period, p *page) { pr.addPeriod(from, period, p.Rows[from.kind]) }
		if next := pr.readSealedKind(from, periods, add); next > periods.First {
			periods.First = next
		} else {
			periods.First = pr.readPages(from, periods, add)
		}
	}
	pr.addThin(from)
}

func (pr *placeRater) addPeriod(where source, period roster.Period, rs rows) {
	start := pr.plan.PeriodStart(period)
	from, to := max(pr.from, start-1), min(pr.to, pr.plan.PeriodStart(period+1)-1)
	window := partBuilder{ledger: pr.Ledger}
	rs = rs[window.upTo(rs, start, from):window.upTo(rs, start, to)]
	if 2*float64(len(rs)) < observed.UsualOf(pr.plan, pr.inService, to.Sub(from)) {
		pr.thin = append(pr.thin, thinPeriod{period, slices.Clone(rs), pr.plan.PeriodAt(to.Add(time.Millisecond)) > period})
		return
	}
	pr.addThin(where)
	pr.addRows(where, period, rs)
}

// addThin ends a run of thin periods.
func (pr *placeRater) addThin(where source) {
	for i, p := range pr.thin {
		if pr.thin.fair(i, pr.plan.Scales[where.kind].Normal) {
			pr.addRows(where, p.period, p.rows)
		}
	}
	pr.thin = pr.thin[:0]
}

func (pr *placeRater) addRows(where source, period roster.Period, rs rows) {
	began := pr.plan.PeriodStart(period).Stamp()
	for _, r := range narrow(&pr.q.Filter, pr.plan, where.subregion, rs) {
		place := pr.placeOf[r.x()]
		if number := pr.number(r.key().sensor(), place); number > 0 {
			taken := began + api.Time(r.key().millis())
			pr.panels[place].Add(r.x(), int(number-1), taken, r.value())
			pr.newest = max(pr.newest, taken)
		}
	}
}

func (pr *placeRater) number(id roster.SensorID, place uint8) int32 {
	key, recent := uint32(id)*latest.Cells+uint32(place), &pr.recent[int(id/roster.Kinds)%len(pr.recent)]
	if recent.key == key && recent.number > 0 {
		return recent.number
	}
	if pr.numbers[key] == 0 && !pr.revokedBy(id, pr.q.To) {
		pr.numbered[place]++
		pr.numbers[key] = pr.numbered[place]
	}
	recent.key, recent.number = key, pr.numbers[key]
	return recent.number
}
