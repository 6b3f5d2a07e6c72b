package api

import (
	"bytes"
	"encoding/csv"
	"iter"
	"strconv"
	"time"
)

// InstrumentRow is one reading of a part, or one missing slot.
type InstrumentRow struct {
	InstrumentReading
	// Gap is empty for a reading.
	Gap Cause
}

// Rows yields the readings and each missing slot, oldest first.
func (p *InstrumentPart) Rows() iter.Seq[InstrumentRow] {
	return func(yield func(InstrumentRow) bool) {
		readings, interval := p.Readings, Time(time.Duration(p.Interval).Milliseconds())
		yieldUntil := func(end Time) bool {
			for ; len(readings) > 0 && readings[0].Time <= end; readings = readings[1:] {
				if !yield(InstrumentRow{InstrumentReading: readings[0]}) {
					return false
				}
			}
			return true
		}
		for _, gap := range p.Gaps {
			for slot := gap.From; slot <= gap.To; slot += interval {
				if !yieldUntil(slot) || !yield(InstrumentRow{InstrumentReading{Time: slot}, gap.Cause}) {
					return
				}
			}
		}
		yieldUntil(latest)
	}
}

// CSVHeader returns the first line of the query's answer as CSV.
func (q InstrumentQuery) CSVHeader() string {
	if q.Step != "" {
		return "instrument,quantity,unit,km,witnessed,label,from,to,count,missing,min,mean,max\n"
	}
	return "instrument,quantity,unit,km,witnessed,label,time,value,gap\n"
}

// AppendCSV appends the lines that follow the header. Each has its label, which therefore survives a
// filter. A part that is not complete, and has nothing to list, gets a line with only that.
func (a *InstrumentAnswer) AppendCSV(b []byte, stepped bool) []byte {
	for i := range a.Instruments {
		p, before := &a.Instruments[i], len(b)
		var lead bytes.Buffer
		quoting := csv.NewWriter(&lead)
		_ = quoting.WriteAll([][]string{{p.Name, p.Quantity, p.Unit, string(appendNumber(nil, p.KM)), "false", ""}}) // a buffer cannot fail
		begin := func(label Label) { b = append(append(append(b, lead.Bytes()[:lead.Len()-1]...), label...), ',') }
		for row := range p.Rows() {
			begin(p.Label)
			if b = append(row.Time.Append(b), ','); row.Gap == "" {
				b = appendNumber(b, &row.Value)
			}
			b = append(append(append(b, ','), row.Gap...), '\n')
		}
		for _, step := range p.Steps {
			begin(step.Label)
			b = append(step.To.Append(append(step.From.Append(b), ',')), ',')
			b = strconv.AppendInt(append(strconv.AppendInt(b, int64(step.Count), 10), ','), int64(step.Missing), 10)
			for _, value := range [...]*float64{step.Min, step.Mean, step.Max} {
				b = appendNumber(append(b, ','), value)
			}
			b = append(b, '\n')
		}
		if len(b) == before && p.Label != Complete {
			begin(p.Label)
			if stepped {
				b = append(b, ",,,,"...)
			}
			b = append(b, ",,\n"...)
		}
	}
	return b
}

func appendNumber(b []byte, value *float64) []byte {
	if value == nil {
		return b
	}
	return strconv.AppendFloat(b, *value, 'f', -1, 64)
}
