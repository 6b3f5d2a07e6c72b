// Package tables writes answers, alarms and actions as Parquet, for an export.
package tables

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"example.com/levee/api"
)

// File is a share of one table.
type File struct {
	Table string
	Rows  int
	Data  []byte
}

// groupRows bounds a writer's memory, and lets a reader skip most subregions.
const groupRows = 1 << 17

var compression = &zstd.Codec{Level: zstd.SpeedFastest}

type writer[Row any] struct {
	table string
	data  bytes.Buffer
	out   *parquet.GenericWriter[Row]
	rows  int
}

func newWriter[Row any](table string) *writer[Row] {
	w := &writer[Row]{table: table}
	w.out = parquet.NewGenericWriter[Row](&w.data, parquet.Compression(compression), parquet.MaxRowsPerRowGroup(groupRows), parquet.DataPageVersion(1))
	return w
}

func (w *writer[Row]) write(rows []Row) error {
	n, err := w.out.Write(rows)
	w.rows += n
	return err
}

// Close returns the finished file.
func (w *writer[Row]) Close() (File, error) {
	err := w.out.Close()
	return File{w.table, w.rows, w.data.Bytes()}, err
}

func whole[T, Row any](table string, list []T, row func(*T) Row) (File, error) {
	w, rows := newWriter[Row](table), make([]Row, len(list))
	for i := range list {
		rows[i] = row(&list[i])
	}
	failed := w.write(rows)
	file, err := w.Close()
	return file, errors.Join(failed, err)
}

// readingRow, like every row here, has only plain and dictionary columns. Some readers decode other encodings wrongly, with no error.
type readingRow struct {
	Time      int64   `parquet:"time,timestamp(millisecond),plain"`
	Subregion int32   `parquet:"subregion,dict"`
	Sensor    int32   `parquet:"sensor,dict"`
	Kind      string  `parquet:"kind,dict"`
	Value     float64 `parquet:"value,dict"`
	KM        float64 `parquet:"km,dict"`
	Label     string  `parquet:"label,dict"`
}

// Readings writes an answer's rows as they come. Each has its subregion's label, which therefore survives a filter.
type Readings struct {
	*writer[readingRow]
	kind string
	// parts begins with that of the last row.
	parts []api.Part
	batch []readingRow
}

// NewReadings begins the table of an answer's rows.
func NewReadings(head *api.Answer) *Readings {
	return &Readings{writer: newWriter[readingRow]("readings"), kind: head.Query.Kind, parts: head.Subregions}
}

// Write adds the next rows, which are in order of subregion.
func (r *Readings) Write(rows []api.Reading) error {
	r.batch = r.batch[:0]
	for _, row := range rows {
		for r.parts[0].Subregion != row.Subregion {
			r.parts = r.parts[1:]
		}
		r.batch = append(r.batch, readingRow{int64(row.Time), int32(row.Subregion), int32(row.Sensor), r.kind, row.Value, row.KM, string(r.parts[0].Label)})
	}
	return r.write(r.batch)
}

type gapRow struct {
	From      int64    `parquet:"from_time,timestamp(millisecond)"`
	To        int64    `parquet:"to_time,timestamp(millisecond)"`
	Subregion int32    `parquet:"subregion"`
	Sensor    int32    `parquet:"sensor"`
	Kind      string   `parquet:"kind,dict"`
	Cause     string   `parquet:"cause,dict"`
	Reason    string   `parquet:"reason,dict"`
	BandAbove *float64 `parquet:"band_above"`
	BandMax   *float64 `parquet:"band_max"`
	KM        *float64 `parquet:"km"`
	Witnesses int32    `parquet:"witnesses"`
	Recovered bool     `parquet:"recovered"`
	Value     *float64 `parquet:"value"`
}

// Gaps returns the table of an answer's gaps.
func Gaps(a *api.Answer) (File, error) {
	return whole("gaps", a.Gaps, func(g *api.Gap) gapRow {
		var band api.Band
		if g.Band != nil {
			band = *g.Band
		}
		return gapRow{int64(g.From), int64(g.To), int32(g.Subregion), int32(g.Sensor), a.Query.Kind, string(g.Cause), g.Reason,
			band[0], band[1], g.KM, int32(g.Witnesses), g.Recovered, g.Value}
	})
}

type labelRow struct {
	From          int64  `parquet:"from_time,timestamp(millisecond)"`
	To            int64  `parquet:"to_time,timestamp(millisecond)"`
	Subregion     int32  `parquet:"subregion"`
	Kind          string `parquet:"kind,dict"`
	Unit          string `parquet:"unit,dict"`
	Label         string `parquet:"label,dict"`
	Reason        string `parquet:"reason,optional,dict"`
	Watermark     int64  `parquet:"watermark,timestamp(millisecond)"`
	Expected      int    `parquet:"expected"`
	Delivered     int    `parquet:"delivered"`
	WitnessedOnly int    `parquet:"witnessed_only"`
	Silent        int    `parquet:"silent"`
	Retired       int    `parquet:"retired"`
	Started       int64  `parquet:"started,optional,timestamp(millisecond)"`
}

// Labels returns the table of an answer's parts.
func Labels(a *api.Answer) (File, error) {
	return whole("labels", a.Subregions, func(p *api.Part) labelRow {
		return labelRow{int64(a.From), int64(a.To), int32(p.Subregion), a.Query.Kind, a.Query.Unit, string(p.Label), p.Reason, int64(a.Watermark),
			p.Expected, p.Delivered, p.WitnessedOnly, p.Silent, p.Retired, int64(p.Started)}
	})
}

type alarmRow struct {
	ID           string `parquet:"id,plain"`
	Kind         string `parquet:"kind,dict"`
	Level        string `parquet:"level,optional,dict"`
	Opened       int64  `parquet:"opened,timestamp(millisecond)"`
	Closed       int64  `parquet:"closed,optional,timestamp(millisecond)"`
	Affected     []int  `parquet:"affected,list"`
	Place        string `parquet:"place,plain"`
	Reason       string `parquet:"reason,plain"`
	Acknowledged bool   `parquet:"acknowledged"`
	Detail       string `parquet:"detail,plain"`
}

// Alarms returns the table of some alarms.
func Alarms(list []api.Alarm) (File, error) {
	return whole("alarms", list, func(a *api.Alarm) alarmRow {
		row := alarmRow{a.ID, string(a.Kind), string(a.Level), int64(a.Opened), 0, a.Affected, a.Place(), a.Reason, a.Acknowledged != nil, detail(a)}
		if a.Closed != nil {
			row.Closed = int64(*a.Closed)
		}
		return row
	})
}

type actionRow struct {
	Time    int64  `parquet:"time,timestamp(millisecond)"`
	What    string `parquet:"what,dict"`
	Subject string `parquet:"subject,plain"`
	By      string `parquet:"operator,dict"`
	Comment string `parquet:"comment,plain"`
	Pending bool   `parquet:"pending"`
	Detail  string `parquet:"detail,plain"`
}

// Actions returns the table of an operator log.
func Actions(list []api.Action) (File, error) {
	return whole("actions", list, func(a *api.Action) actionRow {
		return actionRow{int64(a.At), a.What, a.Subject, a.By, a.Comment, a.Pending, detail(a)}
	})
}

// detail is an entry as the API lists it.
func detail(entry any) string {
	text, _ := json.Marshal(entry) // the API's own types cannot fail
	return string(text)
}
