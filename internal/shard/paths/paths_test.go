package paths

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestOnlyStallsThatKeepComingMakeAWayLate(t *testing.T) {
	for every, wantChanges := range map[time.Duration]int{2 * time.Second: 1, time.Minute: 0} {
		way, now, changes := Way{}, steady.Start, 0
		word := func(after, trip time.Duration) {
			was := way.Late
			now = now.Add(after)
			if way.Time(now, trip); way.Late != was {
				changes++
			}
		}
		for range 50 {
			word(10*time.Second, 10*time.Second)
			for range every / (50 * time.Millisecond) {
				word(50*time.Millisecond, 130*time.Millisecond)
			}
		}
		if changes != wantChanges {
			t.Errorf("with a stall every %v the verdict changed %d times", every, changes)
		}
	}
}

// compare has two replicas, which hear each other late, probe so many nodes on storm-cellular links for
// some rounds. It returns in how many of those each was poor. A third of the nodes are dead.
func compare(nodes, rounds int, farther time.Duration, lossier float64) (poor [2]int) {
	var gauges [2]Gauge
	random := rand.New(rand.NewPCG(1, uint64(nodes)))
	for round := range rounds {
		now := steady.Start.Add(time.Duration(round) * Round)
		for i := range gauges {
			g := &gauges[i]
			g.Review(now, []Replica{{OwnLinks: gauges[1-i].OwnLinks, Late: true}})
			for node := range nodes {
				if g.Sent(node, 7); node%3 != 2 && random.Float64() > 0.06+float64(i)*lossier {
					g.Answered(now.Add(180*time.Millisecond+time.Duration(i)*farther), node, 7)
				}
			}
			if g.Poor {
				poor[i]++
			}
		}
	}
	return poor
}

func TestOnlyClearlyWorseLinksArePoor(t *testing.T) {
	for _, nodes := range []int{3, panelSize} {
		if poor := compare(nodes, 60, 40*time.Millisecond, 0); poor != [2]int{} {
			t.Errorf("%d nodes, sound sites: poor in %v rounds", nodes, poor)
		}
		if poor := compare(nodes, 60, 600*time.Millisecond, 0); poor[0] > 0 || poor[1] < 55 {
			t.Errorf("%d nodes, a slow site: poor in %v rounds", nodes, poor)
		}
		if poor := compare(nodes, 60, 0, 0.36); poor[0] > 0 || poor[1] < 40 {
			t.Errorf("%d nodes, a lossy site: poor in %v rounds", nodes, poor)
		}
	}
}

// poorSite has a gauge that has measured poor beside a sound replica.
type poorSite struct {
	Gauge
	way Way
	now steady.Time
}

func newPoorSite() *poorSite {
	s := &poorSite{now: steady.Start}
	s.rounds(1, 90*time.Millisecond, 45*time.Millisecond)
	s.rounds(4, Round, time.Second)
	return s
}

func (s *poorSite) rounds(count int, probe, word time.Duration) {
	for range count {
		for node := range panelSize {
			s.Sent(node, 7)
			s.Answered(s.now.Add(probe), node, 7)
		}
		for range 20 {
			s.now = s.now.Add(Round / 20)
			s.way.Time(s.now, word)
		}
		r := Replica{Late: s.way.Late, Prompt: s.way.Prompt(s.now), Queued: s.way.Queued(s.now)}
		r.Wait, r.Samples = 150*time.Millisecond, mostSamples
		s.Review(s.now, []Replica{r})
	}
}

func TestALinkThatJustCarriesAFollowerHasNotMended(t *testing.T) {
	s := newPoorSite()
	if s.rounds(6, 250*time.Millisecond, 220*time.Millisecond); !s.Poor {
		t.Error("it has mended, though its words stand in a queue")
	}
	if s.rounds(mendedAfter+1, 90*time.Millisecond, 75*time.Millisecond); s.Poor {
		t.Error("it is still poor after the repair")
	}
}
