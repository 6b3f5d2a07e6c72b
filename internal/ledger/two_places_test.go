package ledger

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// saveAsReleased writes the tracks as 0.4.0 did, with no dispute marked.
func saveAsReleased(l *Ledger, now roster.Time) {
	for home := range l.homes.All {
		sub := l.subregion(home)
		for member, t := range sub.Tracks {
			for i := range t {
				t[i].First.Disputed, t[i].Last.Disputed = false, false
			}
			sub.unsave(member, t.earlier())
		}
		sub.DisputesMarked, sub.dirty = false, true
	}
	l.Checkpoint(now)
}

// Captured sensor 0 reports one slot from the border with subregion 1, and also from the far end of subregion 0. It is silent in periods 9 to 11.
func TestASensorThatGivesTwoPlacesIsSoughtFromBoth(t *testing.T) {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares = []int{1, 1, 1}, 0
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	now, all := plan.PeriodStart(20), roster.Span{Last: 2}
	window := query.Query{Kind: plan.Kind(0), From: plan.PeriodStart(9), To: plan.PeriodStart(12), Watermark: now}
	open := func(store disk.Disk) *Ledger {
		l, err := Open(now, plan, store, keys.Authority{}, all)
		if err != nil {
			panic(err)
		}
		return l
	}
	at := func(period roster.Period, x uint8, value roster.Value) Verified {
		return Verified{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Period: period}, X: x, HasReading: true, Value: value}}}
	}
	digest := func(period roster.Period, s int) Verified {
		return Verified{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 1}}}, Witnessed: []report.Claim{{Slot: roster.Slot{Period: period}, Subregion: s}}}
	}
	crowded := []Verified{at(8, 255, 900)}
	for v := range roster.Value(maxVersions) {
		crowded = append(crowded, at(8, 0, v))
	}
	for name, said := range map[string][]Verified{
		"before the silence":       {at(8, 255, 900), at(8, 0, 400)},
		"with one value":           {at(8, 255, 400), at(8, 0, 400)},
		"in a digest next door":    {digest(8, 1), at(8, 0, 400)},
		"before a digest":          {at(7, 255, 900), at(7, 0, 400), digest(8, 0)},
		"after the silence":        {at(12, 255, 900), at(12, 0, 400)},
		"after a digest":           {digest(12, 0), at(13, 255, 900), at(13, 0, 400)},
		"in more versions than 32": crowded,
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 {
				slices.Reverse(said)
				store := disk.NewMemory()
				l := open(store)
				for i := range said {
					for s := range 2 { // so that each version finds a view of the silences
						l.obstacles(s, plan.Kind(0), 0, now)
					}
					silentParts(l)
					l.Enter(said[i : i+1])
				}
				disputed := l.DisputedFor(window, all)
				require := func(when string, l *Ledger) {
					if gaps := silentParts(l).Gaps; !slices.ContainsFunc(gaps, func(g api.Gap) bool { return g.Sensor == 0 && g.Subregion == 1 }) {
						t.Errorf("%s, its silence is not charged to subregion 1: %+v", when, gaps)
					}
					if got := l.DisputedFor(window, all); len(got) != 1 || !slices.Equal(got, disputed) {
						t.Errorf("%s, a proof would list %v, and at first %v", when, got, disputed)
					}
				}
				require("at once", l)
				l.Checkpoint(now)
				l = open(store)
				require("after a restart", l)
				saveAsReleased(l, now)
				l = open(store)
				require("after an upgrade", l)
				l.Checkpoint(now)
				l = open(store)
				require("upgraded and restarted", l)
				refilled := open(disk.NewMemory())
				var sealed []segment.ID
				for s := range 2 {
					if draft := l.Draft(l.history.intervalAt(s, 8)); draft != nil {
						id, signed := draft.Sign(keys.Authority{}.Signer())
						sealed = append(sealed, id)
						for _, each := range []*Ledger{l, refilled} {
							each.history.store().Put(id, signed)
							each.Adopt(id)
						}
					}
				}
				require("once sealed", l)
				require("from segments alone", refilled)
				l.Checkpoint(now)
				require("sealed and restarted", open(store))
				saveAsReleased(l, now)
				l = open(store)
				silentParts(l)
				for _, id := range sealed {
					l.MarkSealedDisputes(id)
				}
				require("sealed and upgraded", l)
				l.Checkpoint(now)
				require("sealed, upgraded and restarted", open(store))
				saveAsReleased(l, now)
				l = open(store)
				silentParts(l)
				l.MarkDisputesOf(0)
				require("sealed by 0.2.0, and upgraded", l)
				l.Checkpoint(now)
				require("sealed by 0.2.0, upgraded and restarted", open(store))
			}
		})
	}
}

func TestAPlaceThatExpiredBeforeTheUpgradeRulesOutNothing(t *testing.T) {
	for _, thenADigest := range []bool{false, true} {
		l := threeSubregions(t)
		now, reading := l.plan.PeriodStart(20), report.Header{Slot: roster.Slot{Period: 7}, HasReading: true}
		l.Enter([]Verified{{Report: &report.Report{Header: reading}}})
		if thenADigest {
			l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 1}}}, Witnessed: []report.Claim{{Slot: roster.Slot{Period: 8}}}}})
		}
		l.Expire(l.plan.PeriodStart(9))
		soughtNextDoorAfterAStart := func() bool {
			l.Checkpoint(now)
			var err error
			if l, err = Open(now, l.plan, l.disk, keys.Authority{}, l.owned); err != nil {
				t.Fatal(err)
			}
			return slices.ContainsFunc(silentParts(l).Gaps, func(g api.Gap) bool { return g.Sensor == 0 && g.Subregion == 1 })
		}
		if soughtNextDoorAfterAStart() {
			t.Errorf("digest %v: a start that is no upgrade doubts the place", thenADigest)
		}
		saveAsReleased(l, now)
		for start := range 2 {
			if !soughtNextDoorAfterAStart() {
				t.Errorf("digest %v: start %d after the upgrade trusts the place", thenADigest, start+1)
			}
		}
	}
}
