package danger_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

func second(n int) roster.Time { return roster.Time(time.Duration(n) * time.Second) }

// past returns the windows of some readings that end in from < time <= to.
func past(t *testing.T, r *danger.Rule, readings []danger.Reading, from, to roster.Time, atLeast int) danger.Past {
	return danger.Past{Ends: danger.Span{From: from, To: to}, Readings: readings, Beside: danger.Alone, Scale: r.ScaleOf(planOf(t, 200), nil), AtLeast: atLeast}
}

// series has a reading each second from the first on: high for a #, calm for a dot, and none for a space.
func series(marks string) (readings []danger.Reading) {
	for i, mark := range marks {
		if mark != ' ' {
			readings = append(readings, danger.Reading{Taken: second(i + 1), Value: exactly(map[rune]float64{'#': 90, '.': 50}[mark]), Placed: true})
		}
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(readings), func(i, j int) { readings[i], readings[j] = readings[j], readings[i] })
	return readings
}

func TestSpells(t *testing.T) {
	r := rule(t, api.Threshold{Above: new(80.0), Share: 0.5, Count: 3, Over: api.Duration(8 * time.Second)})
	// A spell is the seconds at which it was first and last met, and where its worst window begins and how long that is.
	type spell [4]int
	for _, c := range []struct {
		marks         string
		from, atLeast int
		want          []spell
		unsure        bool
	}{
		{marks: "........###........."},
		{marks: "........####........", want: []spell{{12, 16, 5, 8}}},
		{marks: "........####........", from: 12, want: []spell{{13, 16, 6, 8}}},
		{marks: "........####", atLeast: 8, want: []spell{{12, 12, 5, 8}}},
		{marks: "........####...#...#..#####.", want: []spell{{12, 28, 20, 8}}},
		{marks: ".......#####............####", want: []spell{{11, 16, 5, 8}, {28, 28, 21, 8}}},
		{marks: "###          ###", want: []spell{{3, 8, 1, 3}, {16, 16, 14, 3}}},
		{marks: "###..............####", from: 2, want: []spell{{3, 6, 1, 3}, {21, 21, 14, 8}}},
		{marks: "#####....####        ", from: 4, want: []spell{{5, 18, 1, 5}}},
		{marks: "###", atLeast: 8, unsure: true},
		{marks: "####", atLeast: 8, want: []spell{{4, 4, 1, 4}}, unsure: true},
		{marks: "#####", atLeast: 6, want: []spell{{3, 5, 1, 5}}},
	} {
		spells, unsure := r.Spells(past(t, r, series(c.marks), second(c.from)+1, second(len(c.marks)), c.atLeast))
		var got []spell
		for _, s := range spells {
			got = append(got, spell{int(s.First / 1e9), int(s.Last / 1e9), int(s.Worst[0].Taken / 1e9), len(s.Worst)})
		}
		if !slices.Equal(got, c.want) || unsure != c.unsure {
			t.Errorf("%q after %d s, among %d: %v, and unsure is %v", c.marks, c.from, c.atLeast, got, unsure)
		}
	}
}

func TestARiseInABacklogWaitsForMostOfItsReadings(t *testing.T) {
	r := rule(t, api.Threshold{Rise: new(5.0), Count: 4, Over: api.Duration(8 * time.Second)})
	for atLeast, want := range map[int]int{8: 1, 9: 0} {
		spells, unsure := r.Spells(past(t, r, series("......##"), second(7), second(8), atLeast))
		if len(spells) != want || unsure != (want == 0) || want == 1 && len(spells[0].Worst) != 8 {
			t.Errorf("among %d: %+v, and unsure is %v", atLeast, spells, unsure)
		}
	}
}

func TestAHoleInTheReadingsEndsARise(t *testing.T) {
	r := rule(t, api.Threshold{Rise: new(5.0), Count: 4, Over: api.Duration(8 * time.Second)})
	if spells, _ := r.Spells(past(t, r, series("...###        ...###"), 0, second(20), 0)); len(spells) != 2 {
		t.Errorf("%+v", spells)
	}
}

