package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/export"
	"example.com/levee/internal/serve/export/manifest"
	"example.com/levee/internal/serve/export/tables"
)

const (
	// A piece of an export has at most exportedRows times longFrom readings, which take about exportedBytes each until it is sent.
	exportedRows, exportedBytes = 30, 6
)

var exportID = regexp.MustCompile(`^[A-Za-z0-9_-]{0,64}$`)

// exportWindow reads a piece's parameters. An export can wait, so from here on the call is not on duty.
func (s *Server) exportWindow(c *call, others ...string) (subregions api.Subregions, w api.Window, err error) {
	if subregions, w, err = s.subregionsAndWindow(c, append(others, "export")...); err != nil {
		return nil, w, err
	}
	if w.From == 0 || w.To == 0 {
		return nil, w, problem(http.StatusBadRequest, "a piece of an export needs both from and to")
	}
	if !exportID.MatchString(c.URL.Query().Get("export")) {
		return nil, w, problem(http.StatusBadRequest, "export is an id of at most 64 letters, digits, hyphens and underscores")
	}
	c.leave()
	c.keepWaiting()
	// An export goes ahead of nobody, but that of a client on duty is not refused on account of others.
	c.client.Duty, c.client.Essential, c.gzip = false, c.client.Duty, nil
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
	if c.URL.Query().Get("kind") == api.InstrumentsKind {
		return s.exportInstruments(c, subregions, window)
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
		return tooSoon("readings are accounted for only up to %v: ask again once the watermark has passed %v", head.Watermark, q.To)
	}
	if err := checkWindow(); err != nil {
		return err
	}
	query.Conclude(s.Plan, q.Query, head)
	files, err := s.tablesOf(c, head, rows, count)
	if err != nil {
		return err
	}
	piece := api.ExportPiece{Kind: q.Kind, From: q.From, To: q.To, Subregions: subregions.String(), Watermark: head.Watermark, Issued: s.Node.Date(s.Now()).Stamp()}
	for _, p := range head.Subregions {
		if p.Started <= q.To {
			piece.Label = manifest.Worst(piece.Label, p.Label)
		}
	}
	if piece.Label == api.Unavailable {
		c.permit.Rest()
		judged, _ := s.judgedIn(c, subregions, window)
		piece.Expired = expiredIn(judged)
	}
	suffix := fmt.Sprintf("-%s-%s-%d", q.From.UTC().Format("20060102T150405Z"), q.Kind, subregions[0])
	return s.sendPiece(c, s.announce(c, &q, head), piece, suffix, files...)
}

func tooSoon(format string, args ...any) error {
	p := problem(http.StatusConflict, format, args...)
	p.Type = api.TooSoonProblem
	return p
}

func (s *Server) tablesOf(c *call, head *api.Answer, rows *query.Rows, count int) ([]tables.File, error) {
	s.sending.Add(1)
	defer s.sending.Add(-1)
	helpers, err := s.beginPieces(c, footprint(head)+int64(count)*exportedBytes, nil)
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

func (s *Server) sendPiece(c *call, status int, piece api.ExportPiece, suffix string, files ...tables.File) error {
	piece.Network, piece.Export = s.Plan.ID(), c.URL.Query().Get("export")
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
