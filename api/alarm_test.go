package api

import "testing"

func TestAnAlarmsPlaceNamesEachLengthThatHasCells(t *testing.T) {
	cells := func(borders ...float64) (runs []CellRun) {
		for i := 0; i < len(borders); i += 2 {
			runs = append(runs, CellRun{KM: KMRange{borders[i], borders[i+1]}})
		}
		return runs
	}
	for want, runs := range map[string][]CellRun{
		"0.12-9.37":                       nil,
		"0.12-0.3 and 9.3-9.37":           cells(0.1, 0.2, 0.2, 0.3, 9.3, 9.4),
		"0.12-0.5 and 4-4.1 and 9.3-9.37": cells(0.1, 0.2, 4, 4.1, 9.3, 9.4, 0, 0.5),
		"0.12-9.37 at 4 places":           cells(0.1, 0.2, 2, 2.1, 4, 4.1, 9.3, 9.4),
	} {
		a := Alarm{Subregions: []int{0}, KM: &KMRange{0.12, 9.37}, Cells: runs}
		if got := a.Place(); got != "subregion 0, km "+want {
			t.Errorf("%s, and not km %s", got, want)
		}
	}
}
