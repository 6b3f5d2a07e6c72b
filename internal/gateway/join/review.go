package join

import (
	"example.com/levee/api"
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
