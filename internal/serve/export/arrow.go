package export

import (
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
)

// recordKind says what a row of the table is.
type recordKind int8

const (
	answerRow recordKind = iota
	watermarkRow
	subregionRow
	gapRow
	pendingRow
	readingRow
	endRow
)

var (
	labels = []api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable}

	recordNames = dictionary([]string{"answer", "watermark", "subregion", "gap", "pending", "reading", "end"})
	labelNames  = dictionary(labels)
	category    = &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.String}
)

func dictionary[S ~string](names []S) *array.Data {
	b := array.NewStringBuilder(memory.DefaultAllocator)
	for _, name := range names {
		b.Append(string(name))
	}
	return b.NewArray().Data().(*array.Data)
}

// The columns of the table.
const (
	recordField = iota
	labelField
	subregionField
	sensorField
	timeField
	valueField
	kmField
	detailField
)

var fields = []arrow.Field{
	{Name: "record", Type: category},
	{Name: "label", Type: category},
	{Name: "subregion", Type: arrow.PrimitiveTypes.Int32, Nullable: true},
	{Name: "sensor", Type: arrow.PrimitiveTypes.Int32, Nullable: true},
	{Name: "time", Type: arrow.FixedWidthTypes.Timestamp_ms, Nullable: true},
	{Name: "value", Type: arrow.PrimitiveTypes.Float64, Nullable: true},
	{Name: "km", Type: arrow.PrimitiveTypes.Float64, Nullable: true},
	{Name: "detail", Type: arrow.BinaryTypes.String, Nullable: true},
}

// pointFields follow the others in a located answer.
var pointFields = []arrow.Field{
	{Name: "lat", Type: arrow.PrimitiveTypes.Float64, Nullable: true},
	{Name: "lon", Type: arrow.PrimitiveTypes.Float64, Nullable: true},
}

// arrowHead has what a shard's parts have counted, for the process that merges them.
type arrowHead struct {
	head
	Counted []api.Counted `json:"counted,omitempty"`
	Tallies []api.Tally   `json:"tallies,omitempty"`
	Latest  [][]byte      `json:"latest,omitempty"`
	cutOff
}

// Arrow is the Format of an Arrow IPC stream. Data frames drop a schema's
// metadata, so as in the CSV the label, watermark and gaps are rows of the one
// table, and the last is "end". Only a reading has a value. The rest have
// their JSON as their detail.
func Arrow(buf []byte, a *api.Answer, flush Flush) ([]byte, error) {
	return writeArrow(&pieces{buf: buf, flush: flush}, a)
}

func writeArrow(out *pieces, a *api.Answer) ([]byte, error) {
	t, labels := tables.Get().(*table).begin(out, a), partLabels(a)
	defer tables.Put(t)
	t.addHead(a, labels)
	t.addReadings(a.Readings, labels)
	for run := range out.shared.Runs() {
		t.addRun(run, labelCode(labels[run.Subregion]))
	}
	t.end(a)
	t.stream, t.out = nil, nil
	return out.buf, t.err
}

// begin starts an answer's stream.
func (t *table) begin(out *pieces, a *api.Answer) *table {
	metadata := arrow.NewMetadata([]string{"label", "watermark"}, []string{string(a.Label), a.Watermark.String()})
	columns := fields
	if out.onMap != nil {
		columns = slices.Concat(fields, pointFields)
	}
	t.schema, t.out, t.err = arrow.NewSchema(columns, &metadata), out, nil
	t.stream = ipc.NewWriter(out, ipc.WithSchema(t.schema))
	return t
}

