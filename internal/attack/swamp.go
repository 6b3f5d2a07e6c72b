package attack

import (
	"time"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/report"
)

const (
	// A volley is sent each swampEvery: about 20 times the write ration.
	swampEvery = 150 * time.Millisecond
	// junkReports of the largest size make a batch about as large as a backup takes.
	junkReports = 60
	// Each volley repeats its pushes and fetches so many times.
	swampRepeats = 30
	// A new chain begins after junkChain batches.
	junkChain = 8
)

// swamp is a turncoat's flood of its backups and the control center.
type swamp struct {
	due network.Time
	// last is the latest batch of junk.
	last archive.Head
}

func (t *turncoat) swampDue() network.Time {
	if t.doing(Swamp) == nil {
		return network.Never
	}
	return max(t.swamp.due, t.now)
}

// flood sends signed batches of reports forged in the names of the neighbours'
// sensors, which they must adopt, and repeats requests that cost them a sync or a read.
func (t *turncoat) flood() {
	p := t.doing(Swamp)
	if p == nil || t.now < t.swamp.due {
		return
	}
	t.swamp.due = t.now.Add(swampEvery)
	luck := p.luck.With(uint64(t.now))
	if t.swamp.last.Seq%junkChain == 0 {
		t.swamp.last = archive.Head{Incarnation: archive.Incarnation(luck.Unit() * (1 << 63))}
	}
	backups := t.Plan.Backups(t.index)
	junk := archive.Contents{Log: archive.Log{Subregion: t.index}, Parent: t.swamp.last}
	for i := range junkReports {
		s := backups[i%len(backups)]
		id := t.Plan.Members(s)[0]
		r := report.Report{Header: report.Header{Slot: network.Slot{Sensor: id, Period: max(0, t.Plan.LastDue(id, t.now))},
			Subregion: s, HasReading: true, Value: network.Value(luck.With(uint64(i)).Unit() * float64(network.MaxValue))}}
		junk.Entries = append(junk.Entries, append(r.Seal(t.Plan, t.ring.For(id)), make([]byte, report.MaxSize)...)[:report.MaxSize])
	}
	batch := archive.Seal(t.own.Signer, junk)
	t.swamp.last = batch.Head

	var victims []peer.Addr
	for _, s := range backups {
		victims = append(victims, peer.Addr{Role: peer.Storage, Index: s})
	}
	for replica := range t.Plan.Replicas {
		victims = append(victims, peer.Addr{Role: peer.Control, Index: t.Plan.ShardOf(t.index)*t.Plan.Replicas + replica})
	}
	empty := archive.Seal(t.own.Signer, archive.Contents{Log: junk.Log, Parent: archive.Head{Incarnation: batch.Head.Incarnation + 1}})
	for _, to := range victims {
		t.outlets.Out.Send(to, &peer.Message{Push: batch})
		for range swampRepeats {
			t.outlets.Out.Send(to, &peer.Message{Push: empty})
			t.outlets.Out.Send(to, &peer.Message{Fetch: &peer.Fetch{Log: junk.Log, After: archive.Head{Incarnation: batch.Head.Incarnation}}})
		}
	}
}
