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
	p.reissue(api.VerbRekey, func(s *revision.State) (revision.Change, bool) {
		next := s.Rekeys(p.addr.Process()) + 1
		if next > keys.MaxGeneration {
			return revision.Change{}, false
		}
		if p.addr.Role == message.Storage {
			p.rob()
		}
		return revision.NewRekey(p.sim.root.Root, p.addr.Process(), next), true
	})
}

// rob gives a thief the storage node's keys and log.
func (p *process) rob() {
	n, generation := p.addr.Index, p.credentials.generation
	recorder{p.sim.part}.Record(truth.Event{Event: truth.Captured, Who: p.addr.Name(), Subregion: n, At: p.now.Stamp(), Until: p.now.Stamp()})
	log, err := signedlog.Open(p.sim.Plan, p.sim.public, p.disk, signedlog.Log{Subregion: n})
	if err != nil {
		return // the disk is damaged
	}
	for _, tip := range slices.Backward(log.Vector()) {
		if last := log.Batch(tip); last != nil && len(last.Entries) > 0 {
			thief := attack.NewThief(p.sim.root.Signer(n, p.credentials.rekeys), last)
			p.sim.after(time.Duration(p.random.Int64N(int64(thiefEvery))), func() { p.impersonate(thief, generation) })
			return
		}
	}
}

// impersonate has a thief reach each control process, by links of its own that no fault cuts.
func (p *process) impersonate(thief *attack.Thief, generation int) {
	messages := thief.Next()
	for _, to := range p.sim.processes[message.Control] {
		if !to.running {
			continue
		}
		to.offer(mainThread, func() {
			for _, m := range messages {
				if to.admits(p.addr, generation) {
					to.node.Receive(to.now, p.addr, m)
				}
			}
		})
	}
	p.sim.after(thiefEvery, func() { p.impersonate(thief, generation) })
}
