package detect

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Finding opens or updates a subregion's misbehaviour alarm, or closes it if Over is set.
type Finding struct {
	Subregion int
	Since     roster.Time
	// Suspects is the nodes that are worth a patrol, the likeliest first. There may be none yet.
	Suspects []message.Name
	// Weights is the probability that each of them is a culprit, and the same for the runners-up.
	Weights map[message.Name]float64
	Reason  string
	Over    bool
}

const (
	// MaxSuspects bounds the nodes that an alarm names, and maxWeights those that it weighs.
	MaxSuspects, maxWeights = 5, 20
	// A node is named from suspectWeight, and weighed from leastWeight. No weight
	// says more than mostWeight, since the model behind it is not that good.
	suspectWeight, leastWeight, mostWeight = 0.9, 0.1, 0.99

	// quietFor is how long after its last evidence an alarm closes.
	quietFor = 10 * time.Minute
	// updateEvery spaces the updates of an open alarm: each is a signed record.
	updateEvery = time.Minute
)

// finding returns the change to the subregion's alarm, if any.
func (d *Detector) finding(now roster.Time, s *subregion) (Finding, bool) {
	f := Finding{Subregion: s.index, Since: roster.Never}
	var reasons []string
	var latest roster.Time
	for _, v := range s.verdicts {
		if v.given() {
			f.Since, latest, reasons = min(f.Since, v.Since), max(latest, v.Latest), append(reasons, v.Reason)
		}
	}
	switch {
	case reasons != nil && now.Sub(latest) > quietFor:
		// Evidence that has raised one alarm must not raise another.
		s.dismiss(now)
		fallthrough
	case reasons == nil:
		over := !s.closed && (s.toldAt != 0 || now.Sub(d.began) > quietFor)
		s.closed, s.toldAt = s.closed || over, 0
		return Finding{Subregion: s.index, Over: true}, over
	case now.Sub(s.toldAt) < updateEvery || latest.Add(traceFor) < s.toldAt:
		// Notes that point at the culprits come in until traceFor after a loss.
		return f, false
	}
	f.Reason = strings.Join(append(reasons, f.name(d.suspects(s, f.Since))), " ")
	s.closed, s.toldAt = false, now
	return f, true
}

// suspects returns whom the evidence of each test with a verdict points at.
func (d *Detector) suspects(s *subregion, since roster.Time) (all []suspect) {
	switch {
	case s.verdicts[byRefusal].given():
		// That explains the losses, and the resends that it causes jam honest relays.
		all = s.refusals.suspects(s.index)
	case s.verdicts[byComparison].given() || s.verdicts[byRelays].given():
		// Until each relay has had its turn to report, an honest one looks silent.
		trials := s.drops.since(since)
		early := len(s.drops.since(s.logged.Add(-d.plan.Period - 2*settle)))
		all = blame(trials[:max(0, len(trials)-early)])
	}
	if s.verdicts[bySpoils].given() {
		all = append(all, blame(s.spoils.since(since))...)
	}
	return all
}

// name fills in the suspects and their weights, and returns a sentence about them.
func (f *Finding) name(suspects []suspect) string {
	slices.SortFunc(suspects, heavierFirst)
	f.Weights = map[message.Name]float64{}
	var named []string
	for _, s := range suspects {
		who, weight := name(s.who), min(mostWeight, math.Round(100*s.weight)/100)
		if f.Weights[who] > 0 || weight < leastWeight || len(f.Weights) == maxWeights {
			continue
		}
		f.Weights[who] = weight
		if weight >= suspectWeight && len(f.Suspects) < MaxSuspects {
			f.Suspects, named = append(f.Suspects, who), append(named, fmt.Sprintf("%s (%.0f%%)", who, 100*weight))
		}
	}
	if named == nil {
		return "Nobody can be named yet."
	}
	return "The evidence points at " + list(named) + "."
}
