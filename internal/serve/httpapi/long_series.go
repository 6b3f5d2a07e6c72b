package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/export"
)

// longSeries sends a series of more steps than are made at once. As with a long answer, its labels come
// first, from a series of one step. The steps follow as they are made, unless one has a worse label.
func (s *Server) longSeries(c *call, q query.Series, checkWindow func() error) error {
	whole := q
	whole.Stepping.Periods, whole.Stepping.LabelAs = s.Plan.End(), q.Stepping.Periods
	heads, err := s.trendsOf(c, whole)
	if err != nil {
		return err
	}
	s.sending.Add(1)
	defer s.sending.Add(-1)
	helpers, err := s.beginPieces(c, 0)
	if err := cmp.Or(err, checkWindow()); err != nil {
		return err
	}
	series := q.Answer(s.Plan, heads)
	status := s.announceSeries(c, series)
	between, err := export.SeriesOutline(series)
	if err != nil {
		return err
	}
	c.gzip.expectText()
	if c.begin(status, "application/json"); c.Method == http.MethodHead {
		return nil
	}
	trend, from := 0, q.From
	err = inOrder(s, c, helpers, func() job[[]byte] {
		if trend == len(heads) {
			return nil
		}
		head, before := &heads[trend], []byte(",")
		if from == q.From {
			before = between[trend]
		}
		some, earlier := q.Piece(s.Plan, head.Subregion, from, s.pieceRows/2)
		if from = some.To; from == q.To {
			trend, from = trend+1, q.From
		}
		return func(helper *call) ([]byte, error) {
			steps, err := s.stepsOf(helper, some, head)
			if err != nil {
				return nil, err
			}
			return export.AppendSteps(slices.Clip(before), steps[earlier:])
		}
	}, c.send)
	if err != nil {
		return err
	}
	return c.send(between[len(heads)])
}

// stepsOf returns those of one piece of a trend.
func (s *Server) stepsOf(c *call, q query.Series, head *api.Trend) ([]api.Step, error) {
	found, err := s.trendsOf(c, q)
	if errors.Is(err, join.ErrHasty) { // the watermark has been sent, so it is too late to ask again
		return nil, fmt.Errorf("subregion %d is no longer accounted for up to the watermark", head.Subregion)
	}
	if err != nil {
		return nil, err
	}
	for _, step := range found[0].Steps {
		if step.To >= head.Started && step.Label.Worse(head.Label) != head.Label {
			return nil, fmt.Errorf("subregion %d has become %s: %s", head.Subregion, step.Label, step.Reason)
		}
	}
	return found[0].Steps, nil
}
