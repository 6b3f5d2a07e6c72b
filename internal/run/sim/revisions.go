package sim

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// root is the operator's directory: the secret that no process holds, and the revisions known there.
type root struct {
	keys.Root
	key  *ecdsa.PrivateKey
	book *revision.Book
}

func newRoot(authority keys.Authority) (r root, err error) {
	seed := sha256.Sum256(authority.Secret[:])
	r.key, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		return r, err
	}
	r.Root, r.book = keys.RootOf(seed[:]), revision.NewBook(revision.Signers{Root: &r.key.PublicKey, Authority: authority.Key()})
	return r, nil
}

// credentials is what a process has beside its store. A wiped disk loses the
// revisions that it has learnt, and an old disk has old ones.
type credentials struct {
	// rekeys, generation and issued are of the keys that it has been given, running of those that it started with.
	rekeys, generation, running int
	issued                      []revision.Signed
	kept, snapshot              []revision.Signed
	book                        *revision.Book
	// shared is the plan in its machine's share.
	shared *roster.Plan
}

// reissue has the root sign a change that gives the process new keys or a new
// certificate. The command talks to one control process, if any answers.
func (p *process) reissue(what string, change func(*revision.State) (_ revision.Change, possible bool)) {
	p.sim.turn++
	h := p.sim.replica(p.sim.turn % p.sim.signed.Shards())
	book, who, c := p.sim.root.book, p.addr.Process(), &p.credentials
	if h != nil {
		p.mustSuffer(book.Add(h.credentials.book.State().Signed()...))
	}
	made, possible := change(book.State())
	if !possible {
		return
	}
	p.mustSuffer(book.Revise(p.sim.root.key, &api.Action{At: p.now.Stamp(), What: what, Subject: who.String(), By: operatorName}, made))
	c.rekeys, c.generation, c.issued = book.State().Rekeys(who), book.State().Generation(who), book.State().Signed()
	if h != nil {
		h.do(func() { h.mustSuffer(h.credentials.book.Add(c.issued...)) })
	}
}

// move signs what `levee hosts apply` signs. The process goes on as the one on the old machine, until it is next started.
func (p *process) move() {
	p.reissue("move", func(s *revision.State) (revision.Change, bool) {
		return revision.NewMove(s, p.addr.Process(), "another machine", revision.Machine{}, 0), true
	})
}

// openBook reads the process's revisions for a new life, and the plan that they make.
func (p *process) openBook() {
	c := &p.credentials
	c.running, c.book = c.generation, revision.NewBook(p.sim.root.book.Signers)
	c.book.Watch(func(s *revision.State) { c.kept = s.Signed() })
	if err := c.book.Add(slices.Concat(c.kept, c.issued)...); err != nil {
		p.fail(err)
	}
	p.plan = c.shared.Under(c.book.State().Amendments)
	c.book.Watch(p.notePlan)
}

// admits reports whether the process would take a peer's certificate of that generation.
func (p *process) admits(who message.Addr, generation int) bool {
	return generation >= p.credentials.book.State().Generation(who.Process())
}
