package attack_test

import (
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/attack"
)

// receiver is an honest node that only keeps the last message.
type receiver struct {
	attack.Node
	last *message.Message
}

func (r *receiver) Receive(_ roster.Time, _ message.Addr, m *message.Message) { r.last = m }

// An honest node refuses an inquiry of another era than its own.
func TestACapturedNodeIsAskedInTheInquirysEra(t *testing.T) {
	sc := load(t, "kind: hide")
	plan, err := sc.Plan(sim.Start)
	if err != nil {
		t.Fatal(err)
	}
	honest := new(receiver)
	captured, err := attack.New(attack.World{Plan: plan, Attacks: sc.Attacks(plan)}).Storage(1, keys.Authority{}.Storage(1), 0, attack.Outlets{},
		func(attack.Outlets) (attack.Node, error) { return honest, nil })
	if err != nil {
		t.Fatal(err)
	}
	captured.Receive(plan.Start, message.ControlAddr(0), &message.Message{Inquiry: &message.Inquiry{Expect: 1, Era: 7}})
	if got := honest.last.Inquiry; got.Era != 7 || got.Expect != 0 {
		t.Errorf("the honest node was asked %+v", got)
	}
}
