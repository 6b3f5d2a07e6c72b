package httpapi

import (
	"errors"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/problems"
	"example.com/levee/internal/serve/proof"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/shard/prove"
	"example.com/levee/internal/shard/view"
)

const (
	// maxProofReports bounds the sensors' reports that one proof carries.
	maxProofReports = 300_000
	// proofBytes is about the memory that each takes until the proof is signed, and proofCost the time.
	proofBytes    = 400
	proofCost     = 2 * time.Microsecond
	proofPatience = 10 * time.Second
)

type provenSplit struct {
	Answer  *api.Answer
	Section ledger.Section
	// Counted is the answer's, whose JSON leaves it out.
	Counted []api.Counted
}

var shardProof = shardCall[query.Query, provenSplit]{"proof", func(s *Server, c *call, q query.Query) (provenSplit, error) {
	q.Delay(c.waited)
	if err := s.checkOwned(&q); err != nil {
		return provenSplit{}, err
	}
	if err := s.reserveProof(c, &q); err != nil {
		return provenSplit{}, err
	}
	defer c.permit.Rest()
	pending, err := s.await(c, q)
	if err != nil {
		return provenSplit{}, err
	}
	if err := pending.Provable(); err != nil {
		return provenSplit{}, badRequest(err)
	}
	if pending.LacksEvidence() {
		return provenSplit{}, problem(http.StatusServiceUnavailable, "control %d has yet to read the sealed history of this window, so it cannot prove it: ask another, or try again shortly", s.Index)
	}
	a := emptyAnswer(&q)
	section := pending.Prove(a)
	c.verdict = new(s.judge.Of(s.Now(), a))
	return provenSplit{a, section, a.Counted}, nil
}}

// reserveProof checks a proof's window and size before any of it is gathered.
func (s *Server) reserveProof(c *call, q *query.Query) error {
	if err := control.Provable(s.Plan, q, s.Now()); err != nil {
		return badRequest(err)
	}
	window, _ := s.window(q)
	periods, reports := int((window+s.Plan.Period-1)/s.Plan.Period), 0
	for _, log := range view.Sources(s.Plan, q.Subregions) {
		reports += (periods + 1) * s.Plan.Sensors[log]
	}
	if reports > maxProofReports {
		return problem(http.StatusBadRequest, "the proof would carry about %d reports, and the limit is %d: ask for fewer subregions or a shorter window", reports, maxProofReports)
	}
	if err := s.awaitTurn(c); err != nil {
		return err
	}
	if err := c.permit.Expect(time.Duration(reports) * proofCost); err != nil {
		return err
	}
	return c.permit.Hold(int64(reports) * proofBytes)
}

func (s *Server) proof(c *call) error {
	checkWindow := s.watchWindow()
	q, err := s.queryOf(c)
	if err != nil {
		return err
	}
	if err := s.reserveProof(c, &q.resolved); err != nil {
		return err
	}
	earliest := q.resolved.Watermark
	if err := s.date(c, &q.resolved); err != nil {
		return err
	}
	statement, err := s.attest(c, &q)
	if err == nil && s.joiner(c, 0).Hasty(&statement.Answer, earliest) {
		q.resolved.Watermark = earliest
		statement, err = s.attest(c, &q)
	}
	if err != nil {
		return err
	}
	for _, n := range prove.AllSources(s.Plan, q.resolved.Subregions) {
		statement.AddKeys(n, s.Node.StorageKeys(n))
	}
	if err := checkWindow(); err != nil {
		return err
	}
	statement.Issued = s.Now()
	query.Conclude(s.Plan, q.Query, &statement.Answer)
	text, err := proof.Sign(statement, s.Authority)
	if errors.Is(err, proof.ErrTooLarge) {
		return problem(http.StatusBadRequest, "%v: ask for fewer subregions or a shorter window", err)
	} else if err != nil {
		return err
	}
	status := s.announce(c, &q, &statement.Answer)
	if err := c.permit.Hold(int64(cap(text))); err != nil {
		return err
	}
	return c.writeWhole(status, "application/json", text)
}

// attest gathers the parts and the evidence of all the shards. It returns holding a core.
func (s *Server) attest(c *call, q *asked) (*proof.Attestation, error) {
	statement := &proof.Attestation{
		Query: q.Values().Encode(), Answer: *emptyAnswer(&q.resolved), Control: s.Index, Network: s.Plan.InForce().Config,
	}
	for _, sh := range shardProof.across(s, c, q.resolved.Subregions, proofPatience, func(subregions []int) query.Query {
		return s.joiner(c, 0).PartOf(q.resolved, subregions)
	}) {
		if sh.out.Answer != nil {
			sh.out.Answer.Counted = sh.out.Counted
		}
		switch p := asProblem(sh.err); {
		case sh.err == nil:
			sh.Merge(&statement.Answer, sh.out.Answer, "")
			statement.Sections = append(statement.Sections, sh.out.Section)
		case sh.Shard == s.shard, problems.OverloadIn(sh.err) != nil, p != nil && p.Status == http.StatusBadRequest:
			return nil, sh.err
		case p != nil:
			sh.Merge(&statement.Answer, nil, p.Detail)
		default:
			sh.Merge(&statement.Answer, nil, "")
		}
	}
	return statement, c.permit.Work(c.Context())
}
