package sheet

import (
	"slices"
	"testing"
	"unique"

	"example.com/levee/internal/proto/roster"
)

// window returns two subregions' sheets of some periods, each with a hundred rows and then any more that are given.
func window(first, last roster.Period, more map[roster.Period]Row) (sheets []Sheet) {
	for s := range 2 {
		for p := first; p <= last; p++ {
			var rows []Row
			for i := range 100 {
				rows = append(rows, RowOf(int64(300*i), roster.SensorID(i), 850, 7))
			}
			if r, found := more[p]; found && s == 1 {
				rows = append(rows, r)
			}
			sheets = append(sheets, New(s, p, rows))
		}
	}
	return sheets
}

func TestEqualRowsAreOneSheet(t *testing.T) {
	a, b := RowOf(5, 1, -20, 0), RowOf(5, 1, 900, 0)
	if New(1, 2, []Row{a, b}) != New(1, 2, []Row{b, a}) || New(1, 2, []Row{a}) == New(1, 3, []Row{a}) || a >= b {
		t.Error("sheets go by something other than their places and rows")
	}
}

func TestAShardSendsLittleMoreThanWhatHasChanged(t *testing.T) {
	held, late := window(10, 30, nil), RowOf(1, 500, 900, 0)
	for name, c := range map[string]struct {
		now  []Sheet
		sent int
	}{
		"nothing":          {window(10, 30, nil), 0},
		"a fresh reading":  {window(10, 30, map[roster.Period]Row{30: late}), 1},
		"a late reading":   {window(10, 30, map[roster.Period]Row{27: late}), 4},
		"the window moves": {window(11, 31, nil), 2},
		"one has vanished": {slices.Delete(window(10, 30, nil), 19, 20), 0},
		"an empty replica": {nil, 0},
	} {
		reply := Abridge(slices.Clone(c.now), MarksOf(held))
		sent := len(slices.DeleteFunc(slices.Clone(reply), func(s Sheet) bool { return Bytes(s) == markBytes }))
		if restored, err := Restore(reply, held); err != nil || !slices.Equal(restored, c.now) || sent != c.sent {
			t.Errorf("%s: %d sheets were sent, and %d of %d restored: %v", name, sent, len(restored), len(c.now), err)
		}
	}
	if all := MarksOf(held); all.len() != 10 || !slices.Equal(all.Within(1, 5), MarksOf(Within(held, 1, 1))) {
		t.Errorf("%d marks name %d sheets", all.len(), len(held))
	}
}

func TestASheetBetweenTwoThatAreHeldKeepsItsPlace(t *testing.T) {
	now := window(10, 12, nil)
	held := slices.Delete(slices.Clone(now), 1, 2)
	if restored, err := Restore(Abridge(slices.Clone(now), MarksOf(held)), held); err != nil || !slices.Equal(restored, now) {
		t.Errorf("%d of %d are restored: %v", len(restored), len(now), err)
	}
}

func TestAReplyThatCannotBeRestoredIsRefused(t *testing.T) {
	held := window(10, 12, nil)
	for _, reply := range [][]Sheet{Abridge(slices.Clone(held), MarksOf(held)), {unique.Make("short")}, {unique.Make(held[0].Value() + "x")}} {
		if _, err := Restore(reply, nil); err == nil {
			t.Errorf("%.40q is taken", reply[0].Value())
		}
	}
}
