package logfile

import (
	"fmt"
	"strings"
)

// checkTorn refuses a row that a power cut may have ended within its measurement: 85.1 would read as 8.
// That is one which ends there although most rows go on, unless it has as many decimals as any. It is also
// the file's last, if that has no line end, and fewer decimals than the fixed number of all the others.
func checkTorn(rows []row) error {
	var measured []*row
	longer, most := 0, 0
	for i := range rows {
		if r := &rows[i]; startsNumber(r.cells[valueCell]) {
			measured, most = append(measured, r), max(most, decimals(r))
			if !r.endsInValue() {
				longer++
			}
		}
	}
	fixed := true
	for i, r := range measured {
		short := decimals(r) < most
		if r.endsInValue() && (2*longer > len(measured) && (short || most == 0) || r.unended && i > 1 && fixed && short) {
			return fmt.Errorf("line %d: the row seems cut short at %.40q: complete or remove it", r.line, r.cells[valueCell])
		}
		fixed = fixed && !short
	}
	return nil
}

func (r *row) endsInValue() bool { return r.width == r.header.at[valueCell]+1 }

func decimals(r *row) int {
	cell := r.cells[valueCell]
	if mark := strings.LastIndexAny(cell, ".,"); mark >= 0 {
		return len(cell) - mark - 1
	}
	return 0
}
