package deploy

import (
	"fmt"
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// carryOut plans a change and makes it round by round. It returns the storage nodes that moved.
func carryOut(t *testing.T, d *Directory, wanted []Host, silent ...string) (moved int) {
	t.Helper()
	answers := func(host string) bool { return !slices.Contains(silent, host) }
	moves, err := d.replan(wanted, answers)
	if err != nil {
		t.Fatal(err)
	}
	for len(moves) > 0 {
		var round []Move
		round, moves = d.nextRound(moves)
		for _, m := range round {
			if !answers(m.To) || slices.ContainsFunc(round, func(o Move) bool { return slices.Contains(d.apartFrom(m.Who), o.Who.Index) }) {
				t.Fatalf("%v is among %v", m, round)
			}
			if m.Who.Role == message.Storage {
				moved++
			}
			to := wanted[slices.IndexFunc(wanted, func(h Host) bool { return h.Name == m.To })]
			d.changes.learn(*revision.NewMove(&revision.State{Placement: d.changes.get()}, m.Who.Process(), m.To, d.changes.line(to, false), d.freeOffset(m.To, m.Who.Role)).Place)
		}
	}
	checkPlacement(t, d.Placement)
	for host := range d.ByHost() {
		if !slices.ContainsFunc(wanted, func(h Host) bool { return h.Name == host }) {
			t.Fatalf("%s still runs %v", host, d.On(host))
		}
	}
	if again, err := d.replan(wanted, answers); err != nil || again != nil {
		t.Fatalf("the same list again moves %v (%v)", again, err)
	}
	return moved
}

func placed(t *testing.T, subregions, hosts int) *Directory {
	t.Helper()
	config := roster.DefaultConfig(0, subregions)
	config.ShardSize = 20
	d, err := manifest{Network: config, RadioSize: divideUp(subregions, hosts), Hosts: machines(hosts)}.at("")
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAChangeMovesOnlyWhatItMust(t *testing.T) {
	for _, c := range []struct {
		subregions, hosts int
		wanted            []Host
		silent            []string
		moved             int
	}{
		{60, 6, machines(6), nil, 0},
		{60, 3, slices.Delete(machines(4), 1, 2), []string{"m1"}, 20},
		{60, 6, machines(5), []string{"m5"}, 10},
		{60, 5, machines(6), nil, 10},
		{60, 10, machines(9), []string{"m2", "m9"}, 6},
		{1000, 1000, machines(1000)[3:], []string{"m0", "m1", "m2", "m500"}, 3},
		// Three machines must take turns, and only one node in four already does.
		{12, 4, machines(3), nil, 9},
	} {
		t.Run(fmt.Sprint(c.hosts, " to ", len(c.wanted)), func(t *testing.T) {
			if moved := carryOut(t, placed(t, c.subregions, c.hosts), c.wanted, c.silent...); moved > c.moved {
				t.Errorf("%d storage nodes moved, want %d", moved, c.moved)
			}
		})
	}
}

func TestAChangeThatWouldPutCopiesTogetherIsRefused(t *testing.T) {
	wanted := machines(4)[1:]
	if moves, err := placed(t, 9, 3).replan(wanted, func(host string) bool { return host != "m3" }); err == nil {
		t.Fatalf("got %v", moves)
	}
}
