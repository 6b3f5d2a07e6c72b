package excerpt

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestTextIsWrittenOnceOnlyIfThereIsRoomForIt(t *testing.T) {
	for keeps, wantWrites := range map[bool]int{false: 6, true: 8} {
		e, writes := &Excerpt{KM: new([256]float64)}, 0
		e.KeepsText.Store(keeps)
		for i, v := range []roster.Value{5, 0, 5, 5, 0, 0, 5, 5} {
			e.Rows = append(e.Rows, Row{Sensor: 'a' + int32(i), Value: v})
		}
		write := func(buf []byte, r api.Reading) []byte { writes++; return append(buf, byte(r.Sensor)) }
		s := Selection{e, 1, 7, roster.Range{Min: 5, Max: 5}}
		if text := s.AppendText(s.AppendText(nil, write), write); string(text) != "cdgcdg" || writes != wantWrites {
			t.Errorf("keeping text %v: %q after %d writes", keeps, text, writes)
		}
	}
}

func TestAListAccountsForTheExcerptsThatItKeepsAlive(t *testing.T) {
	var none *List
	l := new(List)
	l.Add(Selection{Excerpt: &Excerpt{Rows: make([]Row, 10)}, End: 1})
	kept := l.Selections()
	if none.Bytes() != 0 || none.Selections() != nil || l.Bytes() != 10*(RowBytes+TextBytes) {
		t.Errorf("it counts %d bytes", l.Bytes())
	}
	if l.Reset(); l.Bytes() != 0 || kept[0].Excerpt != nil {
		t.Error("a list that is reset keeps its excerpt")
	}
}

func TestKeptTextHasJustTheSelectedRows(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	write := func(buf []byte, r api.Reading) []byte {
		return append(strconv.AppendInt(buf, int64(r.Sensor), 10), ',')
	}
	values := []roster.Value{roster.MinValue, -1, 0, 1, 800, roster.MaxValue}
	for range 2000 {
		e, value := &Excerpt{KM: new([256]float64)}, roster.Value(0)
		for i := range 200 {
			if r.IntN(1+i/2) == 0 {
				value = values[r.IntN(len(values))]
			}
			e.Rows = append(e.Rows, Row{Sensor: int32(i), Value: value})
		}
		a, b := r.Int32N(201), r.Int32N(201)
		s := Selection{e, min(a, b), max(a, b), roster.Range{Min: values[r.IntN(len(values))], Max: values[r.IntN(len(values))]}}
		want := s.AppendText(nil, write)
		if e.KeepsText.Store(true); !bytes.Equal(s.AppendText(nil, write), want) {
			t.Fatalf("rows %d to %d in %v are %s, not %s", s.First, s.End, s.Values, s.AppendText(nil, write), want)
		}
	}
}
