package paths

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// Replicas compare their own links by each probing the same few storage nodes once a Round. Dead nodes
// and slow backhauls weigh on both alike. Those bytes are paid for, so they do that only while one has a doubt.
const (
	// Round is also what a probe counts for if it gets no reply by the next.
	Round = time.Second
	// panelSize is the most nodes that are probed.
	panelSize = 20
	// The mean is of about the last mostSamples. That leaves a margin of 120 ms, which is more than lies between two sound sites.
	mostSamples = 70
	// A doubt lasts doubtFor. One comes every checkEvery by itself, for links that have worsened with no other sign.
	doubtFor, checkEvery = 5 * Round, 5 * steady.Seldom
	// Links count as poor for poorFor after they last measured so. A narrow one measures well once its
	// process has stood back, so while that still hears its replica late it is idleFor.
	poorFor, idleFor = 10 * Round, 10 * steady.Seldom
	// But they have mended after so many Rounds in a row with prompt words, no queue, and probes within evenWith of the
	// replica's. The other site may be the next to fail, and this one must not then follow it.
	mendedAfter, evenWith = 3, 120 * time.Millisecond
)

// Panel returns the nodes to probe, which are spread evenly.
func Panel[T any](nodes []T) (panel []T) {
	size := min(len(nodes), panelSize)
	for i := range size {
		panel = append(panel, nodes[i*len(nodes)/size])
	}
	return panel
}

// Replica is another process of the shard that has been heard lately.
type Replica struct {
	message.OwnLinks
	Late, Prompt, Queued bool
}

// Gauge measures the process's own links, and holds them against its replicas'.
type Gauge struct {
	// OwnLinks is what it has found, for the replicas.
	message.OwnLinks

	doubtedAt, worseAt, roundAt steady.Time
	probes                      []probe
	evenRounds                  int
}

type probe struct {
	node   int
	serial uint32
	took   time.Duration
}

// Doubt has the replicas compare their links.
func (g *Gauge) Doubt(now steady.Time) { g.doubtedAt = now }

// Review must be called once a Round. It reports whether the panel is to be probed now.
func (g *Gauge) Review(now steady.Time, replicas []Replica) (measure bool) {
	var latest time.Duration
	for _, p := range g.probes {
		latest += p.took / time.Duration(len(g.probes))
		g.Samples = min(g.Samples+1, mostSamples)
		g.Wait += (p.took - g.Wait) / time.Duration(g.Samples)
	}
	if g.evenRounds++; !slices.ContainsFunc(replicas, func(r Replica) bool { return r.Prompt && !r.Queued && latest <= r.Wait+evenWith }) {
		g.evenRounds = 0
	}
	if g.Poor && g.evenRounds >= mendedAfter {
		g.Poor, g.Wait, g.Samples = false, latest, len(g.probes)
	}
	if g.roundAt == 0 {
		g.doubtedAt = max(g.doubtedAt, now.Add(-doubtFor))
	}
	g.probes, g.roundAt = g.probes[:0], now

	lasts := poorFor
	for _, r := range replicas {
		if Better(r.OwnLinks, g.OwnLinks) {
			g.worseAt, g.Poor = now, true
		}
		if r.Late && !r.Poor && !Better(g.OwnLinks, r.OwnLinks) {
			lasts = idleFor
		}
		if r.Late || g.Poor || now.Sub(g.doubtedAt) >= checkEvery {
			g.Doubt(now)
		}
	}
	g.Poor, g.Doubts = g.Poor && now.Sub(g.worseAt) < lasts, now.Sub(g.doubtedAt) < doubtFor
	if measure = g.Doubts || slices.ContainsFunc(replicas, func(r Replica) bool { return r.Doubts }); !measure {
		g.Wait, g.Samples = 0, 0
	}
	return measure
}

// Sent takes a probe of this Round.
func (g *Gauge) Sent(node int, serial uint32) {
	g.probes = append(g.probes, probe{node, serial, Round})
}

// Answered reports whether a node's reply is to one of those.
func (g *Gauge) Answered(now steady.Time, node int, serial uint32) bool {
	i := slices.Index(g.probes, probe{node, serial, Round})
	if i >= 0 {
		g.probes[i].took = min(now.Sub(g.roundAt), Round)
	}
	return i >= 0
}

// MayBeWorse reports whether the process's links are worse than a replica's, or are well
// beyond their usual round trip while that one's measurement has yet to come. It can take many seconds over a poor link.
func (g *Gauge) MayBeWorse(than message.OwnLinks, usual time.Duration) bool {
	if than.Samples == 0 {
		than = message.OwnLinks{Wait: usual, Samples: g.Samples}
	}
	return Better(than, g.OwnLinks)
}

// Better reports whether one process's links beat another's by more than chance explains.
func Better(a, b message.OwnLinks) bool {
	samples := min(a.Samples, b.Samples)
	return float64(b.Wait-a.Wait)*math.Sqrt(float64(samples)) > float64(Round)
}
