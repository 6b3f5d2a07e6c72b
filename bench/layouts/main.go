// Command layouts compares ways to keep a day of one subregion's pressure readings: their size, and the time that one
// core takes to find a query's rows in memory. The Parquet files skip row groups by their statistics.
package main

import (
	"bytes"
	"cmp"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/arrow-go/v18/parquet/schema"

	"example.com/levee/internal/node/sensor"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/world/scenario"
)

const hours = 24

// row is a sensor, a period, a value and a position.
type row [4]int32

type query struct {
	name      string
	column    int
	low, high int32
}

var queries = []query{{"above 100", 2, 1001, 9999}, {"above 80", 2, 801, 9999}, {"below 30", 2, -999, 299}, {"50 to 50.1", 2, 500, 501}, {"one sensor", 0, 401, 401}}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	plan := must(roster.NewPlan(roster.DefaultConfig(1e15, 5)))
	land := must(must(scenario.Load("calm", scenario.Overrides{Subregions: 5})).Field(plan))
	var day []row
	var hourly [hours]segment.Readings
	for id := roster.SensorID(1); int(id) < plan.Enrolled(); id += 2 {
		instruments := land.Sensor(id)
		for period := range roster.Period(120 * hours) {
			slot := roster.Slot{Sensor: id, Period: period}
			if h := sensor.HeaderAt(plan, slot, instruments.Locate(plan.TimeOf(slot))); h.Subregion == 2 {
				value, _ := instruments.Measure(period)
				day = append(day, row{int32(id), int32(period), int32(value), int32(h.X)})
				hourly[period/120] = append(hourly[period/120], segment.Reading{Slot: slot, Value: value, X: h.X})
			}
		}
	}
	report := func(name string, size int, find func(query, []row) []row) {
		fmt.Printf("| %s | %.2f |", name, float64(size)/float64(len(day)))
		for _, q := range queries {
			var found []row
			best := time.Hour
			for range 15 {
				began := time.Now()
				found = find(q, found[:0])
				best = min(best, time.Since(began))
			}
			slices.SortFunc(found, func(a, b row) int { return slices.Compare(a[:], b[:]) })
			if !slices.Equal(found, slices.DeleteFunc(slices.Clone(day), func(r row) bool { return r[q.column] < q.low || r[q.column] > q.high })) {
				log.Fatalf("%s gets %s wrong", name, q.name)
			}
			fmt.Printf(" %.1f |", best.Seconds()*1e6/hours)
		}
		fmt.Println()
	}
	fmt.Println("Bytes a reading, and microseconds an hour for", queries)
	size, find := blocks(hourly[:])
	report("bit-packed blocks by sensor", size, find)
	for order, name := range []string{"sensor", "time", "value"} {
		for _, group := range []int{2000, 12000} {
			for _, encoding := range []parquet.Encoding{parquet.Encodings.DeltaBinaryPacked, parquet.Encodings.RLEDict} {
				sorted := slices.Clone(day)
				slices.SortStableFunc(sorted, func(a, b row) int { return cmp.Compare(a[order], b[order]) })
				data := writeParquet(sorted, group, encoding)
				report(fmt.Sprintf("Parquet by %s, groups of %d, %v", name, group, encoding), len(data), func(q query, found []row) []row { return readParquet(data, q, found) })
			}
		}
	}
}

func blocks(hourly []segment.Readings) (size int, find func(query, []row) []row) {
	var all []segment.Packed
	for _, rs := range hourly {
		all, size = append(all, rs.Pack()), size+len(rs.Pack())
	}
	return size, func(q query, found []row) []row {
		var b segment.Block
		for _, packed := range all {
			must(0, packed.Each(&b, func(id roster.SensorID) bool { return q.column != 0 || int32(id) == q.low }, func() {
				var xs []uint8
				var periods []roster.Period
				for i, v := range b.Values() {
					if q.column == 0 || uint32(int32(v)-q.low) <= uint32(q.high-q.low) {
						if xs == nil {
							xs, periods = b.Xs(), b.Periods()
						}
						found = append(found, row{int32(b.Sensor), int32(periods[i]), int32(v), int32(xs[i])})
					}
				}
			}))
		}
		return found
	}
}

func writeParquet(rows []row, group int, encoding parquet.Encoding) []byte {
	var fields schema.FieldList
	for _, name := range []string{"sensor", "period", "value", "x"} {
		fields = append(fields, schema.NewInt32Node(name, parquet.Repetitions.Required, -1))
	}
	var out bytes.Buffer
	w := file.NewParquetWriter(&out, must(schema.NewGroupNode("readings", parquet.Repetitions.Required, fields, -1)), file.WithWriterProps(parquet.NewWriterProperties(
		parquet.WithCompression(compress.Codecs.Zstd), parquet.WithDictionaryDefault(encoding == parquet.Encodings.RLEDict), parquet.WithEncoding(parquet.Encodings.DeltaBinaryPacked))))
	for some := range slices.Chunk(rows, group) {
		g := w.AppendRowGroup()
		for c := range fields {
			column, values := must(g.NextColumn()), make([]int32, len(some))
			for i := range some {
				values[i] = some[i][c]
			}
			must(column.(*file.Int32ColumnChunkWriter).WriteBatch(values, nil, nil))
			must(0, column.Close())
		}
		must(0, g.Close())
	}
	must(0, w.Close())
	return out.Bytes()
}

var decoded [4][12000]int32

// readParquet decodes the other columns only of a row group that has a match.
func readParquet(data []byte, q query, found []row) []row {
	r := must(file.NewParquetReader(bytes.NewReader(data)))
	matches := func(v int32) bool { return uint32(v-q.low) <= uint32(q.high-q.low) }
	for i := range r.NumRowGroups() {
		g := r.RowGroup(i)
		if s := must(must(g.MetaData().ColumnChunk(q.column)).Statistics()).(*metadata.Int32Statistics); s.Max() < q.low || s.Min() > q.high {
			continue
		}
		read := func(c int) []int32 {
			column := must(g.Column(c)).(*file.Int32ColumnChunkReader)
			_, n, err := column.ReadBatch(g.NumRows(), decoded[c][:], nil, nil)
			must(0, column.Close())
			return decoded[c][:must(n, err)]
		}
		tested := read(q.column)
		if !slices.ContainsFunc(tested, matches) {
			continue
		}
		for c := range decoded {
			if c != q.column {
				read(c)
			}
		}
		for j, v := range tested {
			if matches(v) {
				found = append(found, row{decoded[0][j], decoded[1][j], decoded[2][j], decoded[3][j]})
			}
		}
	}
	return found
}
