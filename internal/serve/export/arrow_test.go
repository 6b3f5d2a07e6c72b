package export

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"example.com/levee/api"
)

func TestArrowHoldsTheWholeAnswer(t *testing.T) {
	for _, readings := range []int{0, 1, batchRows - 7, batchRows - 6, 1 << 16} {
		var stream bytes.Buffer
		want, got := sample(readings), new(api.Answer)
		if err := Format(Arrow).To(&stream, want); err != nil {
			t.Fatal(err)
		}
		if err := ReadArrow(stream.Bytes(), got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%d readings: %v, %.900v", readings, err, got)
		}
	}
}

func TestArrowThatIsCutOffIsRefused(t *testing.T) {
	var stream bytes.Buffer
	if err := Format(Arrow).To(&stream, sample(batchRows)); err != nil {
		t.Fatal(err)
	}
	const marker = 8 // follows the last batch
	for length := 0; length < stream.Len()-marker; length += 8 {
		if length > 4000 && length < stream.Len()-4000 {
			continue
		}
		if ReadArrow(stream.Bytes()[:length], new(api.Answer)) == nil {
			t.Fatalf("%d bytes of %d were read as a whole answer", length, stream.Len())
		}
	}
}

// A data frame shows the cells, most of which ReadArrow passes over.
func TestArrowAsAnotherReaderSeesIt(t *testing.T) {
	a := sample(2)
	a.Pending = append(a.Pending, api.Pending{Subregion: 5, Time: noon, KM: new(2.5)}) // of no part
	stream, _ := Arrow(nil, a, nil)
	r, err := ipc.NewReader(bytes.NewReader(stream))
	if err != nil || !r.Next() {
		t.Fatal("there is no batch: ", err)
	}
	defer r.Release()
	var got []string
	for i := range int(r.RecordBatch().NumRows()) {
		var cells []string
		for _, column := range r.RecordBatch().Columns()[:detailField] {
			cells = append(cells, strings.Replace(column.ValueStr(i), "(null)", "-", 1))
		}
		got = append(got, fmt.Sprint(cells, r.RecordBatch().Column(detailField).IsValid(i)))
	}
	want := []string{
		"[answer suspect - - - - -] true",
		"[watermark suspect - - 2027-01-04T12:00:00.005Z - -] false",
		"[subregion complete 0 - - - -] true",
		"[subregion suspect 1 - - - -] true",
		"[gap suspect 1 7 2027-01-04T12:00:00Z - -] true",
		"[pending complete 0 9 2027-01-04T12:00:00.009Z - -] true",
		"[pending unavailable 5 0 2027-01-04T12:00:00Z - 2.5] true",
		"[reading complete 0 0 2027-01-04T12:00:00Z 0 0.001] false",
		"[reading suspect 1 251 2027-01-04T12:00:01.777Z 0.1 0.002] false",
		"[end suspect - - - - -] false",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got\n%s", strings.Join(got, "\n"))
	}
}

func TestArrowThatIsNoAnswerIsRefused(t *testing.T) {
	var other bytes.Buffer
	if err := ipc.NewWriter(&other, ipc.WithSchema(arrow.NewSchema(fields[subregionField:], nil))).Close(); err != nil {
		t.Fatal(err)
	}
	if err := ReadArrow(other.Bytes(), new(api.Answer)); err == nil || !strings.Contains(err.Error(), "columns") {
		t.Errorf("another table gives %v", err)
	}
	// The rest of the batch is sound, and so is the next.
	for _, readings := range []int{0, batchRows} {
		stream, _ := Arrow(nil, sample(readings), nil)
		if ReadArrow(bytes.Replace(stream, []byte(`"cause":`), []byte(`"cause";`), 1), new(api.Answer)) == nil {
			t.Errorf("with %d readings, a damaged gap is passed over", readings)
		}
	}
}

func TestABatchHoldsOnlySoMuchDetail(t *testing.T) {
	a := sample(0)
	a.Gaps = slices.Repeat([]api.Gap{{Reason: strings.Repeat("x", Piece/4)}}, 9)
	stream, _ := Arrow(nil, a, nil)
	r, err := ipc.NewReader(bytes.NewReader(stream))
	if err != nil {
		t.Fatal(err)
	}
	defer r.Release()
	if !r.Next() || r.RecordBatch().NumRows() > 8 {
		t.Error("there is no batch, or the first has every gap")
	}
}
