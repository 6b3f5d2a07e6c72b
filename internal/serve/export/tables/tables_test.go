package tables

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"example.com/levee/api"
)

func TestEveryColumnHasAnEncodingThatAllReadersKnow(t *testing.T) {
	a := &api.Answer{Subregions: []api.Part{{Reason: "why"}}, Gaps: []api.Gap{{}}}
	table := NewReadings(a)
	err := table.Write([]api.Reading{{Time: 1 << 40}})
	readings, errReadings := table.Close()
	gaps, errGaps := Gaps(a)
	labels, errLabels := Labels(a)
	alarms, errAlarms := Alarms([]api.Alarm{{Affected: []int{1}}})
	actions, errActions := Actions([]api.Action{{}})
	if err := errors.Join(err, errReadings, errGaps, errLabels, errAlarms, errActions); err != nil {
		t.Fatal(err)
	}
	for _, f := range []File{readings, gaps, labels, alarms, actions} {
		opened, err := parquet.OpenFile(bytes.NewReader(f.Data), int64(len(f.Data)))
		if err != nil {
			t.Fatal(err)
		}
		for _, column := range opened.Metadata().RowGroups[0].Columns {
			for _, pages := range column.MetaData.EncodingStats {
				if pages.PageType == format.DataPageV2 {
					t.Errorf("%s has pages of version 2", f.Table)
				}
			}
			for _, e := range column.MetaData.Encoding {
				if !slices.Contains([]format.Encoding{format.Plain, format.RLE, format.RLEDictionary}, e) {
					t.Errorf("%s has %v in %v", f.Table, column.MetaData.PathInSchema, e)
				}
			}
		}
	}
}
