package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A carried digest is in no track, and for a sensor that drowns in an outage it is the last word for good.
// So each subregion keeps the newest of each sensor, and no request has to search the pages of a long outage for it.

// carriedTrail sums up one sensor's carried digests in one subregion. It is a stored format.
// It may still count those that a log has told since, which the track then has too.
type carriedTrail struct {
	_           struct{} `cbor:",toarray"`
	Sensor      roster.SensorID
	First, Last roster.Period
	// Band is the highest of period Last.
	Band roster.Band
	// Slots has bit n set if period Last-n was carried. It is 0 only in an empty trail.
	Slots uint8
}

// note takes in a digest of the trail's sensor, in any order.
func (t *carriedTrail) note(c report.Claim) {
	switch {
	case t.Slots == 0:
		*t = carriedTrail{Sensor: c.Sensor, First: c.Period, Last: c.Period, Band: c.Band}
	case c.Period > t.Last:
		t.Slots, t.Last, t.Band = t.Slots<<(c.Period-t.Last), c.Period, c.Band
	case c.Period == t.Last:
		t.Band = max(t.Band, c.Band)
	}
	t.First, t.Slots = min(t.First, c.Period), t.Slots|1<<(t.Last-c.Period)
}

// carriedTrails are in order of their sensors.
type carriedTrails []carriedTrail

func (all carriedTrails) find(id roster.SensorID) (int, bool) {
	return slices.BinarySearchFunc(all, id, func(t carriedTrail, id roster.SensorID) int { return cmp.Compare(t.Sensor, id) })
}

func (sub *subregionState) noteCarried(c report.Claim) {
	i, found := sub.Trails.find(c.Sensor)
	if !found {
		sub.Trails = slices.Insert(sub.Trails, i, carriedTrail{})
	}
	sub.Trails[i].note(c)
	sub.dirty = true
}

// loadTrails makes those of a checkpoint from before they were kept.
func (l *Ledger) loadTrails(s int) {
	if sub := l.subregion(s); len(sub.Trails) == 0 {
		for _, digests := range l.carriedIn(s, run{0, roster.MaxPeriods}) {
			for i := range digests {
				sub.noteCarried(digests[i].Claim)
			}
		}
	}
}

// trailFinder finds sensors' newest carried digests. It is good only for one turn at the lock.
type trailFinder struct {
	*Ledger
	to roster.Time
	// rewound has, by subregion, the trails as they stood at that time.
	rewound map[int]carriedTrails
}

// newest returns the trail that has a sensor's newest digest, and its subregion. That is nil if there is none, or it has expired.
func (f *trailFinder) newest(id roster.SensorID) (found *carriedTrail, subregion int) {
	home, _ := f.plan.Home(id)
	for s := range f.plan.Around(home).All {
		trails := f.subregion(s).Trails
		i, listed := trails.find(id)
		if !listed {
			continue
		}
		if trails[i].Last > f.plan.LastDue(id, f.to) {
			trails = f.rewind(s)
		}
		t := &trails[i]
		if t.Slots != 0 && t.Last >= f.floor && (found == nil || t.Last > found.Last || t.Last == found.Last && t.Band > found.Band) {
			found, subregion = t, s
		}
	}
	return found, subregion
}

// rewind reads a subregion's pages backwards, for as long as one can have a sensor's last word.
func (f *trailFinder) rewind(s int) carriedTrails {
	if trails, done := f.rewound[s]; done {
		return trails
	}
	sub := f.subregion(s)
	trails := slices.Clone(sub.Trails)
	// sought has the periods that matter for each trail that goes on past the time.
	sought, oldest := make([]run, len(trails)), roster.Period(roster.MaxPeriods)
	for i, t := range trails {
		sought[i] = run{roster.MaxPeriods, 0}
		home, member := f.plan.Home(t.Sensor)
		if due := f.plan.LastDue(t.Sensor, f.to); t.Last > due {
			logged, _ := f.subregion(home).Tracks[member].newestUpTo(due)
			trails[i].Slots, sought[i] = 0, run{max(t.First, logged, f.floor), due}
			oldest = min(oldest, sought[i].First)
		}
	}
	period, _ := sub.Carried.newestUpTo(f.plan.PeriodAt(f.to))
	for ; period >= oldest; period, _ = sub.Carried.newestUpTo(period - 1) {
		for _, d := range f.carriedAt(s, period) {
			if i, _ := trails.find(d.Sensor); sought[i].First <= period && period <= sought[i].Last {
				trails[i].note(d.Claim)
				sought[i].First = trails[i].Last
			}
		}
		oldest = slices.MinFunc(sought, func(a, b run) int { return cmp.Compare(a.First, b.First) }).First
	}
	if f.rewound == nil {
		f.rewound = map[int]carriedTrails{}
	}
	f.rewound[s] = trails
	return trails
}
