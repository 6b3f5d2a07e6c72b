package httpapi

import (
	"bytes"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/handover"
)

// reportWindow is a long shift.
const reportWindow = 12 * time.Hour

// chartBytes is about what a subregion's series takes in a report, with its part of the page.
const chartBytes = 32 << 10

func (s *Server) report(c *call) error {
	subregions, window, err := s.subregionsAndWindow(c)
	if err != nil {
		return err
	}
	now := c.date.Stamp()
	if window.To == 0 || window.To > now {
		window.To = now
	}
	if window.From == 0 {
		window.From = max(0, window.To-api.Time(reportWindow.Milliseconds()))
	}
	if window.From >= window.To {
		return earlyRefusal{problem(http.StatusBadRequest, "from (%v) must be before now (%v)", window.From, now)}
	}
	if err := s.admitRecords(c); err != nil {
		return err
	}
	if err := c.permit.Keep(int64(len(subregions)) * chartBytes); err != nil {
		return err
	}
	shift := handover.Shift{Plan: s.Plan, Window: window, Written: now, Subregions: subregions,
		Rules:   s.Node.Rules(),
		Watches: s.watchesOver(c, subregions)}
	if shift.Alarms, err = s.alarmsAround(c, subregions, window); err != nil {
		return err
	}
	if shift.Actions, err = s.actionsIn(c, subregions, window); err != nil {
		return err
	}
	shift.Kept = s.keptWith(c, shift.Actions.Actions)
	q := api.Query{Kind: roster.Pressure.String(), Subregions: subregions, From: window.From, To: window.To}
	shift.Series, err = s.seriesOf(c, api.SeriesQuery{Query: q})
	if err != nil {
		return err
	}
	for _, q := range handover.PeakQueries(shift.Series) {
		if err := s.addPeak(c, &shift, q); err != nil {
			return err
		}
	}
	if err := s.checkSince(c.date, c.arrived); err != nil {
		return err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	var page bytes.Buffer
	if err := shift.Write(&page); err != nil {
		return err
	}
	c.header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	return c.writeWhole(http.StatusOK, "text/html; charset=utf-8", page.Bytes())
}

// addPeak finds the reading behind a step's highest value.
func (s *Server) addPeak(c *call, shift *handover.Shift, q api.Query) error {
	c.permit.Rest()
	resolved, err := s.resolve(q)
	if err != nil {
		return err
	}
	a, err := s.answer(c, resolved)
	if err != nil {
		return err
	}
	defer recycle(a)
	if len(a.Readings) > 0 {
		shift.Highest = append(shift.Highest, a.Readings[0])
	}
	return nil
}
