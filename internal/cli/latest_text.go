package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/api"
)

func printLatest(out io.Writer, l *api.Latest) error {
	w := bufio.NewWriter(out) // it keeps the first error for Flush
	a := l.Answer()
	printLabel(w, a)
	printCensus(w, l)
	t := newTable(w)
	if len(l.Places) > 0 {
		t = addPlaces(w, t, l)
	}
	if len(l.Sensors) > 0 {
		t = nextSection(w, t, someOf(len(l.Sensors), l.Census.Reporting)+" reporting, highest first", "SENSOR", "SUBREGION", "KM", "AGE", "VALUE", "NOTE")
		addLastReadings(t, l, l.Sensors)
	}
	if len(l.Silent) > 0 {
		t = nextSection(w, t, someOf(len(l.Silent), l.Census.Silent)+" silent: what they measure now is unknown", "SENSOR", "SUBREGION", "LAST KM", "AGE", "VALUE", "NOTE")
		addLastReadings(t, l, l.Silent)
	}
	if len(a.Gaps)+len(a.Pending) > 0 {
		t = addGaps(w, t, l.Query.Kind, a)
	}
	_ = t.flush()
	return w.Flush()
}

func someOf(listed, all int) string {
	if listed == all {
		return strconv.Itoa(all)
	}
	return fmt.Sprint(listed, " of ", all)
}

// printCensus gives each trouble one line, however many subregions have it.
func printCensus(w io.Writer, l *api.Latest) {
	c, limits := l.Census, api.Question{Kind: l.Query.Kind, Above: l.Limits.High, Below: l.Limits.Low}
	fmt.Fprintf(w, "sensors    %d reporting", c.Reporting)
	if l.Limits != (api.Limits{}) {
		fmt.Fprintf(w, ", %d of them %s", c.Over, limits.Limits())
	}
	if c.Retired+c.Revoked > 0 {
		fmt.Fprintf(w, "; %d retired and %d revoked are left out", c.Retired, c.Revoked)
	}
	fmt.Fprintln(w)
	var silent api.Subregions
	gaps := 0
	for _, p := range l.Subregions {
		if gaps += p.Gaps; p.Census.Silent > 0 {
			silent = append(silent, p.Subregion)
		}
	}
	if silent != nil {
		fmt.Fprintf(w, "silent     %s of %s\n", count(c.Silent, "sensor"), silent.Named(nil))
	}
	if gaps > len(l.Gaps) {
		fmt.Fprintf(w, "gaps       %d, which --gaps all lists\n", gaps)
	}
	printDoubtfulParts(w, l.Answer().Subregions)
}

// printDoubtfulParts gives one line to the parts that are suspect, and one to those that are unavailable.
func printDoubtfulParts(w io.Writer, parts []api.Part) {
	labelled, reasons := map[api.Label]api.Subregions{}, map[api.Label]string{}
	for _, p := range parts {
		labelled[p.Label], reasons[p.Label] = append(labelled[p.Label], p.Subregion), cmp.Or(reasons[p.Label], p.Reason)
	}
	for _, label := range []api.Label{api.Suspect, api.Unavailable} {
		if where := labelled[label]; len(where) == 1 {
			fmt.Fprintf(w, "trouble    subregion %v is %s: %s\n", where, label, plain(reasons[label]))
		} else if where != nil {
			fmt.Fprintf(w, "trouble    subregions %v are %s. The first: %s\n", where, label, plain(reasons[label]))
		}
	}
}

