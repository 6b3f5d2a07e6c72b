package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// Some sensors meet a rule for a while, and then drown, or read calm again. Each story has its own lag and window.
func TestRandomDrowningsCloseNoDangerWhateverTheLag(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, drown := rand.New(rand.NewPCG(seed, 5)), seed%4 != 0
			lag, over := time.Duration(18+random.IntN(200))*time.Second, time.Duration(10<<random.IntN(4))*time.Second
			wet := []roster.SensorID{21, 23, 25}[:1+random.IntN(3)]
			r := newRig(t, func(c *roster.Config) {
				c.Lag, c.Reach = lag, 0
				c.Danger = []api.Rule{{Threshold: api.Threshold{Above: new(90.0), Count: len(wet), Over: api.Duration(over), Level: api.LevelAction}}}
			})
			rises := r.Now().Add(lag + over + time.Minute)
			ends := rises.Add(time.Duration(1+random.IntN(3)) * r.Plan.Period)
			for before := r.Now(); r.Now() < ends.Add(lag+over+time.Minute); before = r.Now() {
				r.After(time.Second)
				for id := range roster.SensorID(r.Plan.Enrolled()) {
					rep, flooded := parttest.Reading(id, r.Plan.LastDue(id, r.Now())), slices.Contains(wet, id) && r.Now() > rises
					if flooded && r.Now() <= ends {
						rep.Value = 1000
					}
					if rep.Period != r.Plan.LastDue(id, before) && (!flooded || !drown || r.Now() <= ends) {
						r.LogIn(rep.Subregion, r.Entries(rep)...)
					}
				}
				r.look()
			}
			if all := r.Sub.Alarms.OfKind(api.Danger); len(all) != 1 || all[0].Open() != drown {
				t.Errorf("lag %v, over %v, drowned %v: %d episodes, open: %v", lag, over, drown, len(all), r.briefed().openDanger(2) != nil)
			}
		})
	}
}
