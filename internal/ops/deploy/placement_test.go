package deploy

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

func machines(n int) (hosts []Host) {
	for i := range n {
		hosts = append(hosts, Host{Name: fmt.Sprint("m", i), Address: fmt.Sprint("m", i), Port: DefaultPort})
	}
	return hosts
}

func TestCopiesNeverShareAMachineNorProcessesAPort(t *testing.T) {
	for _, subregions := range []int{2, 3, 7, 50, 201} {
		for _, n := range []int{3, 4, 10, 64, 300} {
			for _, shard := range [][2]int{{200, 2}, {5, 2}, {1, 3}} {
				config := roster.DefaultConfig(0, subregions)
				config.ShardSize, config.Replicas = shard[0], shard[1]
				d, err := manifest{Network: config, RadioSize: divideUp(subregions, n), Hosts: machines(n)}.at("")
				if err != nil {
					t.Fatal(err)
				}
				checkPlacement(t, d.Placement) // as 0.6.0 made it
				config.Standby, config.Gateways = true, 4
				checkPlacement(t, initialised(t, config, machines(n)).Placement)
			}
		}
	}
}

func checkPlacement(t *testing.T, p Placement) {
	t.Helper()
	taken := map[string]message.Addr{}
	for _, role := range []message.Role{message.Storage, message.Control, message.Gateway, message.Radio} {
		for i := range p.Count(role) {
			who := message.Addr{Role: role, Index: i}
			if role != message.Storage { // which only dials
				if other, ok := taken[p.Address(who)]; ok {
					t.Fatalf("%v and %v both listen at %s", who, other, p.Address(who))
				}
				if _, offset := p.locate(who); offset == p.supervisorOffset() {
					t.Fatalf("%v listens on its supervisor's port", who)
				}
				taken[p.Address(who)] = who
			}
			var apart []int
			switch role {
			case message.Storage:
				apart = p.Plan.Backups(i)
			case message.Control:
				if !p.Plan.IsStandby(i) { // which goes beside a replica rather than to a storage machine that has none
					apart = slices.DeleteFunc(slices.Clone(p.Plan.ReplicasOf(p.Plan.Serves(i))), func(replica int) bool { return replica == i })
				}
			case message.Radio:
				if p.HostOf(who) != p.HostOf(message.Addr{Role: message.Sensors, Index: i}) {
					t.Fatalf("%v is away from its sensors", who)
				}
			}
			for _, j := range apart {
				if p.HostOf(who) == p.HostOf(message.Addr{Role: role, Index: j}) {
					t.Fatalf("%v shares %s with number %d", who, p.HostOf(who), j)
				}
			}
		}
	}
}

func TestBadHostsAreRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"a\nb": "at least 3, to keep each primary apart",
		"a a control,radio,sensors\nb b storage\nc c storage\nd d storage": "at least 2, to keep each shard's replicas apart",
		"a\nb\n\na 10.0.0.1":                       "line 4: a is already on line 1",
		"\ufeffa\r\nb\r\na\r\n":                    "line 3: a is already on line 1",
		"a x:7000\nb x:7001\nc":                    "a and b share an address",
		"a\nb\nc c:65535":                          "do not fit",
		"a a:0":                                    `line 1: port "0"`,
		"../a":                                     "line 1: \"../a\": use NAME",
		"# the east\ra\rb\r":                       "carriage returns",
		"a a control site=north\nb b control":      "a has a site and b has none",
		"a a site=":                                "in a site's name",
		"a a site=north control":                   "[ROLE,...]] [site=NAME]",
		"a a storage,standby":                      "cannot run beside storage",
		"a site=north\nb site=North\nc site=north": "all replicas of shard 0 would be at the site north",
		"a a disk # the old one":                   `unknown role "disk"`,
	} {
		hosts, err := ParseHosts(strings.NewReader(text))
		if err == nil {
			_, err = CreateFrom(t.TempDir(), scenario.Default(), Options{Hosts: hosts})
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a 10.0.0.1:7000 storage,control # east\nb [::1]:9\nc")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(strings.NewReader(text))
		for _, h := range hosts {
			if !filepath.IsLocal(h.Name) || filepath.Base(h.Name) != h.Name {
				t.Fatalf("the name %q would put a share elsewhere", h.Name)
			}
		}
	})
}

func TestAShareHoldsOnlyItsMachinesKeys(t *testing.T) {
	sc := scenario.Default()
	if err := sc.Resize(6); err != nil {
		t.Fatal(err)
	}
	hosts := machines(5)
	hosts[4].Roles = []message.Role{message.Storage}
	d, err := CreateFrom(t.TempDir(), sc, Options{Hosts: hosts})
	if err != nil {
		t.Fatal(err)
	}
	share := t.TempDir()
	if err := d.WriteShare("m4", share, ReadField); err != nil {
		t.Fatal(err)
	}
	var held []string
	err = fs.WalkDir(os.DirFS(share), ".", func(path string, entry fs.DirEntry, err error) error {
		if info, _ := entry.Info(); err == nil && !entry.IsDir() {
			held = append(held, fmt.Sprintf("%s %o", path, info.Mode()))
		}
		return err
	})
	if want := []string{"machine.json 600", "machine.json.sha256 600", "network.json 600", "network.json.sha256 600", "scenario.yaml 600", "storage/4/keys.json 600", "storage/4/keys.json.sha256 600"}; err != nil || !slices.Equal(held, want) {
		t.Fatalf("the share holds %q (%v), want %q", held, err, want)
	}
	var k Keys
	if err := files.ReadJSON(filepath.Join(share, "storage/4/keys.json"), &k); err != nil {
		t.Fatal(err)
	}
	if k.Storage == nil || k.Authority != nil || k.Observer != nil || k.Access != nil || k.Sensors != nil {
		t.Fatalf("a storage node was given %+v", k)
	}
	if _, err := CreateFrom(d.Path, sc, Options{}); err == nil {
		t.Fatal("a second network was written over the first")
	}
}

func TestAUsersOwnScenarioFileIsNotReplaced(t *testing.T) {
	dir := t.TempDir()
	if err := files.Write(filepath.Join(dir, ScenarioFile), []byte("extends: calm")); err != nil {
		t.Fatal(err)
	}
	if _, err := CreateFrom(dir, scenario.Default(), Options{}); err == nil || !strings.Contains(err.Error(), "would replace") {
		t.Fatalf("got %v", err)
	}
}

func TestAnotherFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	if err := files.WriteJSON(filepath.Join(dir, ManifestFile), manifest{Format: format + 1}); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "in format 5") {
		t.Fatalf("got %v", err)
	}
}
