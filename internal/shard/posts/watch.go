package posts

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

const (
	// readsInStep is how many of a subregion's instruments one heartbeat reads from the disk.
	readsInStep = 512
	// lookBack is how far a start looks for a reading that passed a limit, which the last start may have stopped before it judged.
	lookBack = time.Hour
)

// watch is what a subregion's alarms are judged from. It has a few words for each instrument, whatever their history.
type watch struct {
	catalog        *instrument.Catalog
	gauges         map[instrument.Key]*gauge
	beyond, silent raised
}

// gauge is one instrument's part of a watch.
type gauge struct {
	*instrument.Declared
	// newest has the readings of the latest time with a value, once loaded is set.
	newest []instrument.Reading
	loaded bool
	// passed is the worst reading beyond a limit that has yet to be reported, or nil, and passedBy how it came.
	passed   *instrument.Reading
	passedBy source
	// lastBeyond is the latest reading beyond a limit that the process has seen, or the zero Reading.
	lastBeyond instrument.Reading
	// crests has the latest reading at each step.
	crests map[instrument.Excess]instrument.Reading
	// peak is the last one that passed was, if it was news. It is reported until peakEnds, whatever has come after it.
	peak     instrument.Reading
	peakEnds steady.Time
}

// source says how readings have come to the process.
type source uint8

const (
	// readHere is from a log, so the replica that took them may have raised their alarm long ago.
	readHere source = iota
	// postedHere is in a post that no process had taken before, as far as this one knows.
	postedHere
)

// watchOf returns a subregion's watch under the instruments in force.
func (d *Desk) watchOf(sub *view.Subregion) *watch {
	w, catalog := d.watches.Of(sub), d.shelf.Of(d.book.State())
	if w.catalog == catalog {
		return w
	}
	if w.catalog == nil {
		w.beyond, w.silent = raised{}, raised{}
	}
	gauges := map[instrument.Key]*gauge{}
	for _, in := range catalog.In(sub.Index) {
		if gauges[in.Key] = w.gauges[in.Key]; gauges[in.Key] == nil || gauges[in.Key].Since != in.Since {
			gauges[in.Key] = &gauge{Declared: in}
		}
	}
	w.catalog, w.gauges = catalog, gauges
	return w
}

// judgedFrom is when the readings begin that the limits apply to. New limits leave the past alone, but for the reading that stands.
func (g *gauge) judgedFrom() api.Time {
	return g.Since - api.Time(time.Duration(2*g.Interval+*g.Delay).Milliseconds())
}

// noteReadings takes readings that are new to the table, oldest first.
func (d *Desk) noteReadings(sub *view.Subregion, key instrument.Key, set []instrument.Reading, by source) {
	g := d.watchOf(sub).gauges[key]
	if g == nil {
		return
	}
	for _, r := range set {
		g.note(r, by)
	}
	if g.loaded {
		g.newest = instrument.LastMeasured(instrument.AsSet(slices.Concat(g.newest, instrument.LastMeasured(set))))
	}
}

func (g *gauge) note(r instrument.Reading, by source) {
	if g.Beyond(r.Value) && r.Time() > g.judgedFrom() {
		if g.passedBy = max(g.passedBy, by); g.passed == nil || g.compare(r, *g.passed) >= 0 {
			g.passed = &r
		}
		if r.Second >= g.lastBeyond.Second {
			g.lastBeyond = r
		}
		g.noteCrest(r)
	}
}

// compare orders readings beyond a limit by their steps, and then by their times.
func (g *gauge) compare(a, b instrument.Reading) int {
	return cmp.Or(cmp.Compare(g.excess(a).Step, g.excess(b).Step), cmp.Compare(a.Second, b.Second))
}

func (g *gauge) load(table instrument.Table, now api.Time) {
	g.newest, g.loaded = table.Newest(g.Key), true
	if g.Above != nil || g.Below != nil {
		from := now.UTC().Add(-lookBack - time.Duration(g.Interval+*g.Delay))
		table.Scan(g.Key, from.Unix(), now.UTC().Add(api.MaxPostLead).Unix(), func(r instrument.Reading) bool {
			g.note(r, readHere)
			return true
		})
	}
}

