package httpapi

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/goccy/go-yaml"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func init() { openapi3filter.RegisterBodyDecoder("application/zip", openapi3filter.FileBodyDecoder) }

func specification(t *testing.T) *openapi3.T {
	t.Helper()
	spec := must(openapi3.NewLoader().LoadFromData([]byte(api.OpenAPI)))
	if err := spec.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	return spec
}

func TestOpenAPIDescribesEveryRouteAndItsReplies(t *testing.T) {
	t.Parallel()
	w, spec := newWorld(t, settled), specification(t)
	router := must(legacy.NewRouter(spec))
	everything := alarming(0, 7)
	everything.AllGaps, everything.Min, everything.Below, everything.Max = true, new(0.0), new(99.0), new(98.0)
	q := "?" + everything.Values().Encode()
	kept := must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "go"}, Keep: "pressure > 80"})).Kept
	unseen := map[string]bool{}
	for path, item := range spec.Paths.Map() {
		for method := range item.Operations() {
			unseen[method+" "+path] = true
		}
	}
	for _, r := range routes {
		if !unseen[r.method+" "+r.path] {
			t.Errorf("%s %s is not described", r.method, r.path)
		}
	}
	for _, request := range []string{
		"200 GET /v1/readings" + q, "200 GET /v1/readings" + q + "&format=csv", "409 GET /v1/readings" + q + "&require=complete",
		"400 GET /v1/readings?kind=pressure", "200 GET /v1/readings?kind=moisture&last=1m&above=99", "200 GET /v1/readings" + q + "&keepable=true",
		"200 GET /v1/overview" + q, "200 GET /v1/overview?kind=moisture&last=1m&above=99", "200 GET /v1/proof" + q,
		fmt.Sprintf("200 GET /v1/evidence?sensor=%d&subregion=3&time=%v", hiddenSensor, w.plan.TimeOf(roster.Slot{Sensor: hiddenSensor})),
		"200 GET /v1/status?subregions=1-5", "200 GET /v1/actions", "200 GET /v1/alarms",
		"200 POST /v1/alarms/" + cheatAlarm + "/ack", "200 POST /v1/alarms/" + cheatAlarm + "/clear",
		"200 POST /v1/sensors/1/retire", "200 POST /v1/sensors/1/enroll", "404 POST /v1/sensors/9999/enroll", "200 POST /v1/sensors/3/revoke",
		"200 GET /v1/sensors?subregions=0&state=any", "200 GET /v1/actions", "200 GET /v1/alarms",
		"200 GET /v1/servers", "200 GET /v1/alarms?by=district&limit=3", "200 GET /v1/status?by=district", "400 GET /v1/status?subregions=99", "200 GET /v1/maintenance?subregions=0-7", "200 GET /v1/settings", "200 GET /v1/webhook/secret", "501 GET /v1/backup",
		"501 POST /v1/backup/pieces {}", `400 POST /v1/backup/pieces {"known":"AA=="}`,
		"200 GET /v1/series?kind=pressure&subregions=0,pump+house&last=1h&step=1m&above=85", "400 GET /v1/series?kind=pressure&last=1h&step=soon",
		"200 GET /v1/latest?kind=pressure", "200 GET /v1/latest?kind=pressure&by=place&top=3&gaps=count", "409 GET /v1/latest?kind=pressure&format=csv&require=complete",
		"200 GET /v1/series?kind=pressure&last=1h&step=1d&zone=Asia/Kathmandu", "200 GET /v1/series?kind=pressure&last=1h&format=csv",
		"200 GET /v1/peaks?kind=pressure&last=1h&by=rise&top=5", "200 GET /v1/peaks?kind=pressure&last=1h&format=csv", "400 GET /v1/peaks?kind=moisture&last=1h&by=over",
		"200 GET /v1/rules/trial?last=1h&rules=" + url.QueryEscape(`[{"above":80}]`), "400 GET /v1/rules/trial?last=1h&rules=no",
		"200 GET /v1/rules", `200 POST /v1/rules/apply {"rules":[{"above":85,"subregions":"1"}]}`, "200 GET /v1/rules",
		`200 POST /v1/notes {"comment":"boil"}`, "200 GET /v1/actions?last=1h", "200 GET /v1/alarms?last=1h", "200 GET /v1/report?last=1h",
		`200 POST /v1/tokens/add {"name":"dana","role":"viewer"}`, "200 GET /v1/tokens", "200 POST /v1/tokens/dana/revoke",
		"200 GET /v1/revisions", `403 POST /v1/revisions/add {"revisions":[]}`, "200 GET /v1/actions",
		`200 POST /v1/import {"batches":["AA=="]}`, `409 POST /v1/import {"practice":true}`,
		"200 GET /v1/alarms?limit=0&id=" + cheatAlarm, "400 GET /v1/alarms?limit=1&before=x", "200 GET /v1/actions?limit=1&only=actions", "400 GET /v1/actions?limit=1&before=x",
		"200 GET /v1/export/readings?kind=pressure&" + twoMinutes.String(), "200 GET /v1/export/records?" + twoMinutes.String(), "400 GET /v1/export/records",
		`200 POST /v1/notes {"comment":"go","keep":"moisture"}`, "200 GET /v1/kept/" + kept, "200 GET /v1/kept?ids=" + kept + "," + unknownKept, "404 GET /v1/kept/" + unknownKept,
		"200 GET /v1/overview" + q + "&by=district", "200 GET /v1/latest?kind=pressure&parts=none", "200 GET /v1/status?only=own",
		`200 POST /v1/instruments/apply {"instruments":[{"name":"river","quantity":"level","unit":"m","km":0.2,"interval":"1m","from":"2020-01-01T00:00:00Z"}]}`,
		`200 POST /v1/instruments/post [{"n":"river","v":2.5}]`, "200 GET /v1/instruments?quantity=level", "200 GET /v1/instruments/schedules?names=river",
		"200 GET /v1/instruments/readings?names=river&last=1h", "200 GET /v1/instruments/readings?last=1h&step=10m", "200 GET /v1/instruments/readings?last=1h&format=csv",
		"400 GET /v1/instruments/stream?last=1000d", "200 GET /v1/export/readings?kind=instruments&" + twoMinutes.String(),
		"200 GET /v1/map", "200 GET /v1/map?subregions=1-2,5&points=4", "400 GET /v1/map?subregions=99",
		"200 GET /metrics", "200 GET /healthz", "200 GET /readyz", "200 GET /openapi.yaml",
	} {
		words := strings.Fields(request)
		sent := strings.Join(words[3:], " ")
		resp, body := w.request(words[1], words[2], operatorToken, sent)
		req := httptest.NewRequestWithContext(t.Context(), words[1], words[2], http.NoBody)
		if sent != "" {
			req.Body = io.NopCloser(strings.NewReader(sent))
			req.Header.Set("Content-Type", "application/json")
		}
		route, pathParams, err := router.FindRoute(req)
		if err != nil || fmt.Sprint(resp.StatusCode) != words[0] {
			t.Fatalf("%s: %s %.300s %v", request, resp.Status, body, err)
		}
		delete(unseen, route.Method+" "+route.Path)
		for name := range req.URL.Query() {
			if route.Operation.Parameters.GetByInAndName("query", name) == nil {
				t.Errorf("%s: the parameter %s is not described", request, name)
			}
		}
		in := &openapi3filter.RequestValidationInput{Request: req, PathParams: pathParams, Route: route,
			Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}}
		if err := openapi3filter.ValidateRequest(t.Context(), in); err != nil {
			t.Errorf("%s: %v", request, err)
		}
		out := &openapi3filter.ResponseValidationInput{RequestValidationInput: in, Status: resp.StatusCode, Header: resp.Header}
		if err := openapi3filter.ValidateResponse(t.Context(), out.SetBodyBytes([]byte(body))); err != nil {
			t.Errorf("%s: %.600v", request, err)
		}
	}
	delete(unseen, "GET /v1/readings/stream") // it has no end, so a test of its own validates its events
	for _, path := range formPaths {
		delete(unseen, "POST "+path) // TestAQueryMayComeAsAForm holds it to the GET
	}
	if len(unseen) > 0 {
		t.Errorf("described but never served: %v", unseen)
	}
}

