package control

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/roster"
)

// growth is a rank among the highest sensors that has grown markedly since operators were asked, or a sensor far below those that has.
type growth struct {
	// leaders has the earlier ones too, so that sensors which pass through one boil in turn ask only a few times.
	leaders alarm.Leaders
	rank    int
	risen   *alarm.Leader
}

// sizesOf has one item for each reading, or none: a danger of low readings does not grow.
func sizesOf(r *danger.Rule, readings []danger.Reading) []alarm.Leader {
	if r.Below != nil {
		return nil
	}
	all := make([]alarm.Leader, len(readings))
	for i, h := range readings {
		all[i] = alarm.Leader{Sensor: int(h.Sensor), Size: max(0, int(h.Value.Min.Float()))}
	}
	return all
}

// leadersOf returns the sensors that have read highest.
func leadersOf(r *danger.Rule, readings []danger.Reading) alarm.Leaders {
	return alarm.Leaders{}.With(sizesOf(r, readings)...)
}

// limitOf returns the size from which a single sensor's rise is measured at the least. A rule for a rise has none, and takes the alarm limit.
func (o *dangerMonitor) limitOf(r *danger.Rule) int {
	if r.Above != nil {
		return int(*r.Above)
	}
	return int(o.plan.Scales[r.Measures].Normal.Max.Float())
}

func (o *dangerMonitor) marksOf(r *danger.Rule, readings []danger.Reading) []alarm.Leader {
	return alarm.Marks(sizesOf(r, readings), o.limitOf(r))
}

// growthOver returns nil if some readings show none.
func (o *dangerMonitor) growthOver(before alarm.Leaders, calls alarm.Calls, r *danger.Rule, readings []danger.Reading) *growth {
	limit, leaders := 0, before.With(leadersOf(r, readings)...)
	if r.Above != nil {
		limit = int(*r.Above)
	}
	if rank := leaders.Outgrow(before, limit); rank >= 0 {
		return &growth{leaders: leaders, rank: rank}
	}
	var risen *alarm.Leader
	for i, h := range sizesOf(r, readings) {
		if (risen == nil || h.Size > risen.Size) && calls.Overlook(h, readings[i].Taken, o.limitOf(r)) {
			risen = new(h)
		}
	}
	if risen == nil {
		return nil
	}
	return &growth{leaders: leadersOf(r, readings), risen: risen}
}

// growthOf returns how a danger has grown since an open episode last asked about it, or nil.
func (o *dangerMonitor) growthOf(l evaluation, r *danger.Rule, open *alarm.Episode) *growth {
	return o.growthOver(open.LeadersAsked(likeOf(r)), alarm.Incident{*open}.Calls(likeOf(r)), r, o.heightsNow(l, r).all())
}

// growthIn is growthOf for a backlog's spell, which some episodes have told of. It takes no more readings
// together than a look in time does, so that it finds nothing in those that have had one.
func (o *dangerMonitor) growthIn(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell, told alarm.Incident) *growth {
	if o.judgedAsItCame(l, spell) {
		return nil
	}
	readings := o.heightsIn(l.subregion, e, r, spell).all()
	g, _ := o.growthAmong(told, r, readings)
	// The finding will have the whole spell's peak, which may be of another time.
	if g != nil && g.risen == nil && g.rank == 0 && alarm.MarkedlyHigher(leadersOf(r, readings)[0].Size, g.leaders[0].Size) {
		g.risen = &g.leaders[0]
	}
	return g
}

// growthAmong takes readings in order of time, and also returns that of the last which shows the growth.
func (o *dangerMonitor) growthAmong(told alarm.Incident, r *danger.Rule, readings []danger.Reading) (*growth, roster.Time) {
	calls := told.Calls(likeOf(r))
	for rest := readings; len(rest) > 0; {
		first := rest[0].Taken
		until := min(calls.SameUntil(first), first.Add(recentFor(r))-1)
		n := slices.IndexFunc(rest, func(h danger.Reading) bool { return h.Taken > until })
		if n < 0 {
			n = len(rest)
		}
		if g := o.growthOver(calls.LeadersFor(first), calls, r, rest[:n]); g != nil {
			return g, rest[n-1].Taken
		}
		rest = rest[n:]
	}
	return nil, 0
}

