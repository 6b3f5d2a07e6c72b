package export

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// The answers take turns at one list, and share the spellings. Some also have rows that have none.
func TestSharedTextIsThatOfTheRowsAskedFor(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var runs []excerpt.Run
	var spellings []*excerpt.Spelling
	for s, rows := range []int{1, 5, 20, 64} {
		run := excerpt.Run{Places: placesOf(s, func(x int) float64 { return float64(s*x) / 3 })}
		for i := range rows {
			run.Rows = append(run.Rows, excerpt.Row{Time: noon + api.Time(7001*i), Sensor: r.Int32N(roster.MaxSensors), Value: roster.Value(r.IntN(100)), X: uint8(r.IntN(256))})
		}
		runs, spellings = append(runs, run), append(spellings, excerpt.SpellingOf(run))
	}
	var shared excerpt.List
	spelt := 0
	for range 500 {
		values := roster.Range{Min: roster.Value(r.IntN(2) * r.IntN(90)), Max: roster.Value(100 - r.IntN(2)*10)}
		a, whole := sample(2), sample(2)
		for i, run := range runs {
			first := r.IntN(len(run.Rows))
			end := first + 1 + r.IntN(len(run.Rows)-first)
			if r.IntN(10) == 0 {
				shared.Add(excerpt.Run{Places: run.Places, Rows: run.Rows[first:end]}, values)
			} else {
				shared.AddSpelt(spellings[i], first, end, values)
			}
			for _, row := range run.Rows[first:end] {
				if values.Contains(row.Value) {
					whole.Readings = append(whole.Readings, run.Reading(row))
				}
			}
		}
		if shared.AllSpelt() {
			spelt++
		}
		got, err := SharingFormats["json"].Append(nil, a, &shared, nil)
		want, wantErr := JSON(nil, whole, nil)
		if err := errors.Join(err, wantErr); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%v: got\n%s, want\n%s", err, got, want)
		}
		if shared.Reset(); shared.Bytes() != 0 {
			t.Fatalf("an empty list keeps %d bytes", shared.Bytes())
		}
	}
	if spelt < 200 || spelt > 450 {
		t.Errorf("%d of 500 answers had only shared text", spelt)
	}
}
