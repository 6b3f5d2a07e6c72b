package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"example.com/levee/api"
)

func sampleAnswer(label api.Label) *api.Answer {
	const at = 1799056800000
	return &api.Answer{
		Label: label, Watermark: at + 42_000, From: at, To: at + 60_000,
		Subregions: []api.Part{{Subregion: 40, Label: label, Reason: "a reason\x1b[2J"}},
		Gaps:       []api.Gap{{Sensor: 8123, Subregion: 40, From: at + 1, To: at + 1, Cause: api.LostInTransit, Band: &api.Band{new(80.0), new(85.0)}}},
		Readings:   []api.Reading{{Sensor: 8101, Subregion: 40, Time: at + 3400, Value: 83.4}},
	}
}

// runAgainst runs a command line against a server.
func runAgainst(t *testing.T, serve http.HandlerFunc, args ...string) (status int, stdout, stderr string) {
	t.Helper()
	server := httptest.NewServer(serve)
	defer server.Close()
	t.Setenv("LEVEE_TOKEN", "token")
	var out, errs bytes.Buffer
	return Main(append(args, "--server", server.URL), &out, &errs), out.String(), errs.String()
}

func replying(status int, v any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(v)
	}
}

func TestQueryExitsWithItsLabelInEveryFormat(t *testing.T) {
	for label, want := range map[api.Label]int{api.Complete: 0, api.GapsExplained: 3, api.Suspect: 4, api.Unavailable: 5, "": 1} {
		for format, shows := range map[string]string{"text": "label      ", "json": `{"label":"`, "csv": "\r\nanswer,"} {
			status, stdout, _ := runAgainst(t, replying(200, sampleAnswer(label)), "query", "pressure > 80", "--format", format)
			if status != want || !strings.Contains(stdout, shows+string(label)) {
				t.Errorf("%s as %s: exit status %d\n%s", label, format, status, stdout)
			}
		}
	}
}

func TestQuerySendsItsFlagsAndPrintsLabelGapsThenRows(t *testing.T) {
	_, stdout, _ := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
		if want := "above=80&gaps=all&kind=pressure&last=5m0s&subregions=3%2C40-55"; r.URL.RawQuery != want || r.Header.Get("Authorization") != "Bearer token" {
			t.Errorf("sent %s", r.URL.RawQuery)
		}
		replying(200, sampleAnswer(api.Suspect))(w, r)
	}, "query", "pressure > 80", "--subregions", "40-55", "--subregions", "3", "--last", "5m", "--gaps", "all")
	rest := stdout
	for _, next := range []string{"suspect", "watermark  2027-01-04T10:00:42.000Z", "a reason [2J", "8123", "80 to 85 kPa", "lost-in-transit", "8101", "83.4 kPa"} {
		var found bool
		if _, rest, found = strings.Cut(rest, next); !found {
			t.Fatalf("%q is missing or out of order in\n%s", next, stdout)
		}
	}
}

func TestQueryMistakesAreUsageErrors(t *testing.T) {
	refuse := replying(400, api.Problem{Detail: "there is no subregion 900"})
	for cause, args := range map[string][]string{
		"say what to look for":                  {},
		"cannot read the cond":                  {"pressure > 80 kPa"},
		`unknown kind "depth"`:                  {"depth > 1"},
		"positive duration":                     {"pressure", "--last", "10"},
		"but not both":                          {"pressure", "--last", "1m", "--to", "2027-01-04T10:00:00Z"},
		"runs backwards":                        {"pressure", "--subregions", "5-3"},
		"no subregion 900":                      {"pressure", "--subregions", "900"},
		"use text, json, csv, arrow or geojson": {"pressure", "--format", "xml"},
	} {
		if status, stdout, stderr := runAgainst(t, refuse, append([]string{"query"}, args...)...); status != 2 || stdout != "" || !strings.Contains(stderr, cause) {
			t.Errorf("%q: exit status %d, %s", args, status, stderr)
		}
	}
	if status, _, stderr := runAgainst(t, replying(401, api.Problem{Detail: "wrong token"}), "query", "pressure"); status != 1 || !strings.Contains(stderr, "wrong token") {
		t.Errorf("a wrong token: exit status %d, %s", status, stderr)
	}
}

func TestAListThatLacksAShardIsAnError(t *testing.T) {
	for _, command := range []string{"alarms", "sensors", "actions"} {
		status, _, stderr := runAgainst(t, replying(200, api.Coverage{Unreachable: []int{4, 5, 6}}), command)
		if status != 1 || !strings.Contains(stderr, "lacks subregions 4-6") {
			t.Errorf("%s: exit status %d, %s", command, status, stderr)
		}
	}
}

func TestWatchPrintsOnlyWhatChanged(t *testing.T) {
	var out bytes.Buffer
	w := watcher{out: &out, kind: "pressure"}
	a := sampleAnswer(api.GapsExplained)
	expect := func(want string) {
		t.Helper()
		out.Reset()
		if err := w.update(a); err != nil {
			t.Fatal(err)
		}
		var got []string
		for line := range strings.Lines(out.String()) {
			got = append(got, strings.Fields(line)[0])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("want %q, got\n%s", want, &out)
		}
	}
	expect("label part gap reading")
	expect("")
	a.Readings = append(a.Readings, api.Reading{Sensor: 8123, Subregion: 40, Time: a.Gaps[0].From, Value: 81})
	a.Label, a.Subregions[0].Label, a.Gaps = api.Complete, api.Complete, nil
	expect("label part reading")
	pushed := api.Reading{Sensor: 8124, Subregion: 40, Time: a.To, Value: 82}
	out.Reset()
	if err := w.add(&api.Change{Entries: api.Entries{Readings: []api.Reading{pushed}}}); err != nil || !strings.Contains(out.String(), "sensor 8124") {
		t.Errorf("a pushed reading gives %q, %v", &out, err)
	}
	a.Readings = append(a.Readings, pushed)
	expect("")
	w.lost(&out, http.ErrServerClosed)
	expect("label")
	a.Watermark += heartbeat
	expect("label")
}

func TestEveryCommandHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Example == "" && !cmd.Hidden {
			t.Errorf("%s has none", cmd.CommandPath())
		}
		if cmd.Name() != "completion" {
			for _, sub := range cmd.Commands() {
				visit(sub)
			}
		}
	}
	visit(rootCommand())
}
