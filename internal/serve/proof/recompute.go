package proof

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/serve/proof/oldrules"
)

// recompute enters the evidence in an empty ledger and asks it the same
// question. A report that is left out becomes a silent slot, so leaving
// evidence out cannot support a better label.
//
// A shard may have learnt what was withheld in another from the accusation alone, or have been cut off and not know of it at all.
func (v *verifier) recompute(secret keys.Authority, checked []evidence, withheld [][]byte) error {
	err := v.recomputeWith(secret, checked, withheld, true)
	if err != nil && len(withheld) > 0 && len(v.Sections) > 1 {
		v.verdict.Reports = 0
		if v.recomputeWith(secret, checked, withheld, false) == nil {
			return nil
		}
	}
	return err
}

// recomputeWith has every shard know of each withheld reading if shared is set, and otherwise only of its own.
func (v *verifier) recomputeWith(secret keys.Authority, checked []evidence, withheld [][]byte, shared bool) error {
	asked, q, err := v.question()
	if err != nil {
		return fmt.Errorf("the signed query cannot be read: %w", err)
	}
	again := q.EmptyAnswer()
	for i, s := range v.Sections {
		if len(s.Subregions) == 0 || len(s.Standings) != len(s.Subregions) || !slices.IsSorted(s.Subregions) ||
			slices.ContainsFunc(s.Subregions, func(n int) bool { return !slices.Contains(q.Subregions, n) }) {
			return errors.New("the evidence is about other subregions than the query")
		}
		l, err := v.rebuild(secret, i, checked[i], withheld, shared)
		if err != nil {
			return err
		}
		l.RecallKept(s.Kept)
		l.RecallPlaces(s.Places)
		l.RecallFar(s.Far)
		l.RecallDisputed(s.Disputed)
		for _, sighting := range s.Sightings {
			if !l.Recall(sighting, q.From) {
				return fmt.Errorf("sensor %d is said to have been heard in the window, and no report shows it", sighting.Sensor)
			}
		}
		for j, n := range s.Subregions {
			l.AppendPart(again, q, n, oldrules.Keyless(s.Standings[j], &v.Answer, n))
		}
	}
	// A shard that gave no evidence can have vouched for nothing.
	for _, n := range q.Subregions {
		if !slices.ContainsFunc(again.Subregions, func(p api.Part) bool { return p.Subregion == n }) {
			again.Label, again.Subregions = api.Unavailable, append(again.Subregions, api.Part{Subregion: n, Label: api.Unavailable})
		}
	}
	if v.Version < 3 { // its totals had each version of a slot
		again.Counted = nil
	}
	if v.Reconciled {
		query.Conclude(v.plan, asked, again)
	} else {
		again.Heading, again.Counted = query.Heading(v.plan, asked, again), nil
	}
	switch v.Version {
	case 1:
		v.asVersion1(again)
	case 2: // its totals had a carried slot as silent too
		unbanded := *again
		unbanded.Gaps = slices.DeleteFunc(slices.Clone(again.Gaps), func(g api.Gap) bool { return g.Band != nil })
		again.Heading = query.Heading(v.plan, asked, &unbanded)
	}
	if err := (comparison{claim: "the signed answer", source: "the sensors' own record"}).answers(essence(&v.Answer), essence(again)); err != nil {
		return fmt.Errorf("the signature is good, but the evidence gives another answer: %w", err)
	}
	v.verdict.Recomputed = true
	return nil
}

// question returns the signed query as it was put, and as it was answered.
func (v *verifier) question() (asked api.Query, q query.Query, err error) {
	params, err := url.ParseQuery(v.Query)
	if err != nil {
		return asked, q, err
	}
	asked, err = api.ParseQuery(params)
	if err != nil {
		return asked, q, err
	}
	resolve := query.Resolve
	if v.Version == 1 {
		resolve = resolveV1
	}
	q, err = resolve(v.plan, asked, query.Instant(v.Answer.To), query.Instant(v.Answer.Watermark))
	if err == nil && (q.From != query.Instant(v.Answer.From) || q.To != query.Instant(v.Answer.To)) {
		err = errors.New("its window is not the answer's")
	}
	// A window can end in the future. An added subregion is owed only if it had begun by the watermark.
	q.Subregions = slices.DeleteFunc(q.Subregions, func(s int) bool {
		answered := slices.ContainsFunc(v.Answer.Subregions, func(p api.Part) bool { return p.Subregion == s })
		return len(asked.Subregions) == 0 && s >= v.plan.SubregionsAt(q.Watermark) && !answered
	})
	return asked, q, err
}

func (v *verifier) rebuild(secret keys.Authority, section int, e evidence, withheld [][]byte, shared bool) (*ledger.Ledger, error) {
	s := &v.Sections[section]
	l, err := ledger.Open(v.Issued, v.plan, e.store.Disk, secret, s.Span())
	if err != nil {
		return nil, err
	}
	for _, id := range e.segments {
		l.AdoptAs(id, ledger.Adoption{RestoredBefore: roster.MaxPeriods}) // the proof has the plan under which they were read
	}
	for _, r := range s.Revocations {
		l.Revoke(r)
	}
	l.TellBranches(func(b *signedlog.Batch, r revision.Revocation) bool {
		return !slices.Contains(s.Rivals[r.Sensor], b.Head.Hash)
	})
	switch v.Version {
	case 1:
		oldrules.Version1(l, v.plan, v.ordersV1[section])
	case 2:
		oldrules.Version2(l)
	default:
		l.Override(ledger.Overrides{BeyondFrom: cmp.Or(s.BeyondFrom, oldrules.Never)})
	}
	for _, b := range e.batches {
		reports := l.Verify(b)
		l.Enter(reports)
		v.verdict.Reports += len(reports)
	}
	for _, d := range s.Carried {
		if !l.Vouched(d) {
			return nil, fmt.Errorf("a digest said to have been carried along the levee was not made by sensor %d", d.Sensor)
		}
	}
	l.EnterCarried(s.Carried)
	for _, o := range s.Orders {
		l.Obey(o)
	}
	for _, sealed := range withheld {
		if r := l.Authentic(sealed); r != nil && (shared || s.Span().Contains(r.Subregion)) {
			l.Withhold(&r.Header, signedlog.Head{})
		}
	}
	return l, nil
}

// essence leaves out what reports alone do not settle: wording, witnesses that
// came late, positions from before the window, and whether a challenge had been answered.
func essence(a *api.Answer) *api.Answer {
	e := *a
	e.Subregions, e.Gaps, e.Pending = slices.Clone(a.Subregions), slices.Clone(a.Gaps), slices.Clone(a.Pending)
	for i := range e.Subregions {
		e.Subregions[i].Reason = ""
	}
	for i := range e.Gaps {
		g := &e.Gaps[i]
		g.Reason, g.Witnesses, g.KM = "", 0, nil
		if g.Cause != api.Withheld {
			g.Cause = ""
		}
	}
	for i := range e.Pending {
		e.Pending[i].KM = nil
	}
	return &e
}
