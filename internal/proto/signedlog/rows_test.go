package signedlog_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestRowsThatShareTheirLowBitsStayApart(t *testing.T) {
	a, head := copyOf(t, log), chainStart
	var want signedlog.Rows
	for _, period := range []roster.Period{7, 1<<24 - 1, 1 << 24, 1<<24 + 7, 5<<24 + 7} {
		b := signedlog.Sign(primary, contents(head, period))
		a.Add(b)
		head, want = b.Head, append(want, rowOf(period))
	}
	q := signedlog.Inquiry{Subregion: 1, AsOf: a.Vector(), To: roster.Never, Values: signedlog.Everything}
	if rows, ok := a.Rows(&q); !ok || !slices.Equal(rows, want) {
		t.Errorf("the log has %v", rows)
	}
	if !a.Contains(rowOf(1<<24+7)) || a.Contains(rowOf(2<<24+7)) {
		t.Error("the log takes one row for another")
	}
	for first := range want {
		for end := first; end <= len(want); end++ {
			s := signedlog.Statement{Node: 1, Rows: want[first:end]}
			if opened, err := signedlog.OpenStatement(s.Sign(primary), public); err != nil || !slices.Equal(opened.Rows, s.Rows) {
				t.Errorf("%v came back as %+v, %v", s.Rows, opened, err)
			}
		}
	}
}

// Proofs hold the statements that earlier releases signed.
func TestNarrowRowsEncodeAsTheyAlwaysHave(t *testing.T) {
	for want, rows := range map[string]signedlog.Rows{
		"40":                 nil,
		"48ffffff0000050384": {{Slot: roster.Slot{Sensor: 5, Period: 1<<24 - 1}, Value: 900}},
	} {
		if got := hex.EncodeToString(codec.Encode(rows)); got != want {
			t.Errorf("%v encodes as %s", rows, got)
		}
	}
}
