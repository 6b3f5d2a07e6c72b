package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Column is one that a Follower reads for an instrument. Its Spec has no barometer and no Hold.
type Column struct {
	// Spec's Unit is that of the file, once it has been scaled.
	Spec
	// As is the unit of the samples. It may be any, if it is the Spec's own. The file is held against a unit of pressure, length or moisture.
	As string
}

// mostSkipped is how many damaged rows one piece of a file may have.
const mostSkipped = 20

// spec returns what to read the column by.
func (c Column) spec() (Spec, error) {
	spec := c.Spec
	spec.fed, spec.skipped = true, map[int]bool{}
	from, known := lookUp(c.Unit)
	if to, alsoKnown := lookUp(c.As); c.Unit != c.As && (!known || !alsoKnown || from.kind != to.kind) {
		return spec, fmt.Errorf("%q cannot be turned into %q: leave out the unit, and set scale and offset", c.Unit, c.As)
	}
	if !known { // nothing in the file can contradict it, which is as with a column that is scaled
		spec.Unit, spec.Scale = "fraction", cmp.Or(spec.Scale, 1)
	}
	return spec, spec.Check()
}

// read returns the samples after a line, and why it has left out some rows. A
// damaged row must not stop the readings that follow it, and its slot shows as a gap.
func (c Column) read(text string, spec *Spec, done int) (samples []Sample, skipped []error, _ error) {
	for {
		all, err := parseRows(text, spec)
		line, alone := damagedLine(err)
		switch {
		case err == nil && (len(all) > 0 || skipped == nil):
			all = slices.DeleteFunc(inOrderOfTime(all), func(s Sample) bool { return s.line <= done })
			return c.converted(all), skipped, nil
		case err == nil, alone && len(skipped) == mostSkipped:
			return nil, nil, fmt.Errorf("%w. Too many other rows are like it to go on without them", skipped[0])
		case !alone:
			return nil, nil, err
		}
		if spec.skipped[line] = true; line > done {
			skipped = append(skipped, err)
		}
	}
}

// converted turns samples from the Spec's unit into the column's. It leaves out the digits that only the arithmetic has made.
func (c Column) converted(samples []Sample) []Sample {
	factor := 1.0
	if c.Unit != c.As {
		from, _ := lookUp(c.Unit)
		to, _ := lookUp(c.As)
		factor = from.size / to.size
	}
	if factor == 1 && c.Offset == 0 && cmp.Or(c.Scale, 1) == 1 {
		return samples
	}
	const significant = 12
	for i := range samples {
		samples[i].Value, _ = strconv.ParseFloat(strconv.FormatFloat(samples[i].Value*factor, 'g', significant, 64), 64)
	}
	return samples
}

// Line returns the one in the file that has the sample.
func (s Sample) Line() int { return s.line }

// flagWords turn a refusal's advice from a scenario's keys into the flags of `levee feed`.
var flagWords = strings.NewReplacer(
	"but the scenario says", "but it is being read as", "correct the unit or, if the file is wrong, set scale to 1", "give the file's with --unit or, if the file is wrong, --scale 1",
	"set zone to", "set --zone to", "correct the zone", "correct --zone", "set scale and offset", "set --scale and --offset", "set scale to", "set --scale to",
	"set decimal to", "set --decimal to", "list it under missing", "give it with --missing",
	"date_order", "--date-order", "time_column", "--time-column", "date_column", "--date-column",
)

func inFlags(err error) error { return errors.New(flagWords.Replace(err.Error())) }
