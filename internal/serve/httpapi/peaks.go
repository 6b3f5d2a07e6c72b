package httpapi

import (
	"cmp"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/peak"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
	"example.com/levee/internal/shard/control"
)

// peakHourCost is about what an hour of one subregion takes that is not yet sealed, and placeBytes what a place with its gaps takes.
const peakHourCost, placeBytes = 100 * time.Microsecond, 4 << 10

func (s *Server) peaks(c *call) error {
	checkWindow := s.watchWindow()
	params, format, err := s.takeFormat(c, "json", "csv")
	if err != nil {
		return err
	}
	asked, err := api.ParsePeaksQuery(params)
	if err != nil {
		return badRequest(err)
	}
	q, err := s.resolvePeaks(asked)
	if err != nil {
		return err
	}
	places, err := s.peaksRead(&q).anywhere(s, c, func(j *join.Joiner) ([]api.PeakPlace, error) { return j.Peaks(q) })
	if err != nil {
		return err
	}
	if err := checkWindow(); err != nil {
		return err
	}
	reply := &api.Peaks{Review: q.Review(s.Plan, partsOfPlaces(places)), By: cmp.Or(asked.By, api.ByPeak), Query: q.Question(roster.Range{Min: roster.MinValue, Max: q.Limit})}
	reply.Places, reply.Hiding = peak.Rank(places, reply.By, asked.Top)
	s.locatePeaks(reply.Places)
	status := s.announceLabels(c, reply.Label, reply.Watermark, reply.Answer())
	if format == "csv" {
		return c.writeWhole(status, export.ContentTypes[format], export.PeaksCSV(reply))
	}
	return c.writeJSON(status, reply)
}

func (s *Server) resolvePeaks(asked api.PeaksQuery) (q query.Peaks, _ error) {
	all, err := s.resolveSeries(asked.Query)
	if err != nil {
		return q, err
	}
	q = query.Peaks{Query: all.Query, Limit: all.Stepping.Normal.Max}
	if asked.By == api.ByTimeOver && q.Limit == roster.MaxValue {
		return q, problem(http.StatusBadRequest, "%s has no upper alarm limit to be over: give one, such as '%[1]s > 60' or above=60", q.Kind)
	}
	q.NarrowToAccounted(s.Plan)
	return q, nil
}

// answerPeaks is the question for this shard's peaks.
func answerPeaks(s *Server, c *call, body []byte) ([]byte, error) {
	var q query.Peaks
	if err := codec.DecodeOwn(body, &q); err != nil {
		return nil, badRequest(err)
	}
	return s.peaksRead(&q).reply(s, c)
}

func (s *Server) peaksRead(q *query.Peaks) *subregionRead[api.PeakPlace] {
	return &subregionRead[api.PeakPlace]{
		query: &q.Query, cost: s.costOfAllValues(&q.Query, peakHourCost), bytes: int64(len(q.Subregions)) * placeBytes,
		one: func(pending *control.PendingQuery, i int, pause func() error) (api.PeakPlace, error) {
			return pending.Peak(i, q.Limit, pause)
		},
		labels:  func(places []api.PeakPlace) *api.Answer { return new(q.Review(s.Plan, partsOfPlaces(places))).Answer() },
		vouches: func(p api.PeakPlace) bool { return p.Label != api.Unavailable },
	}
}

func partsOfPlaces(places []api.PeakPlace) []api.Part {
	parts := make([]api.Part, len(places))
	for i := range places {
		parts[i] = places[i].Part
	}
	return parts
}

func (s *Server) locatePeaks(places []api.PeakPlace) {
	drawing := s.Plan.InForce().Map()
	for i := range places {
		p, km := &places[i], (*api.KMRange)(nil)
		if p.Peak != nil {
			km = &api.KMRange{From: p.Peak.KM, To: p.Peak.KM}
		}
		p.Stretches, p.Whereabouts = drawing.Stretches.Holding(p.Subregion), drawing.Whereabouts([]int{p.Subregion}, km)
	}
}
