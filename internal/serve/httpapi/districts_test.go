package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// newDistrictWorld has a district in the first shard, one across the two shards, and a subregion in neither. The cheat is in Mid.
func newDistrictWorld(t *testing.T) *world {
	t.Helper()
	config := worldConfig(2)
	config.Districts = api.Districts{{Name: "West", Subregions: api.Span(0, 2)}, {Name: "Mid", Subregions: api.Span(3, 6)}}
	return newWorldWith(t, config, settled)
}

// addGateway starts one, and returns the number under which requestAt reaches it.
func (w *world) addGateway(t *testing.T) int {
	t.Helper()
	web, o := httptest.NewUnstartedServer(nil), w.servers[0].Options
	o.Plan, o.Index, o.Node, o.Revisions = w.plan, 0, nil, newBook()
	o.Gateways = func() []string { return []string{"http://" + web.Listener.Addr().String()} }
	gateway := must(NewGateway(o))
	web.Config.Handler = gateway
	web.Start()
	t.Cleanup(web.Close)
	t.Cleanup(gateway.Close)
	inBackground(t, gateway.own.run)
	w.eventually("the gateway is ready", gateway.Ready)
	w.web = append(w.web, web)
	return len(w.web) - 1
}

func (w *world) deskToken(district string) string {
	return must(w.client(0).AddToken(w.Context(), api.TokenRequest{Name: "desk of " + district, Role: api.RoleOperator, District: district})).Secret
}

// redrawAt gives new districts to some control processes, which pass them on when they can.
func (w *world) redrawAt(districts api.Districts, controls ...int) {
	state := w.controls[controls[0]].Revisions.State()
	a := &roster.Amendment{Edition: len(state.Amendments) + 1, Redraw: &roster.Redrawing{At: w.now(), Districts: districts}}
	signed := must(state.Sign(rootKey, nil, revision.Change{Amend: a}))
	for _, i := range controls {
		if err := w.controls[i].Revisions.Add(signed); err != nil {
			w.Fatal(err)
		}
	}
}

// attempt is one request of a district's operator.
type attempt struct{ path, body string }

// deskAttempts classifies every route that takes a district's token for a change, or for a secret. The token is West's.
// Those outside must be refused, and those inside taken from the token of the district that they name.
func deskAttempts(w *world) map[string]struct {
	outside []attempt
	inside  map[string]attempt
} {
	ticket := func(subregions string) string {
		var served api.KeepableAnswer
		_, body := w.request(http.MethodGet, "/v1/readings?kind=pressure&last=1m&keepable=true"+subregions, viewerToken, "")
		if err := json.Unmarshal([]byte(body), &served); err != nil || served.Keepable.Ticket == "" {
			w.Fatalf("no ticket in %.300s: %v", body, err)
		}
		return fmt.Sprintf(`{"comment": "seen", "subregions": "1", "ticket": %q}`, served.Keepable.Ticket)
	}
	shown := func(first, last int) string {
		return fmt.Sprintf(`{"comment": "seen", "shown": {"query": %q, "label": "complete"}}`, alarming(first, last).Values().Encode())
	}
	type sorts = struct {
		outside []attempt
		inside  map[string]attempt
	}
	onAlarm := func(verb string) sorts {
		a := attempt{"/v1/alarms/" + strings.Replace(cheatAlarm, "-0-", "-3-", 1) + "/" + verb, "{}"} // its block begins with Mid
		return sorts{[]attempt{a}, map[string]attempt{"Mid": a}}
	}
	onSensor := func(verb string) sorts {
		of := func(id int) attempt { return attempt{fmt.Sprintf("/v1/sensors/%d/%s", id, verb), "{}"} }
		return sorts{[]attempt{of(120), of(deadSensor), of(300)}, map[string]attempt{"West": of(119), "Mid": of(deadSensor)}}
	}
	const notes, rules, secret = "/v1/notes", "/v1/rules/apply", "/v1/webhook/secret"
	const declare = "/v1/instruments/apply"
	gauge := func(name string, subregion int) attempt {
		return attempt{declare, fmt.Sprintf(`{"instruments": [{"name": %q, "quantity": "level", "unit": "m", "km": %v, "interval": "1m", "from": "2020-01-01T00:00:00Z"}]}`,
			name, w.plan.KM(subregion, 0))}
	}
	for _, a := range []attempt{gauge("west", 0), gauge("mid", 4)} {
		w.request(http.MethodPost, a.path, operatorToken, a.body)
	}
	return map[string]sorts{
		declare: {
			[]attempt{gauge("other", 4), gauge("mid", 4), {declare, `{"district": "Mid", "instruments": [], "prune": true}`}},
			map[string]attempt{"West": gauge("other", 1)},
		},
		postPath: {
			[]attempt{{postPath, `[{"n": "west", "v": 1}, {"n": "mid", "v": 1}]`}},
			map[string]attempt{"West": {postPath, `[{"n": "west", "v": 1}]`}, "Mid": {postPath, `[{"n": "mid", "v": 1}]`}},
		},
		rules: {
			[]attempt{{rules, `{"district": "Mid", "rules": []}`}, {rules, `{"rules": [{"above": 90, "subregions": "2-3"}]}`}},
			map[string]attempt{"West": {rules, `{"rules": [{"above": 90}]}`}},
		},
		"/v1/alarms/{id}/ack": onAlarm("ack"), "/v1/alarms/{id}/clear": onAlarm("clear"),
		"/v1/sensors/{id}/retire": onSensor("retire"), "/v1/sensors/{id}/enroll": onSensor("enroll"),
		secret: {[]attempt{{secret + "?district=Mid", ""}}, map[string]attempt{"West": {secret, ""}, "Mid": {secret + "?district=mid", ""}}},
		notes: {
			[]attempt{
				{notes, `{"comment": "boil", "subregions": "2-3"}`}, {notes, `{"comment": "boil", "subregions": "7"}`}, {notes, `{"comment": "boil", "subregions": "Mid", "keep": "pressure"}`},
				{notes, ticket("")}, {notes, ticket("&district=Mid")}, {notes, shown(2, 5)},
			},
			map[string]attempt{"West": {notes, ticket("&district=West")}, "Mid": {notes, `{"comment": "boil", "keep": "pressure"}`}},
		},
	}
}

