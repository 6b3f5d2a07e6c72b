package sim

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/shard/control"
)

// Every calls work at a steady pace, until that returns false.
func (s *Simulation) Every(pace time.Duration, work func() (again bool)) {
	s.after(pace, func() {
		if work() {
			s.Every(pace, work)
		}
	})
}

// DeclareInstruments has an operator declare some, and reports whether a control process was there to take them.
func (s *Simulation) DeclareInstruments(list []api.Instrument) bool {
	h := s.replica(0)
	if h != nil {
		h.do(func() {
			a := &api.Action{At: h.time().Stamp(), What: api.VerbInstruments, Subject: "instruments", By: operatorName}
			h.mustSuffer(h.control.Revise(a, instrument.Edit{Declare: list}.Change()))
		})
	}
	return h != nil
}

// nextFor returns the next process in turn that answers for a subregion, or nil.
func (s *Simulation) nextFor(subregion int) *controlHost {
	s.turn++
	h := s.replica(s.signed.ShardOf(subregion))
	if h == nil || !h.plan.Owned(h.addr.Index).Contains(subregion) {
		return nil
	}
	return h
}

// Post sends an instrument's readings once. It calls confirmed if the process does, and says whether a storage node has them.
func (s *Simulation) Post(in *api.Instrument, readings []instrument.Reading, confirmed func(stored bool)) {
	h := s.nextFor(in.Subregion)
	if h == nil || !h.faults.Troubles().SparesPeers() { // the API refuses a post at a process that reaches no other
		return
	}
	runs := []instrument.Run{{Key: instrument.KeyOf(in), Readings: instrument.Pack(instrument.AsSet(readings))}}
	h.do(func() {
		h.control.Post(h.time(), in.Subregion, runs, func(stored bool) {
			h.after(0, func() { h.tell(func() { confirmed(stored) }) }) // since the process's lock is held here
		})
	})
}

// lookAgainAfter is how often a query about an instrument asks whether its look has settled.
const lookAgainAfter = 5 * time.Millisecond

// AskInstrument sends a query about a window, which is answered as the API would, unless its process stops.
func (s *Simulation) AskInstrument(in *api.Instrument, from, to api.Time, answered func(control int, part api.InstrumentPart)) {
	h := s.nextFor(in.Subregion)
	if h == nil {
		return
	}
	h.do(func() {
		node, look := h.control, h.control.BeginLookAtPosts(h.time())
		patience := h.now.Add(control.PeerWait + h.plan.Deadline + node.RoundTrip()*3/2)
		var poll func()
		poll = func() {
			if !h.running || h.control != node {
				return
			}
			if !look.Settled(h.time()) && h.now < patience {
				h.after(lookAgainAfter, func() { h.do(poll) })
				return
			}
			doubt := ""
			if len(look.PostsInDoubt([]int{in.Subregion})) > 0 {
				doubt = "it may lack some posts"
			}
			part, err := node.Posted(in.Subregion).Account(in, instrument.Question{From: from, To: to, Now: h.time().Stamp()}, doubt, api.MaxInstrumentRows)
			h.mustSuffer(err)
			h.tell(func() { answered(h.addr.Index, part) })
		}
		poll()
	})
}
