package loadgen

import (
	"bytes"
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestAnyBodyIsRecordedByteForByte(t *testing.T) {
	var w phraseWriter
	var r phraseReader
	words := rapid.SliceOf(rapid.SampledFrom([][]byte{[]byte("}"), []byte(`"gaps":`), []byte("{"), {0}, []byte("a"), []byte("\n")}))
	rapid.Check(t, func(t *rapid.T) {
		body := bytes.Join(words.Draw(t, "words"), nil)
		if got, err := r.read(w.write(body)); err != nil || !bytes.Equal(got, body) {
			t.Fatalf("%q is read as %q, %v", body, got, err)
		}
	})
}

func rowsText(first, n int) (body []byte) {
	for i := range n {
		body = fmt.Appendf(body, `,{"sensor":%d}`, first+i)
	}
	return body
}

func TestAFullTableStillKnowsTheRecentPhrases(t *testing.T) {
	var w phraseWriter
	var r phraseReader
	var p *phrased
	for _, body := range [][]byte{rowsText(0, 3*phrasePlaces/2), rowsText(0, 10_000), rowsText(0, 10_000)} {
		p = w.write(body)
		if got, err := r.read(p); err != nil || !bytes.Equal(got, body) {
			t.Fatalf("a body of %d bytes is read as one of %d, %v", len(body), len(got), err)
		}
	}
	if again := bytes.Count(p.New, []byte("}")); again > 500 {
		t.Errorf("%d of 10,000 phrases were written again", again)
	}
}

func TestAPhraseThatIsTakenForAnotherIsFoundOut(t *testing.T) {
	var w phraseWriter
	p := w.write(rowsText(0, 2))
	p.New = rowsText(1, 2)
	if body, err := new(phraseReader).read(p); err == nil {
		t.Errorf("%q is read", body)
	}
}
