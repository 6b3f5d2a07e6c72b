package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

func TestATokenNameHasUpTo64Characters(t *testing.T) {
	for name, valid := range map[string]bool{
		"d": true, "Dana K.@night-2": true, strings.Repeat("é", 64): true,
		"": false, " dana": false, "dana\n": false, "a/b": false, "operator": false, "viewer": false, strings.Repeat("a", 65): false,
	} {
		if err := checkTokenName(name); (err == nil) != valid {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestTokensAreAddedOnceListedAndRefusedWithACause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	var secrets []string
	for _, name := range []string{"e", "c", "a", "d", "b"} {
		var added api.NewToken
		_, reply := w.post("/v1/tokens/add", operatorToken, `{"name": "`+name+`", "role": "viewer"}`, nothing)
		if err := json.Unmarshal([]byte(reply), &added); err != nil || slices.Contains(secrets, added.Secret) {
			t.Fatalf("%s: %v", reply, err)
		}
		secrets = append(secrets, added.Secret)
	}
	if _, reply := w.request(http.MethodGet, "/v1/rules", secrets[0], ""); !strings.Contains(reply, `"high"`) {
		t.Errorf("a token that the server made gets %s", reply)
	}
	const add, apply = "/v1/tokens/add", "/v1/rules/apply"
	hash, long := fmt.Sprintf("%x", revision.HashOf("secret")), `"comment": "`+strings.Repeat("x", 1001)+`"}`
	dana := `{"name": "dana", "role": "operator", "sha256": "` + hash + `"}`
	for _, tc := range []struct {
		path, body string
		status     int
		cause      string
	}{
		{add, dana, 200, "dana"},
		{add, dana, 200, "dana"},
		{add, strings.Replace(dana, "dana", "ana", 1), 409, `already a token \"dana\"`},
		{add, `{"name": "dana", "role": "viewer"}`, 409, `already a token \"dana\"`},
		{add, `{"name": "ana", "role": "root"}`, 400, "viewer, operator or poster"},
		{add, strings.Replace(dana, hash, hash+"z", 1), 400, "64 hexadecimal digits"},
		{add, strings.Replace(dana, hash, "ab", 1), 400, "64 hexadecimal digits"},
		{add, `{"name": "ana", "role": "viewer", ` + long, 400, "too long"},
		{"/v1/tokens/operator/revoke", `{}`, 400, "built-in"},
		{"/v1/tokens/ana/revoke", `{}`, 404, "no token"},
		{"/v1/tokens/c/revoke", `{}`, 200, "token c"},
		{apply, `{}`, 400, "rules is missing"},
		{apply, `{"rules": [{"name": "no threshold"}]}`, 400, "give one of"},
		{apply, `{"rules": [], ` + long, 400, "too long"},
		{apply, `{"rules": []}`, 200, `"revision":8`},
	} {
		if status, reply := w.post(tc.path, operatorToken, tc.body, nothing); status != tc.status || !strings.Contains(reply, tc.cause) {
			t.Errorf("%s %.80s: %d %s", tc.path, tc.body, status, reply)
		}
	}
	var listed []string
	for _, token := range must(w.client(3).Tokens(t.Context())).Tokens {
		listed = append(listed, token.Name+" "+token.Role)
	}
	if want := "operator operator, viewer viewer, a viewer, b viewer, d viewer, dana operator, e viewer"; strings.Join(listed, ", ") != want {
		t.Errorf("the tokens are %q", listed)
	}
	for _, path := range []string{"/v1/tokens", "/v1/rules", "/v1/revisions"} {
		if head, _ := w.request(http.MethodGet, path+"?all=1", operatorToken, ""); head.StatusCode != http.StatusBadRequest {
			t.Errorf("%s with an unknown parameter gets %s", path, head.Status)
		}
	}
}

func TestATokenPastTheLimitIsRefused(t *testing.T) {
	t.Parallel()
	s := newWorld(t, 0).servers[0]
	for i := range maxTokens { // signing so many would be slow
		s.Node.Revisions.State().Tokens[revision.HashOf(fmt.Sprint(i))] = revision.Grant{}
	}
	if _, err := s.grant(nil, revision.Token{Name: "dana", Hash: revision.HashOf("")}, api.Action{}); err == nil || !strings.Contains(err.Error(), "the limit") {
		t.Errorf("got %v", err)
	}
}

func TestARequestAboutATokenThatIsSentAgainUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	const add, revoke = "/v1/tokens/add", "/v1/tokens/dana/revoke"
	for i, step := range []struct {
		path, id string
		status   int
		good     bool
	}{
		{add, "a", 200, true}, {revoke, "b", 200, false}, {revoke, "b", 200, false}, {add, "a", 409, false}, {add, "", 409, false},
		{add, "c", 200, true}, {revoke, "b", 409, true}, {revoke, "d", 200, false},
	} {
		body := `{"request_id": "` + step.id + `"}`
		if step.path == add {
			body = fmt.Sprintf(`{"name": "dana", "role": "viewer", "sha256": "%x", "request_id": %q}`, revision.HashOf("secret"), step.id)
		}
		status, reply := w.post(step.path, operatorToken, body, nothing)
		if used, _ := w.request(http.MethodGet, "/v1/rules", "secret", ""); status != step.status || (used.StatusCode == http.StatusOK) != step.good {
			t.Fatalf("step %d, %+v, gives %s, and the token then gets %d", i, step, reply, used.StatusCode)
		}
	}
	if status, reply := w.post(add, operatorToken, `{"name": "dana", "role": "viewer", "request_id": "a"}`, nothing); status != http.StatusConflict {
		t.Errorf("with a secret that the server makes: %s", reply)
	}
}
