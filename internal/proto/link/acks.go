package link

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/levee/internal/proto/steady"
)

// Numbered packets are sent again, unchanged, until they are acknowledged. An
// acknowledgement waits a Moment for a packet that is going its way anyway.
const (
	// span is how many may follow the oldest that is unacknowledged: as many as one ack can name.
	span = 64
	// A session ends once its packets have gone unacknowledged for a Stall, and through
	// giveUpSilences timeouts. A process that was itself paused has seen only one.
	giveUpSilences = 4
	lossOver       = 32
)

// received is which of the peer's numbered packets have come.
type received struct {
	// All before next have come, and next+i has if bit i of beyond is set.
	next   uint16
	beyond uint64
	// The highest came at highestAt, and was a repeat if highestRepeat is set.
	highestAt     steady.Time
	highestRepeat bool
	// owedAt is when an acknowledgement must go, or 0 if none is owed.
	owedAt steady.Time
}

// add reports whether the packet is new. A repeat is acknowledged again, since the last ack may have been lost.
func (r *received) add(now steady.Time, p *packet) (fresh bool) {
	ahead := p.number - r.next
	fresh = ahead < span && r.beyond>>ahead&1 == 0
	if fresh {
		if r.beyond>>ahead == 0 {
			r.highestAt, r.highestRepeat = now, p.repeat
		}
		r.beyond |= 1 << ahead
		run := bits.TrailingZeros64(^r.beyond)
		r.next, r.beyond = r.next+uint16(run), r.beyond>>run
	}
	if r.owedAt == 0 {
		r.owedAt = now.Add(steady.Moment)
	}
	// The sender is waiting, for room in its window or for news of a loss.
	if p.hurry || !fresh || ahead > 0 {
		r.owedAt = now
	}
	return fresh
}

func (r *received) ackAt() steady.Time {
	if r.owedAt == 0 {
		return steady.Never
	}
	return r.owedAt
}

// ack returns the acknowledgement, if one is owed.
func (r *received) ack(now steady.Time) (_ ack, owed bool) {
	owed = r.owedAt != 0
	r.owedAt = 0
	return ack{r.next, r.beyond, now.Sub(r.highestAt), millis(r.highestAt), r.highestRepeat}, owed
}

// sent is the numbered packets from the oldest that is unacknowledged.
type sent struct {
	packets []*sentPacket
	next    uint16
	// flying is the bytes of those that are on their way.
	flying int
	trip   roundTrip
	delay  delay
	// loss is the share of about the last lossOver packets that had to go again.
	loss float64
	// overtakenAt is when the latest packet was sent that has been acknowledged.
	overtakenAt steady.Time
	launchedAt  steady.Time
	// silences counts the timeouts since waitingSince, when an ack last brought news or the wait for one began.
	silences     int
	waitingSince steady.Time
	// silentAt is when the latest timeout was.
	silentAt steady.Time
}

type sentPacket struct {
	number uint16
	chunks []byte
	state  packetState
	// It first went at firstAt, and last at at.
	firstAt, at steady.Time
	// repeated is set if it has gone twice.
	repeated bool
	// pressing is set if the window was half full when it went. Only such a packet shows that a wider one would be used.
	pressing bool
}

type packetState uint8

const (
	lost packetState = iota // or yet to be sent
	flying
	acked
)

// size allows for the headers of the packet, its seal, UDP and IP.
func (p *sentPacket) size() int { return len(p.chunks) + 60 }

func (s *sent) number(chunks []byte) *sentPacket {
	p := &sentPacket{number: s.next, chunks: chunks}
	s.packets, s.next = append(s.packets, p), s.next+1
	return p
}

func (s *sent) launch(now steady.Time, p *sentPacket, pressing bool) {
	if s.flying == 0 && s.silences == 0 {
		s.waitingSince = now
	}
	p.state, p.repeated, p.at, p.pressing = flying, p.at != 0, now, pressing
	p.firstAt, s.launchedAt = cmp.Or(p.firstAt, now), now
	s.flying += p.size()
}

func (s *sent) firstLost() *sentPacket {
	if i := slices.IndexFunc(s.packets, func(p *sentPacket) bool { return p.state == lost }); i >= 0 {
		return s.packets[i]
	}
	return nil
}

func (s *sent) takeAck(now steady.Time, a ack, w *window) {
	highest := a.next + uint16(bits.Len64(a.beyond)) - 1
	for _, p := range s.packets {
		if ahead := int16(p.number - a.next); p.state == acked || ahead >= 0 && a.beyond>>ahead&1 == 0 {
			continue
		}
		if p.state == flying {
			s.flying -= p.size()
		}
		p.state, s.silences, s.waitingSince = acked, 0, now
		if s.loss -= s.loss / lossOver; p.repeated {
			s.loss += 1.0 / lossOver
		} else {
			s.overtakenAt = max(s.overtakenAt, p.at)
		}
		// A packet that was repeated needlessly is timed too. If the link has become slower, all of them are.
		if p.number == highest && !a.ofRepeat && a.wait < maxWait {
			took := now.Sub(p.firstAt) - a.wait
			if s.trip.outdatedBy(took) {
				s.trip, w.freeAt = roundTrip{}, min(w.freeAt, now)
			}
			s.trip.add(min(took, 2*s.trip.longest()+steady.Moment)) // a peer's pause must not pass for a slow link
			s.delay.add(now, a.arrival-millis(p.firstAt), w.bytes == leastWindow)
		}
		w.acked(p.size(), s.delay.queued(), p.pressing)
	}
	for len(s.packets) > 0 && s.packets[0].state == acked {
		s.packets = slices.Delete(s.packets, 0, 1)
	}
}

// overdueAt returns when a packet on its way counts as lost. Once a later one has been
// acknowledged, its own ack cannot be merely waiting. A silent peer is tried ever more rarely.
func (s *sent) overdueAt(p *sentPacket) steady.Time {
	if p.at < s.overtakenAt {
		return p.at.Add(s.trip.longest())
	}
	return p.at.Add(s.trip.longest() + steady.Moment<<min(s.silences, 3))
}

func (s *sent) lossAt() steady.Time {
	at := steady.Never
	for _, p := range s.packets {
		if p.state == flying {
			at = min(at, s.overdueAt(p))
		}
	}
	return at
}

func (s *sent) findLosses(now steady.Time, w *window) {
	silent := false
	for _, p := range s.packets {
		if p.state == flying && now >= s.overdueAt(p) {
			p.state, s.flying, silent = lost, s.flying-p.size(), silent || p.at >= s.overtakenAt
			// Once a peer is silent, further losses say nothing of the link that other sessions share.
			if s.silences <= 1 {
				w.lost(p.size())
			}
		}
	}
	if silent {
		s.silences, s.silentAt = s.silences+1, now
	}
}

// unanswered reports whether it is time to give the session up.
func (s *sent) unanswered(now steady.Time) bool {
	return s.silences >= giveUpSilences && now.Sub(s.waitingSince) >= steady.Stall
}
