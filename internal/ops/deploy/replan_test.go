package deploy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// carryOut plans a change and makes it round by round. It returns the storage nodes that moved.
func carryOut(t *testing.T, d *Directory, wanted []Host, silent ...string) (moved int) {
	t.Helper()
	moved, _ = carryOutBy(t, d.replan, d, wanted, silent...)
	return moved
}

// carryOutBy is carryOut with a planner. It also counts the moves that put a storage node on a neighbour's machine.
func carryOutBy(t *testing.T, replan func([]Host, func(string) bool) ([]Move, error), d *Directory, wanted []Host, silent ...string) (moved, crowded int) {
	t.Helper()
	answers := func(host string) bool { return !slices.Contains(silent, host) }
	moves, err := replan(wanted, answers)
	if err != nil {
		t.Fatal(err)
	}
	for len(moves) > 0 {
		var round []Move
		round, moves = d.nextRound(moves, slices.DeleteFunc(machinesFor(message.Storage, wanted), func(h Host) bool { return !answers(h.Name) }))
		for _, m := range round {
			if !answers(m.To) || slices.ContainsFunc(round, func(o Move) bool { return slices.Contains(d.apartFrom(m.Who), o.Who.Index) }) {
				t.Fatalf("%v is among %v", m, round)
			}
			if m.Who.Role == message.Storage {
				moved++
			}
			if slices.Contains(d.hostsAround(m.Who), m.To) {
				crowded++
			}
			if m.From != d.HostOf(m.Who) {
				t.Fatalf("%v begins on %s", m, d.HostOf(m.Who))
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
	if again, err := replan(wanted, answers); err != nil || len(again) > 0 {
		t.Fatalf("the same list again moves %v (%v)", again, err)
	}
	return moved, crowded
}

// placed returns a network as 0.6.0 placed it.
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

func TestPlacingAnewNeverPutsNeighboursOnOneMachine(t *testing.T) {
	for _, subregions := range []int{41, 80, 200} {
		for hosts := 6; hosts <= 31; hosts++ {
			d := placed(t, subregions, hosts)
			moved, crowded := carryOutBy(t, d.replanAnew, d, machines(hosts))
			if crowded > 0 || moved > subregions*3/2 {
				t.Errorf("%d nodes on %d machines took %d moves, of which %d put neighbours together", subregions, hosts, moved, crowded)
			}
			fresh := initialised(t, d.Plan.Config, machines(hosts))
			for node := range subregions {
				if got, want := d.HostOf(storage(node)), fresh.HostOf(storage(node)); got != want {
					t.Fatalf("of %d nodes on %d machines, %d is on %s and not %s", subregions, hosts, node, got, want)
				}
			}
		}
	}
}

func TestNothingIsPlacedAnewWhileAStorageMachineIsSilent(t *testing.T) {
	if moves, err := placed(t, 80, 12).replanAnew(machines(12), func(host string) bool { return host != "m3" }); !errors.Is(err, ErrUnfinished) {
		t.Fatalf("got %v (%v)", moves, err)
	}
}

func TestAChangeKeepsStorageMachinesToFewShards(t *testing.T) {
	controls := []string{"a control", "b control", "c control"}
	config := wide(10)
	config.Sensors, config.ShardSize = slices.Repeat([]int{1}, 600), 60
	lost := func(h Host) bool { return h.Name == "s4" }
	for name, c := range map[string]struct {
		wanted        []Host
		shards, nodes int
	}{
		"a machine is lost":     {slices.DeleteFunc(list(t, 30, controls...), lost), 2, 26},
		"a machine is replaced": {slices.DeleteFunc(list(t, 31, controls...), lost), 1, 20},
		"machines are added":    {list(t, 34, controls...), 1, 20},
	} {
		d := initialised(t, config, list(t, 30, controls...))
		moved := carryOut(t, d, c.wanted)
		if shards, nodes := shardsTouched(d.Placement); shards > c.shards || nodes > c.nodes || moved > 60 {
			t.Errorf("%s: after %d moves, a machine has %d shards, and one %d nodes", name, moved, shards, nodes)
		}
	}
}

func TestARepairKeepsSitesApartOrIsRefused(t *testing.T) {
	lines := []string{"a control site=north", "b control site=north", "c control site=south", "d control site=south"}
	for _, shards := range []int{1, 4, 9} {
		d := initialised(t, wide(shards), list(t, 3, lines...))
		carryOut(t, d, list(t, 3, lines[0], lines[1], lines[3]), "c")
		checkSites(t, d, "north", "south")
		if err := d.CheckHosts(list(t, 3, lines[0], lines[1], "e control site=north")); err == nil || !strings.Contains(err.Error(), "at the site north") {
			t.Errorf("a list of one site gives %v", err)
		}
	}
}

func TestNamingTheSitesPartsReplicasThatShareOne(t *testing.T) {
	d := initialised(t, wide(4), list(t, 3, "a control", "b control", "c control", "d control"))
	named := list(t, 3, "a control site=north", "b control site=south", "c control site=south", "d control site=north")
	for _, h := range named {
		d.changes.learn(revision.Placement{Machines: map[string]revision.Machine{h.Name: d.changes.line(h, true)}})
	}
	if doubts := d.Doubts(); len(doubts) != 1 || !strings.Contains(doubts[0], "not safe") {
		t.Errorf("the doubts are %q", doubts)
	}
	moves, err := d.replanCenter(named, func(string) bool { return true })
	if replicas := slices.DeleteFunc(moves, func(m Move) bool { return d.IsReserve(m.Who) }); err != nil || len(replicas) != 4 {
		t.Errorf("four shards take the moves %v (%v)", replicas, err)
	}
	carryOut(t, d, named)
	checkSites(t, d, "north", "south")
}

func TestWithNoSitesARepairPrefersAnIdleMachine(t *testing.T) {
	lines := []string{"a control", "b control", "c control", "d control", "e control"}
	config := wide(2)
	config.Standby, config.Gateways = false, 0
	d := initialised(t, config, list(t, 3, lines...))
	lost := d.On("a")
	carryOut(t, d, list(t, 3, lines[1:]...), "a")
	if to := d.HostOf(lost[0]); len(d.On(to)) != 1 {
		t.Errorf("%s runs %v", to, d.On(to))
	}
}

// Lists are drawn at random, with sites or without, and with machines that run storage too.
func TestAnyChangeOfTheCenterEndsSafeOrIsRefused(t *testing.T) {
	changed := 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func() []Host {
			var lines []string
			sites := random.IntN(4)
			for _, machine := range random.Perm(9)[:2+random.IntN(7)] {
				line := fmt.Sprint("c", machine, " ", []string{"control", "control", "control", "control,storage", "standby,gateway"}[random.IntN(5)])
				if sites > 0 {
					line += fmt.Sprint(" site=", machine%(sites+1))
				}
				lines = append(lines, line)
			}
			return list(t, 5, lines...)
		}
		config := wide(1 + random.IntN(6))
		d, err := Options{Hosts: draw()}.place("", Network{Config: config})
		wanted := draw()
		if err != nil || d.CheckHosts(wanted) != nil {
			continue
		}
		changed++
		for _, h := range wanted {
			d.changes.learn(revision.Placement{Machines: map[string]revision.Machine{h.Name: d.changes.line(h, true)}})
		}
		carryOut(t, d, wanted)
		for shard := range d.Plan.Shards() {
			of := message.Controls(d.Plan.ProcessesOf(shard))
			if site := siteOf(d, of[0]); site != "" && (site == siteOf(d, of[1]) || slices.Contains([]string{d.HostOf(of[0]), d.HostOf(of[1])}, d.HostOf(of[2]))) {
				t.Errorf("seed %d: shard %d is on %s, %s and %s", seed, shard, d.HostOf(of[0]), d.HostOf(of[1]), d.HostOf(of[2]))
			}
		}
		for _, who := range slices.DeleteFunc(d.Center(), func(who message.Addr) bool { return !d.IsReserve(who) }) {
			h, _ := d.locate(who)
			if h.takes(message.Storage) && !slices.ContainsFunc(d.On(h.Name), func(other message.Addr) bool { return d.ListedRole(other) == message.Control }) {
				t.Errorf("seed %d: %s brings secrets to %s", seed, who, h.Name)
			}
		}
	}
	if changed < 150 {
		t.Errorf("only %d lists were taken", changed)
	}
}
