package posts

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// Once in each seal_after, the process that leads a subregion's primary writes the readings of its posts again as a few large batches: the packs.
// When every holder has those, it signs a horizon that deletes the posts. Packs are kept for good.
//
// Invariant: that horizon names the packs, so a copy which obeys it can tell whether it has them: see LacksPacks.
// Nothing else needs care. If a process stops halfway, or two pack at once, some readings are only written twice.

const (
	// fewestPacked is how many posts make a packing worth its own batch and horizon.
	fewestPacked = 8
	// firstPacking is how long after a start the first is due, so that a process which is often restarted still packs.
	firstPacking = 10 * time.Minute
	// A heartbeat reads stepBytes of posts, or writes one pack. A round holds mostInRound readings in memory.
	stepBytes, mostInPack, mostInRound = 128 << 10, 8192, 250_000
)

// packing is one subregion's.
type packing struct {
	due steady.Time
	// floors are the posts that have been packed and are yet to be deleted.
	floors signedlog.Vector
}

// round is a packing that reads posts, and then writes its packs.
type round struct {
	sub *view.Subregion
	// unread has the tips that are still to be read up to, and floors how far each chain has been.
	unread, floors signedlog.Vector
	readings       instrument.Gathered
	count          int
	// unwritten is nil until the reading is over.
	unwritten [][]instrument.Run
}

// pack takes a subregion's next step.
func (d *Desk) pack(sub *view.Subregion) {
	p, now, every := d.packings.Of(sub), d.clock.Steady(), d.plan.InForce().SealAfter
	switch {
	case p.due == 0:
		p.due = now.Add(min(firstPacking, every))
	case p.floors != nil:
		d.deletePacked(sub, p)
	case d.round != nil && d.round.sub == sub:
		d.advance(p)
	case d.round == nil && now >= p.due && d.mayPack(sub):
		p.due, d.round = now.Add(every), newRound(sub)
	}
}

func (d *Desk) mayPack(sub *view.Subregion) bool {
	behind := func(h view.Holder) bool { return !h.IsCopy() }
	return d.process.Ready() && !sub.Primary().Relayed() && !slices.ContainsFunc(sub.Holders, behind) && !LacksPacks(sub)
}

// newRound returns nil if there are too few posts.
func newRound(sub *view.Subregion) *round {
	r, posts := &round{sub: sub, readings: instrument.Gathered{}}, uint64(0)
	horizon, _ := sub.Office.Horizon()
	for _, tip := range BulkTips(sub) {
		if !tip.Incarnation.HoldsPacks() && !sub.Office.Expired(tip) && !sub.Office.Vector().Forked(tip.Incarnation) {
			r.unread, posts = append(r.unread, tip), posts+tip.Seq-horizon.Floor.Of(tip.Incarnation).Seq
		}
	}
	if posts < fewestPacked {
		return nil
	}
	return r
}

func (d *Desk) advance(p *packing) {
	r := d.round
	if r.unwritten == nil {
		if r.read(); len(r.unread) > 0 && r.count < mostInRound {
			return
		}
		if len(r.unread) > 0 {
			p.due = d.clock.Steady()
		}
		r.unwritten, r.readings = r.readings.Cut(mostInPack), nil
	}
	if len(r.unwritten) > 0 {
		d.office.RecordBulk(r.sub, d.packChain, r.unwritten[0], nil)
		r.unwritten = r.unwritten[1:]
	}
	if len(r.unwritten) == 0 {
		p.floors, d.round = r.floors, nil
	}
}

// read takes the next posts. Any that have been deleted meanwhile are in the packs of the horizon that deleted them, which this round's will name too.
func (r *round) read() {
	for bytes := 0; len(r.unread) > 0; r.unread = r.unread[1:] {
		tip := r.unread[0]
		for b := range r.sub.Office.After(signedlog.Head{Incarnation: tip.Incarnation, Seq: r.floors.Of(tip.Incarnation).Seq + 1}) {
			if b.Head.Seq > tip.Seq {
				break
			}
			if bytes += len(b.Signed); bytes > stepBytes+len(b.Signed) {
				return
			}
			for _, record := range office.RecordsOf(b) {
				r.count += r.readings.Add(record.Posted)
			}
			r.floors = r.floors.With(b.Head)
		}
	}
}

// deletePacked signs the horizon, once every holder has the packs and the posts.
func (d *Desk) deletePacked(sub *view.Subregion, p *packing) {
	var packs signedlog.Vector
	if last := sub.Office.Vector().Of(d.packChain); last.Seq > 0 {
		packs = signedlog.Vector{last}
	}
	if slices.ContainsFunc(sub.Holders, func(h view.Holder) bool { return !h.IsCopy() || h.LacksRecords(packs) || h.LacksRecords(p.floors) }) {
		return
	}
	for _, h := range sub.Office.Grant(0, p.floors, 0) {
		h = h.Merge(signedlog.Horizon{Packs: packs})
		h.Era = d.public.Era().Number
		d.host.TakeHorizon(h.Sign(d.signer))
	}
	p.floors = nil
}
