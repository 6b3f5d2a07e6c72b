package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/lab/carrier"
	"example.com/levee/internal/ops/deploy"
)

// Storage machines take no calls and cannot reach each other, large packets vanish, and one has no UDP.
func TestNodesWorkFromBehindACarriersNAT(t *testing.T) {
	t.Parallel()
	if err := carrier.Check(); err != nil {
		t.Skip(err)
	}
	const nodes, withoutUDP = 4, 2
	network, err := carrier.Build(nodes + 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	dir := t.TempDir()
	text, machines := network.Hosts(3)
	listWithout := func(names ...string) string {
		lines := slices.DeleteFunc(slices.Collect(strings.Lines(text)), func(line string) bool { return slices.Contains(names, strings.Fields(line)[0]) })
		path := filepath.Join(t.TempDir(), "hosts")
		if err := os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	spares := []string{"hq2", "node4"}
	if err := network.BlockUDP(withoutUDP); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "init", small, "--hosts", listWithout(spares...), "--dir", dir, "--record", "--start-in", "5s")
	dirs := []string{dir}
	start := func(name string) {
		beginBy(t, machines[name].Command, "up", "--host", name, "--dir", dir)
		dirs = append(dirs, filepath.Join(dir, "hosts", name))
	}
	for name := range machines {
		if !slices.Contains(spares, name) {
			start(name)
		}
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
			return ask(&s, "status") && len(s.Nodes) == nodes &&
				!slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return n.State != api.StateUp || n.Copies < 3 || n.BackhaulSent == 0 })
		})
	}
	eventually(t, "a first complete answer", func() bool {
		var a api.Answer
		return ask(&a, "query", "pressure", "--last", "6s") && a.Label == api.Complete
	})
	awaitWhole(time.Now())
	load := beginBy(t, network.Site.Command, "load", "--dir", dir, "--for", "1h")

	// A storage machine is replaced, and so is the control machine at which they all keep their lines.
	apply := func(status int) {
		t.Helper()
		c := beginBy(t, network.Site.Command, "hosts", "apply", listWithout("hq0", "node3"), "--dir", dir)
		if <-c.exited; c.ProcessState.ExitCode() != status {
			t.Fatalf("levee hosts apply: %v", c.ProcessState)
		}
	}
	apply(3)
	for _, name := range spares {
		start(name)
		eventually(t, name+" running", func() bool {
			_, err := deploy.ReadInfo(filepath.Join(dir, "hosts", name))
			return err == nil
		})
	}
	apply(0)
	if left, _ := filepath.Glob(filepath.Join(dir, "hosts", "node3", "storage", "*")); len(left) > 0 {
		t.Errorf("the storage machine that was removed still has %q", left)
	}
	apply(0) // hq0 is no longer called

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
