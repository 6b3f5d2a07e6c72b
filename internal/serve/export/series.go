package export

import (
	"bytes"
	"encoding/json"
	"slices"

	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
)

// stepBytes is a little more than a step takes, unless it has a reason.
const stepBytes = 352

// SeriesJSON is like a Format, and gives the same bytes as encoding/json, and a newline.
func SeriesJSON(buf []byte, s *api.Series, flush Flush) ([]byte, error) {
	between, err := seriesOutline(s)
	if err != nil {
		return nil, err
	}
	p := &pieces{buf: append(buf, between[0]...), flush: flush}
	for i, t := range s.Subregions {
		for j := 0; j < len(t.Steps) && p.pass(); j++ {
			p.buf = append(p.appendStep(p.buf, &t.Steps[j]), ',')
		}
		p.endList()
		p.buf = append(p.buf, between[i+1]...)
	}
	return p.buf, p.err
}

// ReadSeriesJSON is to a series what ReadJSON is to an answer.
func ReadSeriesJSON(text []byte, s *api.Series) error { return gojson.Unmarshal(text, s) }

// seriesOutline returns the text before each trend's steps, and that after the last one's.
func seriesOutline(s *api.Series) ([][]byte, error) {
	outline := *s
	outline.Subregions = slices.Clone(s.Subregions)
	for i := range outline.Subregions {
		outline.Subregions[i].Steps = []api.Step{}
	}
	text, err := json.Marshal(&outline)
	return bytes.SplitAfter(append(text, '\n'), []byte(`"steps":[`)), err // no string can have the quotes bare
}

// appendSteps appends what is between the brackets of a list of steps.
func appendSteps(buf []byte, steps []api.Step) ([]byte, error) {
	var o objects
	buf = slices.Grow(buf, len(steps)*stepBytes)
	for i := range steps {
		if i > 0 {
			buf = append(buf, ',')
		}
		buf = o.appendStep(buf, &steps[i])
	}
	return buf, o.err
}

func (o *objects) appendStep(buf []byte, s *api.Step) []byte {
	buf = o.appendTime(append(buf, `{"from":"`...), s.From)
	buf = o.appendTime(append(buf, `","to":"`...), s.To)
	buf = appendString(append(buf, `","label":`...), string(s.Label))
	buf = appendUnlessEmpty(buf, `,"reason":`, s.Reason)
	buf = appendInt(append(buf, `,"count":`...), s.Count)
	buf = o.appendFloat(append(buf, `,"lowest":`...), s.Lowest)
	buf = o.appendFloat(append(buf, `,"mean":`...), s.Mean)
	buf = o.appendFloat(append(buf, `,"highest":`...), s.Highest)
	buf = appendInt(append(buf, `,"over":`...), s.Over)
	buf = appendInt(append(buf, `,"missing":`...), s.Missing)
	buf = appendInt(append(buf, `,"over_by_band":`...), s.OverByBand)
	return append(o.appendRate(buf, s.Rate), '}')
}

// appendRate adds the field of that name, unless there is no rate.
func (o *objects) appendRate(buf []byte, r *api.Rate) []byte {
	if r == nil {
		return buf
	}
	buf = appendString(append(buf, `,"rate":{"direction":`...), string(r.Direction))
	buf = o.appendFloat(append(buf, `,"per_minute":`...), &r.PerMinute)
	buf = o.appendFloat(append(buf, `,"margin":`...), &r.Margin)
	buf = o.appendTime(append(buf, `,"from":"`...), r.From)
	buf = o.appendTime(append(buf, `","to":"`...), r.To)
	return append(appendInt(append(buf, `","readings":`...), r.Readings), '}')
}

// AppendSeries is like a Format, for "json", "csv" or "arrow".
func AppendSeries(buf []byte, format string, s *api.Series, flush Flush) ([]byte, error) {
	if format == "json" {
		return SeriesJSON(buf, s, flush)
	}
	table, err := newFlatSeries(format, s)
	if err != nil {
		return nil, err
	}
	return table.whole(buf, flush)
}
