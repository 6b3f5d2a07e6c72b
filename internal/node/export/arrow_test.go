package export

import (
	"bytes"
	"reflect"
	"testing"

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
