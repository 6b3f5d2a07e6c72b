package check

import (
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/world/truth"
)

// A site that is slow, narrow, lossy or starved must be no worse than a dead one.
const (
	// poorSiteShows is how long the other sites have to turn to their own links.
	poorSiteShows = 5 * second
	// A lossy backhaul makes a part unavailable now and then by itself. So that is
	// allowed in luckless of the seconds in which any was asked for, and in one of lucklessAmong more.
	luckless, lucklessAmong = 2, 50
)

// siteTally counts the seconds of a poor spell in which healthy parts were asked for, and in which one was unavailable.
type siteTally struct{ asked, unavailable map[api.Time]bool }

// poorSite returns a fault that has made one site poor throughout an interval, if nothing else has lately
// struck the control center, or the holders of subregion s or of its neighbours.
func (h *history) poorSite(s int, during interval) (poor *fault) {
	site := h.options.SiteOf
	for _, f := range h.controls {
		switch {
		case !f.unrecovered().overlaps(during):
		case site == nil || f.what != truth.Degrade && f.what != slowFault, poor != nil && site(poor.control) != site(f.control), f.from > during.from || f.to < during.to:
			return nil
		case poor == nil:
			poor = f
		}
	}
	struck := func(p subregionHistory) bool {
		return slices.ContainsFunc(p.faults, func(f *fault) bool { return f.unrecovered().overlaps(during) })
	}
	if poor == nil || h.sparse(s) || h.attackerNear(s) || slices.ContainsFunc(h.near(s, attackReach), struck) {
		return nil
	}
	return poor
}

// beyondPoorSite reports whether no control process that had a fault in an interval touches a subregion's shard. What
// that shard then finds of its storage nodes has passed through no poor process, and has another cause, such as their hosts.
func (h *history) beyondPoorSite(s int, during interval) bool {
	touches := h.options.Touches
	return touches != nil && !slices.ContainsFunc(h.controls, func(f *fault) bool {
		return f.unrecovered().overlaps(during) && (f.control < 0 || touches(f.control, s))
	})
}

// OnlyASiteWasPoor reports whether one site was poor from one moment to another, while the rest of the control center and some subregion had no fault.
func (c *Checker) OnlyASiteWasPoor(from, to api.Time) bool {
	for s := range c.history.subregions {
		if c.history.poorSite(s, interval{from, to}) != nil {
			return true
		}
	}
	return false
}

// besidePoorSite demands that another site answers for a healthy part.
func (j *judge) besidePoorSite(p *part) {
	h := j.history
	if !p.healthy || p.query.Class != loadgen.Example && p.query.Class != loadgen.Watch || p.answer.Watermark < h.first+h.period || p.query.Last >= h.options.Retention {
		return
	}
	during := interval{p.flight.from - poorSiteShows, p.flight.to}
	poor := h.poorSite(p.Subregion, during)
	if poor == nil || h.takenAt(p.asked, h.options.SiteOf(poor.control)) {
		return
	}
	// Any other reason may be a far process's doing, as when a gateway has waited for it. The guard counts the part either way.
	if p.Label == api.Unavailable && strings.HasPrefix(p.Reason, "storage ") && h.beyondPoorSite(p.Subregion, during) {
		return
	}
	tally, known := j.poorSpells[poor]
	if !known {
		tally = siteTally{map[api.Time]bool{}, map[api.Time]bool{}}
		j.poorSpells[poor] = tally
	}
	j.verdict.PartsBesidePoorSite++
	if tally.asked[p.received/second] = true; p.Label != api.Unavailable {
		return
	}
	j.verdict.UnavailableBesidePoorSite++
	if tally.unavailable[p.received/second] = true; len(tally.unavailable) > luckless+len(tally.asked)/lucklessAmong {
		j.broke(poorSiteIsHidden, p, "%s, though only control %d's site has been poor, since %v", p.Reason, poor.control, poor.from)
	}
}

// takenAt reports whether a query is known to have been taken by a process of a site.
func (h *history) takenAt(a *asked, site int) bool {
	return a.server != nil && h.options.SiteOf(*a.server) == site || a.gatewaySite != nil && *a.gatewaySite == site
}

// blame checks that a node-down alarm is not for a poor site's trouble. A site that is so poor as to be cut off may say that of itself.
func (j *judge) blame(at api.Time, alarm *api.Alarm) {
	h, raised := j.history, interval{alarm.Raised, alarm.Raised}
	if alarm.Kind != api.NodeDown || j.accused[alarm.ID] || slices.ContainsFunc(h.controls, (*fault).skews) ||
		slices.ContainsFunc(covered(alarm), func(s int) bool { return h.poorSite(s, raised) == nil }) {
		return
	}
	// An alarm that a node's real fault had opened keeps its kind when a poor site raises it again.
	struck := func(s int) bool {
		return h.subregions[s].nodeFault(interval{alarm.Opened, alarm.Raised}, (*fault).down)
	}
	if alarm.Opened < alarm.Raised && !strings.Contains(alarm.Reason, "storage") && slices.ContainsFunc(covered(alarm), struck) {
		return
	}
	if slices.ContainsFunc(h.controls, func(f *fault) bool {
		// One that has been cut off since then says so too, and the alarm has the latest words.
		cutOff := f.overlaps(raised) || f.down() && f.overlaps(interval{alarm.Raised, at})
		return cutOff && strings.Contains(alarm.Reason, fmt.Sprintf("Control process %d ", f.control))
	}) {
		return
	}
	j.accused[alarm.ID] = true
	nearPoorSite := func(s int) bool { return !h.beyondPoorSite(s, raised) }
	if len(covered(alarm)) > 0 && !slices.ContainsFunc(covered(alarm), nearPoorSite) {
		j.verdict.NodeDownBeyondPoorSite++
		return
	}
	j.breach(poorSiteIsNamed, at, "alarm %s, of %v: %s", alarm.ID, alarm.Raised, alarm.Reason)
}

// leftToPoorSite reports whether a shard with one of some parts had no replica but behind a poor link, for which the other shards then wait.
func (h *history) leftToPoorSite(parts []api.Part, during interval) bool {
	return h.options.Sharded && slices.ContainsFunc(parts, func(p api.Part) bool {
		struck, poor := map[int]bool{}, false
		for _, f := range h.controls {
			switch {
			case f.control < 0 || h.options.Owns != nil && !h.options.Owns(f.control, p.Subregion):
			case f.what == truth.Degrade && f.overlaps(during):
				struck[f.control], poor = true, true
			case f.what != truth.Degrade && f.unrecovered().overlaps(during):
				struck[f.control] = true
			}
		}
		return poor && len(struck) >= h.options.Replicas
	})
}
