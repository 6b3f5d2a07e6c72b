package export

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"strconv"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"example.com/levee/api"
)

// flatSeries writes a series as one table, in CSV or Arrow, with a row for each subregion and step. Each row has
// its own label, which therefore survives sorting and filtering. Its methods are safe for concurrent use.
type flatSeries struct {
	series  *api.Series
	columns []stepColumn
	// schema is nil for CSV.
	schema *arrow.Schema
}

// stepRow is what a row is made of.
type stepRow struct {
	series *api.Series
	trend  *api.Trend
	api.Step
}

// stepColumn has one of its functions, by its type. All but count can give a null: nil, 0 or "".
type stepColumn struct {
	name   string
	count  func(*stepRow) int
	number func(*stepRow) *float64
	time   func(*stepRow) api.Time
	text   func(*stepRow) string
}

func ofRate[T any](field func(*api.Rate) T) func(*stepRow) T {
	return func(r *stepRow) (none T) {
		if r.Rate == nil {
			return none
		}
		return field(r.Rate)
	}
}

var stepColumns = []stepColumn{
	{name: "subregion", count: func(r *stepRow) int { return r.trend.Subregion }},
	{name: "from", time: (*stepRow).begins},
	{name: "to", time: func(r *stepRow) api.Time { return r.To }},
	{name: "kind", text: func(r *stepRow) string { return r.series.Query.Kind }},
	{name: "unit", text: func(r *stepRow) string { return r.series.Query.Unit }},
	{name: "count", count: func(r *stepRow) int { return r.Count }},
	{name: "lowest", number: func(r *stepRow) *float64 { return r.Lowest }},
	{name: "mean", number: func(r *stepRow) *float64 { return r.Mean }},
	{name: "highest", number: func(r *stepRow) *float64 { return r.Highest }},
	{name: "over", count: func(r *stepRow) int { return r.Over }},
	{name: "over_by_band", count: func(r *stepRow) int { return r.OverByBand }},
	{name: "missing", count: func(r *stepRow) int { return r.Missing }},
	{name: "label", text: func(r *stepRow) string { return string(r.Label) }},
	{name: "reason", text: func(r *stepRow) string { return r.Reason }},
	{name: "retired", count: func(r *stepRow) int { return r.trend.Retired }},
	{name: "direction", text: ofRate(func(r *api.Rate) string { return string(r.Direction) })},
	{name: "per_minute", number: ofRate(func(r *api.Rate) *float64 { return &r.PerMinute })},
	{name: "margin", number: ofRate(func(r *api.Rate) *float64 { return &r.Margin })},
	{name: "rate_from", time: ofRate(func(r *api.Rate) api.Time { return r.From })},
	{name: "rate_to", time: ofRate(func(r *api.Rate) api.Time { return r.To })},
}

// begins leaves out the time before a subregion was added, since a row has only its times to say what its label covers.
func (r *stepRow) begins() api.Time {
	if r.From+1 < r.trend.Started && r.trend.Started <= r.To {
		return r.trend.Started - 1
	}
	return r.From
}

// newFlatSeries returns the writer of a series, whose steps may be yet to come. The format is "csv" or "arrow".
// In a zone, Arrow's times are of that zone. Those of CSV stay in UTC, and a last column has each step's beginning by the zone's clocks.
func newFlatSeries(format string, s *api.Series) (*flatSeries, error) {
	f := &flatSeries{series: s, columns: stepColumns}
	if format == "arrow" {
		f.schema = stepSchema(s)
	} else if s.Zone != "" {
		zone, err := api.ParseZone(s.Zone)
		if err != nil {
			return nil, err
		}
		local := func(r *stepRow) string { return r.begins().UTC().In(zone).Format(time.DateTime) }
		f.columns = append(f.columns[:len(f.columns):len(f.columns)], stepColumn{name: "local_from", text: local})
	}
	return f, nil
}

func stepSchema(s *api.Series) *arrow.Schema {
	fields := make([]arrow.Field, len(stepColumns))
	for i, c := range stepColumns {
		fields[i] = arrow.Field{Name: c.name, Nullable: c.count == nil}
		switch {
		case c.count != nil:
			fields[i].Type = arrow.PrimitiveTypes.Int64
		case c.number != nil:
			fields[i].Type = arrow.PrimitiveTypes.Float64
		case c.time != nil:
			fields[i].Type = &arrow.TimestampType{Unit: arrow.Millisecond, TimeZone: cmp.Or(s.Zone, "UTC")}
		default:
			fields[i].Type = arrow.BinaryTypes.String
		}
	}
	return arrow.NewSchema(fields, new(arrow.NewMetadata([]string{"label", "watermark"}, []string{string(s.Label), s.Watermark.String()})))
}

