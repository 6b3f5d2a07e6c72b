package radiosim

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/chance"
)

// Loss is even within a patch, and drifts from one random level to the next
// over a spell.
const (
	patchMetres = 100
	spell       = time.Minute
)

// weather decides losses. Each decision is a pure function of the seed, the
// link and the time, so there is no state to keep for each of a million links.
type weather struct {
	links, reports, levels chance.Draw
	oneWay, fringe         float64
	// reach is the range, in the line's units.
	reach float64
	start roster.Time
	trace *Trace
	// patches begin at the patch that holds the line's origin.
	patches    []patch
	firstPatch int
	// offset is the origin's distance into that patch, in the line's units.
	offset int32
}

type patch struct {
	frames, reports bursts
	// gauges counts the pressure sensors here, and alarming those whose latest reading is.
	gauges, alarming int
}

// bursts is a loss process. Time is cut into segments of random length, each
// of which is a burst, losing everything, with probability share. Outside
// bursts, attempts are lost independently with probability between.
type bursts struct {
	share, between float64
	// pairs is the pairs of segments in a nanosecond.
	pairs float64
}

func newBursts(loss, burstShare float64, length time.Duration) bursts {
	loss = min(loss, 1)
	b := bursts{share: loss * burstShare, between: 1, pairs: 0.5 / float64(length)}
	if b.share < 1 {
		b.between = (loss - b.share) / (1 - b.share)
	}
	return b
}

// level returns the draw, from 0 to 1, of the segment of a link's time that
// holds t. The segment is a burst if that is below b.share.
func (b *bursts) level(link chance.Draw, t roster.Time) float64 {
	at := float64(t)*b.pairs + link.Unit()
	whole := math.Floor(at)
	pair := link.With(uint64(int64(whole)))
	if at-whole < pair.Unit() {
		return pair.With(0).Unit()
	}
	return pair.With(1).Unit()
}

func newWeather(m *Medium) weather {
	covered := m.plan.Widen(m.known, m.plan.Reach)
	west, east := float64(covered.First)*m.plan.Length, float64(covered.Last+1)*m.plan.Length
	first := int(west / patchMetres)
	return weather{
		links: chance.From(m.Seed, "links"), reports: chance.From(m.Seed, "reports"), levels: chance.From(m.Seed, "levels"),
		oneWay: m.Config.OneWay, fringe: m.Config.Fringe, reach: m.plan.Range * perMetre, start: m.plan.Start.Add(m.Past), trace: m.Trace,
		patches: make([]patch, int(east/patchMetres)-first+2), firstPatch: first,
		offset: int32((west - float64(first)*patchMetres) * perMetre),
	}
}

func (w *weather) at(x int32) *patch { return &w.patches[(x+w.offset)/(patchMetres*perMetre)] }

// fading is what a link does to one attempt.
type fading uint8

const (
	unfaded fading = iota
	// garbled frames wake a receiver and keep it on, but fail their checksum.
	garbled
	// blocked frames do not reach it at all.
	blocked
)

// usualFrame is the bytes of a usual report's frame, with its headers. The configured losses hold for frames up to that length.
const usualFrame = 68

// lengthened returns the loss of a frame of so many bytes, where each usualFrame of them may be lost by itself.
func lengthened(loss float64, bytes uint32) float64 {
	if bytes <= usualFrame || loss <= 0 {
		return loss
	}
	return 1 - math.Pow(1-loss, float64(bytes)/usualFrame)
}

// fade decides an attempt on a link with a frame of so many bytes. Bursts, the fringe and a trace's losses block it,
// and the independent losses between bursts garble it. Those and the fringe's are errors in bits, which long frames meet more of.
func (w *weather) fade(now roster.Time, from, to *receiver, bytes uint32) fading {
	t := now - w.start
	b := &w.at(from.x + (to.x-from.x)/2).frames
	link := w.links.With(uint64(min(from.addr, to.addr))<<32 | uint64(max(from.addr, to.addr)))
	back := from.addr > to.addr
	level, attempt := b.level(link, t), link.With(^uint64(t)^uint64(from.addr)<<38)
	if back { // shift this direction's bursts, so that the two overlap only in part
		level -= b.share * w.oneWay
		if level < 0 {
			level++
		}
	}
	switch {
	case level < b.share, w.trace != nil && attempt.With(0).Unit() >= w.trace.delivery(link, back, time.Duration(t)):
		return blocked
	case w.fringe > 0 && attempt.With(1).Unit() < lengthened(w.fringeLoss(from, to), bytes):
		return blocked
	case attempt.Unit() < lengthened(b.between, bytes):
		return garbled
	}
	return unfaded
}