// Validation lets unknown fields pass, so the types are held to the schemas directly.
func TestOpenAPIHasEveryField(t *testing.T) {
	schemas := specification(t).Components.Schemas
	for _, value := range []any{
		api.Answer{}, api.Change{}, api.Labeling{}, api.Question{}, api.Totals{},
		api.Part{}, api.Gap{}, api.Pending{}, api.Reading{}, api.Overview{}, api.Summary{}, api.Evidence{}, api.Reply{},
		api.Status{}, api.DistrictAlarms{}, api.Servers{}, api.Gateway{}, api.DistrictStatus{}, api.Limits{}, api.Node{}, api.Alarms{}, api.More{}, api.Alarm{}, api.Sensors{}, api.Sensor{}, api.Actions{}, api.Action{}, api.Problem{},
		api.Token{}, api.Tokens{}, api.TokenRequest{}, api.NewToken{}, api.Revised{}, api.Revisions{},
		api.BriefOverview{}, api.DistrictSummary{}, api.Map{}, api.Location{}, api.Latest{}, api.LatestPart{}, api.LastReading{}, api.Census{}, api.Place{},
		api.Kept{}, api.KeptList{}, api.EntryCounts{}, api.KeepableAnswer{}, api.Keepable{},
		api.Instrument{}, api.InstrumentsApplied{}, api.InstrumentStatus{}, api.Posted{}, api.InstrumentAnswer{}, api.InstrumentPart{}, api.InstrumentGap{}, api.InstrumentStep{},
		api.Control{}, api.Webhook{}, api.WebhookSecret{}, api.Notice{},
		api.Peak{}, api.Rate{}, api.LocalRate{}, api.Stage{}, api.Stretch{}, api.District{}, api.Rule{}, api.Rules{}, api.DistrictRules{}, api.Series{}, api.Trend{}, api.Step{},
		api.Peaks{}, api.PeakPlace{}, api.PeakReading{}, api.TimeOver{}, api.Rise{}, api.Hidden{}, api.Trial{}, api.TriedAlarm{}, api.Spell{},
	} {
		typ := reflect.TypeOf(value)
		var fields, described []string
		for _, field := range reflect.VisibleFields(typ) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); !field.Anonymous && name != "-" {
				fields = append(fields, name)
			}
		}
		schema := schemas[typ.Name()]
		for _, part := range append(openapi3.SchemaRefs{schema}, schema.Value.AllOf...) {
			described = slices.AppendSeq(described, maps.Keys(part.Value.Properties))
		}
		slices.Sort(fields)
		if slices.Sort(described); !slices.Equal(fields, described) {
			t.Errorf("%v has %v, but its schema has %v", typ, fields, described)
		}
	}
}

// In OpenAPI 3.0, nullable counts only beside a type. The validator used here
// overlooks that, but others would reject every null.
func TestOpenAPIGivesEveryNullableAType(t *testing.T) {
	var walk func(path string, node any)
	walk = func(path string, node any) {
		switch node := node.(type) {
		case map[string]any:
			if node["nullable"] == true && (node["type"] == nil || node["allOf"] != nil || node["$ref"] != nil || node["enum"] != nil) {
				t.Errorf("%s cannot be null as it is written", path)
			}
			for key, child := range node {
				walk(path+"/"+key, child)
			}
		case []any:
			for _, child := range node {
				walk(path, child)
			}
		}
	}
	var spec any
	if err := yaml.Unmarshal([]byte(api.OpenAPI), &spec); err != nil {
		t.Fatal(err)
	}
	walk("#", spec)
}

func init() { openapi3filter.RegisterBodyDecoder("text/html", openapi3filter.PlainBodyDecoder) }
