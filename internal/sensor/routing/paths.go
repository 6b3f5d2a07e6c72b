package routing

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/proto/transceiver"
)

// fingerprint is the first 64 bits of a report's ID. With fewer, a captured node could craft
// other bytes with the same fingerprint, and so have the real report dropped as a repeat.
type fingerprint uint64

func fingerprintOf(id report.ID) fingerprint { return fingerprint(binary.BigEndian.Uint64(id[:])) }

func (f fingerprint) ref() Ref { return Ref(f >> (64 - 23)) }

// path is one report's passage through a station.
type path struct {
	report fingerprint
	at     roster.Time
	slot   roster.Slot
	// destination is the storage node that it is bound for.
	destination int32
	// to is transceiver.Broadcast until a next hop has taken the report.
	from, to transceiver.Addr
	// answers counts the stubs sent back. A relay cannot tell a forged stub
	// from a real one, so the first does not close the path.
	answers uint8
	// last is the tag of the latest. A copy of it, which a lost link ack makes, goes no further.
	last                                        keys.Tag
	hasReading, urgent, late, toBackup, longWay bool
	// noted says that the latest stub was a note, so that a receipt may follow.
	noted bool
	// blamed says that to has had its strike for a false answer.
	blamed bool
}

const (
	// pathLife is how long a receipt can take and still find its way back.
	pathLife = 10 * time.Second
	// LateAnswer is that time once a note has gone ahead of it. Storage gives up a batch after as long.
	LateAnswer = steady.Timeout
	// repeatWithin is how soon the same bytes count as a repeat: a loop, or a
	// lost link acknowledgement.
	repeatWithin = time.Second
	// When all is well, a receipt takes urgentAnswer for an alarming report, and ordinaryAnswer for another.
	urgentAnswer, ordinaryAnswer = 1500 * time.Millisecond, roster.BatchWait + 500*time.Millisecond
	futileAfter                  = 4
	maxAnswers                   = 4
)

// paths is the reports that passed lately, oldest first.
type paths struct {
	list  []path
	limit int
	// bundle is answer's scratch space.
	bundle []Stub
}

// expire forgets the paths that are too old or too many, and calls gone with each.
func (t *paths) expire(now roster.Time, gone func(*path)) {
	n, kept := 0, 0
	for ; n < len(t.list) && (now.Sub(t.list[n].at) > pathLife || len(t.list)-n >= t.limit); n++ {
		if p := &t.list[n]; p.noted && now.Sub(p.at) <= LateAnswer && len(t.list)-n+kept < t.limit {
			t.list[kept] = *p
			kept++
		} else {
			gone(p)
		}
	}
	t.list = slices.Delete(t.list, kept, n)
}

// add notes a passage and reports whether it is new. A repeat gets a way back
// too, since the first sender's may be the one that is broken.
func (t *paths) add(p path) (fresh bool) {
	fresh = true
	for i := len(t.list) - 1; i >= 0 && p.at.Sub(t.list[i].at) < repeatWithin; i-- {
		if t.list[i].report == p.report {
			if t.list[i].from == p.from {
				return false
			}
			fresh = false
		}
	}
	p.to = transceiver.Broadcast
	t.list = append(t.list, p)
	return fresh
}

func (t *paths) has(report fingerprint) bool {
	return slices.ContainsFunc(t.list, func(p path) bool { return p.report == report })
}

func (t *paths) find(report fingerprint, from transceiver.Addr) *path {
	for i := len(t.list) - 1; i >= 0; i-- {
		if p := &t.list[i]; p.report == report && p.from == from {
			return p
		}
	}
	return nil
}

// futile reports whether the way to a storage node seems closed: of the reports
// that have had time for a receipt, several have none, and none has one. The
// evidence expires with the paths, so the way is soon tried again.
func (t *paths) futile(now roster.Time, destination int) bool {
	unanswered := 0
	for i := range t.list {
		switch p, age := &t.list[i], now.Sub(t.list[i].at); {
		case int(p.destination) != destination || age > pathLife:
		case p.answers > 0:
			return false
		case age > ordinaryAnswer, p.urgent && age > urgentAnswer:
			unanswered++
		}
	}
	return unanswered >= futileAfter
}

// countTo counts the reports that have passed on their way to a primary, so lately that their receipts could still come by.
func (t *paths) countTo(now roster.Time, primary int) (count int) {
	for i := range t.list {
		if p := &t.list[i]; int(p.destination) == primary && !p.toBackup && now.Sub(p.at) <= pathLife {
			count++
		}
	}
	return count
}

// failsOver reports whether a stub is for a report that went to a backup.
func (t *paths) failsOver(s Stub) bool {
	return slices.ContainsFunc(t.list, func(p path) bool { return p.toBackup && p.report.ref() == s.Ref })
}

// cameLongWay reports whether it is for one that went to the further backup.
func (t *paths) cameLongWay(s Stub) bool {
	return s.Custody && slices.ContainsFunc(t.list, func(p path) bool { return p.longWay && p.report.ref() == s.Ref })
}

// answer sends each stub to those who brought its report, other than the
// stub's own sender, and bundles the stubs that share a next hop. send
// must not keep them.
func (t *paths) answer(sender transceiver.Addr, stubs []Stub, send func(to transceiver.Addr, stubs []Stub)) {
	var hopBuf [2 * MaxStubs]transceiver.Addr
	var stubBuf [2 * MaxStubs]Stub
	hops, bound := hopBuf[:0], stubBuf[:0]
	for _, s := range stubs {
		for i := range t.list {
			if p := &t.list[i]; p.report.ref() == s.Ref && p.answers < maxAnswers && p.from != sender && (p.answers == 0 || p.last != s.Tag) {
				p.answers, p.last, p.noted = p.answers+1, s.Tag, s.Wait || s.Custody
				hops, bound = append(hops, p.from), append(bound, s)
			}
		}
	}
	for first, to := range hops {
		if to == transceiver.Broadcast {
			continue
		}
		bundle := t.bundle[:0]
		for i := first; i < len(hops); i++ {
			if hops[i] == to && bound[i].Wait == bound[first].Wait {
				hops[i] = transceiver.Broadcast
				if !slices.Contains(bundle, bound[i]) {
					bundle = append(bundle, bound[i])
				}
			}
		}
		t.bundle = bundle
		for part := range slices.Chunk(bundle, MaxStubs) {
			send(to, part)
		}
	}
}

// detour returns the frame that takes receipts round a link that has just
// failed, which may be a leg of an earlier detour. A lost receipt costs a resend
// over the whole path, so a few are worth trying.
func (t *neighbours) detour(now roster.Time, plan *roster.Plan, here point, failed transceiver.Frame) (transceiver.Frame, bool) {
	r, err := ParseReceipts(failed.Payload, nil)
	far, isSensor := failed.To.Sensor()
	if err != nil || r.Detours == maxDetours || !isSensor {
		return transceiver.Frame{}, false
	}
	if !r.Detour {
		r.Detour, r.For = true, far
	}
	r.Detours++
	via, ok := t.between(now, here, transceiver.OfSensor(r.For), failed.To, plan.Range)
	return transceiver.Frame{From: failed.From, To: via, Payload: r.Encode()}, ok
}
