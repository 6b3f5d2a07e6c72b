package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/lab/carrier"
)

// Storage machines take no calls and cannot reach each other, large packets vanish, and one has no UDP.
func TestNodesWorkFromBehindACarriersNAT(t *testing.T) {
	t.Parallel()
	if err := carrier.Check(); err != nil {
		t.Skip(err)
	}
	const withoutUDP = 2
	network, err := carrier.Build(4)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	dir, hosts := t.TempDir(), filepath.Join(t.TempDir(), "hosts")
	text, machines := network.Hosts(2)
	if err := os.WriteFile(hosts, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := network.BlockUDP(withoutUDP); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "init", small, "--hosts", hosts, "--dir", dir, "--record", "--start-in", "5s")
	dirs := []string{dir}
	for name, m := range machines {
		beginBy(t, m.Command, "up", "--host", name, "--dir", dir)
		dirs = append(dirs, filepath.Join(dir, "hosts", name))
	}
	ask := func(result any, args ...string) bool {
		time.Sleep(500 * time.Millisecond) // each is a process
		c := beginBy(t, network.Site.Command, append(args, "--json", "--dir", dir)...)
		<-c.exited
		return json.Unmarshal(c.output.Bytes(), result) == nil
	}
	awaitWhole := func(from time.Time) {
		t.Helper()
		eventually(t, "a complete answer for the time since "+from.String(), func() bool {
			var a api.Answer
			return ask(&a, "query", "pressure", "--from", from.Format(time.RFC3339Nano)) && a.Label == api.Complete &&
				!slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return p.Expected == 0 })
		})
		eventually(t, "three copies of every log", func() bool {
			var s api.Status
			return ask(&s, "status") && len(s.Nodes) == len(network.Nodes) &&
				!slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return n.State != api.StateUp || n.Copies < 3 || n.BackhaulSent == 0 })
		})
	}
	eventually(t, "a first complete answer", func() bool {
		var a api.Answer
		return ask(&a, "query", "pressure", "--last", "6s") && a.Label == api.Complete
	})
	awaitWhole(time.Now())
	load := beginBy(t, network.Site.Command, "load", "--dir", dir, "--for", "1h")

	if err := network.ChangeAddresses(); err != nil {
		t.Fatal(err)
	}
	awaitWhole(time.Now())

	// A node that has lost its disk needs full packets to get its logs back.
	for _, fault := range []string{"wipe", "restart"} {
		c := beginBy(t, network.Nodes[withoutUDP].Command, "fault", fault, "storage", "2", "--dir", dir)
		if <-c.exited; !c.ProcessState.Success() {
			t.Fatalf("levee fault %s: %v", fault, c.ProcessState)
		}
	}
	awaitWhole(time.Now())
	requirePromisesKept(t, load, dirs...)
}