// changeable returns all that an operator's request can change, as every control process has it.
func (w *world) changeable() (all []string) {
	for i := range w.controls {
		all = append(all, fmt.Sprint(w.controls[i].Revisions.State().Digest), fmt.Sprint(w.servers[i].keeper.Digests()))
		for _, path := range []string{"/v1/actions?only=actions", "/v1/sensors?state=retired", "/v1/rules", "/v1/settings", "/v1/instruments"} {
			_, body := w.requestAt(i, http.MethodGet, path, operatorToken, "")
			all = append(all, body)
		}
	}
	return all
}

func TestADistrictsTokenChangesNothingElsewhere(t *testing.T) {
	t.Parallel()
	w := newDistrictWorld(t)
	tokens := map[string]string{"West": w.deskToken("west"), "Mid": w.deskToken("Mid")}
	gateway := w.addGateway(t)
	classified, before := deskAttempts(w), w.changeable()
	for _, r := range slices.Concat(routes, privateRoutes) {
		refused := classified[r.path].outside
		switch {
		case r.needs == operator:
			refused = []attempt{{strings.NewReplacer("{id}", "1", "{name}", "dana").Replace(r.path), "{}"}}
		case r.needs < desk && r.method == http.MethodGet: // it gives a district's token only what any viewer gets
		case r.needs < desk && r.needs != poster || len(refused) == 0 || len(classified[r.path].inside) == 0:
			t.Errorf("%s %s is open to a district's token: have it need operator, or call refuseOutside and add it to deskAttempts", r.method, r.path)
		}
		for control := range w.web {
			for _, a := range refused {
				if reply, body := w.requestAt(control, r.method, a.path, tokens["West"], a.body); reply.StatusCode != http.StatusForbidden || !strings.Contains(body, "district West") {
					t.Errorf("server %d, %s %.100s: %s %s", control, a.path, a.body, reply.Status, body)
				}
			}
		}
	}
	for i, now := range w.changeable() {
		if now != before[i] {
			t.Errorf("this was\n%s\nand is now\n%s", before[i], now)
		}
	}
	for _, r := range routes {
		for district, a := range classified[r.path].inside {
			if reply, body := w.requestAt(gateway, r.method, a.path, tokens[district], a.body); reply.StatusCode != http.StatusOK {
				t.Errorf("in %s, %s %.100s: %s %s", district, a.path, a.body, reply.Status, body)
			}
		}
	}
}

