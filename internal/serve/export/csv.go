package export

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/levee/api"
)

// The columns of the CSV.
const (
	colRecord = iota
	colLabel
	colSubregion
	colSensor
	colTime
	colValue
	colWatermark
	colFrom
	colTo
	colCause
	colBandAbove
	colBandMax
	colWitnesses
	colRecovered
	colExpected
	colDelivered
	colWitnessedOnly
	colSilent
	colOutOfRange
	colReason
	colRetired
	colKind
	colUnit
	colAbove
	colBelow
	colMin
	colMax
	colNetwork
	colStarted
	colKM
	colAskedSensors
	colAskedKM
	columns
)

type record [columns]string

var header = record{"record", "label", "subregion", "sensor", "time", "value", "watermark", "from", "to",
	"cause", "band_above", "band_max", "witnesses", "recovered", "expected", "delivered", "witnessed_only", "silent",
	"out_of_range", "reason", "retired", "kind", "unit", "above", "below", "min", "max", "network", "started",
	"km", "asked_sensors", "asked_km"}

// CSV is the Format of one table whose first column says what each line is.
// Every line carries its subregion's label, which therefore survives sorting
// and filtering. The last line is "end": a file without it was cut off.
func CSV(buf []byte, a *api.Answer, flush Flush) ([]byte, error) {
	return writeCSV(&pieces{buf: buf, flush: flush}, a)
}

func writeCSV(out *pieces, a *api.Answer) ([]byte, error) {
	labels := partLabels(a)
	writeCSVHead(out, a)
	for rows := range slices.Chunk(a.Readings, 64) {
		if out.pass() {
			out.buf = out.appendLines(out.buf, rows, labels)
		}
	}
	var words rowWords
	for run := range out.shared.Runs() {
		words.setCSV(run.Subregion, labels[run.Subregion])
		out.addRun(run, &words, func(buf []byte, r api.Reading) []byte { return out.appendLines(buf, []api.Reading{r}, labels) })
	}
	writeCSVEnd(out, a, len(a.Readings)+out.shared.Len())
	return out.buf, out.err
}

func writeCSVHead(out *pieces, a *api.Answer) {
	w := csv.NewWriter(out)
	w.UseCRLF = true
	write := func(r record, point []string) {
		r[colReason] = inert(r[colReason])
		_ = w.Write(append(r[:], point...)) // out keeps the error
	}
	labels, nowhere := partLabels(a), out.pointCells(0, nil)
	write(header, pointColumns[:len(nowhere)])
	write(answerRecord(a), nowhere)
	for _, p := range a.Subregions {
		write(partRecord(p), nowhere)
	}
	w.Flush()
	writeGapLines(out, a.Gaps, labels)
	for _, p := range a.Pending {
		r := record{colRecord: "pending", colLabel: string(labels[p.Subregion]), colSubregion: strconv.Itoa(p.Subregion), colSensor: strconv.Itoa(p.Sensor)}
		r[colTime], r[colBandAbove], r[colBandMax], r[colKM] = p.Time.String(), number(p.Band[0]), number(p.Band[1]), number(p.KM)
		write(r, out.pointCells(p.Subregion, p.KM))
	}
	w.Flush()
}

func writeCSVEnd(out *pieces, a *api.Answer, readings int) {
	w := csv.NewWriter(out)
	w.UseCRLF = true
	end := record{colRecord: "end", colLabel: string(a.Label), colReason: fmt.Sprintf("%d gaps, %d pending, %d readings", len(a.Gaps), len(a.Pending), readings)}
	_ = w.WriteAll([][]string{append(end[:], out.pointCells(0, nil)...)}) // out keeps the error
}

const commas = ",,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,,"

// appendLines writes readings. None of their cells needs quotes, and most are
// empty or as in the line before, so this takes a tenth of the time that a csv.Writer does.
func (o *objects) appendLines(buf []byte, rows []api.Reading, labels map[int]api.Label) []byte {
	start := make([]byte, 0, 64)
	for i := range rows {
		r := &rows[i]
		if i == 0 || r.Subregion != rows[i-1].Subregion {
			start = append(append(append(start[:0], "reading,"...), labels[r.Subregion]...), ',')
			start = append(strconv.AppendInt(start, int64(r.Subregion), 10), ',')
		}
		buf = appendInt(append(buf, start...), r.Sensor)
		buf = r.Time.Append(append(buf, ','))
		buf = appendNumber(append(buf, ','), r.Value)
		buf = appendNumber(append(buf, commas[colValue:colKM]...), r.KM)
		buf = o.endLine(append(buf, commas[colKM:columns-1]...), r.Subregion, &r.KM)
	}
	return buf
}

