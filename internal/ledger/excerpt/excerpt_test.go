package excerpt

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestAListHasJustTheRowsInRangeAndOwnsThem(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	values := []roster.Value{roster.MinValue, -1, 0, 1, 800, roster.MaxValue}
	places := []*Places{{Subregion: 3, KM: [256]float64{1: 1.5}}, {Subregion: 4}}
	var lists [2]List // they take turns at the same rooms
	for round := range 200 {
		l, want := &lists[round%2], []api.Reading{}
		for range r.IntN(20) {
			run := Run{places[r.IntN(2)], make([]Row, r.IntN(400))}
			a, b := values[r.IntN(len(values))], values[r.IntN(len(values))]
			wanted := roster.Range{Min: min(a, b), Max: max(a, b)}
			for i := range run.Rows {
				run.Rows[i] = Row{Time: api.Time(r.Int32()), Sensor: r.Int32(), Value: values[r.IntN(len(values))], X: uint8(r.IntN(2))}
				if wanted.Contains(run.Rows[i].Value) {
					want = append(want, run.Reading(run.Rows[i]))
				}
			}
			l.Add(run, wanted)
			clear(run.Rows)
			lists[1-round%2].Add(run, roster.AllValues)
		}
		for run := range l.Runs() {
			if len(run.Rows) == 0 {
				t.Fatal("a run is empty")
			}
		}
		if l.Len() != len(want) || l.Bytes() < int64(len(want))*RowBytes {
			t.Fatalf("%d rows in %d bytes, not %d", l.Len(), l.Bytes(), len(want))
		}
		var got api.Answer
		if l.MoveTo(&got); !slices.Equal(got.Readings, want) || l.Len() != 0 {
			t.Fatalf("round %d gave other rows, or left %d", round, l.Len())
		}
		lists[0].Reset()
		lists[1].Reset()
		if l.Bytes() != 0 {
			t.Fatalf("a list that is reset keeps %d bytes", l.Bytes())
		}
	}
}

func TestANilListIsEmpty(t *testing.T) {
	var none *List
	if none.Len() != 0 || none.Bytes() != 0 || len(slices.Collect(none.Runs())) != 0 {
		t.Error("it has something")
	}
}

func TestPlacesHaveTextsOnlyIfAllFit(t *testing.T) {
	write := func(buf []byte, km float64) []byte { return strconv.AppendFloat(buf, km, 'f', -1, 64) }
	for last, fits := range map[float64]bool{20.212: true, 12345678901.123: true, 123456789012.123: false, 0: false} {
		p := &Places{KM: [256]float64(append(slices.Repeat([]float64{1}, 255), last))}
		texts := p.Texts(write)
		if (texts != nil) != fits || fits && string(texts[255][:texts[255][15]]) != string(write(nil, last)) {
			t.Errorf("%v has the texts %v", last, texts)
		}
	}
}
