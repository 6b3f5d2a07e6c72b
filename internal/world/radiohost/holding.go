package radiohost

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// Waking a storage process costs far more than what it does with a frame, and with most it does nothing
// for seconds. So the radio holds those for a while, and tells the node how long each has waited. The node
// counts its deadlines from when the frame came. Any other frame goes at once, and those before it too.
const (
	// holdFor is how long after its last packet a gateway gets one with nothing pressing in it. What is held misses a
	// batch that is flushed meanwhile, so with a longer time the further batches would cost what the packets save.
	holdFor = 500 * time.Millisecond
	// A node that has had no link ack for half its limit sends a hail. So the first after such a lull is pressing.
	ackLull = roster.ContactLimit/2 - holdFor - steady.Moment
)

// gatewayPost stands in the medium for a storage node's station.
type gatewayPost struct {
	remote
	held []record
	// pressing says that held must go at the next tick.
	pressing bool
	// sentAt is when the last packet went, and ackedAt when the last link ack came.
	sentAt, ackedAt roster.Time
}

func (g *gatewayPost) Hear(now roster.Time, f transceiver.Frame) {
	g.hold(record{kind: hear, at: now, frame: f, hearers: order.AppendUint32(nil, uint32(g.addr))}, pressing(g.radio.Plan, f.Payload))
}

func (g *gatewayPost) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	g.hold(sentRecord(now, g.addr, f, acknowledged), !acknowledged || now.Sub(g.ackedAt) >= ackLull)
	if acknowledged {
		g.ackedAt = now
	}
}

// pressing is false only for a beacon, and for the first sending of an ordinary reading.
func pressing(plan *roster.Plan, payload []byte) bool {
	if routing.KindOf(payload) == routing.KindBeacon {
		return false
	}
	start, _ := routing.ReportStart(payload)
	h, err := report.ParseHeader(plan, start)
	return err != nil || !h.HasReading || h.Attempt > 0 || h.Alarming(plan)
}

func (g *gatewayPost) hold(rec record, pressing bool) {
	if g.held, g.pressing = append(g.held, rec), g.pressing || pressing; len(g.held) == 1 {
		g.radio.holding = append(g.radio.holding, g)
	}
}

// release puts in the outboxes what may be held no longer.
func (r *radio) release(now roster.Time) {
	r.holding = slices.DeleteFunc(r.holding, func(g *gatewayPost) bool {
		if !g.pressing && now.Sub(g.sentAt).Abs() < holdFor {
			return false
		}
		for _, rec := range g.held {
			rec.at = max(0, now-rec.at)
			g.send(&rec)
		}
		clear(g.held)
		g.held, g.pressing, g.sentAt = g.held[:0], false, now
		return true
	})
}
