package logfile

import (
	"math"
	"slices"
	"strings"
)

// A logger that starts again may end the row that a power cut tore. If the measurement was its last cell, only
// the rows around it can show that. Each sign counts only in a file where whole rows do not look the same.

// mostCodes bounds the work on a file that writes its codes in ever new ways.
const mostCodes = 16

// paddedForEachCut is how many trailing zeros show a logger's fixed format. A person may type 51.0 and then 53.
const paddedForEachCut = 4

// measurement is a row that has one, and its number.
type measurement struct {
	*row
	text  string
	value float64
}

// checkEnded refuses a row that ends in what seems only the beginning of its measurement. values has each row's, or NaN.
func checkEnded(rows []row, values []float64, spec *Spec) error {
	var all []measurement
	var codes []string
	for i := range rows {
		if text := rows[i].cells[valueCell]; !math.IsNaN(values[i]) {
			all = append(all, measurement{&rows[i], text, values[i]})
		} else if startsNumber(text) && len(codes) < mostCodes && !slices.Contains(codes, text) {
			codes = append(codes, text)
		}
	}
	if len(all) < 2 {
		return nil
	}
	// noisy counts the dips that no tear explains, and padded the cells that show a fixed number of decimals.
	var cutDigits, cutDecimals []measurement
	var noisy, padded, exponents int
	for i, m := range all {
		before, after := neighbours(all, i)
		switch {
		case before.row == after.row && decimals(before.text) == 0 && !m.beginsCode(codes, before, after): // a typed series may begin or end with any step
		case m.lacksDigits(before, after) || m.beginsCode(codes, before, after):
			cutDigits = append(cutDigits, m)
		case m.dips(before, after):
			noisy++
		}
		if m.lacksDecimals(before, after, spec) {
			cutDecimals = append(cutDecimals, m)
		} else if m.hasExponent() {
			exponents++
		} else if decimals(m.text) > 0 && strings.HasSuffix(m.text, "0") {
			padded++
		}
	}
	if exponents > 1 {
		padded += exponents
	}
	var torn []measurement
	if noisy < len(cutDigits) {
		torn = cutDigits
	}
	for _, m := range cutDecimals {
		typed := exponents <= 1 && !strings.HasSuffix(m.text, ".")
		if padded >= len(cutDecimals) && (!typed || padded >= paddedForEachCut*len(cutDecimals)) {
			torn = append(torn, m)
		}
	}
	for _, m := range torn {
		if m.endsInValue() {
			return damagedRow(m.line, "the row seems cut short at %.40q: remove it or, if it is whole, write it in full, with decimals", m.text)
		}
	}
	return nil
}

// neighbours gives the first and the last of several their one neighbour twice.
func neighbours(all []measurement, i int) (before, after measurement) {
	switch i {
	case 0:
		return all[1], all[1]
	case len(all) - 1:
		return all[i-1], all[i-1]
	}
	return all[i-1], all[i+1]
}

func (m measurement) hasExponent() bool { return strings.ContainsAny(m.text, "eE") }

func (m measurement) dips(before, after measurement) bool {
	return 2*math.Abs(m.value) < min(math.Abs(before.value), math.Abs(after.value))
}

// lacksDigits reports whether a whole number is a dip that further digits would fill, as 8 is between 85.1 and 85.3.
func (m measurement) lacksDigits(before, after measurement) bool {
	const near = 0.1
	if strings.ContainsAny(m.text, ".,eE") || !m.dips(before, after) || m.value*before.value <= 0 || m.value*after.value <= 0 {
		return false
	}
	low, high := min(math.Abs(before.value), math.Abs(after.value)), max(math.Abs(before.value), math.Abs(after.value))
	for x, scale := math.Abs(m.value), 10.0; x*scale <= (1+near)*high && !math.IsInf(x*scale, 0); scale *= 10 {
		if (x+1)*scale >= (1-near)*low {
			return true
		}
	}
	return false
}

// beginsCode reports whether a cell is far from its neighbours, and begins one of the file's codes, as -99 does.
func (m measurement) beginsCode(codes []string, before, after measurement) bool {
	far := 2*min(math.Abs(m.value-before.value), math.Abs(m.value-after.value)) > math.Abs(m.value)
	return far && m.value < 0 && slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(code, m.text) })
}

// lacksDecimals reports whether a cell is shorter than both its neighbours, by decimals that would matter.
func (m measurement) lacksDecimals(before, after measurement, spec *Spec) bool {
	return decimals(m.text) < decimals(before.text) && decimals(before.text) == decimals(after.text) && len(m.text) < min(len(before.text), len(after.text)) &&
		m.text != "0" && (before.hasExponent() || restMatters(m.text, spec))
}
