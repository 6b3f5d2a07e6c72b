package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// About what a step takes of a core and of memory, until it is sent.
const (
	stepCost  = 2 * time.Microsecond
	stepBytes = 400
)

// fitHourCost is about what the rates take for an hour of one subregion that is not yet sealed.
const fitHourCost = 20 * time.Microsecond

// lastRateCost is about what the rate at the end of one subregion's series takes. A present one is mostly at hand.
const lastRateCost = 50 * time.Microsecond

// sealedEndsCost is about what one subregion's first and last steps take if they are sealed, since those need their rows.
const sealedEndsCost = 700 * time.Microsecond

func (s *Server) series(c *call) error {
	checkWindow := s.watchWindow()
	params, err := c.only(api.SeriesParameters...)
	if err != nil {
		return err
	}
	if err := s.resolveStretches(params); err != nil {
		return err
	}
	q, err := api.ParseSeriesQuery(params)
	if err != nil {
		return badRequest(err)
	}
	return s.withSeries(c, q, func(divided query.Series) error { return s.sendSeries(c, divided, checkWindow) })
}

func (s *Server) sendSeries(c *call, divided query.Series, checkWindow func() error) error {
	if divided.Steps(s.Plan) > s.longFrom/4 {
		return s.longSeries(c, divided, checkWindow)
	}
	trends, err := s.trendsOf(c, divided)
	if err != nil {
		return err
	}
	if err := checkWindow(); err != nil {
		return err
	}
	series := divided.Answer(s.Plan, trends)
	c.gzip.expectText()
	return c.writePieces(s.announceSeries(c, series), "json", func(buf []byte, flush export.Flush) ([]byte, error) { return export.SeriesJSON(buf, series, flush) })
}

// announceSeries sets the headers that go with a series, and returns its status.
func (s *Server) announceSeries(c *call, series *api.Series) (status int) {
	c.header().Set(api.LabelHeader, string(series.Label))
	c.header().Set(api.WatermarkHeader, series.Watermark.String())
	return s.mark(c, labelsOf(series.Subregions))
}

// expectSeries refuses a series for which the server has no time or memory.
func (s *Server) expectSeries(c *call, q *query.Series) (time.Duration, error) {
	cost := s.costOf(&q.Query) + time.Duration(len(q.Subregions))*lastRateCost
	all, old := s.window(&q.Query)
	cost += time.Duration((all - old).Hours() * float64(len(q.Subregions)) * float64(fitHourCost))
	if old > 0 {
		cost += time.Duration(len(q.Subregions)) * sealedEndsCost
	}
	steps := q.Steps(s.Plan)
	cost += time.Duration(steps) * stepCost
	if err := s.admit(c, cost); err != nil {
		return 0, err
	}
	return cost, c.permit.Hold(int64(steps) * stepBytes)
}

// answerTrends is the question for this shard's trends.
func answerTrends(s *Server, c *call, body []byte) ([]byte, error) {
	var q query.Series
	if err := codec.DecodeOwn(body, &q); err != nil {
		return nil, badRequest(err)
	}
	q.Delay(c.waited)
	trends, err := s.ownTrends(c, q)
	if err != nil && !errors.Is(err, join.ErrHasty) {
		return nil, err
	}
	return codec.Encode(trends), nil
}

// ownTrends returns those of a series about this shard alone.
func (s *Server) ownTrends(c *call, q query.Series) ([]api.Trend, error) {
	if err := s.checkShare(&q.Query, c.clockTrouble == nil); err != nil {
		return nil, err
	}
	if q.Stepping.Periods < 1 || q.Steps(s.Plan) > query.MaxSteps {
		return nil, problem(http.StatusBadRequest, "a series has 1 to %d steps", query.MaxSteps)
	}
	cost, err := s.expectSeries(c, &q)
	if err != nil {
		return nil, err
	}
	defer c.permit.Rest()
	pending, err := s.await(c, q.Query)
	if err != nil {
		return nil, err
	}
	if q.Sent != 0 {
		// By the later of the two clocks, the asker's earliest watermark is never hasty.
		if hasty, err := pending.Hasty(s.Node.Watermark(max(s.Now(), q.Sent)), c.Context().Err); hasty || err != nil {
			return nil, cmp.Or(err, join.ErrHasty)
		}
	}
	var trends []api.Trend
	err = eachPart(s, c, len(q.Subregions), cost, func(i int, pause func() error) (api.Trend, error) {
		return pending.Trend(i, q.Stepping, pause)
	}, func(t api.Trend) error {
		trends = append(trends, t)
		return nil
	})
	if err != nil {
		return nil, err
	}
	vouches := func(t api.Trend) bool {
		return slices.ContainsFunc(t.Steps, func(step api.Step) bool { return step.Label != api.Unavailable })
	}
	if c.clockTrouble != nil && slices.ContainsFunc(trends, vouches) {
		return nil, c.clockTrouble // as in answerShare
	}
	c.verdict = new(s.judge.Of(s.Now(), labelsOf(trends)))
	return trends, nil
}

// labelsOf returns an answer with the label of one step of each trend: one whose history is unread, or else
// the newest. Another may have expired, and no other replica would do better with that.
func labelsOf(trends []api.Trend) *api.Answer {
	a := new(api.Answer)
	for _, t := range trends {
		step := t.Steps[len(t.Steps)-1]
		a.From, a.To = t.Steps[0].From, step.To
		unread := func(s api.Step) bool {
			return s.Reason != "" && availability.HistoryUnread.SaidBy(s.Reason, t.Subregion)
		}
		if i := slices.IndexFunc(t.Steps, unread); i >= 0 {
			step = t.Steps[i]
		}
		a.Label, a.Subregions = step.Label.Worse(a.Label), append(a.Subregions, api.Part{Subregion: t.Subregion, Label: step.Label, Reason: step.Reason})
	}
	return a
}

// seriesOf answers for any subregions. It returns holding a core.
func (s *Server) seriesOf(c *call, asked api.SeriesQuery) (series *api.Series, err error) {
	err = s.withSeries(c, asked, func(q query.Series) error {
		trends, err := s.trendsOf(c, q)
		series = q.Answer(s.Plan, trends)
		return err
	})
	return series, err
}

// withSeries fixes a series' window, watermark and steps, and calls answer. After join.ErrHasty it does so again, at the earliest watermark.
func (s *Server) withSeries(c *call, asked api.SeriesQuery, answer func(query.Series) error) error {
	resolved, err := s.resolve(asked.Query)
	if err != nil {
		return err
	}
	if (asked.Above != nil || asked.Below != nil) && resolved.Values == roster.AllValues {
		return problem(http.StatusBadRequest, "every reading would be beyond this limit: values are from %v to %v", roster.MinValue.Float(), roster.MaxValue.Float())
	}
	earliest := query.SeriesOf(s.Plan, resolved)
	q := earliest
	if err := s.date(c, &q.Query); err != nil {
		return err
	}
	q.Divide(s.Plan, asked.Step)
	if err := answer(q); !errors.Is(err, join.ErrHasty) {
		return err
	}
	earliest.Divide(s.Plan, asked.Step)
	return answer(earliest)
}

// trendsOf asks all of a series' shards. It returns holding a core.
func (s *Server) trendsOf(c *call, q query.Series) ([]api.Trend, error) {
	if s.ownsAll(q.Subregions) {
		trends, err := s.ownTrends(c, q)
		if err != nil {
			return nil, err
		}
		return trends, c.permit.Work(c.Context())
	}
	cost, err := s.expectSeries(c, &q)
	if err != nil {
		return nil, err
	}
	return s.joiner(c, cost).Trends(q)
}
