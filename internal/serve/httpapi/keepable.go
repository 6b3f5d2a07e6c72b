package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/export"
)

// keepableReadings is readings for a client that may want a note to keep the answer. No other client pays for the ticket.
func (s *Server) keepableReadings(c *call, params url.Values, format string, checkWindow func() error) error {
	if !slices.Equal(params["keepable"], []string{"true"}) || format != "json" {
		return problem(http.StatusBadRequest, "give keepable=true once, and only for an answer in JSON")
	}
	delete(params, "keepable")
	q, err := s.parseQuery(params)
	if err != nil {
		return err
	}
	a, err := s.answerSharing(c, q.sliding(), nil, s.mostToCut)
	if err != nil {
		return err
	}
	defer recycle(a)
	if err := checkWindow(); err != nil {
		return err
	}
	query.Conclude(s.Plan, q.Query, a)
	if err := hold(c, footprint(a)+2*kept.MaxTicket); err != nil {
		return err
	}
	c.permit.Rest() // packing cannot take turns, and an engineer's query must not wait for it
	keepable, err := json.Marshal(s.keeper.Ticket(s.ticketEra(), q.Query, a))
	if err != nil {
		return err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	c.gzip.expectText()
	return c.writePieces(s.announce(c, &q, a), format, func(buf []byte, flush export.Flush) ([]byte, error) {
		last, err := export.JSON(buf, a, flush)
		return fmt.Appendf(bytes.TrimSuffix(last, []byte("}\n")), `,"keepable":%s}`+"\n", keepable), err
	})
}

func (s *Server) ticketEra() uint64 { return uint64(s.Node.Revisions.State().Era) }

// keepServed is keep for the answer in a ticket.
func (s *Server) keepServed(a, first *api.Action, shards []int, answer kept.Served) {
	if first != nil {
		a.Kept = first.Kept
	} else {
		s.keeper.KeepServed(a, shards, answer)
	}
}
