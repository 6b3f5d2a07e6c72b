package roster

import (
	"slices"
	"testing"
)

// A missing reading is left out of an answer only if its band cannot match.
func TestEveryValueIsInTheRangeOfItsBandAlone(t *testing.T) {
	s := evenScale(0, 100, 50, Range{MinValue, 50})
	for b, want := range []Range{{MinValue, 0}, {1, 50}, {51, 100}, {101, MaxValue}} {
		if b := Band(b); s.Range(b) != want || s.Band(want.Min) != b || s.Band(want.Max) != b || s.Alarming(b) != (b >= 2) {
			t.Errorf("band %d is %v, not %v", b, s.Range(b), want)
		}
	}
	if r := (Range{1, 50}); !r.Overlaps(Range{50, 60}) || r.Overlaps(Range{51, 60}) {
		t.Error("ranges do not overlap by just their ends")
	}
}

func TestAScaleHasEdgesAtItsAlarmLimits(t *testing.T) {
	most := evenScale(1, MaxBands-1, 1, AllValues).Edges
	for _, tc := range []struct {
		edges  []Value
		normal Range
		// want is nil for a refusal.
		want []Value
	}{
		{[]Value{30, 10}, AllValues, []Value{10, 30}},
		{[]Value{30, 10}, Range{11, 20}, []Value{10, 20, 30}},
		{nil, Range{5, 5}, []Value{4, 5}},
		{most, AllValues, most},
		{most, Range{MinValue, 99}, nil},
		{nil, Range{6, 5}, nil},
		{[]Value{MaxValue}, AllValues, nil},
	} {
		given := slices.Clone(tc.edges)
		if s, err := NewScale(given, tc.normal); (err != nil) != (tc.want == nil) || !slices.Equal(s.Edges, tc.want) || !slices.Equal(given, tc.edges) {
			t.Errorf("%+v: got %v, %v", tc, s.Edges, err)
		}
	}
	if none, both := AllValues.Limits(), (Range{5, 800}).Limits(); none.Low != nil || none.High != nil || *both.Low != 0.5 || *both.High != 80 {
		t.Errorf("the limits are %+v and %+v", none, both)
	}
}

func TestKindsAreKnownByName(t *testing.T) {
	kind, err := ParseKind("moisture")
	if _, unknown := ParseKind("heat"); kind != Moisture || err != nil || unknown == nil {
		t.Errorf("got %v, %v and %v", kind, err, unknown)
	}
}
