package control

import (
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// recordSharer follows the peers' office logs, so that replicas show the same
// alarms, and operators' actions reach two disks, while storage is out.
type recordSharer struct {
	out        message.Sender
	clock      *timekeeping
	layout     *layout
	intake     *intake
	reader     *reader
	office     *office
	replicator *replicator
}

// source returns a peer's claim to a log, or nil unless that is an office log that the process follows.
func (rs *recordSharer) source(p *peer, log signedlog.Log) (*catchup.Source, *subregion) {
	if !log.Office || !rs.layout.followed.Contains(log.Subregion) {
		return nil, nil
	}
	sub := rs.layout.subregion(log.Subregion)
	if p.office == nil {
		p.office = map[int]*catchup.Source{}
	}
	if p.office[sub.index] == nil {
		p.office[sub.index] = &catchup.Source{Archive: sub.office}
	}
	return p.office[sub.index], sub
}

// connected offers a peer all that it may have missed.
func (rs *recordSharer) connected(p *peer) {
	p.office = nil
	var offer []message.Holding
	for _, sub := range rs.layout.subregions {
		if p.followed.Contains(sub.index) && len(sub.office.Vector()) > 0 {
			offer = append(offer, catchup.Holding(sub.office))
		}
	}
	if offer != nil {
		rs.out.Send(p.addr, &message.Message{Offer: offer})
	}
}

func (rs *recordSharer) pull(p *peer, source *catchup.Source) {
	if fetch := source.Pull(rs.clock.Steady()); fetch != nil {
		rs.out.Send(p.addr, &message.Message{Fetch: fetch})
	}
}

func (rs *recordSharer) takeOffer(p *peer, offer []message.Holding) {
	for _, h := range offer {
		if source, _ := rs.source(p, h.Log); source != nil {
			source.Claim(h)
			rs.pull(p, source)
		}
	}
}

func (rs *recordSharer) serve(p *peer, f message.Fetch) {
	if source, _ := rs.source(p, f.Log); source != nil {
		rs.out.Send(p.addr, &message.Message{Batches: catchup.Serve(source.Archive, f)})
	}
}

// takePush takes a record that a peer has just written.
func (rs *recordSharer) takePush(p *peer, b *signedlog.Batch) {
	source, sub := rs.source(p, b.Log)
	if source == nil {
		return
	}
	switch outcome := source.Add(rs.clock.Steady(), b); {
	case outcome == signedlog.Orphan:
		source.Expect(b.Head)
		rs.pull(p, source)
	case outcome.New():
		rs.reader.enter(sub, b)
		rs.replicator.push(sub, b)
		rs.confirm(p, b)
		rs.intake.grown(sub)
	}
}

func (rs *recordSharer) takeBatches(p *peer, reply *message.Batches) {
	source, sub := rs.source(p, reply.Fetch.Log)
	if source == nil {
		return
	}
	var last *signedlog.Batch
	source.Take(rs.clock.Steady(), reply, func(b *signedlog.Batch, _ signedlog.Outcome) {
		rs.reader.enter(sub, b)
		last = b
	})
	if last != nil {
		rs.confirm(p, last)
		rs.intake.grown(sub)
	}
	rs.pull(p, source)
}

func (rs *recordSharer) confirm(p *peer, b *signedlog.Batch) {
	rs.office.afterSync(func() { rs.out.Send(p.addr, &message.Message{Stored: &message.Stored{Log: b.Log, Head: b.Head}}) })
}