// whole is like a Format, for a series that has all its steps.
func (f *flatSeries) whole(buf []byte, flush Flush) ([]byte, error) {
	head, tail, err := f.ends()
	p := &pieces{buf: append(buf, head...), flush: flush}
	p.err = err
	var rows []stepRow
	writeRows := func() {
		if p.pass() {
			p.buf, p.err = f.appendRows(p.buf, rows)
		}
		rows = rows[:0]
	}
	for i := range f.series.Subregions {
		t := &f.series.Subregions[i]
		for _, step := range t.Steps {
			if rows = append(rows, stepRow{f.series, t, step}); len(rows) == batchRows/2 {
				writeRows()
			}
		}
	}
	writeRows()
	return append(p.buf, tail...), p.err
}

// ends returns what comes before all the rows, and what after.
func (f *flatSeries) ends() (head, tail []byte, _ error) {
	if f.schema == nil {
		for _, c := range f.columns {
			head = append(append(head, c.name...), ',')
		}
		return append(head[:len(head)-1], '\n'), nil, nil
	}
	var text bytes.Buffer
	stream, err := f.beginStream(&text)
	headLength := text.Len()
	err = errors.Join(err, stream.Close())
	return text.Bytes()[:headLength], text.Bytes()[headLength:], err
}

// appendSteps appends the rows of some of a trend's steps.
func (f *flatSeries) appendSteps(buf []byte, t *api.Trend, steps []api.Step) ([]byte, error) {
	rows := make([]stepRow, len(steps))
	for i := range steps {
		rows[i] = stepRow{f.series, t, steps[i]}
	}
	return f.appendRows(buf, rows)
}

func (f *flatSeries) appendRows(buf []byte, rows []stepRow) ([]byte, error) {
	text := bytes.NewBuffer(buf)
	if f.schema == nil {
		err := f.writeLines(text, rows)
		return text.Bytes(), err
	}
	stream, err := f.beginStream(text)
	text.Truncate(len(buf)) // the reader has had the beginning
	err = errors.Join(err, stream.Write(f.batchOf(rows)))
	return text.Bytes(), err
}

// beginStream writes the schema, which a writer does only with its first batch.
func (f *flatSeries) beginStream(to *bytes.Buffer) (*ipc.Writer, error) {
	stream := ipc.NewWriter(to, ipc.WithSchema(f.schema))
	return stream, stream.Write(f.batchOf(nil))
}

func (f *flatSeries) batchOf(rows []stepRow) arrow.RecordBatch {
	batch := array.NewRecordBuilder(memory.DefaultAllocator, f.schema)
	batch.Reserve(len(rows))
	for i, c := range f.columns {
		for j := range rows {
			switch r, column := &rows[j], batch.Field(i); {
			case c.count != nil:
				column.(*array.Int64Builder).Append(int64(c.count(r)))
			case c.number != nil && c.number(r) != nil:
				column.(*array.Float64Builder).Append(*c.number(r))
			case c.time != nil && c.time(r) != 0:
				column.(*array.TimestampBuilder).Append(arrow.Timestamp(c.time(r)))
			case c.text != nil && c.text(r) != "":
				column.(*array.StringBuilder).Append(c.text(r))
			default:
				column.AppendNull()
			}
		}
	}
	return batch.NewRecordBatch()
}

func (f *flatSeries) writeLines(to *bytes.Buffer, rows []stepRow) error {
	w, cells := csv.NewWriter(to), make([]string, len(f.columns))
	for j := range rows {
		for i, c := range f.columns {
			switch r := &rows[j]; {
			case c.count != nil:
				cells[i] = strconv.Itoa(c.count(r))
			case c.number != nil:
				cells[i] = number(c.number(r))
			case c.text != nil:
				cells[i] = inert(c.text(r))
			case c.time(r) != 0:
				cells[i] = c.time(r).String()
			default:
				cells[i] = ""
			}
		}
		_ = w.Write(cells) // Error has it
	}
	w.Flush()
	return w.Error()
}