// addHead adds all that comes before the readings.
func (t *table) addHead(a *api.Answer, partLabels map[int]api.Label) {
	t.add(entry{kind: answerRow, label: a.Label, detail: arrowHead{head: head{Answer: a}, Counted: a.Counted, Tallies: a.Tallies, Latest: a.Latest}})
	t.add(entry{kind: watermarkRow, label: a.Label, time: &a.Watermark})
	for i := range a.Subregions {
		p := &a.Subregions[i]
		t.add(entry{kind: subregionRow, label: p.Label, subregion: &p.Subregion, detail: p})
	}
	for i := range a.Gaps {
		g := &a.Gaps[i]
		t.add(entry{gapRow, partLabels[g.Subregion], &g.Subregion, &g.Sensor, &g.From, g.KM, g})
	}
	for i := range a.Pending {
		p := &a.Pending[i]
		t.add(entry{pendingRow, partLabels[p.Subregion], &p.Subregion, &p.Sensor, &p.Time, p.KM, p})
	}
}

func (t *table) end(a *api.Answer) {
	t.add(entry{kind: endRow, label: a.Label})
	t.writeBatch()
	t.err = errors.Join(t.err, t.stream.Close())
}

// batchRows make rather more than a Piece.
const batchRows = 4096

// table gathers rows, and writes them a batch at a time.
type table struct {
	schema *arrow.Schema
	stream *ipc.Writer
	out    *pieces
	objects

	rows              int
	record, label     [batchRows]int8
	subregion, sensor [batchRows]int32
	time              [batchRows]int64
	value, km         [batchRows]float64
	// Row i's detail is detail[ends[i]:ends[i+1]].
	ends   [batchRows + 1]int32
	detail []byte
	// present has a bit for each cell that is not null.
	present [detailField + 1][batchRows / 8]byte
}

var tables = sync.Pool{New: func() any { return new(table) }}

// entry is a row that is not a reading.
type entry struct {
	kind              recordKind
	label             api.Label
	subregion, sensor *int
	time              *api.Time
	km                *float64
	detail            any
}

func (t *table) add(e entry) {
	i := t.rows
	t.record[i], t.label[i], t.value[i] = int8(e.kind), labelCode(e.label), 0
	setCell(t, subregionField, &t.subregion[i], e.subregion)
	setCell(t, sensorField, &t.sensor[i], e.sensor)
	setCell(t, timeField, &t.time[i], e.time)
	setCell(t, kmField, &t.km[i], e.km)
	if e.detail != nil {
		t.addDetail(e.detail)
		bitutil.SetBit(t.present[detailField][:], i)
	}
	t.ends[i+1] = int32(len(t.detail))
	t.advance(1)
}

func (t *table) addDetail(detail any) {
	switch detail := detail.(type) {
	case *api.Part:
		t.detail = appendPart(t.detail, detail)
	case *api.Gap:
		t.detail = t.appendGap(t.detail, detail)
	case *api.Pending:
		t.detail = t.appendPending(t.detail, detail)
	default:
		text, err := json.Marshal(detail)
		t.detail, t.err = append(t.detail, text...), errors.Join(t.err, err)
	}
}

func setCell[Cell int32 | int64 | float64, From int | api.Time | float64](t *table, field int, cell *Cell, from *From) {
	*cell = 0
	if from != nil {
		*cell = Cell(*from)
		bitutil.SetBit(t.present[field][:], t.rows)
	}
}

// labelCode takes a label that it does not know for the worst.
func labelCode(l api.Label) int8 {
	if i := slices.Index(labels, l); i >= 0 {
		return int8(i)
	}
	return labelCode(api.Unavailable)
}

func (t *table) addReadings(rows []api.Reading, partLabels map[int]api.Label) {
	for len(rows) > 0 && t.err == nil {
		n, subregion := 0, rows[0].Subregion
		for ; n < min(len(rows), batchRows-t.rows) && rows[n].Subregion == subregion; n++ {
			r, i := &rows[n], t.rows+n
			t.sensor[i], t.time[i], t.value[i], t.km[i] = int32(r.Sensor), int64(r.Time), r.Value, r.KM
		}
		t.finishReadings(n, subregion, labelCode(partLabels[subregion]))
		rows = rows[n:]
	}
}

