package export

import (
	"math"
	"strconv"

	"github.com/segmentio/encoding/json"

	"example.com/levee/api"
)

// JSON is the Format that gives the same bytes as encoding/json, and a
// newline. Readings make up nearly all of an answer, so they alone are written by hand.
func JSON(buf []byte, a *api.Answer, flush Flush) (_ []byte, err error) {
	buf = append(append(buf, `{"label":"`...), a.Label...)
	buf = a.Watermark.Append(append(buf, `","watermark":"`...))
	buf = a.From.Append(append(buf, `","from":"`...))
	buf = a.To.Append(append(buf, `","to":"`...))
	if a.Started != 0 {
		buf = a.Started.Append(append(buf, `","started":"`...))
	}
	if buf, err = appendFields(append(buf, '"'), &a.Heading); err != nil {
		return buf, err
	}
	if buf, err = appendEach(append(buf, `,"subregions":[`...), a.Subregions, flush); err != nil {
		return buf, err
	}
	buf, err = appendEntries(append(buf, "],"...), &api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings}, flush)
	return append(buf, "}\n"...), err
}

// appendEntries adds the three lists to the object that is being written.
func appendEntries(buf []byte, e *api.Entries, flush Flush) (_ []byte, err error) {
	if buf, err = appendEach(append(buf, `"gaps":[`...), e.Gaps, flush); err != nil {
		return buf, err
	}
	if buf, err = appendEach(append(buf, `],"pending":[`...), e.Pending, flush); err != nil {
		return buf, err
	}
	buf = append(buf, `],"readings":[`...)
	var rows rowWriter
	for i := range e.Readings {
		if i > 0 {
			buf = append(buf, ',')
		}
		if buf = rows.append(buf, &e.Readings[i]); len(buf) >= Piece {
			if err := flush(buf); err != nil {
				return buf, err
			}
			buf = buf[:0]
		}
	}
	return append(buf, ']'), nil
}

// appendFields adds a struct's fields to the object that is being written.
func appendFields(buf []byte, fields any) ([]byte, error) {
	opening := len(buf)
	buf, err := json.Append(buf, fields, json.EscapeHTML)
	if err != nil {
		return buf, err
	}
	buf[opening] = ','
	return buf[:len(buf)-1], nil
}

func appendEach[T any](buf []byte, items []T, flush Flush) (_ []byte, err error) {
	for i := range items {
		if i > 0 {
			buf = append(buf, ',')
		}
		if buf, err = json.Append(buf, &items[i], json.EscapeHTML); err == nil && len(buf) >= Piece {
			buf, err = buf[:0], flush(buf)
		}
		if err != nil {
			break
		}
	}
	return buf, err
}

// rowWriter remembers the text between a row's sensor and its seconds, which
// the rows of one subregion and minute share.
type rowWriter struct {
	subregion int
	minute    api.Time
	middle    []byte
}

func (w *rowWriter) append(buf []byte, r *api.Reading) []byte {
	const minute = 60_000
	ms := uint64(r.Time - w.minute)
	if ms >= minute || r.Subregion != w.subregion || w.middle == nil {
		w.subregion, w.minute = r.Subregion, r.Time-r.Time%minute
		w.middle = strconv.AppendInt(append(w.middle[:0], `,"subregion":`...), int64(r.Subregion), 10)
		w.middle = w.minute.Append(append(w.middle, `,"time":"`...))
		w.middle = w.middle[:len(w.middle)-len("00.000Z")]
		ms = uint64(r.Time - w.minute)
	}
	buf = append(appendWhole(append(buf, `{"sensor":`...), uint64(r.Sensor)), w.middle...)
	seconds, millis := &triples[ms/1000], &triples[ms%1000]
	buf = append(buf, seconds[1], seconds[2], '.', millis[0], millis[1], millis[2])
	buf = append(buf, `Z","value":`...)

	// A measurement is a whole number of tenths.
	if r.Value < 0 {
		buf = append(buf, '-')
	}
	tenths := uint64(int64(math.Abs(r.Value)*10 + 0.5))
	buf = appendWhole(buf, tenths/10)
	if tenths%10 != 0 {
		buf = append(buf, '.', '0'+byte(tenths%10))
	}
	if r.KM != 0 {
		buf = strconv.AppendFloat(append(buf, `,"km":`...), r.KM, 'f', -1, 64)
	}
	return append(buf, '}')
}

// triples has the digits of 000 to 999.
var triples = func() (t [1000][3]byte) {
	for n := range t {
		t[n] = [3]byte{byte('0' + n/100), byte('0' + n/10%10), byte('0' + n%10)}
	}
	return t
}()

// appendWhole is strconv.AppendUint for short numbers, in half the time.
func appendWhole(buf []byte, n uint64) []byte {
	d := &triples[n%1000]
	switch {
	case n >= 1000:
		return append(appendWhole(buf, n/1000), d[0], d[1], d[2])
	case n >= 100:
		return append(buf, d[0], d[1], d[2])
	case n >= 10:
		return append(buf, d[1], d[2])
	}
	return append(buf, d[2])
}
