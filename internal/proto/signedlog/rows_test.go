package signedlog

import (
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestRowsComeInOrderWhateverTheirSigns(t *testing.T) {
	var want Rows
	var encoded [][]byte
	for _, slot := range []roster.Slot{{Sensor: 201}, {Sensor: 202}, {Sensor: 200, Period: 1}} {
		for _, value := range []roster.Value{roster.MinValue, -1, 0, 1, roster.MaxValue} {
			r := report.Report{Header: report.Header{Slot: slot, Subregion: 1, HasReading: true, Value: value}}
			want, encoded = append(want, Row{slot, value}), append(encoded, r.Encode(plan, authority.Ring().For(slot.Sensor)))
		}
	}
	slices.Reverse(encoded)
	a := holding(t, disk.NewMemory(), Sign(primary, Contents{Log: log, Parent: Head{Incarnation: 1}, Entries: slices.Repeat(encoded, 2)}))
	if got, ok := a.Rows(new(everything(a.Vector()))); !ok || !slices.Equal(got, want) || !slices.IsSortedFunc(got, CompareRows) {
		t.Errorf("rows %v, want %v", got, want)
	}
}
