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
	"example.com/levee/internal/shard/control"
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
	params, format, err := s.takeFormat(c, "json", "csv", "arrow")
	if err != nil {
		return err
	}
	q, err := api.ParseSeriesQuery(params)
	if err != nil {
		return badRequest(err)
	}
	return s.withSeries(c, q, func(divided query.Series) error { return s.sendSeries(c, divided, format, checkWindow) })
}

func (s *Server) sendSeries(c *call, divided query.Series, format string, checkWindow func() error) error {
	if divided.Steps(s.Plan) > s.longFrom/4 {
		return s.longSeries(c, divided, format, checkWindow)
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
	return c.writePieces(s.announceSeries(c, series), format, func(buf []byte, flush export.Flush) ([]byte, error) {
		return export.AppendSeries(buf, format, series, flush)
	})
}

// announceSeries sets the headers that go with a series, and returns its status.
func (s *Server) announceSeries(c *call, series *api.Series) (status int) {
	return s.announceLabels(c, series.Label, series.Watermark, labelsOf(series.Subregions))
}

// costOfAllValues estimates the work of a read that sums up every reading, given that of an hour which is not yet sealed.
func (s *Server) costOfAllValues(q *query.Query, recentHour time.Duration) time.Duration {
	all, old := s.window(q)
	each := time.Duration((all - old).Hours() * float64(recentHour))
	if old > 0 {
		each += sealedEndsCost
	}
	return s.costOf(q) + time.Duration(len(q.Subregions))*each
}

// answerTrends is the question for this shard's trends.
func answerTrends(s *Server, c *call, body []byte) ([]byte, error) {
	var q query.Series
	if err := codec.DecodeOwn(body, &q); err != nil {
		return nil, badRequest(err)
	}
	if !q.Stepping.Valid(q.To) || q.Steps(s.Plan) > query.MaxSteps {
		return nil, problem(http.StatusBadRequest, "a series has 1 to %d steps", query.MaxSteps)
	}
	return s.seriesRead(c, &q).reply(s, c)
}

func (s *Server) seriesRead(c *call, q *query.Series) *subregionRead[api.Trend] {
	steps := q.Steps(s.Plan)
	return &subregionRead[api.Trend]{
		query: &q.Query, bytes: int64(steps) * stepBytes, labels: labelsOf,
		cost: s.costOfAllValues(&q.Query, fitHourCost) + time.Duration(len(q.Subregions))*lastRateCost + time.Duration(steps)*stepCost,
		check: func(pending *control.PendingQuery) error {
			if q.Sent == 0 {
				return nil
			}
			// By the later of the two clocks, the asker's earliest watermark is never hasty.
			if hasty, err := pending.Hasty(s.Node.Watermark(max(s.Now(), q.Sent)), c.Context().Err); hasty || err != nil {
				return cmp.Or(err, join.ErrHasty)
			}
			return nil
		},
		one: func(pending *control.PendingQuery, i int, pause func() error) (api.Trend, error) {
			return pending.Trend(i, q.Stepping, pause)
		},
		vouches: func(t api.Trend) bool {
			return slices.ContainsFunc(t.Steps, func(step api.Step) bool { return step.Label != api.Unavailable })
		},
	}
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

// resolveSeries fixes the window of a read of all values, whose bound is only its limit.
func (s *Server) resolveSeries(asked api.Query) (query.Series, error) {
	resolved, err := s.resolve(asked)
	if err != nil {
		return query.Series{}, err
	}
	if (asked.Above != nil || asked.Below != nil) && resolved.Values == roster.AllValues {
		return query.Series{}, problem(http.StatusBadRequest, "every reading would be beyond this limit: values are from %v to %v", roster.MinValue.Float(), roster.MaxValue.Float())
	}
	return query.SeriesOf(s.Plan, resolved), nil
}

// withSeries fixes a series' window, watermark and steps, and calls answer. After join.ErrHasty it does so again, at the earliest watermark.
func (s *Server) withSeries(c *call, asked api.SeriesQuery, answer func(query.Series) error) error {
	earliest, err := s.resolveSeries(asked.Query)
	if err != nil {
		return err
	}
	latest := earliest
	if err := s.date(c, &latest.Query); err != nil {
		return err
	}
	for _, q := range []query.Series{latest, earliest} {
		if err := q.Divide(s.Plan, asked); err != nil {
			return badRequest(err)
		}
		if err = answer(q); !errors.Is(err, join.ErrHasty) {
			break
		}
	}
	return err
}

// trendsOf asks all of a series' shards. It returns holding a core.
func (s *Server) trendsOf(c *call, q query.Series) ([]api.Trend, error) {
	return s.seriesRead(c, &q).anywhere(s, c, func(j *join.Joiner) ([]api.Trend, error) { return j.Trends(q) })
}