func TestABoilInABacklogIsHeldAgainstItsOwnLength(t *testing.T) {
	r := rule(t, api.Threshold{Above: new(80.0), Share: 0.25, Within: 125})
	for atLeast, want := range map[int]int{64: 1, 68: 0} {
		if spells, _ := r.Spells(past(t, r, series("####"), second(3), second(4), atLeast)); len(spells) != want {
			t.Errorf("among %d: %+v", atLeast, spells)
		}
	}
}

func TestALongRuleIsTriedLessOften(t *testing.T) {
	for over, want := range map[time.Duration]time.Duration{time.Second: time.Second, 3 * time.Minute: time.Second, time.Hour: 30 * time.Second} {
		if got := rule(t, api.Threshold{Above: new(80.0), Over: api.Duration(over)}).Step(); got != want {
			t.Errorf("over %v: every %v", over, got)
		}
	}
}

// at returns readings of one value in some cells.
func at(kPa float64, cells ...int) (readings []danger.Reading) {
	for _, x := range cells {
		readings = append(readings, danger.Reading{Value: exactly(kPa), X: uint8(x), Placed: true})
	}
	return readings
}

func TestALengthOfASubregionOrMoreCrossesBordersToo(t *testing.T) {
	for _, c := range []struct {
		within    float64
		own, east int
		met       bool
	}{
		{500, 200, 199, true}, {500, 200, 200, false}, {750, 100, 227, true}, {750, 100, 228, false}, {1000, 0, 255, true}, {1e6, 0, 255, true},
	} {
		long := rule(t, api.Threshold{Above: new(80.0), Count: 4, Within: c.within})
		neighbour := func(side int) []danger.Reading { return map[int][]danger.Reading{+1: at(90, c.east, c.east)}[side] }
		if long.MetWith(at(90, c.own, c.own), neighbour) != c.met {
			t.Errorf("%+v is wrong", c)
		}
	}
}

func TestALengthAcrossABorder(t *testing.T) {
	// 19.5 m is 10 cells.
	local := rule(t, api.Threshold{Above: new(80.0), Share: 0.5, Count: 4, Within: 19.5})
	for name, c := range map[string]struct {
		own, east []danger.Reading
		met       bool
	}{
		"halves":            {at(90, 251, 255), at(90, 0, 4), true},
		"a cell too long":   {at(90, 251, 255), at(90, 0, 5), false},
		"nearly all here":   {at(90, 247, 247, 247), at(90, 0), true},
		"most of it there":  {at(90, 255, 255), at(90, 0, 0, 0), false},
		"too small a share": {at(90, 255, 255), slices.Concat(at(90, 0, 0), at(50, 0, 0, 0, 0, 0)), false},
		"wholly here":       {at(90, 100, 100, 100, 100), nil, true},
		"far from it":       {at(90, 100, 100), at(90, 0, 0), false},
	} {
		for _, side := range []int{+1, -1} {
			neighbour := func(asked int) []danger.Reading { return map[int][]danger.Reading{side: c.east}[asked] }
			if local.MetWith(c.own, neighbour) != c.met {
				t.Errorf("%s, on side %d: met is %v", name, side, !c.met)
			}
			for _, readings := range [][]danger.Reading{c.own, c.east} {
				for i := range readings {
					readings[i].X = 255 - readings[i].X
				}
			}
		}
	}
	whole := rule(t, api.Threshold{Above: new(80.0), Share: 0.5, Count: 2})
	if whole.MetWith(slices.Concat(at(90, 255, 255), at(50, 0, 0, 0)), func(int) []danger.Reading { return at(90, 0, 0) }) {
		t.Error("a rule for a whole subregion looks next door")
	}
	windows := past(t, local, at(90, 255, 255), 0, second(1), 0)
	windows.Beside = func(roster.Time) danger.Beside {
		return func(int) *danger.Tally { return danger.TallyOf(local, at(90, 0, 0)) }
	}
	if spells, _ := local.Spells(windows); len(spells) != 1 || spells[0].Cells != ".....0" {
		t.Errorf("in hindsight: %+v", spells)
	}
}
