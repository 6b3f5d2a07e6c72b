package logfile

import (
	"fmt"
	"slices"
	"strings"

	"example.com/levee/internal/proto/roster"
)

// unit is size kPa or percent.
type unit struct {
	names []string
	kind  roster.Kind
	size  float64
}

// metreOfWater is in kPa: 1,000 kg/m3 under standard gravity.
const metreOfWater = 9.80665

var units = []unit{
	{[]string{"kPa"}, roster.Pressure, 1},
	{[]string{"Pa"}, roster.Pressure, 0.001},
	{[]string{"hPa", "mbar"}, roster.Pressure, 0.1},
	{[]string{"MPa"}, roster.Pressure, 1000},
	{[]string{"bar"}, roster.Pressure, 100},
	{[]string{"psi", "psig", "psia"}, roster.Pressure, 6.894757293},
	{[]string{"mmHg", "Torr"}, roster.Pressure, 0.133322387},
	{[]string{"inHg"}, roster.Pressure, 3.386389},
	{[]string{"m", "mH2O"}, roster.Pressure, metreOfWater},
	{[]string{"cm", "cmH2O"}, roster.Pressure, metreOfWater / 100},
	{[]string{"mm", "mmH2O"}, roster.Pressure, metreOfWater / 1000},
	{[]string{"ft", "feet", "ftH2O"}, roster.Pressure, metreOfWater * 0.3048},
	{[]string{"in", "inH2O"}, roster.Pressure, metreOfWater * 0.0254},
	{[]string{"percent", "%"}, roster.Moisture, 1},
	{[]string{"m3/m3", "m^3/m^3", "fraction"}, roster.Moisture, 100},
}

func unitOf(name string) (unit, error) {
	var all []string
	for _, u := range units {
		for _, n := range u.names {
			if strings.EqualFold(n, name) {
				return u, nil
			}
		}
		all = append(all, u.names[0])
	}
	return unit{}, fmt.Errorf("unknown unit %q: use one of %s", name, strings.Join(all, ", "))
}

// checkUnit refuses a column whose name or row of units contradicts the Spec.
func checkUnit(heading string, spec *Spec) error {
	stated, _ := unitOf(spec.Unit)
	written, found := unitIn(heading, stated.kind)
	switch {
	case written != "" && found.names[0] != stated.names[0]:
		return fmt.Errorf("the file gives %q in %s, but the scenario says %s: correct the unit or, if the file is wrong, set scale to 1", spec.Column, written, spec.Unit)
	case strings.EqualFold(written, "psia") && spec.Barometer == "" && spec.Offset == 0:
		return fmt.Errorf("the file gives %q as absolute pressure: name a barometer, or subtract the air with offset", spec.Column)
	}
	return nil
}

// unitIn finds the unit in a heading such as "kPa", "Pres, psi", "Level[cm]" or "stage_ft".
func unitIn(heading string, kind roster.Kind) (written string, found unit) {
	for _, phrase := range slices.Backward(phrases(heading)) {
		if u, err := unitOf(phrase); err == nil {
			return phrase, u
		}
	}
	// A last word is less sure: "moisture 10 cm" gives a depth, "P_in" an inlet and "PZ_M" a place.
	all := words(heading)
	if len(all) < 2 || startsNumber(all[len(all)-2]) {
		return "", unit{}
	}
	last := all[len(all)-1]
	if u, err := unitOf(last); err == nil && u.kind == kind && last != "in" && (len(last) > 2 || slices.Contains(u.names, last)) {
		return last, u
	}
	return "", unit{}
}
