package httpapi

import (
	"fmt"
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/serve/export/manifest"
	"example.com/levee/internal/serve/export/tables"
)

// exportInstruments is exportReadings for instruments. It does not wait for their delays, which may be days, so each has its watermark in the labels.
func (s *Server) exportInstruments(c *call, subregions api.Subregions, window api.Window) error {
	now := c.date.Stamp()
	if now < window.To {
		return tooSoon("it is only %v: ask again once the window has ended at %v", now, window.To)
	}
	a, err := s.instrumentAnswer(c, api.InstrumentQuery{Subregions: subregions, Window: window}, now, api.MaxInstrumentRows)
	if err != nil {
		return err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	files, err := tables.Instruments(a)
	if err != nil {
		return err
	}
	piece := api.ExportPiece{Kind: api.InstrumentsKind, From: a.From, To: a.To, Subregions: subregions.String(), Watermark: a.To, Issued: s.Node.Date(s.Now()).Stamp()}
	for _, p := range a.Instruments {
		piece.Label, piece.Watermark = manifest.Worst(piece.Label, p.Label), min(piece.Watermark, p.Watermark)
	}
	suffix := fmt.Sprintf("-%s-%d", a.From.UTC().Format("20060102T150405Z"), subregions[0])
	return s.sendPiece(c, http.StatusOK, piece, suffix, files...)
}

// hasInstruments reports whether any in some subregions is in service in a window.
func (s *Server) hasInstruments(subregions api.Subregions, window api.Window) bool {
	chosen, _ := s.chooseInstruments(api.InstrumentQuery{Subregions: subregions}) // only a name can fail
	return slices.ContainsFunc(chosen, func(in api.Instrument) bool { return instrument.Overlaps(&in, window.From, window.To) })
}
