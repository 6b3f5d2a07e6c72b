package join

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm/trial"
	"example.com/levee/internal/ledger/query"
)

// PeaksKind is the question for a shard's peaks. Its body is a query.Peaks and its reply a list of api.PeakPlace, in CBOR.
const PeaksKind = "peaks"

// Peaks returns a place for each of a query's subregions, in order.
func (j *Joiner) Peaks(q query.Peaks) ([]api.PeakPlace, error) {
	return eachSubregion[api.PeakPlace]{
		kind:    PeaksKind,
		terms:   func(part query.Query) any { return &query.Peaks{Query: part, Limit: q.Limit} },
		isAbout: func(p api.PeakPlace, n int) bool { return p.Subregion == n },
		unanswered: func(share query.ShardSplit, detail string) (places []api.PeakPlace) {
			for _, n := range share.Subregions {
				places = append(places, api.PeakPlace{Part: q.UnansweredPart(j.Plan, share, n, detail), Hidden: &api.Hidden{Gaps: []api.Gap{}}})
			}
			return places
		},
	}.ask(j, &q.Query)
}

// TrialKind is the question for what some rules would have done in a shard. Its body is a query.Trial and its reply a list of trial.Outcome, in CBOR.
const TrialKind = "trial"

// Trial returns an outcome for each of a query's subregions, in order.
func (j *Joiner) Trial(q query.Trial) ([]trial.Outcome, error) {
	return eachSubregion[trial.Outcome]{
		kind:    TrialKind,
		terms:   func(part query.Query) any { return &query.Trial{Query: part, Rules: q.Rules} },
		isAbout: func(o trial.Outcome, n int) bool { return o.Part.Subregion == n },
		unanswered: func(share query.ShardSplit, detail string) (outcomes []trial.Outcome) {
			for _, n := range share.Subregions {
				outcomes = append(outcomes, trial.Outcome{Part: q.UnansweredPart(j.Plan, share, n, detail)})
			}
			return outcomes
		},
	}.ask(j, &q.Query)
}
