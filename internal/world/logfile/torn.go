package logfile

import (
	"fmt"
	"strings"
)

// checkTorn refuses a row that a power cut may have ended within its measurement: 85.1 would read as 8.
// That is one which ends there although most rows go on, or the file's last, if it lacks both
// its line end and decimals that all the others have.
func checkTorn(rows []row) error {
	var measured []*row
	longer := 0
	for i := range rows {
		if r := &rows[i]; startsNumber(r.cells[valueCell]) {
			measured = append(measured, r)
			if !r.endsInValue() {
				longer++
			}
		}
	}
	fewest := len(digits)
	for i, r := range measured {
		if r.endsInValue() && 2*longer > len(measured) || r.unended && r.endsInValue() && i > 1 && decimals(r) < fewest {
			return fmt.Errorf("line %d: the row seems cut short at %.40q: complete or remove it", r.line, r.cells[valueCell])
		}
		fewest = min(fewest, decimals(r))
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
