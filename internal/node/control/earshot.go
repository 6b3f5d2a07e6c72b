package control

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/proto/roster"
)

// A missed slot says something about a sensor only if this process would have
// heard it. A subregion is within earshot while its own node listens.

const (
	// relayRecovery is the window of a sensor's transmit budget. One that has spent it relays again by then.
	relayRecovery = 5 * time.Minute
	// longestBacklog is how much a sensor's buffer holds.
	longestBacklog = 4 * time.Hour
)

// earshot is when a subregion was last out of it.
type earshot struct {
	health
	// looked is when it was last observed.
	looked roster.Time
	// regained is the end of the latest spell in which whole reports can have been lost.
	regained roster.Time
}

// listens reports whether what a storage node hears has been read. One that hears
// nothing still listens, since that may be because every sensor has drowned.
func listens(r availability.Reason) bool {
	return r == availability.Available || r == availability.RadioCut
}

// withinEarshot reports whether a followed subregion is, as of the latest replies.
func (w *watcher) withinEarshot(sub *subregion) bool { return listens(w.assessor.condition(sub)) }

// neighboursListen asks for all of them, since each is too far for half of a subregion's sensors.
func (w *watcher) neighboursListen(sub *subregion) bool {
	for s := range w.plan.Widen(roster.Span{First: sub.index, Last: sub.index}, 1).All {
		if s != sub.index && w.layout.followed.Contains(s) && !listens(w.assessor.condition(w.layout.subregion(s))) {
			return false
		}
	}
	return true
}

// watchEarshot must be called once a heartbeat for each followed subregion.
func (w *watcher) watchEarshot(sub *subregion) {
	now, e := w.clock.Now(), &sub.earshot
	// Sensors resend for longer than downAfter. While this process was held up, anything may have happened.
	if e.outFor(now, downAfter) || e.looked == 0 || now.Sub(e.looked) > w.plan.Period {
		e.regained = now
	}
	e.regained = min(e.regained, w.clock.Date()) // it is held against the readings' dates
	e.observe(now, w.withinEarshot(sub))
	e.looked = now
}

// strained reports whether a followed subregion's sensors may be resending what an outage held
// up. Their backlog takes about as long to drain as it took to fill, or three times that after an overloaded detour.
func (w *watcher) strained(sub *subregion) bool {
	times := time.Duration(1)
	if detourLoad(w.plan, sub.index) > promptLoad {
		times = 3
	}
	return sub.health.outFor(w.clock.Now(), downAfter) || slices.ContainsFunc(sub.alarms.Episodes(), func(e alarm.Episode) bool {
		return e.Kind == api.NodeDown && (e.Open() || w.clock.Date().Sub(e.Closed) < times*min(e.Closed.Sub(e.Opened), longestBacklog))
	})
}

// certainty is how much a sensor's silence says.
type certainty int

const (
	// unheard: it may have walked out of earshot, or has not been back within it for two slots.
	unheard certainty = iota
	// doubtful: relays that an outage has worn out may be refusing its reports.
	doubtful
	certain
)

// hearing is what outages there have been around one owned subregion, as of one moment.
type hearing struct {
	plan   *roster.Plan
	now    roster.Time
	around roster.Span
	// regained and strained cover around. A subregion that is out of earshot has regained it just now.
	regained []roster.Time
	strained []bool
}

func (w *watcher) hearing(s int) *hearing {
	h := &hearing{plan: w.plan, now: w.clock.Date(), around: w.plan.LogsOf(roster.Span{First: s, Last: s})}
	for other := range h.around.All {
		sub := w.layout.subregion(other)
		regained := sub.earshot.regained
		if !w.withinEarshot(sub) {
			regained = h.now
		}
		h.regained, h.strained = append(h.regained, regained), append(h.strained, w.strained(sub))
	}
	return h
}

// judge says what the silence of a sensor, last heard in that subregion, means.
func (h *hearing) judge(sensor api.Sensor) certainty {
	places, heard := h.plan.Around(sensor.Home), h.lastHeard(sensor)
	if sensor.LastHeard != nil {
		// A node also hears the nearer half of each neighbour's subregion. So a sensor that walks
		// towards an outage is heard until it is well inside, unless it was unheard from the first.
		places = h.walk(sensor, 2*h.plan.Period, h.plan.Length/2)
		if h.regainedIn(places) > heard {
			places = h.walk(sensor, h.now.Sub(heard), 0)
		}
	}
	since := h.regainedIn(places)
	// Reports for a node that is out are relayed through its backups' subregions, where others roam.
	relays := h.plan.Widen(places, roster.StorageReach)
	switch {
	case h.now.Sub(since) < h.twoSlots():
		return unheard
	case h.now.Sub(max(since, heard)) < relayRecovery+h.plan.Lag && slices.Contains(cover(h.strained, h.around, relays), true):
		return doubtful
	}
	return certain
}

func (h *hearing) twoSlots() time.Duration { return 2*h.plan.Period + h.plan.Lag }

// lastHeard gives the start of its first period for a sensor that has never been heard.
func (h *hearing) lastHeard(sensor api.Sensor) roster.Time {
	if sensor.LastHeard == nil {
		return h.plan.PeriodStart(h.plan.FirstPeriod(roster.SensorID(sensor.Sensor)))
	}
	return roster.TimeOf(sensor.LastHeard.UTC())
}

// regainedBeside returns when a neighbour of subregion s was last out of earshot.
func (h *hearing) regainedBeside(s int) (since roster.Time) {
	for other := range h.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		if other != s {
			since = max(since, h.regained[other-h.around.First])
		}
	}
	return since
}

// walk returns the subregions that a sensor can reach in some time, and enter by more than so many metres.
func (h *hearing) walk(sensor api.Sensor, d time.Duration, depth float64) roster.Span {
	// The range allows for a position that is known only roughly.
	far, territory := max(0, h.plan.TopSpeed*d.Seconds()+h.plan.Range-depth), h.plan.Around(sensor.Home)
	return roster.Span{
		First: min(sensor.Subregion, max(territory.First, h.plan.SubregionAt(sensor.X-far))),
		Last:  max(sensor.Subregion, min(territory.Last, h.plan.SubregionAt(sensor.X+far))),
	}
}

func (h *hearing) regainedIn(places roster.Span) roster.Time {
	return slices.Max(cover(h.regained, h.around, places))
}

// cover returns the items for the wanted subregions, out of a list for all. The two must overlap.
func cover[T any](list []T, all, wanted roster.Span) []T {
	return list[max(0, wanted.First-all.First):min(len(list), wanted.Last-all.First+1)]
}
