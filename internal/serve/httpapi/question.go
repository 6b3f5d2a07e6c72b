package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/admit"
)

// A question is a read that a gateway's core asks of this shard. It is admitted as a request would be, and charged to the client who caused it.

// question answers one kind, and returns the body of the reply.
type question func(s *Server, c *call, body []byte) ([]byte, error)

// questions returns each kind by its name.
func questions() map[string]question {
	return map[string]question{
		join.AnswerKind:        answerShare,
		join.OfferKind:         offerWatermark,
		join.TrendsKind:        answerTrends,
		join.PeaksKind:         answerPeaks,
		join.TrialKind:         answerTrial,
		join.RowsKind:          answerRows,
		shardAlarms.name:       shardAlarms.answer,
		shardOpenAlarms.name:   shardOpenAlarms.answer,
		shardActions.name:      shardActions.answer,
		shardFirstTry.name:     shardFirstTry.answer,
		shardPolledSurvey.name: shardPolledSurvey.answer,
		shardKept.name:         shardKept.answer,
		shardSurvey.name:       shardSurvey.answer,
		shardSensors.name:      shardSensors.answer,
		shardMaintenance.name:  shardMaintenance.answer,
		shardEvidence.name:     shardEvidence.answer,
		shardJudged.name:       shardJudged.answer,
		shardProof.name:        shardProof.answer,

		shardInstrumentParts.name:  shardInstrumentParts.answer,
		shardInstrumentStates.name: shardInstrumentStates.answer,
	}
}

// shardEnd is a server as a frames.Shard.
type shardEnd struct{ *Server }

// Answer implements frames.Shard.
func (s shardEnd) Answer(ctx context.Context, q *message.Question, reply func(message.Head, []byte)) *api.Problem {
	began := time.Now()
	c := errand(ctx, admit.Client{Name: shardPrefix + q.Kind + " " + q.Client.Name, District: q.Client.District, Duty: q.Client.Duty, Round: q.Client.Round, Essential: q.Client.Essential})
	c.URL, c.admitted = &url.URL{Path: shardPrefix + q.Kind}, false
	c.arrived, c.waited = began, q.Waited
	err := s.answerQuestion(c, q, reply)
	if refusal, refused := errors.AsType[*admit.Refusal](err); refused {
		s.refusals.last.Store(&began)
		if refusal.Greedy && strings.HasSuffix(q.Client.Name, message.SeveralClients) {
			return overloadProblem(admit.ErrBusy) // none of them may be told that it asks for too much
		}
	}
	if err != nil {
		p := s.problemOf(c, err)
		s.metrics.route(c.URL.Path)(p.Status, time.Since(began))
		return p
	}
	s.metrics.route(c.URL.Path)(http.StatusOK, time.Since(began))
	return nil
}

func (s *Server) answerQuestion(c *call, q *message.Question, reply func(message.Head, []byte)) (err error) {
	answer, known := s.questions[q.Kind]
	if !known {
		return problem(http.StatusNotFound, "control %d knows no question of the kind %q", s.Index, q.Kind)
	}
	if q.Kind != join.AnswerKind && q.Kind != join.OfferKind { // an answer goes by its cost
		bell.LongWork()
	}
	r := route{method: http.MethodPost, path: c.URL.Path, ledger: true}
	if s.tooEarlyFor(r) {
		return s.notReady()
	}
	if err := s.refuseOnWrongClock(c, r.path); err != nil {
		return err
	}
	s.markIfBehind(c, r)
	if c.permit, err = s.gate.Enter(c.client); err != nil {
		return err
	}
	defer c.leave()
	defer s.refuseOnPanic(c, &err)
	body, err := answer(s, c, q.Body)
	if err != nil {
		return err
	}
	if err := c.permit.Hold(int64(cap(body))); err != nil {
		return err
	}
	reply(s.headOf(c), body)
	return c.awaitSent()
}

// awaitSent keeps a reply's memory charged until the outlet has sent it. It fails if others need that memory first.
func (c *call) awaitSent() error {
	select {
	case <-c.Context().Done(): // a short reply is sent at once
		return nil
	default:
	}
	interrupted := make(chan struct{})
	return c.permit.Send(func() error {
		select {
		case <-c.Context().Done():
			return nil
		case <-interrupted:
			return admit.ErrFull
		}
	}, sync.OnceFunc(func() { close(interrupted) }))
}

// headOf says of a reply what the headers of a response would. One with parts has their verdict instead.
func (s *Server) headOf(c *call) message.Head {
	head := message.Head{Doubts: api.DoubtsIn(c.header()), Subregions: s.Plan.SubregionsAt(s.Now())}
	switch {
	case c.clockTrouble != nil, head.Doubts >= api.CutOff:
		head.Rank = message.CutOff
	case c.verdict != nil:
		head.Rank, head.Doubts = c.verdict.Rank, c.verdict.Doubts
	case c.header().Get(api.DegradedHeader) != "":
		head.Rank = message.Behind
	}
	return head
}

// Pulse implements frames.Shard.
func (s shardEnd) Pulse() *message.Pulse {
	pulse := s.pulses.Next(s.Now())
	reach := s.fan.Reach()
	pulse.Reaches, pulse.Lost = reach.Reached(), reach.Silent()
	switch {
	case s.refusals.overloaded(time.Now()):
		pulse.Load = message.Overloaded
	case s.spared.Load(), s.gate.Queued() >= busyQueries:
		pulse.Load = message.Busy
	}
	return pulse
}

// headerKeeper discards all of a response but its header.
type headerKeeper struct {
	discardWriter
	header http.Header
}

func (k headerKeeper) Header() http.Header { return k.header }

// errand returns a call for work that is done on behalf of some that have been admitted. It has no permit.
func errand(ctx context.Context, who admit.Client) *call {
	return &call{ResponseWriter: headerKeeper{header: http.Header{}}, Request: new(http.Request).WithContext(ctx), client: who, admitted: true}
}