// tellUnmetGrowth looks at readings for a danger that has stood since before them, and reports whether it has asked. A rule makes no spell while it is not met.
func (o *dangerMonitor) tellUnmetGrowth(l evaluation, r *danger.Rule, readings []danger.Reading) bool {
	log := o.logOf(l.subregion)
	open := log.Latest(api.Danger)
	last := o.standsAs(l.subregion, r, open)
	if last == nil {
		return false
	}
	began := open.Events[0].Judged()
	readings = slices.DeleteFunc(slices.Clone(readings), func(h danger.Reading) bool { return h.Taken <= began })
	slices.SortStableFunc(readings, byTaken)
	told := slices.DeleteFunc(slices.Clone(log.Episodes()), func(e alarm.Episode) bool { return e.Kind != alarm.LateDanger || e.Lasted().To < began })
	g, shown := o.growthAmong(append(told, *open), r, readings)
	if g == nil {
		return false
	}
	l.present = shown
	f, _ := o.finding(l, r)
	f.KM = last.KM
	ev := o.raising(l, r, f, last.Measure.Hold)
	ev.Measure.Unmet, ev.Places = true, last.Places
	// The rule may have been edited since, and what stands must not change back.
	ev.Cause, ev.Level, ev.Measure.Rule, ev.Measure.Rules = last.Cause, last.Level, last.Measure.Rule, last.Measure.Rules
	g.ask(ev, r, open)
	o.recordRaise(l, r, ev)
	return true
}

func byTaken(a, b danger.Reading) int { return cmp.Compare(a.Taken, b.Taken) }

// ask has a Raise call for attention to the growth.
func (g *growth) ask(ev *alarm.Event, r *danger.Rule, open *alarm.Episode) {
	ev.Round, ev.Reason, ev.Measure.Leaders = open.NextRound(), ev.Reason+g.text(r), g.leaders.With(ev.Measure.Leaders...)
	ev.Measure.Risen = g.risenTo()
}

// risenTo returns 0 unless a sensor far below the peak has risen. It takes nil for no growth.
func (g *growth) risenTo() int {
	if g == nil || g.risen == nil {
		return 0
	}
	return g.risen.Size
}

// recordRaise has one that asks for attention keep what later growth is measured from. It says so if that is far below the peak on show.
func (o *dangerMonitor) recordRaise(l evaluation, r *danger.Rule, ev *alarm.Event) {
	open := o.logOf(l.subregion).Latest(api.Danger)
	if opens := open == nil || !open.Open(); opens || open.AsksAt(ev) {
		ev.Measure.Marks = o.marksOf(r, o.heightsNow(l, r).all())
		if !opens && ev.Size > 0 && slices.ContainsFunc(alarm.Incident{*open}.Calls(likeOf(r)), func(c *alarm.Event) bool { return alarm.MarkedlyHigher(c.Size, ev.Size) }) {
			ev.Reason += fmt.Sprintf(" The highest is now %d %s.", ev.Size, api.Units[r.Kind])
		}
	}
	o.record(l.subregion, ev)
}

// text says what the peak does not. It takes nil for no growth.
func (g *growth) text(r *danger.Rule) string {
	if g.risenTo() > 0 {
		return fmt.Sprintf(" It may have grown below its peak: sensor %d has risen to %d %s.", g.risen.Sensor, g.risen.Size, api.Units[r.Kind])
	}
	if g == nil || g.rank == 0 {
		return ""
	}
	return fmt.Sprintf(" It has grown: %d sensors have now read %d %s or more.", g.rank+1, g.leaders[g.rank].Size, api.Units[r.Kind])
}