func addPlaces(w *bufio.Writer, previous *table, l *api.Latest) *table {
	t := nextSection(w, previous, fmt.Sprintf("%s, worst first, in %s", count(len(l.Places), "place"), plain(l.Query.Unit)),
		"KM", "SUBREGION", "MEAN", "HIGHEST", "TREND, A MINUTE", "OVER", "SILENT", "LABEL")
	for _, p := range l.Places {
		trend, silent := string(p.Direction), strconv.Itoa(p.Census.Silent)
		if p.Rate.Clear() {
			trend += " " + riseCell(p.Rate)
		} else if p.Direction == api.Steady {
			trend += fmt.Sprintf(" to within %.*f", api.RateDecimals(p.Rate.Margin), math.Abs(p.Rate.PerMinute)+p.Rate.Margin)
		}
		if p.Census.Unlocated > 0 {
			silent += fmt.Sprintf(" and %d unlocated", p.Census.Unlocated)
		}
		if p.SilentMean != nil && (p.Census.Blind() || p.PlaceUnknown) {
			silent += fmt.Sprintf(", last at %s, %v ago", figure(p.SilentMean, 1, ""), api.Duration(l.To.UTC().Sub(p.SilentTime.UTC()).Round(time.Second)))
		}
		km := fmt.Sprintf("%.3f-%.3f", p.KM.From, p.KM.To)
		if p.PlaceUnknown {
			km = "place unknown"
		}
		t.row(km, subregionsCell([]int{p.Subregion}, p.Stretches, p.Protects),
			figure(p.Mean, 1, "-"), figure(p.Highest, 1, "-"), trend, fmt.Sprint(p.Census.Over, " of ", p.Census.Reporting), silent, p.Label)
	}
	return t
}

// addLastReadings writes each value's and age's text once, as rowAdder does.
func addLastReadings(t *table, l *api.Latest, list []api.LastReading) {
	kind, doubts := l.Query.Kind, map[int]api.Label{}
	for _, p := range l.Subregions {
		if p.Label == api.Suspect || p.Label == api.Unavailable {
			doubts[p.Subregion] = p.Label
		}
	}
	value := remembered(func(x float64) string { return valueText(x, kind) })
	age := remembered(func(seconds float64) string { return api.Duration(time.Duration(seconds) * time.Second).String() })
	const usualRow = 40
	t.text = slices.Grow(t.text, usualRow*len(list))
	for i := range list {
		r := &list[i]
		aged, reading, notes := "-", "-", []string(nil)
		if r.AgeSeconds != nil {
			aged = age(math.Round(*r.AgeSeconds))
		}
		if r.Value != nil {
			reading = value(*r.Value)
		} else if r.Band != nil {
			reading = bandText(r.Band, kind)
		}
		if r.State == api.SensorSilent {
			reading, notes = "silent", append(notes, lastWord(r, reading))
		}
		if r.Band != nil && r.KM == nil {
			notes = append(notes, "only witnessed, place unknown")
		} else if r.Band != nil {
			notes = append(notes, "only witnessed")
		}
		if r.Delivered != nil {
			notes = append(notes, fmt.Sprintf("delivered %s at km %.3f, %s ago", value(r.Delivered.Value), r.Delivered.KM, age(math.Round(float64(l.To-r.Delivered.Time)/1000))))
		}
		if label := doubts[r.Subregion]; label != "" {
			notes = append(notes, "the subregion is "+string(label))
		}
		beginLastReading(t, r)
		for _, cell := range [...]string{aged, reading} {
			t.text = append(t.text, cell...)
			t.nextCell()
		}
		if t.text = append(t.text, strings.Join(notes, "; ")...); notes == nil {
			t.text = t.text[:len(t.text)-1] // or the line would end in padding
		}
		t.endRow()
	}
}

func beginLastReading(t *table, r *api.LastReading) {
	t.begin()
	for _, n := range [...]int{r.Sensor, r.Subregion} {
		t.text = strconv.AppendInt(t.text, int64(n), 10)
		t.nextCell()
	}
	if r.KM == nil {
		t.text = append(t.text, '-')
	} else {
		t.text = strconv.AppendFloat(t.text, *r.KM, 'f', 3, 64)
	}
	t.nextCell()
}

func lastWord(r *api.LastReading, reading string) string {
	switch {
	case r.Time == nil:
		return "no reading on record"
	case r.Value == nil && r.Band == nil:
		return "its last reading is no longer kept"
	}
	return "last read " + reading
}
