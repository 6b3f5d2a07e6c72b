package attack

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

const (
	// A burst is sent each swampEvery: about 20 times the write ration.
	swampEvery = 150 * time.Millisecond
	// junkReports of the largest size make a batch about as large as an honest node ever writes.
	junkReports = 60
	// Each burst repeats its pushes and fetches so many times.
	swampRepeats = 30
	// A new chain begins after junkChain batches.
	junkChain = 8
)

// swamp is the state of a Swamp attack on a node's backups and the control center.
type swamp struct {
	due roster.Time
	// last is the latest batch of junk.
	last signedlog.Head
}

func (t *capturedStorage) swampDue() roster.Time {
	if t.doing(Swamp) == nil {
		return roster.Never
	}
	return max(t.swamp.due, t.now)
}

// flood sends signed batches of reports forged in the names of the neighbours'
// sensors, which they must adopt, and repeats requests that cost a sync or a read. It has false
// shares and receipts carried to them too.
func (t *capturedStorage) flood() {
	p := t.doing(Swamp)
	if p == nil || t.now < t.swamp.due {
		return
	}
	t.swamp.due = t.now.Add(swampEvery)
	luck := p.luck.With(uint64(t.now))
	if t.swamp.last.Seq%junkChain == 0 {
		t.swamp.last = signedlog.Head{Incarnation: signedlog.Incarnation(luck.Unit() * (1 << 63))}
	}
	backups := t.Plan.Backups(t.index)
	junk := signedlog.Contents{Log: signedlog.Log{Subregion: t.index}, Parent: t.swamp.last}
	for i := range junkReports {
		s := backups[i%len(backups)]
		id := t.Plan.Members(s)[0]
		r := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: max(0, t.Plan.LastDue(id, t.now))},
			Subregion: s, HasReading: true, Value: roster.Value(luck.With(uint64(i)).Unit() * float64(roster.MaxValue))}}
		junk.Entries = append(junk.Entries, append(r.Encode(t.Plan, t.ring.For(id)), make([]byte, report.MaxSize)...)[:report.MaxSize])
	}
	batch := signedlog.Sign(t.own.Signer, junk)
	t.swamp.last = batch.Head

	shares, receipts := slices.Repeat([]keys.Tag{1 << 63}, junkReports), make([]report.Receipt, junkReports)
	empty := signedlog.Sign(t.own.Signer, signedlog.Contents{Log: junk.Log, Parent: signedlog.Head{Incarnation: batch.Head.Incarnation + 1}})
	var carried []report.Carried
	for i := range junkReports {
		carried = append(carried, junkDigest(t.Plan, t.now, backups[i%len(backups)], luck.With(uint64(i))))
	}
	for _, to := range message.Controls(t.Plan.ControlsOf(t.index)) {
		t.outlets.Out.Send(to, &message.Message{Push: batch})
		t.outlets.Out.Send(to, &message.Message{Carried: carried})
		for _, s := range backups {
			t.outlets.Out.Send(to, &message.Message{Stored: &message.Stored{Log: signedlog.Log{Subregion: s}, Peer: s, Shares: shares}})
			t.outlets.Out.Send(to, &message.Message{Receipts: &message.Receipts{Peer: s, List: receipts}})
		}
		if batch.Head.Seq == junkChain {
			for _, m := range beyondBounds(empty) {
				t.outlets.Out.Send(to, m)
			}
		}
		for range swampRepeats {
			t.outlets.Out.Send(to, &message.Message{Push: empty})
			t.outlets.Out.Send(to, &message.Message{Fetch: &message.Fetch{Log: junk.Log, After: signedlog.Head{Incarnation: batch.Head.Incarnation}}})
		}
	}
}

// beyondBounds returns replies that nobody has asked for, and that name more than any honest one does.
func beyondBounds(b *signedlog.Batch) []*message.Message {
	status := &message.Status{Whole: true}
	for s := range message.MaxHoldings + 1 {
		status.Holdings = append(status.Holdings, message.Holding{Log: signedlog.Log{Subregion: s}})
	}
	return []*message.Message{
		{Status: status},
		{Batches: &message.Batches{Fetch: message.Fetch{Log: b.Log}, Batches: slices.Repeat([]*signedlog.Batch{b}, swampRepeats)}},
		{Batches: &message.Batches{Fetch: message.Fetch{Log: b.Log, Tips: true}, Tips: signedlog.Vector{b.Parent}}},
	}
}
