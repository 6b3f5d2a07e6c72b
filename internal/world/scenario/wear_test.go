package scenario

import (
	"reflect"
	"strings"
	"testing"
)

func TestWearStrikesAtItsRates(t *testing.T) {
	sc, err := Load("quiet-night", Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := sc.Plan(0)
	if err != nil {
		t.Fatal(err)
	}
	faults, counts := sc.Wear.draw(sc.Seed, plan), map[string]int{}
	for _, f := range faults {
		if err := f.Check(plan); err != nil {
			t.Fatal(err)
		}
		counts[string(f.What)+" "+string(f.Who.Role)]++
	}
	for what, want := range map[string][2]int{"strand sensor": {9600, 10400}, "restart sensor": {1800, 2200}, "kill sensor": {20, 60}, "kill storage": {10, 40}} {
		if counts[what] < want[0] || counts[what] > want[1] {
			t.Errorf("%d times %s in the night, want %v", counts[what], what, want)
		}
	}
	if !reflect.DeepEqual(faults, sc.Wear.draw(sc.Seed, plan)) || len(defaultWear().draw(sc.Seed, plan)) > 0 {
		t.Error("the draw does not follow from the seed and rates")
	}
	if _, err := Load("quiet-night", Overrides{Set: []string{"wear.fades=1000"}}); err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("too much wear gives %v", err)
	}
}
