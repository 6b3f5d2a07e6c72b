package radiosim

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnEmptyCellOfATraceMeansAll(t *testing.T) {
	const three, t0, t1 = `{"node_count":3,"channels":[11,12]}`, "2024-05-01 08:00:00,", "2024-05-01 08:10:00,"
	for _, c := range []struct{ header, rows, want string }{
		{`{"channels":[11]}`, t0 + "4,5,11,1\n" + t0 + "5,4,,0.5", "[[[{0s 1}] [{0s 0.5}]]]"},
		{`{}`, t0 + "4,5,,1\n" + t0 + "5,4,,0.5", "[[[{0s 1}] [{0s 0.5}]]]"},
		{three, t0 + "0,1,,0.5", "[[[{0s 0.5}] []] [[{0s 0.5}] []]]"},
		{three, t0 + ",,11,0.9", "[[[{0s 0.9}] [{0s 0.9}]] [[{0s 0.9}] [{0s 0.9}]] [[{0s 0.9}] [{0s 0.9}]]]"},
		// A row that names its link replaces the general one there, and nowhere else.
		{three, t0 + "0,2,11,0.1\n" + t0 + "0,,11,0.9\n" + t1 + "0,1,11,0.5", "[[[{0s 0.9} {10m0s 0.5}] []] [[{0s 0.1}] []]]"},
		{`{}`, t0 + ",,11,0.9", "an empty src or dst means all nodes, but the header has no node_count"},
		{`{"node_count":1000000000}`, t0 + ",,11,0.9", "the rows with an empty src, dst or channel stand for over 8388608 measurements"},
	} {
		trace, err := ParseTrace(strings.NewReader(c.header + "\ndatetime,src,dst,channel,pdr\n" + c.rows))
		got := fmt.Sprint(err)
		if err == nil {
			var pairs [][2][]string
			for _, pair := range trace.pairs {
				var text [2][]string
				for way, series := range pair {
					for _, s := range series {
						text[way] = append(text[way], fmt.Sprintf("{%v %v}", s.at, s.delivery))
					}
				}
				pairs = append(pairs, text)
			}
			got = fmt.Sprint(pairs)
		}
		if got != c.want {
			t.Errorf("%q: got %s, want %s", c.rows, got, c.want)
		}
	}
}
