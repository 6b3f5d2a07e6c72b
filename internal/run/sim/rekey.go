package sim

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/truth"
)

// thiefEvery is how often a thief tries its keys.
const thiefEvery = 3 * time.Second

// rekey does what `levee rekey` does. The process goes on with its old keys, as a
// captured one would, until it is next started. A storage node's thief never stops.
func (p *process) rekey() {
	// The command talks to one control process, if any answers.
	p.turn++
	h := p.replica(p.turn % p.Plan.Shards())
	book, who := p.root.book, p.addr.Process()
	if h != nil {
		p.mustSuffer(book.Add(h.credentials.book.State().Signed()...))
	}
	next := book.State().Rekeys(who) + 1
	if next > keys.MaxGeneration {
		return
	}
	if p.addr.Role == message.Storage {
		p.rob()
	}
	action := api.Action{At: p.now.Stamp(), What: "rekey", Subject: who.String(), By: operatorName}
	p.mustSuffer(book.Revise(p.root.key, &action, revision.NewRekey(p.root.Root, who, next)))
	p.credentials.generation, p.credentials.issued = next, book.State().Signed()
	if h != nil {
		h.do(func() { p.mustSuffer(h.credentials.book.Add(p.credentials.issued...)) })
	}
}

// rob gives a thief the storage node's keys and log.
func (p *process) rob() {
	n, generation := p.addr.Index, p.credentials.generation
	recorder{p.Simulation}.Record(truth.Event{Event: truth.Captured, Who: p.addr.String(), Subregion: n, At: p.now.Stamp(), Until: p.now.Stamp()})
	log, err := signedlog.Open(p.Plan, p.public, p.disk, signedlog.Log{Subregion: n})
	if err != nil {
		return // the disk is damaged
	}
	for _, tip := range slices.Backward(log.Vector()) {
		if last := log.Batch(tip); last != nil && len(last.Entries) > 0 {
			thief := attack.NewThief(p.root.Signer(n, generation), last)
			p.after(time.Duration(p.random.Int64N(int64(thiefEvery))), func() { p.impersonate(thief, generation) })
			return
		}
	}
}

// impersonate has a thief reach each of the node's peers, by links of its own that no fault cuts.
func (p *process) impersonate(thief *attack.Thief, generation int) {
	peers := slices.Clone(p.processes[message.Control])
	for _, backup := range p.Plan.Backups(p.addr.Index) {
		peers = append(peers, p.processes[message.Storage][backup])
	}
	messages := thief.Next()
	for _, to := range peers {
		if !to.running {
			continue
		}
		to.offer(func() {
			for _, m := range messages {
				if to.admits(p.addr, generation) {
					to.node.Receive(to.now, p.addr, m)
				}
			}
		})
	}
	p.after(thiefEvery, func() { p.impersonate(thief, generation) })
}
