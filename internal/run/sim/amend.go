package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/storage"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/truth"
)

// A scenario's changes take the steps of deploy.PlanChange. The operator gives the command again until it is done.

// amendAgainAfter is how often the operator looks, and reopenEvery how often a control process is asked whether it is its turn.
const amendAgainAfter, reopenEvery = time.Second, 100 * time.Millisecond

func (s *Simulation) scheduleChanges() {
	if len(s.Plan.Growth) > 0 {
		s.notices = s.authority.Notices(nil)
	}
	s.seat()
	s.awaitChange()
	for _, a := range s.Plan.Amendments() {
		if a.Growth != nil {
			s.at(s.Plan.PeriodStart(a.Growth.From), func() { s.noteUntaken(a.Edition) })
		}
	}
}

// noteUntaken tells the checker of the subregions that are due to begin now, if no control process has taken their edition.
func (s *Simulation) noteUntaken(edition int) {
	if !s.taken(edition) {
		for n := s.Plan.SubregionsAt(s.now - 1); n < s.Plan.SubregionsAt(s.now); n++ {
			s.Checker().Untaken(n)
		}
	}
}

// taken counts no process that was added by an edition which has not been taken. A real command starts those last, and the simulator at once.
// Nor does it count one that is cut off from all the others. If none of those has the edition, no command has succeeded.
func (s *Simulation) taken(edition int) bool {
	if edition == 0 {
		return true
	}
	before := s.Plan.Origin().Under(s.Plan.Amendments()[:edition-1]).ActiveControls()
	return s.taken(edition-1) && slices.ContainsFunc(before, func(c int) bool {
		book := s.controls[c].credentials.book
		return book != nil && len(book.State().Amendments) >= edition && (len(before) == 1 || s.controls[c].faults.Troubles().SparesPeers())
	})
}

// awaitChange makes the next one at its time. Replicas are removed only once those that stay are ready, and storage has all that any has.
// They are added only while every shard has one that serves. A real command asks for more, and without one no node would learn to call them.
func (s *Simulation) awaitChange() {
	done := s.signed.Edition()
	if done == s.Plan.Edition() {
		return
	}
	s.at(Start.Add(s.scenario.Changes[done].At), func() {
		next := s.signed.Under(s.Plan.Amendments()[:done+1])
		staying := slices.DeleteFunc(s.signed.ActiveControls(), func(c int) bool { return !next.HasControl(c) })
		if next.Replicas < s.signed.Replicas && (!s.readyUnder(done, staying) || !s.handedOver()) || next.Replicas > s.signed.Replicas && !s.everyShardServes() {
			s.after(amendAgainAfter, s.awaitChange)
			return
		}
		s.amend(next.Amendments()[done])
		s.awaitChange()
	})
}

func (s *Simulation) readyUnder(edition int, controls []int) bool {
	return !slices.ContainsFunc(controls, func(c int) bool {
		h := s.controls[c]
		return !h.serving() || h.control.Isolated() || h.plan.Edition() < edition
	})
}

// handedOver reports whether all control processes but one answer, and see storage with all that they have.
func (s *Simulation) handedOver() bool {
	silent := 0
	for _, c := range s.signed.ActiveControls() {
		if h := s.controls[c]; !h.running || h.faults.Paused() {
			silent++
		} else if len(h.control.Unshared(h.time())) > 0 {
			return false
		}
	}
	return silent <= 1
}

func (s *Simulation) keyed() int {
	if s.notices == nil {
		return 0
	}
	return len(s.notices.Signed)
}

// seat starts the processes that the root's plan has added, and stops those that it has removed.
func (s *Simulation) seat() {
	for _, p := range slices.Concat(s.processes[message.Storage], s.processes[message.Control]) {
		has := p.addr.Role == message.Storage && p.addr.Index < s.signed.Subregions() || p.addr.Role == message.Control && s.signed.HasControl(p.addr.Index)
		switch was := !p.absent; {
		case has && !was:
			p.absent, p.credentials.shared, p.credentials.issued = false, s.signed, s.root.book.State().Signed()
			p.faults = fault.Process{Who: p.addr, Serves: p.faults.Serves, Machine: machine{p}, Truth: recorder{s.part}, Now: s.Now}
			p.start()
		case !has && was:
			p.absent = true
			p.stop(0)
			s.mustSuffer(machine{p}.Wipe())
			// Its absence is no fault, but if it is added again it has lost its disk.
			for _, event := range []string{truth.Fault, truth.Repair} {
				recorder{s.part}.Record(truth.Event{Event: event, What: truth.Wipe, Who: p.addr.Name(), Subregion: p.faults.Serves.First, At: s.now.Stamp()})
			}
		}
	}
}

