package query

import (
	"cmp"
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// meanMonth is a twelfth of 365.25 days.
const meanMonth = 730*time.Hour + 30*time.Minute

// calendar divides time as the clocks of a zone do. A wall time is what they show, held as a time in UTC.
type calendar struct {
	zone *time.Location
	// A step is so many months, or if that is 0, so long by the clocks.
	months int
	step   time.Duration
	// origin is a wall time at which such a step begins, no later than the window.
	origin time.Time
}

// roundCalendars are the steps that a series in a zone gets if it asks for none, beyond the roundSteps of up to a day.
var roundCalendars = []api.SeriesQuery{{Step: api.Week}, {Months: 1}, {Months: 3}, {Months: 12}}

func usualLength(q api.SeriesQuery) time.Duration {
	return cmp.Or(time.Duration(min(q.Months, 12*200))*meanMonth, q.Step)
}

// followCalendar gives a series whose window is fixed the steps that were asked for, in their zone.
func (s *Series) followCalendar(plan *roster.Plan, asked api.SeriesQuery) error {
	if usualLength(asked) == 0 {
		round := api.SeriesQuery{Step: s.roundStep()}
		for i := 0; i < len(roundCalendars) && s.roundStep() > day && (i == 0 || !s.fits(usualLength(round))); i++ {
			round = roundCalendars[i]
		}
		asked.Step, asked.Months = round.Step, round.Months
	}
	s.length, s.step = usualLength(asked), asked.StepText()
	ends, err := CalendarEnds(asked, s.From.Stamp(), s.To.Stamp())
	s.Stepping.Periods, s.Stepping.Ends = roster.Period(min(s.length, roster.Lifetime)/plan.Period), nil
	for _, end := range ends {
		s.Stepping.Ends = append(s.Stepping.Ends, roster.TimeOf(end.UTC()))
	}
	return err
}

// CalendarEnds returns those of the steps of a window, in a zone. The last is the window's own.
func CalendarEnds(asked api.SeriesQuery, from, to api.Time) (ends []api.Time, _ error) {
	zone, err := api.ParseZone(asked.Zone)
	if err != nil {
		return nil, err
	}
	end := from.UTC()
	if steps := to.UTC().Sub(end) / usualLength(asked); steps > api.MaxCalendarSteps {
		return nil, fmt.Errorf("that is %d steps of %s, and a series in a zone may have %d: use a longer step or a shorter window", int64(steps), asked.StepText(), api.MaxCalendarSteps)
	}
	c := calendar{zone: zone, months: asked.Months, step: asked.Step}
	if c.origin = c.wallAt(end).Truncate(day); c.step%api.Week == 0 {
		c.origin = c.origin.Truncate(api.Week) // the zero time is a Monday
	}
	for end.Before(to.UTC()) {
		end = c.endAfter(end)
		ends = append(ends, min(api.TimeOf(end), to))
	}
	return ends, nil
}

func (c *calendar) wallAt(t time.Time) time.Time {
	_, offset := t.In(c.zone).Zone()
	return t.UTC().Add(time.Duration(offset) * time.Second)
}

// next returns the first wall time after one at which a step begins.
func (c *calendar) next(wall time.Time) time.Time {
	if c.months != 0 {
		month := 12*wall.Year() + int(wall.Month()-time.January)
		return time.Date(0, time.January+time.Month(month-month%c.months+c.months), 1, 0, 0, 0, 0, time.UTC)
	}
	origin := c.origin
	if c.step < day {
		origin = wall.Truncate(day)
	}
	return wall.Add(c.step - wall.Sub(origin)%c.step)
}

// endAfter returns the first end of a step after some time. Where the clocks jump over an end, the jump is one. Where
// they go back, steps of up to an hour are taken twice, and a longer one grows.
func (c *calendar) endAfter(t time.Time) time.Time {
	for wanted := c.next(c.wallAt(t)); ; {
		end := t.Add(wanted.Sub(c.wallAt(t)))
		_, change := t.In(c.zone).ZoneBounds()
		if !change.After(t) || end.Before(change) {
			return end
		}
		t = change
		wall := c.wallAt(t)
		if c.months == 0 && c.step <= time.Hour && wall.Before(wanted) {
			wanted = c.next(wall.Add(-time.Nanosecond))
		}
		if !wall.Before(wanted) {
			return t
		}
	}
}
