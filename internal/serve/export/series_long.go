package export

import (
	"slices"

	"example.com/levee/api"
)

// LongSeries writes a series whose steps come a piece at a time. Readers get the same as from AppendSeries.
// As with a Long, the last byte of each piece goes out only with the next, so that Arrow which stops short is not valid.
type LongSeries struct {
	series *api.Series
	flush  Flush
	// between is the outline of JSON, and table is set for the other formats.
	between [][]byte
	table   *flatSeries
	// held has yet to be sent, and tail comes last.
	held, tail []byte
}

// NewLongSeries takes a series whose trends have all but their steps. It sends nothing yet.
func NewLongSeries(format string, s *api.Series, flush Flush) (l *LongSeries, err error) {
	l = &LongSeries{series: s, flush: flush}
	if format == "json" {
		if l.between, err = seriesOutline(s); err == nil {
			l.tail = l.between[len(s.Subregions)]
		}
	} else if l.table, err = newFlatSeries(format, s); err == nil {
		l.held, l.tail, err = l.table.ends()
	}
	return l, err
}

// Steps returns the text of one or more steps of the i-th trend, for Write. begins says that they are its first. It is safe for concurrent use.
func (l *LongSeries) Steps(i int, begins bool, steps []api.Step) ([]byte, error) {
	switch {
	case l.table != nil:
		return l.table.appendSteps(nil, &l.series.Subregions[i], steps)
	case begins:
		return appendSteps(slices.Clip(l.between[i]), steps)
	}
	return appendSteps([]byte(","), steps)
}

// Write sends the text of the next steps.
func (l *LongSeries) Write(text []byte) error {
	last := len(text) - 1
	piece := slices.Concat(l.held, text[:last])
	l.held = text[last:]
	return l.flush(piece)
}

// End says that the series is whole.
func (l *LongSeries) End() error { return l.flush(slices.Concat(l.held, l.tail)) }
