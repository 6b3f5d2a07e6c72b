package httpapi

import (
	"net/http"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/trial"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// trialHourCost is between what an hour of one subregion takes in calm weather and in a flood.
const trialHourCost = 2 * time.Millisecond

// trialBytes is about what a trial keeps while it runs: an hour of three subregions for each core. spellBytes is what each spell adds.
const trialBytes, spellBytes = 8 << 20, 1 << 10

func (s *Server) tryRules(c *call) error {
	checkWindow := s.watchWindow()
	params, _, err := s.takeFormat(c, "json")
	if err != nil {
		return err
	}
	asked, err := api.ParseTrialQuery(params)
	if err != nil {
		return badRequest(err)
	}
	book, err := s.checkedBook(asked.Rules)
	if err != nil {
		return err
	}
	q, err := s.resolveTrial(asked, book)
	if err != nil {
		return err
	}
	outcomes, err := s.trialRead(&q, book).anywhere(s, c, func(j *join.Joiner) ([]trial.Outcome, error) { return j.Trial(q) })
	if err != nil {
		return err
	}
	if err := checkWindow(); err != nil {
		return err
	}
	reply := &api.Trial{Review: q.Review(s.Plan, partsOfOutcomes(outcomes)), Rules: book.Rules(), Unwatched: api.Subregions{}, Gaps: []api.TrialGap{}}
	spells := 0
	for _, o := range outcomes {
		if reply.Gaps, spells = append(reply.Gaps, o.Gaps...), spells+len(o.Spells); len(book.In(o.Part.Subregion)) == 0 {
			reply.Unwatched = append(reply.Unwatched, o.Part.Subregion)
		}
	}
	if spells > api.MaxSpells {
		return tooManySpells()
	}
	if err := hold(c, int64(spells)*spellBytes+int64(len(outcomes))*placeBytes); err != nil {
		return err
	}
	reply.Alarms = trial.Alarms(s.Plan.InForce(), outcomes)
	return c.writeJSON(s.announceLabels(c, reply.Label, reply.Watermark, reply.Answer()), reply)
}

func tooManySpells() error {
	return problem(http.StatusBadRequest, "these rules would begin to stand more than %d times: raise a count, a share or a limit, or try a shorter window or fewer subregions", api.MaxSpells)
}

func (s *Server) resolveTrial(asked api.TrialQuery, book *danger.Book) (q query.Trial, err error) {
	q.Query, err = s.resolve(api.Query{Kind: roster.Pressure.String(), Subregions: asked.Subregions, Last: asked.Last, From: asked.From, To: asked.To})
	if err != nil {
		return q, err
	}
	q.Rules = book.Stored().List
	q.NarrowToAccounted(s.Plan)
	return q, s.checkTrialSize(&q.Query)
}

func (s *Server) checkTrialSize(q *query.Query) error {
	kept, _ := s.window(q)
	for _, share := range query.Split(s.Plan, q.Subregions) {
		if n := len(share.Subregions); kept.Hours()*float64(n) > api.MaxTrialHours {
			return problem(http.StatusBadRequest, "that is %.0f hours of %d subregions in one shard, and a trial may have %d in all: try at most %d hours, or fewer subregions",
				kept.Hours(), n, api.MaxTrialHours, api.MaxTrialHours/n)
		}
	}
	return nil
}

// answerTrial is the question for this shard's outcomes of a trial.
func answerTrial(s *Server, c *call, body []byte) ([]byte, error) {
	var q query.Trial
	if err := codec.DecodeOwn(body, &q); err != nil {
		return nil, badRequest(err)
	}
	book, err := s.checkedBook(q.Rules)
	if err != nil {
		return nil, err
	}
	return s.trialRead(&q, book).reply(s, c)
}

func (s *Server) trialRead(q *query.Trial, book *danger.Book) *subregionRead[trial.Outcome] {
	kept, _ := s.window(&q.Query)
	var spells atomic.Int64
	return &subregionRead[trial.Outcome]{
		query: &q.Query, bytes: trialBytes + int64(len(q.Subregions))*placeBytes,
		cost: longCost + time.Duration(kept.Hours()*float64(min(len(q.Subregions), s.Plan.ShardSize))*float64(trialHourCost)),
		one: func(pending *control.PendingQuery, i int, pause func() error) (trial.Outcome, error) {
			outcome, err := pending.Try(i, book, pause)
			if err == nil && spells.Add(int64(len(outcome.Spells))) > api.MaxSpells {
				err = tooManySpells()
			}
			return outcome, err
		},
		labels:  func(all []trial.Outcome) *api.Answer { return new(q.Review(s.Plan, partsOfOutcomes(all))).Answer() },
		vouches: func(o trial.Outcome) bool { return o.Part.Label != api.Unavailable },
	}
}

func partsOfOutcomes(outcomes []trial.Outcome) []api.Part {
	parts := make([]api.Part, len(outcomes))
	for i := range outcomes {
		parts[i] = outcomes[i].Part
	}
	return parts
}
