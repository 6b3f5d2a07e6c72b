package httpapi

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"example.com/levee/api"
)

// arrowLines returns the subregion, end, count and label of each row.
func arrowLines(body string) (lines []string, _ error) {
	reader, err := ipc.NewReader(strings.NewReader(body))
	for err == nil && reader.Next() {
		batch := reader.RecordBatch()
		for i := range int(batch.NumRows()) {
			to := api.Time(batch.Column(2).(*array.Timestamp).Value(i))
			lines = append(lines, fmt.Sprint(batch.Column(0).ValueStr(i), " ", to, " ", batch.Column(5).ValueStr(i), " ", batch.Column(12).ValueStr(i)))
		}
	}
	if err != nil {
		return nil, err
	}
	return lines, reader.Err()
}

// Control 0 sends a series in pieces, and control 1 at once.
func TestAFlatSeriesHasTheStepsOfTheJSONWithALabelInEachRow(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	window := api.Query{Kind: "pressure", From: start.Add(time.Second).Stamp(), To: start.Add(200 * time.Second).Stamp()}
	for _, q := range []api.SeriesQuery{{Query: window, Step: 30 * time.Second}, {Query: window, Step: time.Minute, Zone: "Asia/Kathmandu"}} {
		var want []string
		for _, trend := range must(w.client(1).Series(t.Context(), q)).Subregions {
			for _, step := range trend.Steps {
				rows := w.produced(api.Query{Kind: "pressure", Subregions: []int{trend.Subregion}, From: step.From, To: step.To})
				want = append(want, fmt.Sprint(trend.Subregion, " ", step.To, " ", len(rows), " ", step.Label))
			}
		}
		if q.Zone != "" && want[0] != "0 2027-01-04T10:01:00.000Z 40 complete" {
			t.Errorf("the first step is %s", want[0])
		}
		for control := range 2 {
			path := "/v1/series?" + q.Values().Encode() + "&format="
			head, text := w.requestAt(control, http.MethodGet, path+"csv", viewerToken, "")
			var got []string
			lines := must(csv.NewReader(strings.NewReader(text)).ReadAll())
			for _, line := range lines[1:] {
				got = append(got, strings.Join([]string{line[0], line[2], line[5], line[12]}, " "))
			}
			if !slices.Equal(got, want) || head.Header.Get(api.LabelHeader) != string(api.Suspect) || q.Zone != "" && lines[2][20] != "2027-01-04 15:46:00" {
				t.Errorf("control %d, %v: the CSV is\n%s\nwant %q", control, head.Header, text, want)
			}
			head, text = w.requestAt(control, http.MethodGet, path+"arrow", viewerToken, "")
			if got, err := arrowLines(text); err != nil || !slices.Equal(got, want) || control == 0 && head.ContentLength != -1 {
				t.Errorf("control %d: the Arrow has %q\nwant %q: %v", control, got, want, err)
			}
		}
	}
}