func answerRecord(a *api.Answer) record {
	q, t := &a.Query, &a.Totals
	return record{
		colRecord: "answer", colLabel: string(a.Label), colWatermark: a.Watermark.String(), colFrom: a.From.String(), colTo: a.To.String(),
		colKind: q.Kind, colUnit: q.Unit, colAbove: number(q.Above), colBelow: number(q.Below), colMin: number(q.Min), colMax: number(q.Max),
		colAskedSensors: q.Sensors, colAskedKM: q.KM,
		colNetwork: a.Network, colStarted: a.Started.String(), colReason: a.Caveat(),
		colExpected: strconv.Itoa(t.Expected), colDelivered: strconv.Itoa(t.Delivered),
		colWitnessedOnly: strconv.Itoa(t.WitnessedOnly), colSilent: strconv.Itoa(t.Silent), colOutOfRange: strconv.Itoa(t.OutOfRange),
	}
}

func partRecord(p api.Part) record {
	r := record{
		colRecord: "subregion", colLabel: string(p.Label), colSubregion: strconv.Itoa(p.Subregion), colReason: p.Reason,
		colExpected: strconv.Itoa(p.Expected), colDelivered: strconv.Itoa(p.Delivered),
		colWitnessedOnly: strconv.Itoa(p.WitnessedOnly), colSilent: strconv.Itoa(p.Silent), colOutOfRange: strconv.Itoa(p.OutOfRange),
		colRetired: strconv.Itoa(p.Retired),
	}
	if p.Started != 0 {
		r[colStarted] = p.Started.String()
	}
	return r
}

// writeGapLines is appendLines for gaps, which mostly share their cause and reason.
func writeGapLines(out *pieces, gaps []api.Gap, labels map[int]api.Label) {
	cells := map[string]string{"": ""}
	cell := func(text string) string {
		if _, known := cells[text]; !known {
			var line strings.Builder
			w := csv.NewWriter(&line)
			w.UseCRLF = true
			_ = w.WriteAll([][]string{{inert(text)}}) // a Builder cannot fail
			cells[text] = strings.TrimSuffix(line.String(), "\r\n")
		}
		return cells[text]
	}
	for i := 0; i < len(gaps) && out.pass(); i++ {
		g := &gaps[i]
		band := cmp.Or(g.Band, &api.Band{})
		buf := append(append(out.buf, "gap,"...), labels[g.Subregion]...)
		buf = appendInt(append(appendInt(append(buf, ','), g.Subregion), ','), g.Sensor)
		buf = appendCell(append(buf, commas[colSensor:colValue]...), g.Value)
		buf = out.appendTime(append(buf, commas[colValue:colFrom]...), g.From)
		buf = append(append(out.appendTime(append(buf, ','), g.To), ','), cell(string(g.Cause))...)
		buf = appendCell(append(appendCell(append(buf, ','), band[0]), ','), band[1])
		buf = strconv.AppendBool(append(appendInt(append(buf, ','), g.Witnesses), ','), g.Recovered)
		buf = strconv.AppendBool(append(buf, commas[colRecovered:colOutOfRange]...), g.OutOfRange)
		buf = append(append(buf, ','), cell(g.Reason)...)
		buf = appendCell(append(buf, commas[colReason:colKM]...), g.KM)
		out.buf = out.endLine(append(buf, commas[colKM:columns-1]...), g.Subregion, g.KM)
	}
}

func appendCell(buf []byte, x *float64) []byte {
	if x == nil {
		return buf
	}
	return appendNumber(buf, *x)
}

func number(x *float64) string { return string(appendCell(nil, x)) }

// inert keeps a spreadsheet from reading text as a formula.
func inert(text string) string {
	if trimmed := strings.TrimSpace(text); trimmed != "" && strings.ContainsRune("=+-@", rune(trimmed[0])) {
		return "'" + text
	}
	return text
}