func TestTheShardThatTakesAnActionGoesByItsOwnBorders(t *testing.T) {
	t.Parallel()
	w := newDistrictWorld(t)
	w.deskToken("Mid")
	var by revision.Bearer
	for _, grant := range w.controls[0].Revisions.State().Tokens {
		by = grant.Bearer
	}
	w.redrawAt(api.Districts{{Name: "Mid", Subregions: api.Span(3, 5)}}, 0, 1, 2, 3)
	action := api.Note{By: "kim", Comment: "late"}.Action(w.now().Stamp(), api.VerbRetire, "sensor 261")
	for path, passedOn := range map[string]any{
		shardSensorAction.route().path: sensorAction{deadSensor, action, &by},
		shardNote.route().path:         noteAction{action, &by, []int{6}},
	} {
		if reply, body := w.requestAt(2, http.MethodPost, path, operatorToken, string(must(json.Marshal(passedOn)))); reply.StatusCode != http.StatusForbidden {
			t.Errorf("%s: %s %s", path, reply.Status, body)
		}
	}
}

func TestADistrictThatIsMadeAgainRevivesNoToken(t *testing.T) {
	t.Parallel()
	w := newDistrictWorld(t)
	token := w.deskToken("West")
	w.redrawAt(nil, 0, 1, 2, 3)
	w.eventually("the clock has moved", func() bool { return w.now() > w.servers[0].Plan.InForce().RedrawnAt() })
	w.redrawAt(api.Districts{{Name: "West", Subregions: api.Span(0, 2)}}, 0, 1, 2, 3)
	for _, a := range []attempt{{"/v1/sensors/1/retire", "{}"}, {"/v1/notes", `{"comment": "back"}`}} {
		if reply, body := w.request(http.MethodPost, a.path, token, a.body); reply.StatusCode != http.StatusForbidden || !strings.Contains(body, "has been removed") {
			t.Errorf("%s: %s %s", a.path, reply.Status, body)
		}
	}
	if listed := must(w.client(0).Tokens(t.Context())).Tokens[2]; !listed.DistrictEnded {
		t.Errorf("it is listed as %+v", listed)
	}
}

func TestATokenEndsWhenItExpires(t *testing.T) {
	t.Parallel()
	w := newDistrictWorld(t)
	expires := w.now().Add(time.Hour).Stamp()
	token := must(w.client(0).AddToken(t.Context(), api.TokenRequest{Name: "locum", Role: api.RoleOperator, Expires: &expires})).Secret
	for body, want := range map[string]int{
		`{"name": "a", "role": "viewer"}`:                                          http.StatusForbidden,
		fmt.Sprintf(`{"name": "b", "role": "viewer", "expires": "%v"}`, expires+1): http.StatusForbidden,
		fmt.Sprintf(`{"name": "c", "role": "viewer", "expires": "%v"}`, expires):   http.StatusOK,
		`{"name": "d", "role": "viewer", "expires": "1970-01-01T00:00:00Z"}`:       http.StatusBadRequest,
	} {
		if reply, text := w.request(http.MethodPost, "/v1/tokens/add", token, body); reply.StatusCode != want {
			t.Errorf("%s: %s %s", body, reply.Status, text)
		}
	}
	open := &call{Request: must(http.NewRequestWithContext(t.Context(), http.MethodGet, "/", http.NoBody))}
	open.Request.Header.Set("Authorization", "Bearer "+token)
	open.bearer = w.servers[0].bearerOf(w.controls[0].Revisions.State(), token)
	streamGoesOn := w.servers[0].stillAllowed(open)
	if !streamGoesOn() {
		t.Error("a stream ends before its token does")
	}
	w.skew[0].Store(int64(time.Hour))
	if reply, body := w.request(http.MethodGet, "/v1/settings", token, ""); reply.StatusCode != http.StatusUnauthorized || !strings.Contains(body, "expired at") || streamGoesOn() {
		t.Errorf("an hour on: %s %s", reply.Status, body)
	}
}

