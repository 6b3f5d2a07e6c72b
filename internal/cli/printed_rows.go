package cli

import (
	"maps"
	"time"

	"example.com/levee/api"
)

// printedRows is the readings that a watch has printed. They go by the minute in which they were
// taken, so that those which have left the window are forgotten without a look at the others.
type printedRows map[api.Time]map[api.Reading]bool

const minuteMillis = api.Time(time.Minute / time.Millisecond)

// isNew notes a reading, and reports whether it had not been printed.
func (p *printedRows) isNew(r api.Reading) bool {
	if *p == nil {
		*p = printedRows{}
	}
	minute := (*p)[r.Time/minuteMillis]
	if minute == nil {
		minute = map[api.Reading]bool{}
		(*p)[r.Time/minuteMillis] = minute
	}
	printed := minute[r]
	minute[r] = true
	return !printed
}

func (p *printedRows) forgetBefore(t api.Time) {
	maps.DeleteFunc(*p, func(minute api.Time, _ map[api.Reading]bool) bool { return minute < t/minuteMillis })
}
