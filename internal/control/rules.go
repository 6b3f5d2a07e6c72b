package control

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/danger"
	"example.com/levee/internal/network"
)

// Every shard keeps the newest rules in the office logs of its first and last
// subregion. The shards beside it follow those logs, so one that was down when
// the rules changed learns them from its neighbour, and passes them on.

// RuleSet is the danger rules that an operator applied. It is a stored format.
type RuleSet struct {
	Rules []api.Rule
	// Applied is nil for the scenario's.
	Applied *api.Action
}

func (s *RuleSet) applied() api.Time {
	if s.Applied == nil {
		return 0
	}
	return s.Applied.At
}

// Compare orders sets by when they were applied, and the same way everywhere if that was at one instant.
func (s *RuleSet) Compare(o *RuleSet) int {
	if order := cmp.Compare(s.applied(), o.applied()); order != 0 {
		return order
	}
	return bytes.Compare(codec.Encode(s), codec.Encode(o))
}

// rulebook is the rules in force.
type rulebook struct {
	set  RuleSet
	book *danger.Book
	// keptIn is the subregions whose logs have the set.
	keptIn []int
}

func (b *rulebook) open(plan *network.Plan) (err error) {
	b.set = RuleSet{Rules: plan.Danger}
	b.book, err = danger.NewBook(plan, plan.Danger)
	return err
}

// read takes a set from the log of subregion s.
func (b *rulebook) read(plan *network.Plan, s int, set *RuleSet) {
	switch order := set.Compare(&b.set); {
	case order == 0:
		b.keptIn = append(b.keptIn, s)
	case order > 0:
		book, err := danger.NewBook(plan, set.Rules)
		if err != nil {
			panic(fmt.Errorf("rules that were checked and signed do not fit the network: %w", err))
		}
		*b = rulebook{set: *set, book: book, keptIn: []int{s}}
	}
}

// keepRules copies the newest rules into this shard's own logs.
func (n *Node) keepRules() {
	for _, s := range [...]int{n.owned.First, n.owned.Last} {
		if n.rules.set.Applied != nil && !slices.Contains(n.rules.keptIn, s) {
			n.record(n.subregion(s), record{Rules: new(n.rules.set)}, nil)
		}
	}
}

// Rules returns those in force, with their defaults filled in.
func (n *Node) Rules() RuleSet {
	n.mu.Lock()
	defer n.mu.Unlock()
	return RuleSet{Rules: n.rules.book.Rules(), Applied: n.rules.set.Applied}
}

// ApplyRules puts rules in force, unless there are newer ones. It calls confirmed once they are on two disks.
func (n *Node) ApplyRules(now network.Time, set RuleSet, confirmed func()) error {
	if _, err := danger.NewBook(n.Plan, set.Rules); err != nil {
		return err
	}
	n.lock(now)
	defer n.mu.Unlock()
	n.record(n.keeper(), record{Rules: &set, Action: set.Applied}, confirmed)
	return nil
}

// Note adds to the operator log. It calls confirmed once the note is on two disks.
func (n *Node) Note(now network.Time, a api.Action, confirmed func()) {
	n.lock(now)
	defer n.mu.Unlock()
	n.record(n.keeper(), record{Action: &a}, confirmed)
}

// keeper returns the subregion whose log takes what is about no place in
// particular: the first of those with the most storage nodes up.
func (n *Node) keeper() *subregion {
	up := func(sub *subregion) (count int) {
		for _, h := range sub.holders {
			if !h.node.down {
				count++
			}
		}
		return count
	}
	return slices.MaxFunc(n.ownedSubregions(), func(a, b *subregion) int { return cmp.Compare(up(a), up(b)) })
}
