package deploy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// initialised places a network as `levee init` does.
func initialised(t *testing.T, config roster.Config, hosts []Host) *Directory {
	t.Helper()
	d, err := Options{Hosts: hosts}.place("", Network{Config: config})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// wide is a network of small shards, with standbys and four gateways.
func wide(shards int) roster.Config {
	config := roster.DefaultConfig(0, shards*20)
	config.ShardSize, config.Standby, config.Gateways = 20, true, 4
	return config
}

// list reads lines of a name and what follows its address, and adds so many storage machines and one for the field.
func list(t *testing.T, storage int, lines ...string) []Host {
	t.Helper()
	var text strings.Builder
	for _, line := range lines {
		name, rest, _ := strings.Cut(line, " ")
		fmt.Fprintln(&text, name, name, rest)
	}
	for i := range storage {
		fmt.Fprintf(&text, "s%d s%[1]d storage\n", i)
	}
	hosts, err := ParseHosts(strings.NewReader(text.String() + "field field radio,sensors"))
	if err != nil {
		t.Fatal(err)
	}
	return hosts
}

// shardsTouched returns the most shards that have nodes on one machine, and the most nodes on one.
func shardsTouched(p Placement) (shards, nodes int) {
	for _, processes := range p.ByHost() {
		there, count := map[int]bool{}, 0
		for _, who := range processes {
			if who.Role == message.Storage {
				there[p.Plan.ShardOf(who.Index)], count = true, count+1
			}
		}
		shards, nodes = max(shards, len(there)), max(nodes, count)
	}
	return shards, nodes
}

func TestAStorageMachineServesAsFewShardsAsItCan(t *testing.T) {
	for _, c := range []struct{ machines, shards, nodes int }{{100, 1, 5}, {80, 1, 7}, {75, 1, 7}, {50, 3, 10}, {48, 3, 11}, {25, 5, 20}, {3, 25, 167}} {
		d := initialised(t, wide(25), list(t, c.machines, "a control", "b control", "c control"))
		if shards, nodes := shardsTouched(d.Placement); shards > c.shards || nodes > c.nodes {
			t.Errorf("of %d machines, one has nodes of %d shards, and one has %d nodes; want %d and %d", c.machines, shards, nodes, c.shards, c.nodes)
		}
	}
}

// siteOf returns the site of a process's machine.
func siteOf(d *Directory, who message.Addr) string {
	h, _ := d.locate(who)
	return h.Site
}

// checkSites requires that no site has both replicas of a shard, no machine a replica and its standby, and each site two gateways.
func checkSites(t *testing.T, d *Directory, sites ...string) {
	t.Helper()
	for shard := range d.Plan.Shards() {
		of := message.Controls(d.Plan.ProcessesOf(shard))
		if siteOf(d, of[0]) == siteOf(d, of[1]) {
			t.Errorf("both replicas of shard %d are at %q", shard, siteOf(d, of[0]))
		}
		if host := d.HostOf(of[2]); host == d.HostOf(of[0]) || host == d.HostOf(of[1]) {
			t.Errorf("the standby of shard %d shares %s with a replica", shard, host)
		}
	}
	gateways := map[string]int{}
	for g := range d.Plan.Gateways {
		gateways[siteOf(d, message.GatewayAddr(g))]++
	}
	for _, site := range sites {
		if gateways[site] != 2 {
			t.Errorf("the sites have the gateways %v", gateways)
		}
	}
}

func TestTheOrderOfAListWithSitesDoesNotMatter(t *testing.T) {
	lines := []string{"a control site=north", "b control site=north", "c control site=north", "d control site=south", "e control site=south"}
	for _, order := range [][]int{{0, 1, 2, 3, 4}, {0, 3, 1, 4, 2}, {3, 0, 1, 2, 4}} {
		var ordered []string
		for _, i := range order {
			ordered = append(ordered, lines[i])
		}
		for _, shards := range []int{1, 4, 25} {
			d := initialised(t, wide(shards), list(t, 3, ordered...))
			checkSites(t, d, "north", "south")
			if doubts := d.Doubts(); doubts != nil {
				t.Error(doubts)
			}
			if moves, err := d.replan(d.Hosts(), func(string) bool { return true }); moves != nil || err != nil {
				t.Errorf("with %d shards, the same list moves %v (%v)", shards, moves, err)
			}
		}
	}
}

func TestStandbysAndGatewaysGoToTheMachinesThatListThem(t *testing.T) {
	d := initialised(t, wide(8), list(t, 6, "a control site=north", "b control site=south", "x standby,gateway site=north", "y standby,gateway site=south"))
	checkSites(t, d, "north", "south")
	for _, who := range d.Center() {
		if replica := d.ListedRole(who) == message.Control; replica != slices.Contains([]string{"a", "b"}, d.HostOf(who)) {
			t.Errorf("%s is on %s", who, d.HostOf(who))
		}
	}
}

func TestAStandbyPrefersAThirdSite(t *testing.T) {
	d := initialised(t, wide(6), list(t, 3, "a control site=north", "b control site=north", "c control site=south", "d control site=south", "e control site=west"))
	for shard := range 6 {
		sites := map[string]bool{}
		for _, who := range message.Controls(d.Plan.ProcessesOf(shard)) {
			sites[siteOf(d, who)] = true
		}
		if len(sites) != 3 {
			t.Errorf("shard %d is at %v", shard, slices.Sorted(maps.Keys(sites)))
		}
	}
}

func TestNoStandbyOrGatewayBringsSecretsToAStorageMachine(t *testing.T) {
	d := initialised(t, wide(1), machines(8))
	for host, processes := range d.ByHost() {
		has := func(role message.Role) bool {
			return slices.ContainsFunc(processes, func(who message.Addr) bool { return d.ListedRole(who) == role })
		}
		if (has(Standby) || has(message.Gateway)) && !has(message.Control) {
			t.Errorf("%s runs %v", host, processes)
		}
	}
}

func TestAPlacementThatOneSiteOrMachineCouldEndIsRefused(t *testing.T) {
	for want, lines := range map[string][]string{
		"all replicas of shard 0 would be at the site north": {"a control site=north", "b control site=north", "c standby site=south"},
		"the standby of shard 0 would share":                 {"a control site=north", "b control site=south"},
		"all gateways would be at the site north":            {"a control site=north", "b control site=south", "c standby,gateway site=north"},
	} {
		if _, err := (Options{Hosts: list(t, 3, lines...)}).place("", Network{Config: wide(4)}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWithNoSitesAListMayAlternateOrGoSiteBySite(t *testing.T) {
	for _, sites := range []string{"NSNS", "NNSS", "NSNSNS", "NNNSSS"} {
		var lines []string
		for i, site := range sites {
			lines = append(lines, fmt.Sprintf("%c%d control", site, i))
		}
		for _, shards := range []int{1, 2, 5} {
			d := initialised(t, wide(shards), list(t, 3, lines...))
			for shard := range shards {
				if a, b := d.HostOf(message.ControlAddr(2*shard)), d.HostOf(message.ControlAddr(2*shard+1)); a[0] == b[0] {
					t.Errorf("%s: shard %d of %d is on %s and %s", sites, shard, shards, a, b)
				}
			}
			if doubts := d.Doubts(); len(doubts) != 1 || !strings.Contains(doubts[0], "cannot tell") {
				t.Errorf("the doubts are %q", doubts)
			}
		}
	}
}
