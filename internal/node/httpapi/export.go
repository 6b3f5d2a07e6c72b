package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/export"
	"example.com/levee/internal/node/export/manifest"
	"example.com/levee/internal/node/export/tables"
	"example.com/levee/internal/node/query"
)

const (
	// A piece of an export has at most exportedRows times longFrom readings, which take about exportedBytes each until it is sent.
	exportedRows, exportedBytes = 30, 6
)

// exportWindow reads a piece's parameters. An export can wait, so from here on the call is not on duty.
func (s *Server) exportWindow(c *call, others ...string) (subregions api.Subregions, w api.Window, err error) {
	if subregions, w, err = s.subregionsAndWindow(c, others...); err != nil {
		return nil, w, err
	}
	if w.From == 0 || w.To == 0 {
		return nil, w, problem(http.StatusBadRequest, "a piece of an export needs both from and to")
	}
	c.leave()
	c.keepWaiting()
	c.client.Duty, c.gzip = false, nil
	c.permit, err = s.gate.Enter(c.client)
	return subregions, w, err
}

// exportReadings is a long answer in Parquet. It is made whole before any of it is sent, so that a failure is an ordinary refusal.
func (s *Server) exportReadings(c *call) error {
	checkWindow := s.watchWindow()
	subregions, window, err := s.exportWindow(c, "kind")
	if err != nil {
		return err
	}
	q := asked{Query: api.Query{Kind: c.URL.Query().Get("kind"), Subregions: subregions, From: window.From, To: window.To}}
	if q.resolved, err = s.resolve(q.Query); err != nil {
		return err
	}
	q.resolved.CountUpTo = max(1, q.resolved.Watermark)
	head, err := s.answerSharing(c, q.resolved, nil, s.longFrom)
	if err != nil {
		return err
	}
	defer recycle(head)
	rows, count := query.NewRows(s.Plan, q.resolved, head, s.pieceRows)
	if count > exportedRows*s.longFrom {
		return tooMany(exportedRows * s.longFrom)
	}
	if head.Watermark < q.To {
		p := problem(http.StatusConflict, "readings are accounted for only up to %v: ask again once the watermark has passed %v", head.Watermark, q.To)
		p.Type = api.TooSoonProblem
		return p
	}
	if err := checkWindow(); err != nil {
		return err
	}
	query.Conclude(s.Plan, q.Query, head)
	files, err := s.tablesOf(c, head, rows, count)
	if err != nil {
		return err
	}
	piece := api.ExportPiece{Kind: q.Kind, From: q.From, To: q.To, Subregions: subregions.String(), Watermark: head.Watermark}
	for _, p := range head.Subregions {
		if p.Started <= q.To {
			piece.Label = manifest.Worst(piece.Label, p.Label)
		}
	}
	suffix := fmt.Sprintf("-%s-%s-%d", q.From.UTC().Format("20060102T150405Z"), q.Kind, subregions[0])
	return s.sendPiece(c, s.announce(c, &q, head), piece, suffix, files...)
}

func (s *Server) tablesOf(c *call, head *api.Answer, rows *query.Rows, count int) ([]tables.File, error) {
	s.sending.Add(1)
	defer s.sending.Add(-1)
	helpers, err := s.beginPieces(c, footprint(head)+int64(count)*exportedBytes)
	if err != nil {
		return nil, err
	}
	table := tables.NewReadings(head)
	err = eachRows(s, c, helpers, rows, func(some []api.Reading) ([]api.Reading, error) { return slices.Clone(some), nil }, func(some []api.Reading) error {
		defer c.permit.Rest()
		if err := c.permit.Work(c.Context()); err != nil {
			return err
		}
		c.pulse.beat()
		return table.Write(some)
	})
	if err == nil {
		err = c.permit.Work(c.Context())
	}
	if err != nil {
		return nil, err
	}
	readings, errReadings := table.Close()
	gaps, errGaps := tables.Gaps(head)
	labels, errLabels := tables.Labels(head)
	return []tables.File{readings, gaps, labels}, cmp.Or(errReadings, errGaps, errLabels)
}

// exportRecords is the piece that has the alarms and the operator log.
func (s *Server) exportRecords(c *call) error {
	subregions, window, err := s.exportWindow(c)
	if err != nil {
		return err
	}
	if err := s.reserveRecords(c, subregions, window); err != nil {
		return err
	}
	unreachable := s.mayLack(c, among(s.collectRecords(c.Context(), c.client), subregions))
	q := alarm.Query{Window: window}
	if len(subregions) < s.Plan.Subregions() {
		q.Subregions = subregions
	}
	found, _, _ := s.alarmIndex().Select(q) // it has no cursor
	list := make([]api.Alarm, len(found))
	for i, l := range found {
		list[i] = *l.Alarm()
	}
	log := s.actionsIn(c, subregions, window)
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	alarms, errAlarms := tables.Alarms(list)
	actions, errActions := tables.Actions(log.Actions)
	if err := cmp.Or(errAlarms, errActions); err != nil {
		return err
	}
	piece := api.ExportPiece{From: window.From, To: window.To, Subregions: subregions.String()}
	piece.Unreachable = slices.Compact(slices.Sorted(slices.Values(slices.Concat(unreachable, log.Unreachable))))
	return s.sendPiece(c, http.StatusOK, piece, "", alarms, actions)
}

func (s *Server) sendPiece(c *call, status int, piece api.ExportPiece, suffix string, files ...tables.File) error {
	piece.Network, piece.Issued = s.Plan.ID(), s.Node.Date(s.Now()).Stamp()
	c.begin(status, "application/zip")
	return tables.Archive(pieceWriter{c}, piece, s.Authority.Signer(), suffix, files...)
}

// pieceWriter sends a little at a time, so that a slow client is not taken for one that reads nothing.
type pieceWriter struct{ call *call }

func (w pieceWriter) Write(b []byte) (int, error) {
	for some := range slices.Chunk(b, export.Piece) {
		if err := w.call.send(some); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}