func (t *table) addRun(run excerpt.Run, label int8) {
	for rows := run.Rows; len(rows) > 0 && t.err == nil; {
		some := rows[:min(len(rows), batchRows-t.rows)]
		for i := range some {
			r, at := &some[i], uint(t.rows+i)%batchRows // which only tells the compiler that it is in bounds
			t.sensor[at], t.time[at], t.value[at], t.km[at] = r.Sensor, int64(r.Time), r.Value.Float(), run.KM[r.X]
		}
		t.finishReadings(len(some), run.Subregion, label)
		rows = rows[len(some):]
	}
}

// finishReadings fills the cells that the next n rows have in common.
func (t *table) finishReadings(n, subregion int, label int8) {
	first, end := t.rows, t.rows+n
	fill(t.record[first:end], int8(readingRow))
	fill(t.label[first:end], label)
	fill(t.subregion[first:end], int32(subregion))
	fill(t.ends[first+1:end+1], int32(len(t.detail)))
	for field := subregionField; field <= kmField; field++ {
		bitutil.SetBitsTo(t.present[field][:], int64(first), int64(n), true)
	}
	t.advance(n)
}

func fill[T any](cells []T, v T) {
	if len(cells) > 0 {
		cells[0] = v
	}
	for done := 1; done < len(cells); done *= 2 {
		copy(cells[done:], cells[:done])
	}
}

func (t *table) advance(rows int) {
	t.rows += rows
	if t.rows == batchRows || len(t.detail) > Piece/2 {
		t.writeBatch()
	}
}

func (t *table) writeBatch() {
	n := t.rows
	categories := func(codes []int8, names *array.Data) arrow.Array {
		return array.MakeFromData(array.NewDataWithDictionary(category, n, []*memory.Buffer{nil, memory.NewBufferBytes(arrow.GetBytes(codes))}, 0, 0, names))
	}
	column := func(field int, contents ...[]byte) arrow.Array {
		present := t.present[field][:]
		buffers := []*memory.Buffer{memory.NewBufferBytes(present[:bitutil.BytesForBits(int64(n))])}
		for _, content := range contents {
			buffers = append(buffers, memory.NewBufferBytes(content))
		}
		return array.MakeFromData(array.NewData(fields[field].Type, n, buffers, nil, n-bitutil.CountSetBits(present, 0, n), 0))
	}
	if n > 0 && t.err == nil {
		t.err = t.stream.Write(array.NewRecordBatch(t.schema, append([]arrow.Array{
			categories(t.record[:n], recordNames), categories(t.label[:n], labelNames),
			column(subregionField, arrow.GetBytes(t.subregion[:n])), column(sensorField, arrow.GetBytes(t.sensor[:n])),
			column(timeField, arrow.GetBytes(t.time[:n])), column(valueField, arrow.GetBytes(t.value[:n])), column(kmField, arrow.GetBytes(t.km[:n])),
			column(detailField, arrow.GetBytes(t.ends[:n+1]), t.detail),
		}, t.pointArrays()...), int64(n)))
	}
	t.rows, t.detail = 0, t.detail[:0]
	clear(t.present[:])
}

// pointArrays returns the batch's pointFields, if the answer is located.
func (t *table) pointArrays() []arrow.Array {
	if t.out.onMap == nil {
		return nil
	}
	lat, lon := array.NewFloat64Builder(memory.DefaultAllocator), array.NewFloat64Builder(memory.DefaultAllocator)
	lat.Reserve(t.rows)
	lon.Reserve(t.rows)
	for i := range t.rows {
		if p, found := t.out.onMap.At(int(t.subregion[i]), t.km[i]); found && bitutil.BitIsSet(t.present[kmField][:], i) {
			lat.Append(p[1])
			lon.Append(p[0])
		} else {
			lat.AppendNull()
			lon.AppendNull()
		}
	}
	return []arrow.Array{lat.NewArray(), lon.NewArray()}
}
