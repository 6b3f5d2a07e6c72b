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
	// applied is zero for the scenario's.
	applied api.Action
}

// follow takes the newest rules. Whoever signed them has checked them, so ones
// that do not fit are not from an honest process, and change nothing.
func (b *rulebook) follow() {
	state := b.revisions.State()
	if state.Rules == nil || state.RulesApplied == b.applied {
		return
	}
	if book, err := danger.NewBook(b.plan, state.Rules.List); err == nil {
		b.book, b.applied = book, state.RulesApplied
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
	if b.applied.Revision != 0 {
		rules.Applied = new(b.applied)
	}
	return rules
}
