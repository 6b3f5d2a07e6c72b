package instrument

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/levee/api"
	"example.com/levee/internal/platform/lazy"
	"example.com/levee/internal/proto/roster"
)

// validName has the characters that SenML allows in a name, and the letters of every alphabet.
var validName = lazy.Regexp(`^[\pL\pN][\pL\pN:./_-]*$`)

const (
	longestName, longestWord = 80, 32
	// longestWait bounds an interval and a delay.
	longestWait = api.Duration(366 * 24 * time.Hour)
	// lastDate is the first of 2200, which is as far as a query can ask.
	lastDate api.Time = 7258118400000
)

// Edit returns what it takes to put a list in force, which is empty if it is already. With prune, it also
// removes the others that lie within the request's scope, and otherwise it counts those.
func (c *Catalog) Edit(plan *roster.Plan, list []api.Instrument, within func(subregion int) bool, prune bool, now api.Time) (e Edit, unlisted int, _ error) {
	listed, count := map[string]bool{}, len(c.All)
	for i, in := range list {
		if !validName().MatchString(in.Name) || utf8.RuneCountInString(in.Name) > longestName {
			return e, 0, fmt.Errorf("instrument %d: %.100q is no name: use up to %d letters, digits and : . / _ -, beginning with a letter or digit", i+1, in.Name, longestName)
		}
		if listed[in.Name] {
			return e, 0, fmt.Errorf("instrument %s is listed twice", in.Name)
		}
		listed[in.Name] = true
		before := c.Named(in.Name)
		if err := complete(&in, before, plan, now); err != nil {
			return e, 0, fmt.Errorf("instrument %s: %w", in.Name, err)
		}
		if before == nil {
			count++
		}
		if before == nil || !reflect.DeepEqual(before.Instrument, in) {
			e.Declare = append(e.Declare, in)
		}
	}
	for _, d := range c.All {
		switch {
		case listed[d.Name] || !within(d.Subregion):
		case prune:
			e.Remove = append(e.Remove, d.Name)
		default:
			unlisted++
		}
	}
	if count -= len(e.Remove); count > api.MaxInstruments {
		return Edit{}, 0, fmt.Errorf("that would make %d instruments, and the limit is %d", count, api.MaxInstruments)
	}
	return e, unlisted, nil
}

// complete checks an instrument and fills in its defaults. before is the one of that name, or nil.
func complete(in *api.Instrument, before *Declared, plan *roster.Plan, now api.Time) error {
	length := float64(plan.Subregions()) * plan.Length / 1000
	if err := cmp.Or(checkWord("quantity", in.Quantity, "level"), checkWord("unit", in.Unit, "m"), checkLimits(in)); err != nil {
		return err
	}
	switch {
	case in.KM == nil:
		return errors.New("km is missing: give its place along the levee")
	case !(*in.KM >= 0 && *in.KM <= length):
		return fmt.Errorf("km %v is not on the levee, which runs from 0 to %v", *in.KM, length)
	case in.Interval < api.Duration(time.Minute) || in.Interval > longestWait || in.Interval%api.Duration(time.Second) != 0:
		return fmt.Errorf("interval %v: use a minute to a year in whole seconds, such as 15m", in.Interval)
	case in.Delay != nil && (*in.Delay < 0 || *in.Delay > 2*longestWait):
		return fmt.Errorf("delay %v: use 0s to two years", in.Delay)
	}
	in.Subregion = SubregionAt(plan, *in.KM)
	in.Delay = cmp.Or(in.Delay, new(2*in.Interval))
	if interval := api.Time(time.Duration(in.Interval).Milliseconds()); in.From == 0 && before == nil {
		in.From = (now/interval + 1) * interval
	} else if in.From == 0 {
		in.From = before.From
	}
	switch {
	case in.From < 0 || in.From > lastDate || in.From%1000 != 0:
		return fmt.Errorf("from %v: use a whole second between the years 1970 and 2200", in.From)
	case in.Until != 0 && (in.Until < in.From || in.Until > lastDate):
		return fmt.Errorf("until %v must lie between from, which is %v, and the year 2200", in.Until, in.From)
	case before != nil:
		return checkChange(&before.Instrument, in, now)
	}
	return nil
}

// SubregionAt returns the one that holds a place. The margin keeps a border out of the subregion before it, however its km was rounded.
func SubregionAt(plan *roster.Plan, km float64) int { return plan.SubregionAt(km*1000 + 1e-6) }

func checkWord(field, word, example string) error {
	if word == "" {
		return fmt.Errorf("%s is missing: give one such as %s", field, example)
	}
	unprintable := func(r rune) bool { return !unicode.IsPrint(r) || r == utf8.RuneError }
	if utf8.RuneCountInString(word) > longestWord || strings.ContainsFunc(word, unprintable) || word != strings.TrimSpace(word) {
		return fmt.Errorf("%s %.50q: use up to %d printable characters, with no space at either end", field, word, longestWord)
	}
	if len(word) > 1 && strings.ContainsAny(word[:1], "=+-@") {
		return fmt.Errorf("%s %q: begin it with another sign, or a spreadsheet would take it for a formula", field, word)
	}
	return nil
}

func checkLimits(in *api.Instrument) error {
	for _, limit := range []*float64{in.Above, in.Below} {
		if limit != nil && (math.IsNaN(*limit) || math.IsInf(*limit, 0)) {
			return errors.New("a limit must be a number")
		}
	}
	if in.Above != nil && in.Below != nil && *in.Below >= *in.Above {
		return fmt.Errorf("every value is above %v or below %v: above is the highest value that raises no alarm, and below the lowest", *in.Above, *in.Below)
	}
	return nil
}

// checkChange refuses a change that would give old readings another meaning, or excuse a slot that has been owed.
func checkChange(old, in *api.Instrument, now api.Time) error {
	const advice = "End it with until, and declare the new one under another name. To mend a mistake, remove it with --prune and declare it again"
	s, oldSchedule := scheduleOf(in), scheduleOf(old)
	switch {
	case in.Unit != old.Unit:
		return fmt.Errorf("its readings are in %s, so its unit cannot change. %s", old.Unit, advice)
	case in.Subregion != old.Subregion:
		return fmt.Errorf("its readings are kept in subregion %d, so it cannot move to %d. %s", old.Subregion, in.Subregion, advice)
	case in.Interval != old.Interval:
		return fmt.Errorf("it has owed a reading every %v, so its interval cannot change. %s", old.Interval, advice)
	case old.From > now:
		return nil
	case in.From > old.From || (oldSchedule.first-s.first)%s.interval != 0:
		return fmt.Errorf("it has owed readings from %v, so from can only move back, by whole intervals. %s", old.From, advice)
	case s.timeOf(s.lastBy(now)) < oldSchedule.timeOf(oldSchedule.lastBy(watermarkOf(old, now))):
		return fmt.Errorf("until %v would excuse readings that it has owed since: give a time from %v on", in.Until, oldSchedule.timeOf(oldSchedule.lastBy(now)))
	}
	return nil
}
