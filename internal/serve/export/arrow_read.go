package export

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
)

// ReadArrow is the inverse of Arrow. It reuses the room that a has for readings.
func ReadArrow(stream []byte, a *api.Answer) error {
	const readingBytes = 38
	a.Readings = slices.Grow(a.Readings[:0], len(stream)/readingBytes+1)
	r, err := NewArrowReader(bytes.NewReader(stream), a)
	for err == nil && !r.ended {
		err = r.readBatch(a)
	}
	return err
}

// ArrowReader reads an answer's rows a batch at a time.
type ArrowReader struct {
	stream *ipc.Reader
	ended  bool
}

// NewArrowReader reads into a all that comes before the rows, and the first of those.
func NewArrowReader(from io.Reader, a *api.Answer) (*ArrowReader, error) {
	stream, err := ipc.NewReader(from)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(stream.Schema().Fields(), fields, arrow.Field.Equal) {
		return nil, errors.New("its columns are not those of an answer")
	}
	*a = api.Answer{Subregions: []api.Part{}, Gaps: []api.Gap{}, Pending: []api.Pending{}, Readings: a.Readings[:0]}
	r := &ArrowReader{stream: stream}
	for err == nil && !r.ended && len(a.Readings) == 0 {
		err = r.readBatch(a)
	}
	return r, err
}

// Next returns the next rows, in the memory of some that are done with. After the last it returns io.EOF.
func (r *ArrowReader) Next(done []api.Reading) (_ []api.Reading, err error) {
	a := api.Answer{Readings: done[:0]}
	for err == nil && len(a.Readings) == 0 {
		if r.ended {
			return nil, io.EOF
		}
		err = r.readBatch(&a)
	}
	return a.Readings, err
}

func (r *ArrowReader) readBatch(a *api.Answer) (err error) {
	if !r.stream.Next() {
		// Not wrapped, since the cause may be io.EOF, which would pass for the end.
		return fmt.Errorf("it is cut off: %v", cmp.Or(r.stream.Err(), io.ErrUnexpectedEOF)) //nolint:errorlint
	}
	r.ended, err = readBatch(r.stream.RecordBatch().Columns(), a)
	return err
}

func readBatch(columns []arrow.Array, a *api.Answer) (ended bool, err error) {
	var (
		kinds     = columns[recordField].(*array.Dictionary).Indices().(*array.Int8).Values()
		subregion = columns[subregionField].(*array.Int32).Values()
		sensor    = columns[sensorField].(*array.Int32).Values()
		time      = columns[timeField].(*array.Timestamp).Values()
		value     = columns[valueField].(*array.Float64).Values()
		km        = columns[kmField].(*array.Float64).Values()
		detail    = columns[detailField].(*array.String)
	)
	for i := 0; i < len(kinds) && err == nil; i++ {
		switch recordKind(kinds[i]) {
		case readingRow:
			a.Readings = append(a.Readings, api.Reading{Sensor: int(sensor[i]), Subregion: int(subregion[i]), Time: api.Time(time[i]), Value: value[i], KM: km[i]})
		case answerRow:
			h := arrowHead{head: head{Answer: a}}
			err = json.Unmarshal([]byte(detail.Value(i)), &h)
			if a.Counted, a.Tallies, a.Latest = h.Counted, h.Tallies, h.Latest; h.Why != "" {
				err = errors.New("it is cut off: " + h.Why)
			}
		case subregionRow:
			err = appendDecoded(&a.Subregions, detail.Value(i))
		case gapRow:
			err = appendDecoded(&a.Gaps, detail.Value(i))
		case pendingRow:
			err = appendDecoded(&a.Pending, detail.Value(i))
		case watermarkRow: // the answer's row has it too
		case endRow:
			return true, nil
		}
	}
	return false, err
}

func appendDecoded[T any](list *[]T, text string) error {
	*list = append(*list, *new(T))
	return gojson.Unmarshal([]byte(text), &(*list)[len(*list)-1])
}
