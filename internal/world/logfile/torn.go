package logfile

import (
	"cmp"
	"math"
	"strings"
	"time"

	"example.com/levee/internal/platform/lazy"
)

// unseen is a difference, in kPa or percent, that is far finer than a sensor's tenths.
const unseen = 0.011

// checkTorn refuses a row that a power cut may have ended within its measurement: 85.1 would read as 8.
// That is one which ends there although most rows go on, unless it has as many decimals as any.
// It is also the file's last, if that has no line end and is shorter than the others.
func checkTorn(rows []row, spec *Spec) error {
	var measured []*row
	var written shape
	longer := 0
	for i := range rows {
		r := &rows[i]
		if !startsNumber(r.cells[valueCell]) {
			continue
		}
		if measured = append(measured, r); !r.endsInValue() {
			longer++
		}
		if !r.unended {
			written.note(r.cells[valueCell])
		}
	}
	for _, r := range measured {
		switch cell := r.cells[valueCell]; {
		case !r.endsInValue():
		case 2*longer > len(measured) && decimals(cell) < max(1, written.decimals):
			return damagedRow(r.line, "the row seems cut short at %.40q: complete or remove it", cell)
		case r.unended && written.exceeds(cell, spec):
			return damagedRow(r.line, "the row seems cut short at %.40q: remove it or, if it is whole, add a line end", cell)
		}
	}
	return nil
}

// checkShifted refuses a row that is shorter than one near it, and whose cells fit that one's better if they are moved to the right.
func checkShifted(rows []row) error {
	apart := func(a, b string) float64 {
		x, isX := parseNumber(strings.Replace(a, ",", ".", 1), point)
		y, isY := parseNumber(strings.Replace(b, ",", ".", 1), point)
		if !isX || !isY {
			return math.NaN()
		}
		return math.Abs(x - y)
	}
	const near = 8
	for i := range rows {
		r := &rows[i]
		for j := max(0, i-near); j < min(len(rows), i+near+1); j++ {
			whole := &rows[j]
			if r.width >= whole.width || r.header != whole.header {
				continue
			}
			value, was := r.cells[valueCell], whole.cells[valueCell]
			if jump := apart(value, was); 4*apart(r.left, was) < min(jump, apart(r.left, whole.left)) && 4*apart(value, whole.right) < jump {
				return damagedRow(r.line, "the row seems to lack a cell before %.40q: put in an empty one, or end the row with one if its last is missing", r.left)
			}
		}
	}
	return nil
}

// checkStamps refuses a row that may have been torn within its time: 2024-01-15 04:00 would read as 1 January. That is one
// which ends in a shorter time than the row before has, and is alone in going back, or in leaving the logger's step.
func checkStamps(rows []row, times []time.Time) error {
	for i := 1; i < len(rows); i++ {
		r := &rows[i]
		if r.width != max(r.header.at[dateCell], r.header.at[timeCell])+1 || r.cells[valueCell] == "" || len(r.stamp()) >= len(rows[i-1].stamp()) {
			continue
		}
		ascending := i > 1 && times[i-2].Before(times[i-1]) && (i+1 == len(rows) || times[i-1].Before(times[i+1]))
		if (ascending || i == 1 && r.unended) && times[i].Before(times[i-1]) || ascending && endsEarly(r.stamp(), rows[i-1].stamp()) && offStep(times, i) {
			return damagedRow(r.line, "the row seems cut short at %.40q: remove it or, if it is whole, write its time in full", r.stamp())
		}
	}
	return nil
}

var digitRun = lazy.Regexp(`\d+`)

// endsEarly reports whether a time has fewer numbers than a whole one, or ends in fewer digits.
func endsEarly(stamp, whole string) bool {
	has, wants := digitRun().FindAllString(stamp, -1), digitRun().FindAllString(whole, -1)
	return len(has) < len(wants) || len(has) == len(wants) && len(has) > 0 && len(has[len(has)-1]) < len(wants[len(has)-1])
}

// offStep reports whether a time lies off the step that the three before it keep, and the next, if any, is on it again.
func offStep(times []time.Time, i int) bool {
	if i < 3 {
		return false
	}
	step := times[i-1].Sub(times[i-2])
	on := func(t time.Time) bool { return t.Sub(times[i-1])%step == 0 }
	if step <= 0 || times[i-2].Sub(times[i-3]) != step || on(times[i]) {
		return false
	}
	// A logger that has just halved its step is back on the old one too.
	return i+1 == len(times) || on(times[i+1]) && times[i+1].Sub(times[i]) != times[i].Sub(times[i-1])
}

// shape is how a column's measurements are written: their most decimals, how many have an exponent, and the latest.
type shape struct {
	decimals, exponents int
	latest              string
}

// note passes over codes, which have a shape of their own.
func (s *shape) note(cell string) {
	if missingCode().MatchString(strings.Replace(cell, ",", ".", 1)) {
		return
	}
	s.decimals, s.latest = max(s.decimals, decimals(cell)), cell
	if strings.ContainsAny(cell, "eE") {
		s.exponents++
	}
}

// exceeds reports whether a cell lacks digits that the others have, and that would matter.
func (s *shape) exceeds(cell string, spec *Spec) bool {
	if s.decimals == 0 {
		// A whole number that has lost a digit is a tenth of what it was. From 1010 to 990 is just a fall.
		x, _ := parseNumber(cell, point)
		before, _ := parseNumber(s.latest, point)
		return len(cell) < len(s.latest) && 2*math.Abs(x) < math.Abs(before)
	}
	return decimals(cell) < s.decimals && (s.exponents > 1 || restMatters(cell, spec))
}

// restMatters reports whether further digits could change a cell noticeably. With no decimals, they may be whole ones.
func restMatters(cell string, spec *Spec) bool {
	u, _ := unitOf(spec.Unit)
	return decimals(cell) == 0 || math.Abs(cmp.Or(spec.Scale, 1))*u.size*math.Pow10(-decimals(cell)) > unseen
}

func (r *row) endsInValue() bool { return r.width == r.header.at[valueCell]+1 }

func decimals(cell string) int {
	if mark := strings.LastIndexAny(cell, ".,"); mark >= 0 {
		return len(cell) - mark - 1
	}
	return 0
}
