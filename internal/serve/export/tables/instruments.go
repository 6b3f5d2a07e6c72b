package tables

import (
	"cmp"

	"example.com/levee/api"
)

type instrumentReadingRow struct {
	Time       int64   `parquet:"time,timestamp(millisecond),plain"`
	Instrument string  `parquet:"instrument,dict"`
	Value      float64 `parquet:"value,plain"`
	Label      string  `parquet:"label,dict"`
}

type instrumentGapRow struct {
	First      int64  `parquet:"first_time,timestamp(millisecond)"`
	Last       int64  `parquet:"last_time,timestamp(millisecond)"`
	Instrument string `parquet:"instrument,dict"`
	Missing    int    `parquet:"missing"`
	Cause      string `parquet:"cause,dict"`
}

type instrumentLabelRow struct {
	From       int64   `parquet:"from_time,timestamp(millisecond)"`
	To         int64   `parquet:"to_time,timestamp(millisecond)"`
	Instrument string  `parquet:"instrument,plain"`
	Quantity   string  `parquet:"quantity,dict"`
	Unit       string  `parquet:"unit,dict"`
	Subregion  int32   `parquet:"subregion"`
	KM         float64 `parquet:"km"`
	Interval   int64   `parquet:"interval_seconds"`
	Witnessed  bool    `parquet:"witnessed"`
	Label      string  `parquet:"label,dict"`
	Reason     string  `parquet:"reason,optional,dict"`
	Watermark  int64   `parquet:"watermark,timestamp(millisecond)"`
	Due        int     `parquet:"due"`
	Missing    int     `parquet:"missing"`
}

// Instruments returns the tables of an answer's readings, gaps and parts.
func Instruments(a *api.InstrumentAnswer) ([]File, error) {
	readings, gaps := newWriter[instrumentReadingRow]("instrument_readings"), newWriter[instrumentGapRow]("instrument_gaps")
	var rows []instrumentReadingRow
	var failed error
	for i := range a.Instruments {
		p := &a.Instruments[i]
		rows = rows[:0]
		for _, r := range p.Readings {
			rows = append(rows, instrumentReadingRow{int64(r.Time), p.Name, r.Value, string(p.Label)})
		}
		failed = cmp.Or(failed, readings.write(rows))
		for _, g := range p.Gaps {
			failed = cmp.Or(failed, gaps.write([]instrumentGapRow{{int64(g.From), int64(g.To), p.Name, g.Missing, string(g.Cause)}}))
		}
	}
	readingsFile, errReadings := readings.Close()
	gapsFile, errGaps := gaps.Close()
	labels, errLabels := whole("instrument_labels", a.Instruments, func(p *api.InstrumentPart) instrumentLabelRow {
		return instrumentLabelRow{int64(a.From), int64(a.To), p.Name, p.Quantity, p.Unit, int32(p.Subregion), *p.KM, int64(p.Interval) / 1e9,
			a.Witnessed, string(p.Label), p.Reason, int64(p.Watermark), p.Due, p.Missing}
	})
	return []File{readingsFile, gapsFile, labels}, cmp.Or(failed, errReadings, errGaps, errLabels)
}
