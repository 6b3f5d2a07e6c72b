package main

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/view"
)

// planSite makes a network on some machines, starts them all, and waits for its first complete answer.
func planSite(t *testing.T, entries []string, flags ...string) *site {
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 10*len(entries)+30), map[string]string{}, map[string]*command{}}
	levee(t, 0, append([]string{"init", small, "--dir", s.dir, "--record", "--start-in", "8s", "--hosts", s.list(entries...)}, flags...)...)
	var names []string
	for _, entry := range entries {
		names = append(names, strings.Fields(entry)[0])
	}
	s.start(names...)
	s.running = open(t, s.dir)
	s.awaitComplete()
	return s
}

func (s *site) placement() *deploy.Directory {
	s.Helper()
	d, err := deploy.Open(s.dir)
	if err != nil {
		s.Fatal(err)
	}
	return d
}

func (s *site) lose(hosts ...string) {
	for _, host := range hosts {
		s.ups[host].end(syscall.SIGTERM)
		delete(s.ups, host)
	}
}

var storageAndField = []string{"s0 0 storage", "s1 1 storage", "s2 2 storage", "field 3 radio,sensors"}

func TestASiteCanBeLostAfterARepair(t *testing.T) {
	t.Parallel()
	a, b, c, d := "a 4 control site=north", "b 5 control site=south", "c 6 control site=north", "d 7 control site=south"
	s := planSite(t, slices.Concat(storageAndField, []string{a, b, c, d}))
	s.lose("b")
	if out := s.apply(2, s.list(slices.Concat(storageAndField, []string{a, c})...)); !strings.Contains(out, "all replicas of shard 0 would be at the site north") {
		t.Errorf("a list of one site gives: %s", out)
	}
	if out := s.apply(0, s.list(slices.Concat(storageAndField, []string{a, c, d})...)); !strings.Contains(out, "move control 1 from b to d") || strings.Contains(out, "cannot tell") {
		t.Errorf("the repair gives: %s", out)
	}
	before := s.awaitComplete()
	s.lose("a", "c")
	s.requireRows(before)
}

func TestStorageIsPlacedAnewUnderLoad(t *testing.T) {
	t.Parallel()
	center := []string{"hq 0 control,radio,sensors", "hq-2 1 control"}
	s := planSite(t, slices.Concat(center, []string{"a 2 storage", "b 3 storage", "c 4 storage", "d 5 storage", "e 6 storage", "f 7 storage"}), "--subregions", "8", "--set", "shard_size=4")
	before := s.awaitComplete()
	load := begin(t, "load", "--dir", s.dir, "--for", "1h", "--rate", "5")

	// The nodes on a, b and c each wait for a neighbour's machine, and the second crew has another order.
	list := s.list(slices.Concat(center, []string{"b 3 storage", "c 4 storage", "a 2 storage", "d 5 storage", "f 7 storage", "e 6 storage"})...)
	if out := s.apply(0, list); strings.Contains(out, "Revision") || !strings.Contains(out, "cannot tell") {
		t.Errorf("another order of the list gives: %s", out)
	}
	levee(t, 0, "hosts", "apply", list, "--anew", "--dir", s.dir)
	for node, want := range []string{"b", "c", "a", "b", "d", "f", "e", "d"} {
		if got := s.placement().HostOf(message.StorageAddr(node)); got != want {
			t.Errorf("storage %d is on %s, not %s", node, got, want)
		}
	}
	s.requireAllCopies()
	s.requireRows(before)
	s.awaitComplete()
	requirePromisesKept(t, load, s.dirs()...)
}

// requireReserves waits until so many standbys and gateways are listed, and each answers.
func (r running) requireReserves(standbys, gateways int) {
	r.Helper()
	eventually(r.T, "the standbys and gateways", func() bool {
		config, err := client.ReadConfig(r.dir)
		if err != nil || len(config.Standbys) != standbys || len(config.Gateways) != gateways {
			return false
		}
		return !slices.ContainsFunc(slices.Concat(config.Standbys, config.Gateways), func(url string) bool {
			one, err := client.New(client.Config{Servers: []string{url}, CA: config.CA, Token: config.Token})
			if err == nil {
				defer one.Close()
				_, err = one.Do(r.Context(), http.MethodGet, "/healthz", nil)
			}
			return err != nil
		})
	})
}

func TestListedReservesAreAddedBesideADeadReplicaAndMoved(t *testing.T) {
	t.Parallel()
	center := slices.Concat(storageAndField, []string{"a 4 control site=north", "b 5 control site=south"})
	s := planSite(t, center, "--set", "shard_size=2")
	before := s.awaitComplete()
	levee(t, 0, "fault", "kill", "control", "1", "--dir", s.shares["b"])
	time.Sleep(view.TurnPatience) // or its twin would take it for a victim of the new plan, and keep the old one
	x, y, z := "x 6 standby,gateway site=north", "y 7 standby,gateway site=south", "z 8 standby,gateway site=south"
	list := s.list(append(center, x, y)...)
	s.apply(3, list)
	s.start("x", "y")
	if out := s.apply(0, list); !strings.Contains(out, "standbys from 0 to 2, gateways from 0 to 4") {
		t.Errorf("the change gives: %s", out)
	}
	s.requireReserves(2, 4)
	levee(t, 0, "fault", "restart", "control", "1", "--dir", s.shares["b"])

	// A sleeping standby holds up no change of the plan, and has nothing to lose with its machine.
	s.lose("y")
	levee(t, 0, "settings", "set", "remind=10m", "--dir", s.dir)
	list = s.list(append(center, x, z)...)
	s.apply(3, list)
	s.start("z")
	s.apply(0, list)
	s.requireReserves(2, 4)
	if runs := s.placement().On("z"); len(runs) != 3 {
		t.Errorf("the new machine runs %v", runs)
	}
	s.running = open(t, s.dir)
	s.requireRows(before)
}

func TestAGrowthToFourShardsBringsStandbysAndGateways(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, r := up(t, dir, small, "--subregions", "6", "--set", "shard_size=2")
	before := r.awaitComplete()
	r.requireReserves(0, 0)
	levee(t, 0, "grow", "--subregions", "8", "--dir", dir)
	r.requireReserves(4, 4)
	r = open(t, dir)
	settings, err := r.client.Settings(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Until(settings.Growth[0].From.UTC()))
	r.requireRows(before)
	if all := r.awaitComplete(); len(all.Subregions) != 8 {
		t.Errorf("an answer about everything has %d subregions", len(all.Subregions))
	}
	if out := levee(t, 2, "grow", "--replicas", "1", "--dir", dir); !strings.Contains(out, "needs two replicas") {
		t.Errorf("one replica beside a standby gives: %s", out)
	}
}
