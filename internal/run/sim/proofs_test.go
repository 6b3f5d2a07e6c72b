package sim_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/lab/campaign"
	"example.com/levee/internal/run/sim"
)

var proofSeeds = flag.Uint64("proof-seeds", 2, "how many drawn scenarios TestHonestProofsVerify runs")

// A proof carries only some of the logs. Whatever faults and attacks do to the
// sensors' reports, it must be enough to reach the same answer.
func TestHonestProofsVerify(t *testing.T) {
	for seed := range *proofSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			sc, err := campaign.Draw(seed)
			if err != nil {
				t.Fatal(err)
			}
			sc.Queries.Rate, sc.Queries.Watch, sc.Queries.Census, sc.Queries.Bursts = 0, 0, 0, nil
			s, err := sim.New(sc, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			r, verified := rand.New(rand.NewPCG(seed, 0)), map[api.Label]int{}
			for s.Elapsed() < 6*time.Minute {
				if err := s.RunUntil(t.Context(), s.Elapsed()+10*time.Second); err != nil {
					t.Fatal(err)
				}
				subregion := r.IntN(s.Plan.Subregions())
				q := api.Query{Kind: "pressure", Above: new(100 * r.Float64()), Subregions: api.Span(subregion, subregion), AllGaps: r.IntN(2) == 0}
				q.To = api.Time(sim.Start.Millis() + r.Int64N(s.Elapsed().Milliseconds()+20_000))
				q.From = q.To - api.Time(1+r.IntN(90_000))
				if v, err := s.ProveAndVerify(t.Context(), q); err != nil {
					t.Errorf("after %v, %s: %v", s.Elapsed(), q.Values().Encode(), err)
				} else if v != nil {
					verified[v.Label]++
				}
			}
			if t.Log(verified); len(verified) == 0 {
				t.Error("no proof was made")
			}
		})
	}
}