func (s *Simulation) amend(a roster.Amendment) {
	s.mustSuffer(s.root.book.Revise(s.root.key, &api.Action{At: s.now.Stamp(), What: api.VerbGrow, Subject: fmt.Sprint("edition ", a.Edition), By: operatorName}, revision.Change{Amend: &a}))
	plan := s.signed.Under(s.root.book.State().Amendments)
	s.awaitChecker() // it reads the signed plan
	s.signed = plan
	s.seat()
	if g := a.Growth; g != nil {
		s.at(plan.PeriodStart(g.From), func() { s.noteUnkeyed(truth.Fault, s.keyed(), plan) })
	}
	behind := func(c int) bool {
		h := s.controls[c]
		return !h.running || h.faults.Paused() || h.plan.Edition() < a.Edition
	}
	var finish func()
	finish = func() {
		if !slices.ContainsFunc(s.signed.ActiveControls(), behind) {
			s.release(plan)
			return
		}
		s.turn++
		if h := s.entry(); h != nil {
			h.do(func() { h.mustSuffer(h.credentials.book.Add(s.root.book.State().Signed()...)) })
		}
		s.after(amendAgainAfter, finish)
	}
	finish()
}

// release gives a plan's added sensors their keys. A storage node that has been rekeyed needs theirs too.
func (s *Simulation) release(plan *roster.Plan) {
	if len(plan.Growth) <= s.keyed() {
		return
	}
	s.noteUnkeyed(truth.Repair, s.keyed(), plan)
	*s.notices = *s.authority.Notices(plan.Growth)
	for _, h := range s.sensors {
		if h.running {
			h.do(h.addKeyed)
		}
	}
	for _, h := range s.controls {
		h.credentials.shared = h.credentials.shared.Under(plan.Amendments())
	}
	for _, h := range s.storage {
		if c := &h.credentials; h.running && c.rekeys > 0 && c.running == c.generation && h.keyedFor.IDs() < plan.IDs() {
			h.reopen()
		}
	}
}

// noteUnkeyed tells the truth log of added sensors that are still switched off after their first period has begun.
func (s *Simulation) noteUnkeyed(event string, keyed int, plan *roster.Plan) {
	if keyed >= len(plan.Growth) {
		return
	}
	for n := plan.SubregionsAt(plan.PeriodStart(plan.Growth[keyed].From) - 1); n < plan.SubregionsAt(s.now); n++ {
		recorder{s.part}.Record(truth.Event{Event: event, What: "unkeyed", Who: s.sensors[n/zoneSize].addr.Name(), Subregion: n, At: s.now.Stamp()})
	}
}

// notePlan has a process do what its daemon does when the revisions bring a later plan.
func (p *process) notePlan(state *revision.State) {
	if state.Plan(p.plan) != p.plan {
		p.later(0, p.life, func() { p.do(p.followPlan) })
	}
}

func (p *process) followPlan() {
	next := p.credentials.book.State().Plan(p.plan)
	h, isControl := p.host.(*controlHost)
	switch {
	case next == p.plan:
	case isControl && p.plan.Becomes(next):
		p.plan = next
	case isControl && !h.control.MustReopen(h.time()):
		p.later(reopenEvery, p.life, func() { p.do(p.followPlan) })
	case isControl || storage.MustReopen(p.addr.Index, p.plan, next):
		p.laterAlone(0, p.life, p.reopen)
	default:
		before := p.called()
		p.plan = next
		for _, c := range p.called() {
			if !slices.Contains(before, c) {
				p.dial(p.sim.processes[message.Control][c], 0)
			}
		}
	}
}

func (p *process) reopen() {
	p.die()
	p.revive()
}

// hasBegun reports whether a query names only subregions and sensors that every client would know of by now.
func (s *Simulation) hasBegun(q api.Query) bool {
	if s.Plan.Edition() == 0 {
		return true
	}
	known := s.Plan.Origin()
	for _, g := range s.Plan.Growth[:s.keyed()] {
		known, _ = known.Grown(g) // it has been applied before
	}
	_, err := query.Resolve(known, q, s.now, 0)
	_, never := query.Resolve(s.Plan, q, s.now.Add(24*time.Hour), 0)
	return err == nil || never != nil
}
