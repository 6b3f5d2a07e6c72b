package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/export"
)

// longSeries sends a series of more steps than are made at once. As with a long answer, its labels come
// first, from a series of one step. The steps follow as they are made, unless one has a worse label.
func (s *Server) longSeries(c *call, q query.Series, format string, checkWindow func() error) error {
	whole := q
	whole.Stepping = query.OneStep(q.Stepping.Normal)
	whole.Stepping.LabelAs = &q.Stepping
	heads, err := s.trendsOf(c, whole)
	if err != nil {
		return err
	}
	s.sending.Add(1)
	defer s.sending.Add(-1)
	helpers, err := s.beginPieces(c, 0, nil)
	if err := cmp.Or(err, checkWindow()); err != nil {
		return err
	}
	series := q.Answer(s.Plan, heads)
	status := s.announceSeries(c, series)
	out, err := export.NewLongSeries(format, series, c.send)
	if err != nil {
		return err
	}
	c.gzip.expectText()
	if c.begin(status, export.ContentTypes[format]); c.Method == http.MethodHead {
		return nil
	}
	trend, from := 0, q.From
	err = inOrder(s, c, helpers, func() job[[]byte] {
		if trend == len(heads) {
			return nil
		}
		i, head, begins := trend, &heads[trend], from == q.From
		some, earlier := q.Piece(s.Plan, head.Subregion, from, s.pieceRows/2)
		if from = some.To; from == q.To {
			trend, from = trend+1, q.From
		}
		return func(helper *call) ([]byte, error) {
			steps, err := s.stepsOf(helper, some, head)
			if err != nil {
				return nil, err
			}
			return out.Steps(i, begins, steps[earlier:])
		}
	}, out.Write)
	if err != nil {
		return err
	}
	return out.End()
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
