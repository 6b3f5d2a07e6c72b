package httpapi

import (
	"net/http"
	"strings"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
)

// bearer is who sent a request, as its token shows.
type bearer struct {
	role role
	// duty puts the request before all others when the server is overloaded.
	duty bool
	// name is set for a named token.
	name string
	// district is the one that the token is limited to, if any. expires is when it ends, or 0.
	district roster.DistrictID
	expires  api.Time
	// root is set for a peer token signed with the CA's key. It carries no role, since a
	// captured process may have seen it.
	root bool
	// outdated is set if that pass is from before the rekey of a control process, so a thief may have it.
	// It can still publish what the root has signed, and learn of such rekeys.
	outdated bool
	// by stands for the token in a revision. It is nil for a peer token.
	by *revision.Bearer
}

func tokenOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// bearerOf compares only hashes, so its timing tells nothing about a token.
func (s *Server) bearerOf(state *revision.State, token string) bearer {
	hash := revision.HashOf(token)
	builtIn := func(name string, first revision.TokenHash) bool {
		if rotated, found := state.Rotated[name]; found {
			return hash == rotated.Hash
		}
		return hash == first
	}
	switch grant, named := state.Tokens[hash]; {
	case token == "":
	case named && s.hasPassed(grant.Expires):
		return bearer{expires: grant.Expires}
	case named:
		return namedBearer(grant)
	case builtIn(revision.OperatorToken, s.operatorHash):
		return bearer{role: operator, duty: true, by: state.BuiltIn(revision.OperatorToken)}
	case builtIn(revision.ViewerToken, s.viewerHash):
		return bearer{role: viewer}
	case s.peerTokens.good(s.Plan.InForce(), state, token):
		return bearer{role: operator, duty: true}
	}
	permit, genuine := s.peerTokens.open(token)
	root := genuine && permit.Who.Role == message.Operator
	return bearer{root: root, outdated: root && permit.Epoch < state.RootEpoch()}
}

func namedBearer(grant revision.Grant) bearer {
	b := bearer{role: viewer, duty: grant.Duty, name: grant.Name, district: grant.District, expires: grant.Expires}
	if grant.Poster {
		b.role, b.by = poster, new(grant.Bearer)
	}
	if !grant.Operator {
		return b
	}
	if b.role, b.by = desk, new(grant.Bearer); grant.District.None() {
		b.role = operator
	}
	return b
}

// hasPassed reports whether a token's expiry has come, if it has one.
func (s *Server) hasPassed(expires api.Time) bool { return expires != 0 && s.Now().Stamp() >= expires }

// unauthorized refuses a call for its token.
func (c *call) unauthorized() error {
	if c.server != nil && c.server.hasPassed(c.expires) {
		return problem(http.StatusUnauthorized, "the token expired at %v: ask an operator for a new one", c.expires)
	}
	return problem(http.StatusUnauthorized, "the token is missing or wrong, or has been revoked: send 'Authorization: Bearer TOKEN' with the token in cluster.json")
}

// checkAgain refuses a call whose token has been revoked or rotated, or has expired, since its headers arrived.
func (s *Server) checkAgain(c *call) error {
	if state := s.Revisions.State(); state != c.revisedBefore && s.bearerOf(state, tokenOf(c.Request)).role < c.role || s.hasPassed(c.expires) {
		return c.unauthorized()
	}
	return nil
}

// mayGet comes before each piece of a reply. It refuses a call whose token would no longer be taken, however long ago
// that arrived. The reply to a change is not held back, since it says only what has been done.
func (c *call) mayGet() error {
	s := c.server
	if s == nil || c.role == anyone || c.route.needs == anyone || !c.route.reads() {
		return nil
	}
	if absent := s.absent(); absent != c.absentBefore {
		c.absentBefore = absent
		c.permit.Rest()
		if err := s.checkAfterAbsence(c, *c.route); err != nil {
			return err
		}
	}
	return s.checkAgain(c)
}

// isPeer reports whether another control process may have made the call. Processes
// without certificates call each other with the built-in token.
func (s *Server) isPeer(c *call) bool { return c.name == "" && (c.by == nil || s.Identity == nil) }

// stillAllowed returns a test of whether the call's token is still good. It keeps nothing else of the call.
func (s *Server) stillAllowed(c *call) func() bool {
	token, expires := tokenOf(c.Request), c.expires
	var checked *revision.State
	return func() bool {
		state := s.Revisions.State()
		if state != checked && s.bearerOf(state, token).role == anyone || s.hasPassed(expires) {
			return false
		}
		checked = state
		return true
	}
}

// peerTokens checks the tokens by which control processes call each other. They do
// not use the operator's, since they have only its hash once it has been rotated.
type peerTokens struct {
	identity *transport.Identity

	mu sync.Mutex
	// opened caches the tokens that have been verified, to save checking a signature for every
	// request.
	opened map[string]transport.PeerToken
}

// maxOpened is far more than honest processes need.
const maxOpened = 4096

func (p *peerTokens) good(plan *roster.Plan, state *revision.State, token string) bool {
	permit, found := p.open(token)
	member := permit.Who.Role == message.Gateway || permit.Who.Role == message.Control && !removed(state.Plan(plan), permit.Who.Index)
	return found && member && permit.Generation >= state.Generation(permit.Who.Process()) && permit.Epoch >= peer.TokenEpoch(state)
}

// removed is false for a number that the plan has never had. That process has been added, and brings the news.
func removed(plan *roster.Plan, control int) bool {
	return control < plan.Controls() && !plan.HasControl(control)
}

func (p *peerTokens) open(token string) (_ transport.PeerToken, genuine bool) {
	p.mu.Lock()
	permit, found := p.opened[token]
	p.mu.Unlock()
	if found || p.identity == nil {
		return permit, found
	}
	permit, err := p.identity.OpenPeerToken(token)
	if err != nil {
		return permit, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.opened == nil || len(p.opened) >= maxOpened {
		p.opened = map[string]transport.PeerToken{}
	}
	p.opened[token] = permit
	return permit, true
}
