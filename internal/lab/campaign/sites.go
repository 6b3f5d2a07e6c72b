package campaign

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// poorSites sets the sites apart in one of three networks that have several, and makes one of them
// slow, narrow, lossy or starved. Another spell may follow, of any site.
func (d *dice) poorSites() {
	if d = d.own("sites"); d.plan.Replicas == 1 || !d.oneIn(3) {
		return
	}
	d.Deployment.Sites.Between.RoundTrip = pick[time.Duration](d, 0, 10, 40, 80) * time.Millisecond
	// Site 0 is most often the one that leads.
	site, at := pick(d, 0, d.IntN(d.plan.Replicas)), d.between(stormFrom, stormUntil/2)
	for more := true; more && at < stormUntil-10*time.Second; more = d.oneIn(3) {
		f := scenario.Fault{What: scenario.Degrade, Who: scenario.Target{Role: scenario.Site, Index: site}, At: at, For: d.between(5*time.Second, stormUntil-at)}
		// These networks' readings take from 0.02 to 0.3 Mbit/s.
		slow, narrow, lossy := d.scaled(200*time.Millisecond, 2*time.Second), pick(d, 0.016, 0.064, 0.128, 0.256, 0.512), pick(d, 0.03, 0.1, 0.2, 0.4)
		switch d.IntN(5) {
		case 0:
			f.RoundTrip, f.Jitter = slow, pick(d, 0, slow/2)
		case 1:
			f.Mbits = narrow
		case 2:
			f.Loss = lossy
		case 3:
			f.RoundTrip, f.Mbits, f.Loss = slow, narrow, lossy
		default:
			f.What, f.CPU, f.Delay = scenario.Slow, pick(d, 0.02, 0.1), 200*time.Millisecond
		}
		d.Faults = append(d.Faults, f)
		site, at = d.IntN(d.plan.Replicas), at+f.For+d.scaled(time.Second, 2*time.Minute)
	}
}

// checkSlowSite wants the other sites to show a control-down alarm once a long round trip has been the control center's
// only trouble for a while. A link that is also lossy or narrow can be as good as cut.
// The checker cannot ask that, since the truth does not say how poor a site is.
func (t *trial) checkSlowSite(sc *scenario.Scenario, o loadgen.Observation) {
	const slow, namedWithin = 500 * time.Millisecond, 20 * time.Second
	at := o.At.Sub(sim.Start)
	isSlow := func(f scenario.Fault) bool {
		return f.Who.Role == scenario.Site && f.Who.Index != o.Control && f.RoundTrip >= slow && f.Loss == 0 && f.Mbits == 0 &&
			f.At+namedWithin <= at && at < f.At+f.For
	}
	names := func(a api.Alarm) bool { return len(a.Processes) > 0 && a.Closed == nil } // it may have joined a node's
	if slices.ContainsFunc(sc.Faults, isSlow) && t.Checker().OnlyASiteWasPoor(o.At.Add(-namedWithin).Stamp(), o.At.Stamp()) && !slices.ContainsFunc(o.Alarms, names) {
		t.breach(SlowSiteIsNamed, "site %d shows no control-down alarm after %v", o.Control, namedWithin)
	}
}
