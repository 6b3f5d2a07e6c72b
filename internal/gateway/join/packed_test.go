package join

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unique"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/packed"
	"example.com/levee/internal/proto/roster"
)

// Every field is drawn by reflection, so this fails for one that is added to an answer and not packed.
func TestAPackedAnswerLosesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, got := rapid.Make[api.Answer]().Draw(t, "answer"), rapid.Make[api.Answer]().Draw(t, "what the room held")
		a.Readings = append(a.Readings, api.Reading{Value: float64(rapid.IntRange(-5, 2000).Draw(t, "tenths")) / 10, KM: 12.345}, api.Reading{Value: math.Copysign(0, -1)})
		for _, sheets := range [][]unique.Handle[string]{a.Sheets, a.GapSheets} { // reflection cannot make these
			for i := range sheets {
				sheets[i] = unique.Make(rapid.String().Draw(t, "sheet"))
			}
		}
		got.From, got.To, got.Started, got.Heading = a.From, a.To, a.Started, a.Heading
		packed := AppendPacked(nil, &a, nil)
		if err := readWhole(packed, &got); err != nil || allOf(&got) != allOf(&a) {
			t.Fatalf("got %s, %v\nnot %s", allOf(&got), err, allOf(&a))
		}
		if cut := packed[:rapid.IntRange(0, len(packed)-1).Draw(t, "cut")]; readWhole(cut, &got) == nil || readWhole(append(packed, 0), &got) == nil {
			t.Fatal("a part of it, or more, passes for the whole")
		}
		_ = readWhole(rapid.SliceOf(rapid.Byte()).Draw(t, "junk"), &got)
	})
}

// readWhole gives the answer all of a reply's rows.
func readWhole(reply []byte, a *api.Answer) error {
	runs, err := packed.ReadAnswer(reply, a)
	if err != nil {
		return err
	}
	var rows excerpt.List
	plan, _ := roster.NewPlan(roster.DefaultConfig(0, 8))
	err = readRuns(runs, &rows, new(Places), plan)
	rows.MoveTo(a)
	return err
}

// allOf also shows the fields that an answer's JSON leaves out. A list that is nil is as one that is empty.
func allOf(a *api.Answer) string {
	var fields []any
	for _, field := range reflect.ValueOf(a).Elem().Fields() {
		fields = append(fields, field.Interface())
	}
	for _, sheet := range slices.Concat(a.Sheets, a.GapSheets) {
		fields = append(fields, sheet.Value())
	}
	text, err := json.Marshal(fields)
	if err != nil {
		panic(err)
	}
	return strings.NewReplacer("[]", "null", `""`, "null").Replace(string(text))
}
