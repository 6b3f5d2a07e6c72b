package httpapi

import (
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestGaugesShowTheLevee(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.dead[0].Store(true)
	_, body := w.request("GET", "/metrics", viewerToken, "")
	for _, line := range []string{
		`levee_subregion_label{label="unavailable",subregion="0"} 1`, `levee_subregion_label{label="complete",subregion="0"} 0`,
		`levee_subregion_label{label="complete",subregion="2"} 1`, `levee_subregion_label{label="suspect",subregion="3"} 1`,
		`levee_pressure_readings{subregion="2"} 80`, `levee_pressure_sensors_retired{subregion="2"} 0`, `levee_pressure_kpa{stat="highest",subregion="2"} 89.`,
		`levee_pressure_rate_kpa_per_minute{subregion="2"} `, `levee_danger_level{subregion="2"} 0`, `levee_stretch_info{stretch="Pump house",subregion="3"} 1`,
	} {
		if !strings.Contains(body, line) {
			t.Errorf("no line %s", line)
		}
	}
}

func TestGaugesGiveNoReadingsByAWrongClock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.skew[0].Store(int64(-time.Minute))
	_, body := w.request("GET", "/metrics", viewerToken, "")
	if strings.Contains(body, "\nlevee_pressure_") || !strings.Contains(body, `levee_danger_level{subregion="2"} 0`) ||
		!strings.Contains(body, `levee_subregion_label{label="unavailable",subregion="2"} 1`) {
		t.Errorf("a minute slow: %s", regexp.MustCompile(`(?m)^.*subregion="2".*$`).FindAllString(body, -1))
	}
	w.skew[0].Store(0)
	w.eventually("the readings are back", func() bool {
		_, body := w.request("GET", "/metrics", viewerToken, "")
		return strings.Contains(body, `levee_pressure_kpa{stat="highest",subregion="2"}`)
	})
}

func TestTheDashboardAsksOnlyForWhatIsExported(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
		Templating struct{ List []struct{ Query string } }
	}
	if err := json.Unmarshal(must(os.ReadFile("../../../grafana/levee.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	var queries []string
	for _, p := range dashboard.Panels {
		for _, target := range p.Targets {
			queries = append(queries, target.Expr+" "+target.LegendFormat)
		}
	}
	queries = append(queries, dashboard.Templating.List[1].Query)
	_, body := newWorld(t, settled).request("GET", "/metrics", viewerToken, "")
	exported := strings.Split(body, "\n")
	selector, exact := regexp.MustCompile(`(levee_\w+)(?:\{(.*?)\})?`), regexp.MustCompile(`(\w+)!?=("[^"]*")`)
	labels := regexp.MustCompile(`(\w+)=~|by \((.*?)\)|\{\{(\w+)\}\}`)
	for _, query := range queries {
		var samples []string
		for _, s := range selector.FindAllStringSubmatch(query, -1) {
			matching := slices.DeleteFunc(slices.Clone(exported), func(line string) bool {
				return !strings.HasPrefix(line, s[1]+"{") && !strings.HasPrefix(line, s[1]+" ") ||
					slices.ContainsFunc(exact.FindAllStringSubmatch(s[2], -1), func(m []string) bool { return !strings.Contains(line, m[1]+"="+m[2]) })
			})
			if len(matching) == 0 {
				t.Errorf("%s: nothing is exported as %s", query, s[0])
			}
			samples = append(samples, matching...)
		}
		for _, m := range labels.FindAllStringSubmatch(query, -1) {
			for label := range strings.SplitSeq(m[1]+m[2]+m[3], ", ") {
				if !regexp.MustCompile(`[{,]` + label + `="`).MatchString(strings.Join(samples, "")) {
					t.Errorf("%s: no label %s", query, label)
				}
			}
		}
		if len(samples) == 0 {
			t.Errorf("%s asks for nothing", query)
		}
	}
	if len(queries) < 10 {
		t.Errorf("only %d queries were found", len(queries))
	}
}

func TestALongLagNeitherRefusesTheLatestReadingsNorEmptiesTheGauges(t *testing.T) {
	t.Parallel()
	config := worldConfig(2)
	config.Lag = 3 * time.Minute
	w := newWorldWith(t, config, config.Lag+config.Period)
	if _, body := w.request("GET", "/metrics", viewerToken, ""); !strings.Contains(body, `levee_pressure_readings{subregion="2"} 80`) {
		t.Error("the gauges lack readings of the last minutes")
	}
	if _, body := w.request("GET", "/v1/latest?kind=pressure", viewerToken, ""); !strings.Contains(body, `"census"`) {
		t.Error(body)
	}
}

func TestGaugesShowADeadShardThatHasNoAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, c := range w.plan.ReplicasOf(1) {
		w.kill(c)
		w.servers[0].peers.Check(t.Context(), c)
	}
	_, body := w.request("GET", "/metrics", viewerToken, "")
	for _, line := range []string{"\nlevee_controls_out 2\n", "\nlevee_subregions 8\n"} {
		if !strings.Contains(body, line) {
			t.Errorf("no line %q", line)
		}
	}
}