// watch raises the alarms of a subregion's instruments, and ends them. A limit needs only the reading that
// passes it. To find an instrument silent, or a trouble over, the process must have all the posts and the right time.
func (d *Desk) watch(sub *view.Subregion) {
	w := d.watchOf(sub)
	ofInstruments := func(e *alarm.Episode) bool { return e.Kind == api.InstrumentLimit || e.Kind == api.InstrumentSilent }
	if len(w.gauges)+len(w.beyond)+len(w.silent) == 0 && !slices.ContainsFunc(sub.Alarms.Open(), ofInstruments) || d.clock.Checking() {
		return
	}
	now, reads := d.clock.Date().Stamp(), 0
	whole := d.process.Ready() && d.host.HasRecords(sub) && !LacksPacks(sub)
	sure := whole && d.process.Awake() && d.clock.Verdict() == clock.InStep
	alarmsRead := d.process.Ready() && !slices.ContainsFunc(sub.Holders, func(h view.Holder) bool { return !h.Node().Down() && h.HasMoreRecords() })
	var beyond, silent []trouble
	for _, in := range w.catalog.In(sub.Index) {
		g := w.gauges[in.Key]
		if !g.loaded {
			if reads++; reads > readsInStep {
				sure = false
				continue
			}
			g.load(d.table(sub), now)
		}
		state := instrument.StateOf(&g.Instrument, g.newest, now)
		renewed := g.takePassed(sub.Alarms, d.clock.Steady(), alarmsRead)
		if shown := g.toReport(sub.Alarms, state, d.clock.Steady(), whole); len(shown) > 0 {
			beyond = append(beyond, g.passing(shown, renewed))
		}
		if state == api.InstrumentOverdue && g.hasHadTime(sub.Alarms, now) {
			silent = append(silent, g.overdue())
		}
	}
	d.report(sub, api.InstrumentLimit, beyond, w.beyond, sure)
	if sure {
		d.report(sub, api.InstrumentSilent, silent, w.silent, true)
	}
}

// takePassed makes a peak of the worst reading that has come, unless an alarm has told of it. It reports whether there was one.
func (g *gauge) takePassed(alarms *alarm.Log, now steady.Time, alarmsRead bool) (renewed bool) {
	if g.passed == nil || g.passedBy == readHere && !alarmsRead {
		return false
	}
	isNews := g.passedBy == postedHere || !g.hasBeenTold(alarms, *g.passed)
	if isNews && (now >= g.peakEnds || g.compare(*g.passed, g.peak) >= 0) {
		g.peak, g.peakEnds = *g.passed, now.Add(peakLasts)
	}
	g.passed, g.passedBy = nil, readHere
	return true
}

// toReport returns the readings for which the instrument's limit alarm should stand.
func (g *gauge) toReport(alarms *alarm.Log, state api.InstrumentState, now steady.Time, whole bool) (shown []instrument.Reading) {
	if r := g.standsAt(alarms, state, whole); r != nil {
		shown = append(shown, g.crestBefore(*r))
	}
	if now < g.peakEnds {
		shown = append(shown, g.peak)
	}
	return shown
}

// standsAt returns the reading by which the instrument is beyond a limit at present, or nil.
// Halfway through a log an old reading seems the newest, so that counts only if it is fresh, or the log is whole.
func (g *gauge) standsAt(alarms *alarm.Log, state api.InstrumentState, whole bool) *instrument.Reading {
	if len(g.newest) == 0 {
		return nil
	}
	if state == api.InstrumentBeyond || state == api.InstrumentOverdue && whole {
		r := instrument.Worst(&g.Instrument, g.newest)
		if g.Beyond(r.Value) && (r.Time() > g.judgedFrom() || alarms.Standing(api.InstrumentLimit, g.Name) != nil) {
			return &r
		}
	}
	// A value that hovers at its limit would open an alarm at every other reading. So it takes two in a row to end one.
	calmAfter := int64((time.Duration(g.Interval) * 3 / 2).Seconds())
	if g.lastBeyond.Second > 0 && g.newest[0].Second-g.lastBeyond.Second < calmAfter && state != api.InstrumentEnded && alarms.Standing(api.InstrumentLimit, g.Name) != nil {
		return &g.lastBeyond
	}
	return nil
}

// hasHadTime gives an instrument that has just been declared its delay, since its past may be on its way.
func (g *gauge) hasHadTime(alarms *alarm.Log, now api.Time) bool {
	return now.UTC().Sub(g.Since.UTC()) > time.Duration(*g.Delay) || alarms.Standing(api.InstrumentSilent, g.Name) != nil
}

// passing returns the trouble that some readings show. The worst of them speaks for it.
func (g *gauge) passing(shown []instrument.Reading, renewed bool) trouble {
	t := trouble{name: g.Name, km: *g.KM, renewed: renewed}
	for _, r := range shown {
		t.cells = t.cells.Join(cellsOf(g.excess(r)))
	}
	r := slices.MaxFunc(shown, g.compare)
	side, limit := "below", g.Below
	if g.Above != nil && r.Value > *g.Above {
		side, limit = "above", g.Above
	}
	t.step = g.excess(r).Step
	t.reason = fmt.Sprintf("Instrument %s read a %s of %v %s at %v, %s its limit of %v.", g.Name, g.Quantity, r.Value, g.Unit, r.Time(), side, *limit)
	return t
}

func (g *gauge) overdue() trouble {
	if len(g.newest) == 0 {
		return trouble{name: g.Name, km: *g.KM, reason: fmt.Sprintf("Instrument %s has never given a value, and owes one every %v.", g.Name, g.Interval)}
	}
	return trouble{name: g.Name, km: *g.KM, reason: fmt.Sprintf("Instrument %s has given no value since %v, and owes one every %v.", g.Name, g.newest[0].Time(), g.Interval)}
}