func TestADistrictCanBeNamedWhereverSubregionsCan(t *testing.T) {
	t.Parallel()
	var described []string
	for path, item := range specification(t).Paths.Map() {
		if op := item.Get; op != nil && op.Parameters.GetByInAndName("query", "subregions") != nil {
			if described = append(described, path); op.Parameters.GetByInAndName("query", "district") == nil || !slices.Contains(placedPaths, path) {
				t.Errorf("%s takes subregions, but no district", path)
			}
		}
	}
	if len(described) == 0 {
		t.Fatal("no route takes subregions")
	}
	w := newDistrictWorld(t)
	for query, want := range map[string]string{
		"district=mid": "3-6", "district=Mid,West": "0-6", "subregions=7,West": "0-2,7",
		"district=Pump+house": "no district is named", "district=": "no district is named", "district=Mid&subregions=1": "not both",
	} {
		_, got := w.request(http.MethodGet, "/v1/overview?kind=pressure&last=1m&"+query, viewerToken, "")
		var overview api.Overview
		if json.Unmarshal([]byte(got), &overview) == nil && len(overview.Subregions) > 0 {
			var asked api.Subregions
			for _, part := range overview.Subregions {
				asked = append(asked, part.Subregion)
			}
			got = asked.String()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
}

func TestEachDistrictKeepsItsOwnRules(t *testing.T) {
	t.Parallel()
	w := newDistrictWorld(t)
	west := w.deskToken("West")
	apply := func(token, body string, status int) {
		t.Helper()
		if reply, text := w.request(http.MethodPost, "/v1/rules/apply", token, body); reply.StatusCode != status {
			t.Fatalf("%s: %s %s", body, reply.Status, text)
		}
	}
	// The far shard's word counts, since it has only the revisions to go by.
	require := func(query, want string) {
		t.Helper()
		var rules api.Rules
		_, body := w.requestAt(3, http.MethodGet, "/v1/rules"+query, viewerToken, "")
		if err := json.Unmarshal([]byte(body), &rules); err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, r := range rules.Rules {
			got = append(got, strings.TrimSpace(r.Name+" "+r.Subregions))
		}
		for _, d := range rules.Districts {
			got = append(got, fmt.Sprintf("%s has %s in %s", d.District, d.Rules[0].Name, d.Subregions))
		}
		if strings.Join(got, "; ") != want || len(rules.Unwatched) > 0 {
			t.Errorf("rules%s: got %q and %v unwatched, want %q", query, got, rules.Unwatched, want)
		}
	}
	const first = `{"request_id": "first-try", "rules": [{"name": "wet", "above": 90}]}`
	apply(west, first, http.StatusOK)
	apply(operatorToken, `{"district": "mid", "rules": [{"name": "weir", "above": 95, "subregions": "3-4"}]}`, http.StatusOK)
	apply(operatorToken, `{"district": "mid", "rules": [{"name": "weir", "above": 95, "subregions": "2-4"}]}`, http.StatusBadRequest)
	apply(operatorToken, `{"rules": [{"name": "all", "above": 99}, {"name": "far", "above": 98, "subregions": "1-7"}]}`, http.StatusOK)
	apply(west, first, http.StatusOK)
	require("", "all; far 1-7; Mid has weir in 3-4; West has wet in 0-2")

	w.redrawAt(api.Districts{{Name: "West", Subregions: api.Span(0, 3)}, {Name: "Mid", Subregions: api.Span(4, 7)}}, 0, 1, 2, 3)
	require("", "all; far 1-7; Mid has weir in 4; West has wet in 0-3")
	require("?district=Mid", "weir 4; Mid has weir in 4")

	apply(west, `{"rules": []}`, http.StatusOK)
	apply(west, first, http.StatusConflict)
	require("?district=West", "all; far 1-3")

	w.eventually("the clock has moved", func() bool { return w.now().Sub(w.servers[0].Plan.InForce().RedrawnAt()) > time.Second })
	w.redrawAt(nil, 0, 1, 2, 3)
	require("", "all; far 1-7")
}

func TestARequestIsChargedToTheDistrictOfItsTokenOrElseOfItsPlace(t *testing.T) {
	t.Parallel()
	w := newDistrictWorld(t)
	for query, want := range map[string]string{
		"kind=pressure&subregions=3-7": "Mid", "subregions=2%2C5": "West", "district=mid": "Mid", "subregions=Pump+house": "Mid",
		"subregions=7": "", "subregions=99": "", "subregions=%zz": "", "last=1m": "",
	} {
		c := &call{server: w.servers[0], Request: &http.Request{URL: &url.URL{RawQuery: query}}}
		if got := c.clientOf("/v1/readings").District; got != want {
			t.Errorf("%s is charged to %q, and not %q", query, got, want)
		}
		if c.district.Name = "Own"; c.clientOf("/v1/readings").District != "Own" {
			t.Errorf("%s is not charged to its token's district", query)
		}
	}
}
