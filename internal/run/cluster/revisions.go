package cluster

import (
	"fmt"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// saveAgainEvery is how soon revisions reach a disk that was full.
const saveAgainEvery = 2 * time.Second

// openRevisions gives a storage node, control process or gateway the revisions on its disk, and those that came with
// its keys, and the plan that they make.
func (p *Process) openRevisions() (err error) {
	if p.Self.Role != message.Storage && !deploy.InCenter(p.Self.Role) {
		return nil
	}
	p.Revisions, err = p.OpenBook(p.Self, p.Keys, func(err error) {
		p.Log.Error("the revisions on disk are not whole", "error", err)
	})
	if err != nil {
		return err
	}
	go func() { // for as long as the process lives
		for range time.Tick(saveAgainEvery) {
			p.Revisions.SaveAgain()
		}
	}()
	err = p.Revisions.Adopt(p.Keys.Revisions...)
	if era := p.Revisions.State().Era; err == nil && era != p.KnownEra() {
		return fmt.Errorf("%s is of era %d, and its directory of era %d: run this machine's share from an empty directory", p.File(deploy.ProcessDir(p.Self)), era, p.KnownEra())
	}
	p.Directory = p.Under(p.Revisions.State())
	return err
}

// followRevisions has the links follow the rekeys and moves.
func (p *Process) followRevisions() {
	p.followPlacement(revision.Placement{})
	if p.Revisions == nil {
		return
	}
	follow := func(s *revision.State) {
		p.LearnChanges(s.Placement)
		for who, generation := range s.Generations() {
			p.links.Require(message.Addr{Role: message.Role(who.Role), Index: who.Index}, generation)
		}
	}
	p.Revisions.Watch(follow)
	follow(p.Revisions.State())
}

// followPlacement has the process dial its peers where the revisions say that
// they are, and refuse the certificates that they have left behind.
func (p *Process) followPlacement(more revision.Placement) {
	p.LearnChanges(more)
	for _, seat := range p.Changes().Seats {
		p.links.Require(message.Addr{Role: message.Role(seat.Who.Role), Index: seat.Who.Index}, seat.Moves+seat.Rekeys)
	}
}

// Controls returns each control process's URL, as it is now.
func (p *Process) Controls() []string {
	if p.Spread() {
		return p.ControlURLs()
	}
	return p.Launch.Controls
}

// Gateways returns each gateway's URL, as it is now.
func (p *Process) Gateways() []string {
	if p.Spread() {
		return p.GatewayURLs()
	}
	return p.Launch.Gateways
}
