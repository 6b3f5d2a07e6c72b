package danger

import (
	"fmt"
	"math"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Peak returns the reading of subregion s that went furthest in the rule's direction, or nil if there is none.
func (r *Rule) Peak(plan *roster.Plan, s int, readings []Reading) *api.Peak {
	low := r.Below != nil
	var best *Reading
	for i := range readings {
		reading := &readings[i]
		if best == nil || low && certain(reading, low) < certain(best, low) || !low && certain(reading, low) > certain(best, low) {
			best = reading
		}
	}
	if best == nil {
		return nil
	}
	peak := &api.Peak{Kind: r.Kind, Value: certain(best, low).Float(), Low: low, ByBand: best.Value.Min != best.Value.Max,
		Sensor: int(best.Sensor), Subregion: s, Time: best.Taken.Stamp()}
	if best.Placed {
		peak.KM = new(plan.KM(s, best.X))
	}
	return peak
}

// clustered is the log of the likelihood ratio above which one length of levee
// stands out from the rest. Readings that are spread evenly seldom give over 8.
const clustered = 9

// Where returns the length of subregion s that has the readings beyond the
// limit. A few of those occur everywhere, so where they crowd together, it
// leaves out the strays: this is Kulldorff's scan statistic.
func (r *Rule) Where(plan *roster.Plan, s int, readings []Reading) api.KMRange {
	t := r.tally(readings)
	var ends []int
	var before [cells + 1]count
	for x := range cells {
		before[x+1] = before[x].plus(t.cell(x))
		if t.placed[x].beyond > 0 {
			ends = append(ends, x)
		}
	}
	if r.Rise != nil || len(ends) == 0 || !r.shown(t) && r.mayCrowd(t) {
		return wholeOf(plan, s)
	}
	all := before[cells]
	first, last, best := ends[0], ends[len(ends)-1], all.logLikelihood()+clustered
	even := chanceOf(all.share())
	for i, from := range ends {
		for _, to := range ends[i:] {
			inside := before[to+1].minus(before[from])
			if int64(inside.beyond)*int64(all.all()) <= int64(all.beyond)*int64(inside.all()) {
				continue
			}
			outside := all.minus(inside)
			if even.mostLikely(inside)+even.mostLikely(outside) < best {
				continue
			}
			if fit := inside.logLikelihood() + outside.logLikelihood(); fit > best {
				first, last, best = from, to, fit
			}
		}
	}
	return api.KMRange{From: plan.KM(s, uint8(first)), To: plan.KM(s, uint8(last))}
}

// chance is that of a reading's being beyond the limit, with its logarithm and that of the opposite.
type chance struct{ p, logP, logQ, perVariance float64 }

func chanceOf(p float64) chance { return chance{p, math.Log(p), math.Log(1 - p), 1 / (p * (1 - p))} }

// mostLikely bounds a count's logLikelihood from above, and takes no logarithm. Its gain over any other chance is at most Pearson's chi-squared.
func (c chance) mostLikely(t count) float64 {
	beyond, all := float64(t.beyond), float64(t.all())
	excess := beyond - c.p*all
	return beyond*c.logP + (all-beyond)*c.logQ + excess*excess*c.perVariance/max(1, all)
}

func wholeOf(plan *roster.Plan, s int) api.KMRange {
	return api.KMRange{From: plan.KM(s, 0), To: plan.KM(s, cells-1)}
}

// Places returns the one that stands out most. It adds the next for as long as the
// readings away from those are, among themselves, half way to meeting the rule.
func (r *Rule) Places(plan *roster.Plan, s int, readings []Reading) []api.KMRange {
	places, away, margin := []api.KMRange{r.Where(plan, s, readings)}, slices.Clone(readings), max(r.Within, plan.Range)/1000
	for r.Rise == nil {
		last := places[len(places)-1]
		near := api.KMRange{From: last.From - margin, To: last.To + margin}
		away = slices.DeleteFunc(away, func(h Reading) bool { return !h.Placed || near.Contains(plan.KM(s, h.X)) })
		if !r.anywhere(r.tally(away), func(here, _ count) bool { return r.enough(2*here.beyond, here.all()) }) {
			break
		}
		places = append(places, r.Where(plan, s, away))
	}
	return places
}

func (t count) share() float64 { return float64(t.beyond) / float64(t.all()) }

func (t count) logLikelihood() float64 {
	if t.beyond == 0 || t.beyond == t.all() {
		return 0
	}
	return float64(t.beyond)*math.Log(t.share()) + float64(t.all()-t.beyond)*math.Log(1-t.share())
}

// Explain says what one window of subregion s held. It has nothing that an operator wrote.
func (r *Rule) Explain(s int, readings []Reading) string {
	if r.Rise != nil && !r.Met(readings) && slices.ContainsFunc(readings, isCarried) {
		return fmt.Sprintf("The highest %s readings in subregion %d have risen by %v %s a minute or more. Only alarming ones are heard from there, carried along the levee, so the mean is not known.",
			r.Kind, s, *r.Rise, api.Units[r.Kind])
	}
	if r.Rise != nil {
		return r.explainRise(s, readings)
	}
	tally := r.tally(readings)
	if !r.shownAmongAll(tally) && r.shown(tally) {
		tally = tally.logged()
	}
	t := tally.total
	if !r.shown(tally) && r.mayCrowd(tally) {
		return fmt.Sprintf("At least %d %s readings in subregion %d were %s over %v. They were carried along the levee without their places, and may lie within %v m.",
			t.beyond, r.Kind, s, r.Limit(), r.Over, r.Within)
	}
	if t.among > 0 {
		return fmt.Sprintf("At least %d of about %d %s readings in subregion %d were %s over %v. Only alarming ones are heard from there, carried along the levee.",
			t.beyond, t.heard+t.among, r.Kind, s, r.Limit(), r.Over)
	}
	return fmt.Sprintf("%d of %d %s readings in subregion %d were %s over %v.", t.beyond, t.heard, r.Kind, s, r.Limit(), r.Over)
}
