package logfile

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"example.com/levee/internal/platform/lazy"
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
	{[]string{"kPa", "kN/m2", "kilopascal", "cbar"}, roster.Pressure, 1},
	{[]string{"Pa", "N/m2", "pascal"}, roster.Pressure, 0.001},
	{[]string{"hPa", "mbar", "hectopascal", "millibar"}, roster.Pressure, 0.1},
	{[]string{"MPa", "N/mm2", "MN/m2"}, roster.Pressure, 1000},
	{[]string{"bar"}, roster.Pressure, 100},
	{[]string{"dbar", "decibar"}, roster.Pressure, 10},
	{[]string{"atm"}, roster.Pressure, 101.325},
	{[]string{"kgf/cm2", "kg/cm2"}, roster.Pressure, 98.0665},
	{[]string{"psf", "lbf/ft2", "lb/ft2"}, roster.Pressure, 0.047880259},
	{[]string{"ksf", "kip/ft2"}, roster.Pressure, 47.880259},
	{[]string{"psi", "lbf/in2", "lb/in2"}, roster.Pressure, 6.894757293},
	{[]string{"mmHg", "Torr"}, roster.Pressure, 0.133322387},
	{[]string{"inHg"}, roster.Pressure, 3.386389},
	{[]string{"m", "metre", "meter"}, roster.Pressure, metreOfWater},
	{[]string{"cm", "centimetre", "centimeter"}, roster.Pressure, metreOfWater / 100},
	{[]string{"mm", "millimetre", "millimeter"}, roster.Pressure, metreOfWater / 1000},
	{[]string{"ft", "feet", "foot"}, roster.Pressure, metreOfWater * 0.3048},
	{[]string{"in", "inch", "inches"}, roster.Pressure, metreOfWater * 0.0254},
	{[]string{"percent", "%", "vol%", "%vol", "%v/v", "%VWC"}, roster.Moisture, 1},
	{[]string{"m3/m3", "m^3/m^3", "cm3/cm3", "dm3/dm3", "mm3/mm3", "ft3/ft3", "in3/in3", "L/L", "LL-1", "LL−1", "L.L-1", "fraction"}, roster.Moisture, 100},
}

// afterLength is what may follow a length and leave its size alone: what the
// column is of, as in "ft H2O", or what it is measured from, as in "cm t.o.v. NAP".
var afterLength = lazy.Regexp(`(?i) ?(h2[o0]|w\.?[cgsk]\.?|(of )?water|([+-]|t\.?o\.?v\.?|[uü]\.?)? ?(nap|taw|n?hn|(?-i:NN|A?OD)|ngf|ahd|a?[ms]sl|asl|bg[ls]|n[ag]vd ?\d*))$`)

// reference says after a pressure's unit that it is gauge, absolute or differential: "barg", "psia", "kPa(g)", "bar abs.".
var reference = lazy.Regexp(`(?i)^(.*(?:pa|bar|psi|psf)) ?[(\[-]?(g|a|d|gauge|abs\.?|absolute)[)\]]?$`)

// absolute matches the ways in which a heading says so: "Abs. Pres", "AbsPres", "P_abs", "Pabs", "kPa (a)".
var absolute = lazy.Regexp(`(?:^|[^\pL])(?i:p?abs)(?:$|[^\p{Ll}]|(?i:olu|pres))|\p{Ll}Abs(?:$|[^\p{Ll}]|olu)|(?i:(?:pa|bar|psi) ?[(\[]a[)\]])`)

// perPower is a divisor that is written with a negative exponent: "m3 m-3", "m3.m-3", "kN·m⁻²".
var perPower = lazy.Regexp(`(?:[ .·⋅*_]+|([23]))((?:[cdm]?m|ft|in))[-−–]([23])($|[^\pL\pN])`)

// twoVolumes is a volume to a volume, whatever signs stand between the letters and digits: "m3_m3", "m^3 m^{-3}".
var twoVolumes = lazy.Regexp(`([cdm]?m)[^\pL\pN]{0,3}3[^\pL\pN]{0,3}([cdm]?m)(?:[^\pL\pN]{0,2}[({][-−]3[)}]|[^\pL\pN]{0,3}3)`)

// exponentMarks are what may stand between a unit and its exponent.
var exponentMarks = strings.NewReplacer("^{-2}", "-2", "^{-1}", "-1", "^", "", "**", "")

// withPlainPowers writes exponents as the table of units does.
func withPlainPowers(text string) string {
	text = twoVolumes().ReplaceAllString(norm.NFKC.String(text), "${1}3/${2}3")
	return perPower().ReplaceAllString(exponentMarks.Replace(text), "$1/$2$3$4")
}

// lookUp finds a unit however its name is spaced, raised or lowered: "mm Hg", "m³/m³", "ft H₂O", "Meters".
func lookUp(name string) (unit, bool) { return lookUpPlain(withPlainPowers(name)) }

