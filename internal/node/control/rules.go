package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// rulebook is the danger rules in force: the scenario's, until a revision replaces them.
type rulebook struct {
	plan      *roster.Plan
	revisions *revision.Book
	book      *danger.Book
	// source is how they came, and zero for the scenario's. applied is the last change
	// of rules that has been read, which is the same unless that is void.
	source, applied api.Action
}

// follow takes the newest rules. Whoever signed them has checked them, so ones
// that do not fit are not from an honest process, and change nothing.
func (b *rulebook) follow() {
	state := b.revisions.State()
	b.applied = state.LastRules
	if state.RulesApplied == b.source {
		return
	}
	list := b.plan.Danger
	if state.Rules != nil {
		list = state.Rules.List
	}
	if book, err := danger.NewBook(b.plan, list); err == nil {
		b.book, b.source = book, state.RulesApplied
	}
}

// Rules returns those in force, with their defaults filled in.
func (n *Node) Rules() *api.Rules {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.dangerMonitor.rules.inForce()
}

func (b *rulebook) inForce() *api.Rules {
	b.follow()
	rules := &api.Rules{Rules: b.book.Rules()}
	if b.source.Revision != 0 {
		rules.Applied = new(b.source)
	}
	return rules
}
