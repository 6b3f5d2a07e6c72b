package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/attack"
)

func mustLoad(t *testing.T, name string, o Overrides) *Scenario {
	t.Helper()
	s, err := Load(name, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func mustYAML(t *testing.T, s *Scenario) string {
	t.Helper()
	text, err := s.YAML()
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestBuiltinsLoadAtEverySizeAndReadBack(t *testing.T) {
	want := []string{"calm", "captured-storage", "demo", "flood", "hurricane", "masking", "outage", "peak", "quiet-night", "storm", "surge", "tower-down"}
	if !slices.Equal(Builtins(), want) {
		t.Fatalf("built-ins are %v", Builtins())
	}
	for _, name := range Builtins() {
		for _, n := range []int{2, 3, 4, 7, 20, 199, 200, 5000} {
			s := mustLoad(t, name, Overrides{Subregions: n})
			if s.Name != name || s.Description == "" || s.Layout.Subregions != n || s.Layout.Sensors != 200 {
				t.Errorf("%s at %d: %+v", name, n, s)
			}
			text := mustYAML(t, s)
			back, err := Parse("copy", []byte(text))
			if err != nil {
				t.Fatalf("%s at %d: %v\n%s", name, n, err, text)
			}
			if again := mustYAML(t, back); again != text {
				t.Errorf("%s at %d was\n%s\nand became\n%s", name, n, text, again)
			}
		}
	}
}

func TestHonestNodesLearnNothingOfTheScenario(t *testing.T) {
	const start = roster.Time(1_800_000_000_000_000_000)
	for _, name := range Builtins() {
		got := mustLoad(t, name, Overrides{}).Config(start)
		got.Districts = nil // the Authority draws them itself
		if want := roster.DefaultConfig(start, 200); !reflect.DeepEqual(got, want) {
			t.Errorf("%s tells nodes\n%+v, not\n%+v", name, got, want)
		}
	}
}

func TestSet(t *testing.T) {
	s := mustLoad(t, "masking", Overrides{Subregions: 20, Seed: new(uint64(1 << 63)), Set: []string{
		"witnesses=0", "layout=long", "storm=end-to-end", "protocol.pressure.low=5", "pressure.high=", "moisture.high=60",
		"retention=2d", "attackers.0.share=0.25", "faults+={what: pause, who: storage 19, at: 1m}", "round-trip=40ms",
		"webhook=http://127.0.0.1:1/a#b", "attackers+={kind: hide, subregions: [3, 5-6]}", "flood_loss=1e-2",
	}})
	c := s.Config(0)
	got := fmt.Sprint(s.Seed, c.Witnesses, c.Length, s.Radio.ReportLoss, c.Scales[0].Normal, c.Scales[1].Normal, c.Retention,
		s.Attackers[0].Share, s.Faults, s.Deployment.Backhaul.Link, s.Attackers[1].Subregions, s.Radio.FloodLoss)
	want := "9223372036854775808 0 1000 0.12 {50 32767} {-32768 600} 48h0m0s 0.25 [pause storage 19] {40ms 0s 0 0} 3,5-6 0.01"
	if got != want || s.Deployment.Webhook != "http://127.0.0.1:1/a#b" {
		t.Errorf("got  %s, %s\nwant %s", got, s.Deployment.Webhook, want)
	}
}

func TestBadFlagsNameTheCause(t *testing.T) {
	for pair, want := range map[string]string{
		"witnesses":           "use KEY=VALUE",
		"witneses=1":          `unknown key "witneses"`,
		"witnesses=2.5":       `expected a whole number, not "2.5"`,
		"witnesses=":          "the value is missing",
		"witnesses=[":         "expected a whole number",
		"witnesses+=1":        "only a list",
		"high=3":              "could mean protocol.moisture.high or protocol.pressure.high",
		"loss=12":             "loss 12: use a share from 0 to 1",
		"loss=12%":            `expected a number, not "12%"`,
		"loss=[":              "expected a number",
		"lag=18":              "a time with its unit",
		"layout=short":        "use default, long",
		"storm=1":             "use end-to-end, frames",
		"subregions=1":        "use 2 to",
		"faults.0.at=1m":      "the list has 0",
		"seed=-1":             "a whole number",
		"pressure.high=80.01": "whole number of tenths",
		"webhook=ftp://x":     "not an http or https URL",
	} {
		_, err := Load("calm", Overrides{Set: []string{"spares=2", pair, "width=50"}})
		if err == nil || !strings.HasPrefix(err.Error(), "--set "+pair+": ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", pair, err, want)
		}
	}
}

func TestBadFilesNameTheLine(t *testing.T) {
	for _, c := range []struct{ text, want string }{
		{"seed: 1\nradoi:\n  loss: 0.1", `line 2: unknown key "radoi": use one of attackers,`},
		{"seed: 1\nwitnesses: 4", `line 2: unknown key "witnesses": it belongs under protocol`},
		{"radio:\n  burst: 1s\n  los: 0.1", `line 3: radio: unknown key "los"`},
		{"radio:\n  burst: 1s\n  loss: 12\n  queue: 4", "line 3: radio.loss: loss 12: use a share"},
		{"radio: 3", "line 1: radio: expected keys"},
		{"seed: 1\nseed: 2", "line 2"},
		{"seed: [1", "line 1"},
		{"seed: 1\n---\nseed: 2", "line 3: a scenario is one YAML document"},
		{"seed: &a 1\nversion: *a", "line 1: YAML anchors, aliases and tags are not supported"},
		{"just words", "line 1: expected keys"},
		{"version: 2", "line 1: version: version 2 is unknown"},
		{"\nextends: stormy", `line 2: extends: no scenario "stormy"`},
		{"faults:\n- what: kill\n  who: storage 1\n  when: 1m", `line 4: faults: unknown key "when"`},
		{"faults:\n- what: kill\n  who: disk 1", `line 3: faults.who: "disk 1" is not a target`},
		{"faults:\n- {what: kill, who: storage 1}\n- {what: kill, who: storage 200}\n- {what: kill, who: storage 1}", "line 3: faults: there is no storage 200"},
		{"faults:\n- {what: kill, who: storage 5-9223372036854775807}", "line 2: faults: there is no storage 9223372036854775807: the last is storage 199"},
		{"faults:\n- {what: kill, who: storage 9-5}", `"storage 9-5" is not a run`},
		{"faults:\n- {what: kill, who: control 0-1}", `"control 0-1" is not a run`},
		{"faults:\n- {what: wipe, who: sensor 1}", `line 2: faults: "wipe" cannot be done to sensor 1`},
		{"faults:\n-", "line 2: faults: the value is missing"},
		{"attackers:\n- {kind: hide}", "line 2: attackers: subregions are missing"},
		{"attackers:\n- {kind: hid, subregions: 2}", `line 2: attackers: unknown attacker kind "hid"`},
		{"attackers:\n- {kind: hide, subregions: 9}\nlayout: {subregions: 4}", "line 2: attackers: there is no subregion 9"},
		{"values:\n  floods:\n  - subregions: every 0", "line 3: values.floods.subregions:"},
		{"mobility:\n  min_speed: 3\n  roam: 10", "line 2: mobility.min_speed: speeds 3 to 1.5"},
		{"protocol:\n  pressure:\n    edges:\n    - 1\n    - x", "line 5: protocol.pressure.edges: expected a number"},
		{strings.Repeat("#", MaxFileSize+1), "at most 256 KiB"},
		{"seed: " + strings.Repeat("[", 200_000), "line 1: this is nested more deeply"},
		{"\n" + strings.Repeat("- ", 100_000), "line 2: this is nested more deeply"},
		{"faults:\n- {what: rollback, who: storage 1, at: 1m}\n- {what: snapshot, who: storage 1, at: 2m}", "line 2: faults: rollback storage 1 has no copy"},
		{"deployment: {sensors_per_process: 5}", "line 1: deployment.sensors_per_process: sensors_per_process 5: use 1"},
	} {
		if _, err := Parse("f.yaml", []byte(c.text)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.80q: got %v, want %q", c.text, err, c.want)
		}
	}
}

func TestExtends(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"base.yaml": "\ufeffextends: outage\r\nlayout:\r\n  subregions: 10\r\n",
		"mine.yaml": "extends: base.yaml\nlayout: long\nradio: {burst: 9s}\nattackers:\n- {kind: hide, subregions: 9, at: 1m, for: 1m}",
		"loop.yaml": "extends: loop.yaml",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s := mustLoad(t, filepath.Join(dir, "mine.yaml"), Overrides{})
	if s.Name != "mine" || s.Radio.Loss != 0.12 || s.Radio.Burst != 9*time.Second || s.Layout.Length != 1000 || s.Faults[1].Who.Index != 2 {
		t.Errorf("got %+v", s)
	}
	plan, _ := s.Plan(0)
	want := []attack.Attack{{Config: attack.Config{Kind: attack.Hide}, Subregion: 9, From: 60e9, Until: 120e9}}
	if got := s.Attacks(plan); !slices.Equal(got, want) {
		t.Errorf("attacks are %v", got)
	}
	if _, err := Load(filepath.Join(dir, "loop.yaml"), Overrides{}); err == nil || !strings.Contains(err.Error(), "extends itself") {
		t.Errorf("a loop gave %v", err)
	}
}

func FuzzParse(f *testing.F) {
	for _, name := range Builtins() {
		text, _ := builtins.ReadFile("builtin/" + name + ".yaml")
		f.Add(text, "witnesses=0")
	}
	f.Fuzz(func(t *testing.T, text []byte, pair string) {
		if all := string(text) + pair; strings.Contains(all, "/") || strings.Contains(all, `\`) {
			t.Skip("it could name a file")
		}
		_, _ = Load("calm", Overrides{Set: []string{pair}})
		s, err := Parse("f.yaml", text)
		if err != nil {
			return
		}
		if err := s.Resize(2); err != nil {
			t.Fatal(err)
		}
		if err := s.Check(); err != nil {
			t.Fatalf("shrinking broke it: %v", err)
		}
	})
}
