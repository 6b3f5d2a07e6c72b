package detect

import (
	"iter"
	"math"
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Captured sensors can lie both ways: to frame an honest node, and to clear an accomplice. So
// the evidence from any one sensor's notes is capped in both directions.
const (
	// accuserCap is the largest fraction of an alarm's evidence that one sensor's notes can
	// supply, so an alarm needs four accusers.
	accuserCap = 0.3
	// liarOdds is a hypothesis's prior that any one sensor's word is false and
	// must be set aside. That keeps the bound, where simply ignoring good news
	// would not. It costs log(liarOdds) for each such sensor, and liarsPrice for
	// believing a subregion's worth of others.
	liarOdds   = 1.0 / 2000
	liarsPrice = 0.25
)

var liarFloor = math.Log(liarOdds)

// accuserEvidence is the net evidence from one accuser.
type accuserEvidence float64

// add adds evidence, and returns the change in the total that counts, which is never below
// liarFloor.
func (w *accuserEvidence) add(nats float64) float64 {
	before := max(float64(*w), liarFloor)
	*w += accuserEvidence(nats)
	return max(float64(*w), liarFloor) - before
}

func (w accuserEvidence) setAside() bool { return float64(w) < liarFloor }

// bets yields the parts that the hypothesis bets on, from the newest trial
// back. What its culprits say of each other is not among them.
func (h *hypothesis) bets(trials []*trial) iter.Seq2[*trial, *part] {
	return func(yield func(*trial, *part) bool) {
		for _, t := range slices.Backward(trials) {
			if t.At < h.since {
				return
			}
			if t.Courier && !habits[h.habit].couriers {
				continue
			}
			stage := -1
			for i := range t.Parts {
				p := &t.Parts[i]
				if int(p.Stage) == stage || !slices.Contains(h.culprits, p.Who) || p.Accuser != p.Who && slices.Contains(h.culprits, p.Accuser) {
					continue
				}
				stage = int(p.Stage)
				if !yield(t, p) {
					return
				}
			}
		}
	}
}

// evidenceSum sums evidence, accuser by accuser.
type evidenceSum struct {
	sum       float64
	byAccuser map[transceiver.Addr]accuserEvidence
}

func newEvidenceSum() *evidenceSum {
	return &evidenceSum{byAccuser: map[transceiver.Addr]accuserEvidence{}}
}

func (s *evidenceSum) add(accuser transceiver.Addr, nats float64) {
	w := s.byAccuser[accuser]
	s.sum += w.add(nats)
	s.byAccuser[accuser] = w
}

func (h *hypothesis) weigh(trials []*trial) *evidenceSum {
	s := newEvidenceSum()
	for t, p := range h.bets(trials) {
		s.add(p.Accuser, t.evidence(p, h.habit))
	}
	return s
}

// Honest relays fail in bunches, when a dead end or a jam lies ahead, and the
// more readings there are the bigger a bunch is. So failures count for at most
// bunch nats at once, and after that at a pace that slows in a flood.
const (
	bunch = 8
	// One reading, its resends and its couriers meet the same trouble, and count for this much.
	oneReading = 4.5
	// Paces are in nats a minute, and crowds in readings a minute.
	usualPace, usualCrowd = 40, 20
	leastPace             = 16
)

func (t *trial) pace() float64 {
	return max(leastPace, usualPace*math.Pow(usualCrowd/max(1, float64(t.Crowd)), 2))
}

// withstands reports whether the evidence still reaches the price once every
// doubt has been allowed. Each only takes evidence away, so the bound holds.
func (h *hypothesis) withstands(trials []*trial, price float64) bool {
	s, limit := newEvidenceSum(), accuserCap*price
	accused, excused := map[transceiver.Addr]float64{}, map[transceiver.Addr]float64{}
	room, forReading, newer := float64(bunch), 0.0, roster.Never
	for t, p := range h.bets(trials) {
		nats := t.evidence(p, h.habit)
		// A node may say as much as it likes against itself.
		if !p.Failed || p.Accuser == p.Who {
			s.add(p.Accuser, nats)
			continue
		}
		// It was lost further on, if an outsider had it afterwards. That one may
		// be an accomplice, so its word goes only as far as any other's.
		if !slices.Contains(h.culprits, p.LastHolder) {
			excuse := min(nats, -liarFloor-excused[p.LastHolder])
			excused[p.LastHolder], nats = excused[p.LastHolder]+excuse, nats-excuse
		}
		// A failure also rests on the word of the trial's origin, who could have
		// doomed the sending with a bad tag.
		nats = min(nats, limit-accused[p.Accuser], limit-accused[t.Origin])
		if t.Crowd > 0 {
			room = min(bunch, room+t.pace()*newer.Sub(t.At).Minutes())
			if t.At != newer {
				forReading = oneReading
			}
			nats = min(nats, room, forReading)
			room, forReading, newer = room-nats, forReading-nats, t.At
		}
		accused[p.Accuser] += nats
		if t.Origin != p.Accuser {
			accused[t.Origin] += nats
		}
		s.add(p.Accuser, nats)
	}
	return s.sum > price
}
