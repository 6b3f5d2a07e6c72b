package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
)

func TestANetworkGrowsUnderLoadAndItsBackupRestores(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 90), map[string]string{}, map[string]*command{}}
	const all = "control,radio,sensors,storage"
	levee(t, 0, "init", small, "--set", "shard_size=5", "--dir", s.dir, "--record", "--start-in", "5s", "--hosts", s.list("a 0 "+all, "b 3 "+all, "c 6 "+all))
	s.start("a", "b", "c")
	s.running = open(t, s.dir)
	before := s.awaitComplete()
	load := begin(t, "load", "--dir", s.dir, "--for", "1h", "--rate", "5")

	// Growth that has been signed is published before the command heeds an interruption.
	grow := begin(t, "grow", "--dir", s.dir, "--subregions", "7", "--spares", "5")
	eventually(t, "the signed growth", func() bool {
		plan, _ := os.ReadFile(filepath.Join(s.dir, "network.json"))
		return bytes.Contains(plan, []byte(`"growth"`))
	})
	grow.end(syscall.SIGINT)
	log := begin(t, "actions", "--dir", s.dir) // it may lack the added shard, which is only now starting
	if <-log.exited; !strings.Contains(log.output.String(), "subregions from 4 to 7") {
		t.Fatal("the network has not heard of the growth")
	}
	levee(t, 0, "grow", "--dir", s.dir, "--subregions", "7", "--spares", "5")
	listed(t, 0, "actions", "--dir", s.dir)
	levee(t, 0, "grow", "--dir", s.dir, "--replicas", "3")
	levee(t, 2, "settings", "set", "--dir", s.dir, "period=5s")
	levee(t, 1, "settings", "set", "--dir", s.dir, "retention=1d")
	levee(t, 0, "settings", "set", "--dir", s.dir, "retention=1d", "--yes", "layout.stretches=[{name: East, subregions: 4-6}]", "webhook=http://127.0.0.1:1/a-secret")
	levee(t, 0, "grow", "--dir", s.dir, "--replicas", "2")
	if out := levee(t, 0, "grow", "--dir", s.dir, "--subregions", "7"); strings.Contains(out, "Revision") {
		t.Errorf("the same number again changed something: %s", out)
	}
	if kept, err := os.ReadFile(filepath.Join(s.shares["a"], "network.json")); err != nil || bytes.Contains(kept, []byte("a-secret")) {
		t.Errorf("the plan shows the webhook (%v)", err)
	}
	settings, err := s.client.Settings(t.Context())
	if err != nil || !settings.Webhook || settings.Retention != api.Duration(24*time.Hour) || len(settings.Stretches) != 1 || len(settings.Growth) != 1 {
		t.Fatalf("the settings are %+v (%v)", settings, err)
	}
	time.Sleep(time.Until(settings.Growth[0].From.UTC()))
	s.awaitComplete(4, 5, 6)
	s.requireRows(before)
	before = s.awaitComplete()
	requirePromisesKept(t, load, append([]string{s.dir}, s.shares["a"], s.shares["b"], s.shares["c"])...)

	backup, restored := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	levee(t, 0, "backup", backup, "--dir", s.dir)
	for _, up := range s.ups {
		up.end(syscall.SIGTERM)
	}
	levee(t, 0, "restore", backup, "--dir", restored)
	s.dir, s.shares = restored, map[string]string{}
	s.start("a", "b", "c")
	s.running = open(t, s.dir)
	s.requireRows(before)
	s.awaitComplete(0, 6)
}

func TestGrowthWarnsOfASubregionThatItsRadioCannotServe(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	if out := levee(t, 0, "grow", "--dir", r.dir, "--subregions", "5", "--sensors", "101"); !strings.Contains(out, "warning: subregion 4 has 101 sensors") {
		t.Errorf("it said %s", out)
	}
}

func TestAGrowthThatIsInterruptedOnceItIsSettledStillSendsItsKeys(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	grow := begin(t, "grow", "--dir", r.dir, "--subregions", "5")
	for settled := false; !settled; time.Sleep(time.Millisecond) {
		select {
		case <-grow.exited:
			settled = true
		default:
			plan, _ := os.ReadFile(filepath.Join(r.dir, "network.json"))
			settled = bytes.Contains(plan, []byte(`"keyed"`))
		}
	}
	_ = grow.Process.Signal(syscall.SIGINT) // it may have ended
	<-grow.exited
	d, err := deploy.Open(r.dir)
	if err != nil {
		t.Fatal(err)
	}
	added := d.Plan.Members(4)[0]
	k, err := d.ReadKeys(d.RunnerOf(added))
	if _, keyed := k.Sensors[added]; !keyed {
		t.Errorf("sensor %d has no keys (%v), after: %s", added, err, grow.output.String())
	}
}