// addedSpelling matches the names that 0.5.0 did not know, without their spaces. Nor did it know withPlainPowers.
var addedSpelling = lazy.Regexp(`(?i)h20|%v/v|%vwc|(dm|mm|ft|in)3/|l/l|l\.?l[-−]1`)

// fileUnit is lookUp for a name in the Spec's file.
func (s *Spec) fileUnit(name string) (unit, bool) {
	if !s.oldSpellings {
		return lookUp(name)
	}
	if name = norm.NFKC.String(name); addedSpelling().MatchString(strings.ReplaceAll(name, " ", "")) {
		return unit{}, false
	}
	return lookUpPlain(name)
}

func lookUpPlain(name string) (unit, bool) {
	for _, bare := range []string{name, afterLength().ReplaceAllString(name, ""), reference().ReplaceAllString(name, "$1")} {
		bare = strings.ReplaceAll(strings.TrimSuffix(bare, "."), " ", "")
		for _, u := range units {
			if slices.ContainsFunc(u.names, func(n string) bool {
				return strings.EqualFold(n, bare) || len(n) > 2 && strings.EqualFold(n+"s", bare)
			}) {
				return u, true
			}
		}
	}
	return unit{}, false
}

// isUnit reports whether a cell has a unit and nothing else, but for brackets.
func (s *Spec) isUnit(cell string) bool {
	_, known := s.fileUnit(strings.Trim(cell, "()[]{} "))
	return known
}

func unitOf(name string) (unit, error) {
	if u, known := lookUp(name); known {
		return u, nil
	}
	var all []string
	for _, u := range units {
		all = append(all, u.names[0])
	}
	return unit{}, fmt.Errorf("unknown unit %q: use one of %s", name, strings.Join(all, ", "))
}

// mention is a unit as a file writes it. The zero mention is of none.
type mention struct {
	written string
	unit
}

// contradicts reports whether the file and the Spec give different units.
func (m mention) contradicts(spec *Spec) bool {
	stated, _ := lookUp(spec.Unit)
	return m.written != "" && m.names[0] != stated.names[0]
}

// check refuses a column whose unit contradicts the Spec. The text is where the file says so.
func (m mention) check(text string, spec *Spec) error {
	from := reference().FindStringSubmatch(m.written)
	withAir := spec.Kind() == roster.Pressure && (absolute().MatchString(text) || from != nil && strings.EqualFold(from[2][:1], "a"))
	switch {
	case spec.Scale != 0: // a scaled column is in the file's unit no longer
	case m.contradicts(spec):
		return fmt.Errorf("the file gives %q in %s, but the scenario says %s: correct the unit or, if the file is wrong, set scale to 1", spec.Column, m.written, spec.Unit)
	case withAir && !spec.fed && spec.Barometer == "" && spec.Offset == 0:
		return fmt.Errorf("the file gives %q as absolute pressure: name a barometer, or subtract the air with offset", spec.Column)
	}
	return nil
}

// unitIn finds the unit in a heading such as "kPa", "Pres, psi", "Level[cm NAP]" or "stage_ft_avg".
func unitIn(heading string, spec *Spec) mention {
	kind := spec.Kind()
	heading = heading[:min(len(heading), longestRemark)]
	for _, phrase := range slices.Backward(phrases(heading)) {
		if u, known := spec.fileUnit(phrase); known {
			return mention{phrase, u}
		}
	}
	// A word among others is less sure. "moisture 10 cm" gives a depth, "P_in" an
	// inlet, "bar_pressure" the air's, and "PZ_M" and "Sand Bar well" places.
	all := words(heading)
	for _, word := range words(withPlainPowers(heading)) { // a quotient is sure, though it was written as two words
		if u, known := lookUp(word); known && !spec.oldSpellings && u.kind == kind && strings.Contains(word, "/") {
			return mention{word, u}
		}
	}
	for i, word := range slices.Backward(all) {
		u, known := spec.fileUnit(word)
		if !known || u.kind != kind || word == "in" || i > 0 && startsNumber(all[i-1]) && !setOff(heading, word) {
			continue
		}
		if readsAsUnit(all, i, u) {
			return mention{word, u}
		}
	}
	return mention{}
}

// readsAsUnit reports whether the i-th word of a heading, which spells a unit, is written and placed as one.
func readsAsUnit(all []string, i int, u unit) bool {
	word := all[i]
	if i == 0 && word == "bar" {
		return false
	}
	return slices.Contains(u.names, word) || len(word) > 2 && (word != "Bar" || i == len(all)-1)
}

// setOff reports whether a word begins a phrase, so that no number before it is its amount: "well 3 (m above datum)".
func setOff(heading, word string) bool {
	return slices.ContainsFunc(phrases(heading), func(phrase string) bool { return strings.HasPrefix(phrase, word+" ") })
}
