package httpapi

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"slices"
	"unicode/utf8"

	"example.com/levee/api"
	"example.com/levee/internal/platform/lazy"
	"example.com/levee/internal/proto/revision"
)

const maxTokens = 10_000

// tokenName leaves the length out: a counted repeat of these classes takes 2.5 MB to compile, in every process.
var tokenName = lazy.Regexp(`^[\pL\pN][\pL\pN._@ -]*$`)

func (s *Server) describeToken(g revision.Grant) api.Token {
	t := api.Token{
		Name: g.Name, Role: api.RoleViewer, Duty: g.Duty, Added: &g.Added.At, By: g.Added.By, Expires: g.Expires, Expired: s.hasPassed(g.Expires),
		District: g.District.Name, DistrictEnded: !g.District.None() && s.Plan.InForce().SubregionsOf(g.District) == nil,
	}
	if g.Operator {
		t.Role = api.RoleOperator
	} else if g.Poster {
		t.Role = api.RolePoster
	}
	return t
}

func (s *Server) tokens(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	if err := c.admitSearch(nil, len(s.Node.Revisions.State().Tokens)); err != nil {
		return err
	}
	var named []api.Token
	for _, grant := range s.Node.Revisions.State().Tokens {
		named = append(named, s.describeToken(grant))
	}
	slices.SortFunc(named, func(a, b api.Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(*a.Added, *b.Added)) })
	return c.writeJSON(http.StatusOK, &api.Tokens{Tokens: append([]api.Token{
		{Name: revision.OperatorToken, Role: api.RoleOperator, Duty: true, BuiltIn: true},
		{Name: revision.ViewerToken, Role: api.RoleViewer, BuiltIn: true},
	}, named...)})
}

func checkTokenName(name string) error {
	switch {
	case name == revision.OperatorToken || name == revision.ViewerToken:
		return problem(http.StatusBadRequest, "%s is a built-in token: replace it with 'levee tokens rotate %[1]s'", name)
	case utf8.RuneCountInString(name) > 64 || !tokenName().MatchString(name):
		return problem(http.StatusBadRequest, "%.80q cannot name a token: use up to 64 letters, digits, spaces and . _ @ -, beginning with a letter or digit", name)
	}
	return nil
}

// newToken returns the token that a request describes, and its secret unless the caller has made that.
func newToken(r *api.TokenRequest) (t revision.Token, secret string, err error) {
	if r.Role != api.RoleViewer && r.Role != api.RoleOperator && r.Role != api.RolePoster {
		return t, "", problem(http.StatusBadRequest, "role %.20q: use viewer, operator or poster", r.Role)
	}
	t = revision.Token{Name: r.Name, Operator: r.Role == api.RoleOperator, Poster: r.Role == api.RolePoster, Duty: r.Duty}
	if r.SHA256 == "" {
		secret = rand.Text()
		t.Hash = revision.HashOf(secret)
		return t, secret, checkTokenName(r.Name)
	}
	hash, err := hex.DecodeString(r.SHA256)
	if err != nil || len(hash) != len(t.Hash) {
		return t, "", problem(http.StatusBadRequest, "sha256 must be 64 hexadecimal digits")
	}
	t.Hash = revision.TokenHash(hash)
	return t, "", checkTokenName(r.Name)
}

// limitToken gives a new token the district and the expiry that were asked for.
func (s *Server) limitToken(c *call, t *revision.Token, r *api.TokenRequest) (err error) {
	if r.Expires != nil {
		t.Expires = *r.Expires
	}
	switch {
	case r.Expires != nil && t.Expires <= s.Now().Stamp():
		return problem(http.StatusBadRequest, "expires %v: that has passed", t.Expires)
	case c.expires != 0 && (r.Expires == nil || t.Expires > c.expires):
		return problem(http.StatusForbidden, "your token expires at %v, so a token that it adds must expire by then", c.expires)
	case r.District == "":
		return nil
	}
	if t.District, err = s.Plan.InForce().DistrictNamed(r.District); err != nil {
		return badRequest(err)
	}
	return nil
}

func (s *Server) addToken(c *call) error {
	var r api.TokenRequest
	taken, err := s.readRevision(c, maxNote, &r)
	if err != nil {
		return err
	}
	token, secret, err := newToken(&r)
	if err != nil {
		return err
	}
	if err := s.limitToken(c, &token, &r); err != nil {
		return err
	}
	action, err := c.newAction(taken, r.Note, api.VerbAddToken, "token "+r.Name)
	if err != nil {
		return err
	}
	grant, err := s.grant(c, token, action)
	if err != nil {
		return err
	}
	reach, err := s.publish(c)
	if err := cmp.Or(s.checkHonoured(c, grant.Added), err); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.NewToken{Token: s.describeToken(grant), Secret: secret, Reach: reach})
}

// grant adds a token, unless the request is a repeat.
func (s *Server) grant(c *call, token revision.Token, action api.Action) (revision.Grant, error) {
	s.granting.Lock()
	defer s.granting.Unlock()
	state := s.Node.Revisions.State()
	for _, g := range state.Tokens {
		switch {
		case g.Token == token:
			return g, nil
		case g.Name == token.Name || g.Hash == token.Hash:
			return g, problem(http.StatusConflict, "there is already a token %q: revoke it first, or choose another name", g.Name)
		}
	}
	if state.Revives(token, action) || slices.ContainsFunc(state.Actions, action.Repeats) {
		return revision.Grant{}, problem(http.StatusConflict, "token %q was added by this request or with this secret, and has been revoked since: give a new request_id to add it again", token.Name)
	}
	if len(state.Tokens) >= maxTokens {
		return revision.Grant{}, problem(http.StatusConflict, "there are %d tokens, which is the limit: revoke some", maxTokens)
	}
	err := s.commit(c, &action, revision.NewToken(token))
	if g, good := s.Node.Revisions.State().Tokens[token.Hash]; good && g.Added == action && len(s.unheardSinceLoss()) > 0 {
		s.refill.granted.Store(g.Bearer.Grant, nil)
	}
	return revision.Grant{Token: token, Added: action}, err
}

func (s *Server) revokeToken(c *call) error {
	var note api.Note
	taken, err := s.readRevision(c, maxNote, &note)
	if err != nil {
		return err
	}
	name := c.PathValue("name")
	action, err := c.newAction(taken, note, api.VerbRevokeToken, "token "+name)
	if err = cmp.Or(checkTokenName(name), err); err != nil {
		return err
	}
	if err := s.commitRevocation(c, &action, name); err != nil {
		return err
	}
	reach, err := s.publishToStorage(c) // a revocation counts, whatever has become of the caller's token
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.Revised{Action: action, Reach: reach})
}

// commitRevocation ends the tokens of a name, unless the request is a repeat: that must not end one that has been added since.
func (s *Server) commitRevocation(c *call, a *api.Action, name string) error {
	state := s.Node.Revisions.State()
	first := slices.IndexFunc(state.Actions, a.Repeats)
	switch {
	case !slices.ContainsFunc(state.Actions, func(earlier api.Action) bool { return earlier.Subject == a.Subject }):
		return problem(http.StatusNotFound, "there is no token %q: /v1/tokens and `levee tokens list` list them", name)
	case first < 0:
		return s.commit(c, a, revision.Change{RevokeToken: name})
	}
	for _, g := range state.Tokens {
		if g.Name == name {
			return problem(http.StatusConflict, "this request_id was carried out at %v, and a token %q is good that it did not end: give a new request_id to revoke that one", state.Actions[first].At, name)
		}
	}
	*a = state.Actions[first]
	return nil
}