// fringeLoss returns the share of attempts that a link loses for its length. It is negative within half the range.
func (w *weather) fringeLoss(from, to *receiver) float64 {
	return w.fringe * (2*math.Sqrt(float64(from.distance2(to.position)))/w.reach - 1)
}

// swallows decides whether a report vanishes after crossing a link. Whether
// it is doomed depends only on its origin, its sending and the time. A doomed
// one vanishes at any hop with probability 1/3, and at the last for certain,
// so the rate end to end does not depend on the path's length.
func (w *weather) swallows(now roster.Time, origin *receiver, sending uint32, sender transceiver.Addr, lastHop bool) bool {
	b := &w.at(origin.x).reports
	if b.share == 0 && b.between == 0 {
		return false
	}
	source := w.reports.With(uint64(origin.addr))
	fate := source.With(^uint64(sending))
	doomed := b.level(source, now-w.start) < b.share || fate.Unit() < b.between
	return doomed && (lastHop || fate.With(uint64(sender)).Unit() < 1.0/3)
}

// forecast sets each patch's loss until the next survey.
func (w *weather) forecast(m *Medium) {
	c := &m.Config
	if c.FloodLoss > 0 || c.FloodReportLoss > 0 {
		w.gaugeFlood(m)
	}
	since := m.now.Sub(w.start)
	var squalls []Squall
	for _, s := range c.Squalls {
		if since >= s.At && (s.For == 0 || since-s.At < s.For) {
			squalls = append(squalls, s)
		}
	}
	for i := range w.patches {
		p, number := &w.patches[i], w.firstPatch+i
		frames, reports, burst := c.Loss, c.ReportLoss, c.Burst
		if w.trace != nil {
			frames = 0
		}
		subregion := m.plan.SubregionAt((float64(number) + 0.5) * patchMetres)
		for _, s := range squalls {
			if s.First <= subregion && subregion <= s.Last {
				frames, reports, burst = max(frames, s.Loss), max(reports, s.ReportLoss), max(burst, s.Burst)
			}
		}
		flood, drift := float64(p.alarming)/float64(max(1, p.gauges)), c.Unevenness*w.drift(number, since)
		p.frames = newBursts(drifted(frames, drift)+flood*c.FloodLoss, c.BurstShare, burst)
		p.reports = newBursts(drifted(reports, drift)+flood*c.FloodReportLoss, c.BurstShare, burst)
	}
}

// drifted moves a loss by a share of its distance from the nearer of 0 and 1,
// which keeps both its bounds and its mean.
func drifted(loss, drift float64) float64 { return loss + drift*min(loss, 1-loss) }

// drift wanders between -1 and 1, with mean 0.
func (w *weather) drift(patch int, since time.Duration) float64 {
	place := w.levels.With(uint64(patch))
	whole, part := math.Modf(float64(max(0, since))/float64(spell) + place.Unit())
	return (1-part)*place.With(uint64(whole)).Between(-1, 1) + part*place.With(uint64(whole)+1).Between(-1, 1)
}

// gaugeFlood counts the alarming pressures in each patch.
func (w *weather) gaugeFlood(m *Medium) {
	for i := range w.patches {
		w.patches[i].gauges, w.patches[i].alarming = 0, 0
	}
	for i := range m.nodes {
		n := &m.nodes[i]
		id, ok := n.addr.Sensor()
		if !ok || m.plan.Kind(id) != roster.Pressure || m.plan.Spare(id) {
			continue
		}
		if due := m.plan.LastDue(id, m.now); due >= n.nextGauging {
			v, measured := n.walk.Measure(due)
			n.nextGauging, n.alarming = due+1, measured && !m.plan.Scale(id).Normal.Contains(v)
		}
		p := w.at(m.line.receivers[n.lineIndex].x)
		p.gauges++
		if n.alarming {
			p.alarming++
		}
	}
}
