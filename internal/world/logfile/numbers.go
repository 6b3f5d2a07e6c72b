package logfile

import (
	"fmt"
	"iter"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/internal/platform/lazy"
)

// The decimal marks.
const (
	point = "point"
	comma = "comma"
)

const digits = "0123456789"

var (
	// Loggers and spreadsheets write these words and codes for no measurement.
	missingWords = []string{"nan", "na", "n/a", "#n/a", "null", "none", "-", "--", "---", "inf", "-inf", "+inf"}
	sureCode     = lazy.Regexp(`^-(9{3,}(\.9+)?|[67]999)$`)
	// The other codes may also be measurements, as 999.9 hPa and a suction of -99.9 kPa are: see dropCodes.
	missingCode = lazy.Regexp(`^(-?(9{3,}(\.9+)?|8{3,}(\.8+)?|[67]999)|-(99(\.9+)?|9\.9{2,}|88\.8+|7{3,}(\.7+)?|77\.7+))$`)

	signs   = strings.NewReplacer("\u2212", "-", "\u00a0", " ", "\u202f", " ", "\u2009", " ", "\u2019", "'")
	numbers = map[string]func() *regexp.Regexp{
		point: lazy.Regexp(`^[+-]?(\d+|[1-9]\d{0,2}([, ']\d{3})+)?(\.\d*)?([eE][+-]?\d+)?$`),
		comma: lazy.Regexp(`^[+-]?(\d+|[1-9]\d{0,2}([. ']\d{3})+)?(,\d*)?([eE][+-]?\d+)?$`),
	}
	plain = map[string]*strings.Replacer{
		point: strings.NewReplacer(",", "", " ", "", "'", ""),
		comma: strings.NewReplacer(".", "", " ", "", "'", "", ",", "."),
	}
)

func startsNumber(cell string) bool {
	cell = strings.TrimLeft(cell, "+-\u2212.,")
	return cell != "" && strings.Contains(digits, cell[:1])
}

func parseNumber(cell, mark string) (float64, bool) {
	cell = signs.Replace(cell)
	x, err := strconv.ParseFloat(plain[mark].Replace(cell), 64)
	return x, err == nil && numbers[mark]().MatchString(cell)
}

// readNumbers returns each row's value as a number, or NaN where it is missing.
func readNumbers(t *table, times []time.Time, spec *Spec) ([]float64, error) {
	mark, err := decimalMark(t, spec)
	if err != nil {
		return nil, err
	}
	var codes []float64
	for _, word := range spec.Missing {
		// A code may be listed as the file writes it, or as the scenario writes its other numbers.
		for _, its := range []string{mark, point} {
			if x, ok := parseNumber(word, its); ok {
				codes = append(codes, x)
			}
		}
	}
	values := make([]float64, len(t.rows))
	for i, r := range t.rows {
		text := r.cells[valueCell]
		x, ok := parseNumber(text, mark)
		switch {
		case ok && !slices.Contains(codes, x) && !sureCode().MatchString(shortest(x)):
			values[i] = x
		// RDB files give a reason, such as "Ice" or "Eqp", in place of the value.
		case ok, index(missingWords, text) >= 0, text == "", index(spec.Missing, text) >= 0, t.rdb && !strings.ContainsAny(text, digits):
			values[i] = math.NaN()
		case strings.Trim(text, digits+".,+- ") == "":
			return nil, damagedRow(r.line, "%.40q is not a number with a decimal %s: correct it, or list it under missing", text, mark)
		case startsNumber(text):
			return nil, damagedRow(r.line, "%.40q is not a number alone: leave only that in the cell, or check that column %q is the measurement's", text, spec.Column)
		default:
			return nil, damagedRow(r.line, "%.40q is not a number: correct it, or list it under missing", text)
		}
	}
	inTimeOrder(values, times, dropCodes)
	return values, nil
}

// inTimeOrder lets edit change the values as they follow each other in time, whatever the order of their rows.
// Rows that inOrder will merge are one value to it.
func inTimeOrder(values []float64, times []time.Time, edit func([]float64)) {
	rows := make([]int, len(values))
	for i := range rows {
		rows[i] = i
	}
	slices.SortStableFunc(rows, func(a, b int) int { return times[a].Compare(times[b]) })
	var ordered []float64
	at := make([]int, len(values))
	for i, row := range rows {
		x, last := values[row], len(ordered)-1
		switch again := i > 0 && times[row].Equal(times[rows[i-1]]); {
		case again && math.IsNaN(ordered[last]):
			ordered[last] = x
		case !again || !math.IsNaN(x) && x != ordered[last]:
			ordered = append(ordered, x)
		}
		at[row] = len(ordered) - 1
	}
	edit(ordered)
	for row, x := range values {
		if !math.IsNaN(x) {
			values[row] = ordered[at[row]]
		}
	}
}

func shortest(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }

// dropCodes makes each value that is like a code missing, unless the measurement in a row before or after it is within a
// tenth of it, or it lies between measurements in the two rows right beside it and is none of the commonest, such as 9999.
// A file's only row stays, since nothing speaks against it.
func dropCodes(values []float64) {
	const near = 0.1
	coded := make([]bool, len(values))
	for i, x := range values {
		coded[i] = missingCode().MatchString(shortest(x))
	}
	var beside [2][]float64
	for side, rows := range []iter.Seq2[int, float64]{slices.All(values), slices.Backward(values)} {
		beside[side] = make([]float64, len(values))
		measured := math.NaN()
		for i, x := range rows {
			if beside[side][i] = measured; !coded[i] && !math.IsNaN(x) {
				measured = x
			}
		}
	}
	for i, x := range values {
		before, after := x-beside[0][i], x-beside[1][i]
		onRamp := before*after < 0 && !sureCode().MatchString(shortest(-x)) && beside[0][i] == values[i-1] && beside[1][i] == values[i+1]
		fits := math.Abs(before) <= near*math.Abs(x) || math.Abs(after) <= near*math.Abs(x) || onRamp
		if coded[i] && !fits && len(values) > 1 {
			values[i] = math.NaN()
		}
	}
}

// decimalMark goes by the first number that reads only one way. Where all read
// both ways, as 1.234 does, it assumes a point only in files that are not
// written with semicolons.
func decimalMark(t *table, spec *Spec) (string, error) {
	if spec.Decimal != "" {
		return spec.Decimal, nil
	}
	var doubt error
	for _, r := range t.rows {
		cell := r.cells[valueCell]
		if !strings.ContainsAny(cell, ".,") {
			continue
		}
		withPoint, pointFits := parseNumber(cell, point)
		withComma, commaFits := parseNumber(cell, comma)
		switch {
		case pointFits && !commaFits:
			return spec.settleDecimal(point), nil
		case commaFits && !pointFits:
			return spec.settleDecimal(comma), nil
		case pointFits && doubt == nil && (t.delimiter == ';' || strings.Contains(cell, ",")):
			doubt = fmt.Errorf("line %d: %q could be %v or %v: set decimal to %s or %s", r.line, cell, withPoint, withComma, point, comma)
		}
	}
	return point, doubt
}

// settleDecimal keeps a mark for the later pieces of a file that is followed, and returns it.
func (s *Spec) settleDecimal(mark string) string {
	if s.fed {
		s.Decimal = mark
	}
	return mark
}
