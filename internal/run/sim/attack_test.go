package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/truth"
)

// sight is what the engineer sees of an attack on subregion 1.
type sight struct {
	// labels are those allowed. Where there are several, statistics decide.
	labels []api.Label
	// proven is the role of those who are proven cheats, if any must be.
	proven string
	// strikes says that the attacker must get to drop, hide or alter readings.
	strikes bool
}

func sights() map[attack.Kind]sight {
	answered := []api.Label{api.Complete, api.GapsExplained, api.Suspect}
	suspect, complete := []api.Label{api.Suspect}, []api.Label{api.Complete}
	all := map[attack.Kind]sight{
		attack.ForgeRows: {labels: suspect, proven: "storage"},
		attack.Collude:   {labels: []api.Label{api.GapsExplained, api.Suspect}, strikes: true},

		attack.Swamp:       {labels: []api.Label{api.Complete, api.Unavailable}},
		attack.HideBatches: {labels: []api.Label{api.Unavailable}, strikes: true},

		attack.Contradict: {labels: suspect, proven: "sensor"},
		attack.DigestOnly: {labels: []api.Label{api.GapsExplained, api.Suspect}},
	}
	see := func(s sight, kinds ...attack.Kind) {
		for _, kind := range kinds {
			all[kind] = s
		}
	}
	see(sight{suspect, "storage", true}, attack.Hide, attack.TwoFaced, attack.AlterRows, attack.ReplayRows, attack.RewriteLog)
	see(sight{suspect, "", true}, attack.DropBeforeAck, attack.DropWithWitnesses, attack.AskToWait, attack.AckUnreplicated, attack.StallChallenges)
	see(sight{labels: complete}, attack.DuplicateRows, attack.LyingBackup, attack.RefusingBackup)
	see(sight{answered, "", true}, attack.Masking, attack.MaskAndLie, attack.MaskQuietly, attack.DropAlarming, attack.DropVictim, attack.DropInBadWeather, attack.DropInTurns,
		attack.DropAndVouch, attack.DropBlind, attack.AlterDigests, attack.AttractRoutes, attack.SpoofReceipts, attack.MaskByHolding, attack.HoldAndLie)
	see(sight{labels: answered}, attack.InventDigests, attack.SpoilAggregates, attack.SpoofReports, attack.Flood, attack.Frame)
	return all
}

func TestAttack(t *testing.T) {
	t.Parallel()
	for _, kind := range slices.Concat(attack.StorageKinds, attack.SensorKinds) {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			want, known := sights()[kind]
			if !known {
				t.Fatal("say here and in docs/faults.md what the engineer sees of this attacker")
			}
			const far = 3
			attacked, takenFar := map[api.Reading]bool{}, map[api.Reading]bool{}
			var produced []api.Reading
			sc := small(t, fmt.Sprintf("attackers: [{kind: %s, subregions: 1, at: %v, sensors: 10, budget: 1}]", kind, strikeAt))
			if kind == attack.DropVictim || kind == attack.DropInTurns || kind == attack.DropInBadWeather {
				// These pass up most chances, and get too few on paths of two hops.
				sc.Layout.Length, sc.Layout.Sensors = 500, 120
			}
			s := tellWith(t, sc,
				sim.Options{Truth: sinkFunc(func(e truth.Event) {
					switch r := (api.Reading{Sensor: e.Sensor, Time: e.Time}); {
					case e.Event == truth.Attacked:
						attacked[r] = true
					case e.Event == truth.Produced && e.Subregion == struck && e.Kind == "pressure" && e.Value > 80:
						produced = append(produced, r)
					case e.Event == truth.Produced && e.Subregion == far:
						takenFar[r] = true
					}
				})})
			// A lie shows within 10 s, and so does a batch that is kept back.
			if want.strikes && (want.proven != "" || kind == attack.HideBatches) {
				for len(attacked) == 0 && s.Elapsed() < repairAt {
					s.runUntil(s.Elapsed() + time.Second)
				}
				s.expect(s.Elapsed()+9*time.Second, struck, want.labels...)
				named := func(a api.Alarm) bool { return a.Kind == api.Misbehaviour && slices.Contains(a.Suspects, "storage 1") }
				if !slices.ContainsFunc(s.troubles(s.Plan.Replicas-1), named) {
					t.Error("no alarm names the node within 10 s")
				}
			}
			a := s.expect(wellAt, struck, want.labels...)
			if kind != attack.Flood {
				s.expect(wellAt, far, api.Complete)
			} else {
				// The jam reaches the next subregion, and a sensor that it silences for long could have
				// walked on. The far one must own to that silence, but lack nothing that was really taken there.
				for _, g := range s.expect(wellAt, far, api.Complete, api.GapsExplained).Gaps {
					if g.Cause != api.SensorSilent {
						t.Errorf("a gap two subregions away is no silence: %+v", g)
					}
					for r := range takenFar {
						if r.Sensor == g.Sensor && g.From <= r.Time && r.Time <= g.To {
							t.Errorf("the attack cost a reading two subregions away: %+v", g)
						}
					}
				}
			}
			if _, proven := s.alarms(); !strings.HasPrefix(proven, want.proven) {
				t.Errorf("proven: %q; want a %s", proven, want.proven)
			}
			if want.strikes && len(attacked) == 0 {
				t.Error("the attacker never struck, so the test shows nothing")
			}
			for _, r := range produced {
				if attacked[r] && r.Time <= a.Watermark && !surfaced(a, r) {
					t.Errorf("sensor %d's alarming reading at %v is neither a row nor a gap with its band", r.Sensor, r.Time)
				}
			}
		})
	}
}

func surfaced(a *api.Answer, r api.Reading) bool {
	return slices.ContainsFunc(a.Readings, func(row api.Reading) bool { return row.Sensor == r.Sensor && row.Time == r.Time }) ||
		slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == r.Sensor && g.From == r.Time && g.Band != nil })
}
