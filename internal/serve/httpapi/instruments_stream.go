package httpapi

import (
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
)

// mostStreamedRows bounds the answer that a stream asks for every api.InstrumentStreamPace.
const mostStreamedRows = 100_000

// instrumentStream asks its query again and again, and sends what differs. Instruments report once a minute at most, so that
// is soon enough, and each event's label is earned as an answer's is. It ends at a refusal, and the client then opens another.
func (s *Server) instrumentStream(c *call) error {
	q, _, err := s.readInstrumentQuery(c, "last")
	if err != nil {
		return err
	}
	c.Request.Header.Del(api.ProgressHeader) // no word of long work can follow the first event
	var news api.InstrumentNews
	for now := c.date; ; {
		a, err := s.instrumentAnswer(c, q, now.Stamp(), mostStreamedRows)
		if err != nil {
			return err
		}
		data, err := jsonLine(news.Of(a))
		if err != nil {
			return err
		}
		if c.status == 0 {
			c.header().Set("X-Accel-Buffering", "no")
			c.begin(http.StatusOK, "text/event-stream")
		}
		if err := c.send(slices.Concat([]byte("event: instruments\ndata: "), data, []byte("\n"))); err != nil {
			return err
		}
		c.permit.Rest()
		select {
		case <-c.Context().Done():
			return nil
		case <-s.closing.Done():
			return nil
		case <-time.After(api.InstrumentStreamPace):
		}
		if now, err = s.checkedNow(); err != nil {
			return err
		}
	}
}
