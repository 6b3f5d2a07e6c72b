package check

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/past"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// No truth log tells of the past that a network was started with, and years of it would not fit in memory.
// Its last minutes are entered like any truth. The rest is worked out again for each answer that reaches into it.

const (
	pastEntered = 15 * time.Minute
	// The rest is worked out in blocks of so many periods, and at most pastCached slots are kept.
	pastBlock, pastCached = 128, 64 << 20
)

// Past is a scenario that begins with one, and its network.
type Past struct {
	Scenario *scenario.Scenario
	Plan     *roster.Plan
}

// bygone is the past up to the time end. The zero value has none.
type bygone struct {
	*past.Past
	plan *roster.Plan
	// present is when the run began.
	end, present api.Time
	blocks       map[blockID][]pastSlot
	cached       int
}

type blockID struct {
	subregion int
	kind      roster.Kind
	first     roster.Period
}

type pastSlot struct {
	time   api.Time
	sensor int32
	value  roster.Value
	x      uint8
	fate   past.Fate
}

// enterPast takes every reading of the past's last minutes as stored from the moment when the run began.
func (h *history) enterPast(sc *scenario.Scenario, plan *roster.Plan) error {
	all, err := past.New(sc, plan)
	if err != nil {
		return err
	}
	present := sc.Present(plan)
	first := max(sc.Past.Sealed(plan), plan.PeriodAt(present.Add(-pastEntered)))
	h.bygone = bygone{Past: all, plan: plan.Origin(), end: plan.PeriodStart(first).Stamp() - 1, present: present.Stamp(), blocks: map[blockID][]pastSlot{}}
	h.forgotten = h.bygone.end
	for _, r := range all.Survey(roster.Span{Last: plan.Origin().Subregions() - 1}).InOrder(first, plan.PeriodAt(present)) {
		if taken := plan.TimeOf(r.Slot); taken < present && err == nil {
			err = h.produced(&truth.Event{Sensor: int(r.Sensor), Subregion: r.Subregion, Kind: plan.Kind(r.Sensor).String(),
				Time: taken.Stamp(), Value: r.Value.Float(), KM: plan.KM(r.Subregion, r.X)})
			entered := h.slot(int(r.Sensor), taken.Stamp())
			entered.acknowledged, entered.witnessed = present.Stamp(), [2]api.Time{present.Stamp(), present.Stamp()}
		}
	}
	return err
}

// block returns its slots in the order of an answer.
func (b *bygone) block(id blockID) []pastSlot {
	slots, found := b.blocks[id]
	if found {
		return slots
	}
	readings := b.Survey(roster.Span{First: id.subregion, Last: id.subregion}, id.kind).InOrder(id.first, id.first+pastBlock-1)
	slots = make([]pastSlot, len(readings))
	for i, r := range readings {
		slots[i] = pastSlot{b.plan.TimeOf(r.Slot).Stamp(), int32(r.Sensor), r.Value, r.X, r.Fate}
	}
	for other, dropped := range b.blocks {
		if b.cached < pastCached {
			break
		}
		b.cached -= len(dropped)
		delete(b.blocks, other)
	}
	b.blocks[id], b.cached = slots, b.cached+len(slots)
	return slots
}

func (b *bygone) reaches(p *part) bool {
	return p.answer.From < b.end && p.Subregion < b.plan.Subregions()
}

// past judges a part's rows and gaps of that time. Nothing
// there can be on its way, so unless the part is unavailable they must be exactly the true ones.
func (j *judge) past(p *part) {
	b, rows := &j.history.bygone, p.pastRows
	if !b.reaches(p) || !p.own {
		return
	}
	j.verdict.Rows += len(rows)
	gaps, vouches := j.pastGaps(p), p.Label != api.Unavailable
	first, last := max(0, b.periodAt(p.answer.From)), b.periodAt(min(p.answer.To, b.end))
	for id := (blockID{p.Subregion, p.kind, first - first%pastBlock}); id.first <= last; id.first += pastBlock {
		for _, s := range b.block(id) {
			if s.time > b.end || !p.inWindow(s.time) || !p.wantsSensor(int(s.sensor)) {
				continue
			}
			if p.bygone++; !p.wants(s.value.Float()) {
				continue
			}
			row := api.Reading{Sensor: int(s.sensor), Subregion: p.Subregion, Time: s.time, Value: s.value.Float(), KM: b.plan.KM(p.Subregion, s.x)}
			switch km := p.query.KM; {
			case km != nil && !km.Contains(row.KM):
			case s.fate == past.Delivered && len(rows) > 0 && rows[0] == row:
				rows = rows[1:]
			case !vouches:
			case s.fate == past.Delivered:
				j.broke(storedSurvives, p, "%+v of the past is missing", row)
			case !slices.ContainsFunc(gaps[row.Sensor], func(g *api.Gap) bool { return g.From <= s.time && s.time <= g.To && !g.OutOfRange }):
				j.broke(slotsAccounted, p, "%+v of the past is neither a row nor a gap", row)
			}
		}
	}
	if len(rows) > 0 {
		j.broke(nothingForged, p, "row %+v is not of the past, is out of order or was not asked for", rows[0])
	}
}

// pastGaps checks that each gap of the past begins and ends at slots that had its fate, and returns them by sensor.
func (j *judge) pastGaps(p *part) map[int][]*api.Gap {
	b, bySensor := &j.history.bygone, map[int][]*api.Gap{}
	for i := range p.gaps {
		g := &p.gaps[i]
		if g.From > b.end || p.Label == api.Unavailable {
			continue
		}
		bySensor[g.Sensor] = append(bySensor[g.Sensor], g)
		for _, t := range [...]api.Time{g.From, g.To} {
			r := b.At(roster.Slot{Sensor: roster.SensorID(g.Sensor), Period: b.periodAt(t)})
			fits := r.Fate == past.Silent
			if g.Band != nil {
				low, high := edges(g.Band)
				fits = r.Fate == past.Witnessed && r.Subregion == p.Subregion && low < r.Value.Float() && r.Value.Float() <= high
			}
			if !fits {
				j.broke(gapsBelong, p, "%v is not one of the past", gapText{g})
			}
		}
	}
	return bySensor
}

// pastKM checks that a gap of the past is where its sensor's last reading was, unless that is long before it,
// or before the window, where history may still be unread.
func (j *judge) pastKM(p *part, sensor int, t api.Time, km float64) {
	b := &j.history.bygone
	for period := b.periodAt(t); period >= max(0, b.periodAt(t)-pastBlock, b.periodAt(p.answer.From)+1); period-- {
		if r := b.At(roster.Slot{Sensor: roster.SensorID(sensor), Period: period}); r.Fate == past.Delivered {
			if want := b.plan.KM(r.Subregion, r.X); km != want {
				j.broke(positionsAreTrue, p, "by %v sensor %d was last heard at km %v, not %v", t, sensor, want, km)
			}
			return
		}
	}
}

func (b *bygone) periodAt(t api.Time) roster.Period { return b.plan.PeriodAt(roster.TimeOf(t.UTC())) }

// oldest returns the time of the network's first reading, to within a period.
func (h *history) oldest() api.Time {
	if h.bygone.Past != nil {
		return h.bygone.plan.Start.Stamp()
	}
	return h.first
}
