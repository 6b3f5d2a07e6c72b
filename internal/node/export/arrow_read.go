package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"example.com/levee/api"
)

// ReadArrow is the inverse of Arrow. It reuses the room that a has for readings.
func ReadArrow(stream []byte, a *api.Answer) error {
	r, err := ipc.NewReader(bytes.NewReader(stream))
	if err != nil {
		return err
	}
	defer r.Release()
	if !slices.EqualFunc(r.Schema().Fields(), fields, arrow.Field.Equal) {
		return errors.New("its columns are not those of an answer")
	}
	const readingBytes = 38
	*a = api.Answer{Subregions: []api.Part{}, Gaps: []api.Gap{}, Pending: []api.Pending{},
		Readings: slices.Grow(a.Readings[:0], len(stream)/readingBytes+1)}
	for r.Next() {
		if ended, err := readBatch(r.RecordBatch().Columns(), a); ended || err != nil {
			return err
		}
	}
	return errors.Join(errors.New("it is cut off"), r.Err())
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
			a.Counted = h.Counted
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
	return json.Unmarshal([]byte(text), &(*list)[len(*list)-1])
}
