package sheet

import (
	"iter"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Choice says which rows of its sheets a query wants, whatever their times.
type Choice struct {
	Plan   *roster.Plan
	Values roster.Range
	// Sensors and KM let every row through if they are nil.
	Sensors api.SensorSet
	KM      *api.KMRange
}

// Cursor stands for the chosen rows of some sheets that were taken in From < time <= To. It never changes, and its zero value has no rows.
type Cursor struct {
	*Choice
	Sheets   []Sheet
	From, To api.Time
}

// opened is a sheet's rows in a cursor's window, chosen or not.
type opened struct {
	rows
	subregion int
	began     api.Time
}

func (c *Cursor) open(s Sheet) opened {
	m := markOf(s)
	o := opened{rowsOf(s), m.subregion(), c.Plan.PeriodStart(m.first()).Stamp()}
	_, o.rows = c.cutAfter(o, c.From)
	o.rows, _ = c.cutAfter(o, c.To)
	return o
}

// cutAfter divides the rows into those up to a time, and the rest.
func (c *Cursor) cutAfter(o opened, t api.Time) (upTo, after rows) {
	switch millis := int64(t - o.began); {
	case millis < 0:
		return "", o.rows
	case millis >= c.Plan.Period.Milliseconds():
		return o.rows, ""
	default:
		return o.cut(firstRowAt(millis + 1))
	}
}

// reading returns a row in full, if it is chosen.
func (c *Choice) reading(o *opened, r Row) (_ api.Reading, chosen bool) {
	if !c.Values.Contains(r.value()) || len(c.Sensors) > 0 && !c.Sensors.Contains(r.sensor()) {
		return api.Reading{}, false
	}
	km := c.Plan.KM(o.subregion, r.x())
	full := api.Reading{Sensor: r.sensor(), Subregion: o.subregion, Time: o.began + api.Time(r.millis()), Value: r.value().Float(), KM: km}
	return full, c.KM == nil || c.KM.Contains(km)
}

// All yields the rows in an answer's order.
func (c *Cursor) All(yield func(api.Reading) bool) {
	for _, s := range c.Sheets {
		o := c.open(s)
		for i := range o.len() {
			if r, chosen := c.reading(&o, o.at(i)); chosen && !yield(r) {
				return
			}
		}
	}
}

// Most returns a number of rows that the cursor does not exceed.
func (c *Cursor) Most() (rows int) {
	for _, s := range c.Sheets {
		rows += rowsOf(s).len()
	}
	return rows
}

// AnyAt reports whether one of a slot's rows in a subregion meets a condition.
func (c *Cursor) AnyAt(subregion, sensor int, taken api.Time, meets func(api.Reading) bool) bool {
	if len(c.Sheets) == 0 || taken <= c.From || taken > c.To {
		return false
	}
	place := placeOf(subregion, c.Plan.PeriodAt(roster.TimeOf(taken.UTC())))
	at := from(c.Sheets, place)
	if at == len(c.Sheets) || markOf(c.Sheets[at]).place() != place {
		return false
	}
	o := c.open(c.Sheets[at])
	_, o.rows = c.cutAfter(o, taken-1)
	for i := 0; i < o.len() && o.began+api.Time(o.at(i).millis()) == taken; i++ {
		if r, chosen := c.reading(&o, o.at(i)); chosen && r.Sensor == sensor && meets(r) {
			return true
		}
	}
	return false
}

// MoveTo returns the rows that only this cursor has, and those that only the next has. Both must have the same Choice, unless one is zero.
// It reads no row of a sheet that both have, unless an end of the window has moved across that.
func (c *Cursor) MoveTo(next *Cursor) (gone, added []api.Reading) {
	const usual = 32 // what half a second brings to a flooded query
	gone, added = make([]api.Reading, 0, usual), make([]api.Reading, 0, usual)
	for before, after := range Pairs(c.Sheets, next.Sheets) {
		if before == after && c.hasAllOf(before) && next.hasAllOf(after) {
			continue
		}
		var was, is opened
		if before != (Sheet{}) {
			was = c.open(before)
		}
		if after != (Sheet{}) {
			is = next.open(after)
		}
		was.rows, is.rows = differing(was.rows, is.rows)
		gone, added = c.appendLacking(gone, &was, is.rows), next.appendLacking(added, &is, was.rows)
	}
	return gone, added
}

// differing takes off the rows with which two lists begin alike, or all of one if the other ends with that.
// The first is usual for the newest sheet, and the second for the oldest.
func differing(a, b rows) (_, _ rows) {
	if rest, ends := strings.CutSuffix(string(a), string(b)); ends {
		return rows(rest), ""
	}
	alike := 0
	for alike < min(a.len(), b.len()) && a.at(alike) == b.at(alike) {
		alike++
	}
	return a[alike*rowBytes:], b[alike*rowBytes:]
}

// hasAllOf reports whether a sheet's period lies wholly in the window.
func (c *Cursor) hasAllOf(s Sheet) bool {
	began := c.Plan.PeriodStart(markOf(s).first()).Stamp()
	return c.From < began && began+api.Time(c.Plan.Period.Milliseconds())-1 <= c.To
}

// appendLacking appends the chosen rows of a sheet that are not among some others.
func (c *Cursor) appendLacking(readings []api.Reading, o *opened, others rows) []api.Reading {
	next := 0
	for i := range o.len() {
		row := o.at(i)
		for next < others.len() && others.at(next) < row {
			next++
		}
		if next < others.len() && others.at(next) == row {
			continue
		}
		if r, chosen := c.reading(o, row); chosen {
			readings = append(readings, r)
		}
	}
	return readings
}

// Pairs yields the sheets that two lists have for each subregion and period. One of the two may be the zero Sheet.
func Pairs(first, second []Sheet) iter.Seq2[Sheet, Sheet] {
	return func(yield func(Sheet, Sheet) bool) {
		for first, second := first, second; len(first)+len(second) > 0; {
			var a, b Sheet
			order := compareHeads(first, second)
			if order <= 0 {
				a, first = first[0], first[1:]
			}
			if order >= 0 {
				b, second = second[0], second[1:]
			}
			if !yield(a, b) {
				return
			}
		}
	}
}

// compareHeads orders two lists by their first sheets. An empty list comes last.
func compareHeads(first, second []Sheet) int {
	switch {
	case len(first) == 0:
		return 1
	case len(second) == 0:
		return -1
	case first[0] == second[0]:
		return 0
	}
	return Compare(first[0], second[0])
}
