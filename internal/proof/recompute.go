package proof

import (
	"errors"
	"fmt"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/archive"
	"example.com/levee/internal/control"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/query"
)

// recompute enters the evidence in an empty ledger and asks it the same
// question. A report that is left out becomes a silent slot, so leaving
// evidence out cannot support a better label.
func (v *verifier) recompute(secret keys.Authority, batches [][]*archive.Batch, withheld [][]byte) error {
	resolved, err := v.question()
	if err != nil {
		return fmt.Errorf("the signed query cannot be read: %w", err)
	}
	q, subregions := ledger.Query{
		Kind: resolved.Kind, Values: resolved.Values, From: resolved.From, To: resolved.To, Watermark: resolved.Watermark, AllGaps: resolved.AllGaps,
	}, resolved.Subregions
	again := resolved.EmptyAnswer()
	again.Started = v.Answer.Started // which version 1 did not give
	for i, s := range v.Sections {
		if len(s.Subregions) == 0 || len(s.Standings) != len(s.Subregions) || !slices.IsSorted(s.Subregions) ||
			slices.ContainsFunc(s.Subregions, func(n int) bool { return !slices.Contains(subregions, n) }) {
			return errors.New("the evidence is about other subregions than the query")
		}
		l, err := v.rebuild(secret, &s, batches[i], withheld)
		if err != nil {
			return err
		}
		for j, n := range s.Subregions {
			l.AppendPart(again, q, n, s.Standings[j])
		}
	}
	// A shard that gave no evidence can have vouched for nothing.
	for _, n := range subregions {
		if !slices.ContainsFunc(again.Subregions, func(p api.Part) bool { return p.Subregion == n }) {
			again.Label, again.Subregions = api.Unavailable, append(again.Subregions, api.Part{Subregion: n, Label: api.Unavailable})
		}
	}
	if err := (comparison{"the signed answer", "the sensors' own record"}).answers(essence(&v.Answer), essence(again)); err != nil {
		return fmt.Errorf("the signature is good, but the evidence gives another answer: %w", err)
	}
	v.verdict.Recomputed = true
	return nil
}

// question returns the signed query as the ledger takes it.
func (v *verifier) question() (query.Query, error) {
	params, err := url.ParseQuery(v.Query)
	if err != nil {
		return query.Query{}, err
	}
	asked, err := api.ParseQuery(params)
	if err != nil {
		return query.Query{}, err
	}
	q, err := query.Resolve(v.plan, asked, query.Instant(v.Answer.To), query.Instant(v.Answer.Watermark))
	if err == nil && (q.From != query.Instant(v.Answer.From) || q.To != query.Instant(v.Answer.To)) {
		err = errors.New("its window is not the answer's")
	}
	return q, err
}

func (v *verifier) rebuild(secret keys.Authority, s *control.Section, batches []*archive.Batch, withheld [][]byte) (*ledger.Ledger, error) {
	l, err := ledger.Open(v.Issued, v.plan, disk.NewMemory(), secret, s.Span())
	if err != nil {
		return nil, err
	}
	for _, b := range batches {
		testimony := l.Examine(b)
		l.Enter(v.Issued, testimony)
		v.verdict.Reports += len(testimony)
	}
	for _, o := range s.Orders {
		l.Obey(o)
	}
	for _, sealed := range withheld {
		if r := l.Authentic(sealed); r != nil {
			l.Withhold(&r.Header, archive.Head{})
		}
	}
	return l, nil
}

// essence leaves out what reports alone do not settle: wording, witnesses that
// came late, and whether a challenge had been answered.
func essence(a *api.Answer) *api.Answer {
	e := *a
	e.Subregions, e.Gaps = slices.Clone(a.Subregions), slices.Clone(a.Gaps)
	for i := range e.Subregions {
		e.Subregions[i].Reason = ""
	}
	for i := range e.Gaps {
		g := &e.Gaps[i]
		if g.Reason, g.Witnesses = "", 0; g.Cause != api.Withheld {
			g.Cause = ""
		}
	}
	return &e
}
