package export

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"iter"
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
	text := bytes.NewBuffer(buf)
	w := csv.NewWriter(text)
	w.UseCRLF = true
	for r := range records(a) {
		r[colReason] = inert(r[colReason])
		if err := w.Write(r[:]); err != nil {
			return buf, err
		}
		if text.Len() >= Piece {
			if err := flush(text.Bytes()); err != nil {
				return buf, err
			}
			text.Reset()
		}
	}
	w.Flush()
	return text.Bytes(), w.Error()
}

func records(a *api.Answer) iter.Seq[record] {
	return func(yield func(record) bool) {
		labels := map[int]string{}
		for _, p := range a.Subregions {
			labels[p.Subregion] = string(p.Label)
		}
		entry := func(kind string, subregion, sensor int) record {
			return record{colRecord: kind, colLabel: labels[subregion], colSubregion: strconv.Itoa(subregion), colSensor: strconv.Itoa(sensor)}
		}
		_ = yield(header) &&
			yield(answerRecord(a)) &&
			each(a.Subregions, yield, partRecord) &&
			each(a.Gaps, yield, func(g api.Gap) record { return gapRecord(entry("gap", g.Subregion, g.Sensor), g) }) &&
			each(a.Pending, yield, func(p api.Pending) record {
				r := entry("pending", p.Subregion, p.Sensor)
				r[colTime], r[colBandAbove], r[colBandMax] = p.Time.String(), number(p.Band[0]), number(p.Band[1])
				r[colKM] = number(p.KM)
				return r
			}) &&
			each(a.Readings, yield, func(v api.Reading) record {
				r := entry("reading", v.Subregion, v.Sensor)
				r[colTime], r[colValue], r[colKM] = v.Time.String(), number(&v.Value), number(&v.KM)
				return r
			}) &&
			yield(record{colRecord: "end", colLabel: string(a.Label),
				colReason: fmt.Sprintf("%d gaps, %d pending, %d readings", len(a.Gaps), len(a.Pending), len(a.Readings))})
	}
}

func each[T any](items []T, yield func(record) bool, convert func(T) record) bool {
	for _, item := range items {
		if !yield(convert(item)) {
			return false
		}
	}
	return true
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
	return record{
		colRecord: "subregion", colLabel: string(p.Label), colSubregion: strconv.Itoa(p.Subregion), colReason: p.Reason,
		colExpected: strconv.Itoa(p.Expected), colDelivered: strconv.Itoa(p.Delivered),
		colWitnessedOnly: strconv.Itoa(p.WitnessedOnly), colSilent: strconv.Itoa(p.Silent), colOutOfRange: strconv.Itoa(p.OutOfRange),
		colRetired: strconv.Itoa(p.Retired),
	}
}

func gapRecord(r record, g api.Gap) record {
	r[colFrom], r[colTo], r[colCause], r[colReason] = g.From.String(), g.To.String(), string(g.Cause), g.Reason
	r[colWitnesses], r[colRecovered], r[colOutOfRange] = strconv.Itoa(g.Witnesses), strconv.FormatBool(g.Recovered), strconv.FormatBool(g.OutOfRange)
	r[colValue], r[colKM] = number(g.Value), number(g.KM)
	if g.Band != nil {
		r[colBandAbove], r[colBandMax] = number(g.Band[0]), number(g.Band[1])
	}
	return r
}

func number(x *float64) string {
	if x == nil {
		return ""
	}
	return strconv.FormatFloat(*x, 'f', -1, 64)
}

// inert keeps a spreadsheet from reading text as a formula.
func inert(text string) string {
	if trimmed := strings.TrimSpace(text); trimmed != "" && strings.ContainsRune("=+-@", rune(trimmed[0])) {
		return "'" + text
	}
	return text
}
