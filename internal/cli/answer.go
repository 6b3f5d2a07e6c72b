package cli

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

var meanings = map[api.Label]string{
	api.Complete:      "every reading that could match is here, up to the watermark",
	api.GapsExplained: "some readings that may match are missing; each is listed",
	api.Suspect:       "something points at a node or sensor that is hiding readings",
	api.Unavailable:   "some subregions cannot be vouched for; readings may be missing unlisted",
}

func printAnswer(out io.Writer, format, kind string, a *api.Answer) error {
	if write := export.Formats[format]; write != nil {
		return write.To(out, a)
	}
	w := bufio.NewWriter(out) // it keeps the first error for Flush
	t := printHead(w, kind, a, len(a.Readings))
	rowAdder(t, kind)(a.Readings)
	_ = t.flush()
	return w.Flush()
}

// printHead prints all that comes before an answer's readings, and returns their table.
func printHead(w *bufio.Writer, kind string, a *api.Answer, readings int) *table {
	printLabel(w, a)
	printAccount(w, kind, a)

	t := newTable(w, "SUBREGION", "LABEL", "REASON")
	if a.Label != api.Complete {
		fmt.Fprintln(w)
	}
	for _, p := range a.Subregions {
		if p.Label != api.Complete {
			t.row(p.Subregion, p.Label, p.Reason)
		}
	}
	t = addGaps(w, t, kind, a)
	return nextSection(w, t, count(readings, "reading"), "TIME", "SUBREGION", "SENSOR", "VALUE", "KM")
}

func printLabel(w io.Writer, a *api.Answer) { printLabelAs(w, a, meanings[a.Label]) }

func printLabelAs(w io.Writer, a *api.Answer, meaning string) {
	fmt.Fprintf(w, "label      %s: %s\n", plain(string(a.Label)), meaning)
	fmt.Fprintf(w, "watermark  %v\n", a.Watermark)
	fmt.Fprintf(w, "window     %v < time <= %v\n", a.From, a.To)
	if caveat := a.Caveat(); caveat != "" {
		fmt.Fprintf(w, "           %s\n", caveat)
	}
}

// addGapsUnder follows a table with one of some gaps, and returns that.
func addGapsUnder(w *bufio.Writer, t *table, title, kind string, gaps []api.Gap) *table {
	t = nextSection(w, t, title, gapColumns...)
	for _, g := range gaps {
		addGap(t, kind, g)
	}
	return t
}

var gapColumns = []any{"TIME", "SUBREGION", "SENSOR", "LAST KM", "BAND", "WITNESSES", "CAUSE", "REASON"}

func addGap(t *table, kind string, g api.Gap) {
	t.row(gapTime(g), g.Subregion, g.Sensor, kmText(g.KM), bandText(g.Band, kind), g.Witnesses, gapCause(g, kind), g.Reason)
}

// addGaps follows a table with the gaps and pending entries, and returns the last table.
func addGaps(w *bufio.Writer, t *table, kind string, a *api.Answer) *table {
	t = addGapsUnder(w, t, count(len(a.Gaps), "gap"), kind, a.Gaps)
	if len(a.Pending) > 0 {
		t = nextSection(w, t, fmt.Sprint(len(a.Pending), " pending: witnessed after the watermark, not yet arrived"), "TIME", "SUBREGION", "SENSOR", "BAND", "LAST KM")
	}
	for _, p := range a.Pending {
		t.row(p.Time, p.Subregion, p.Sensor, bandText(&p.Band, kind), kmText(p.KM))
	}
	return t
}

// rowAdder's result writes each value's and position's text once, since there are few different ones.
func rowAdder(t *table, kind string) func([]api.Reading) {
	value, km := remembered(func(x float64) string { return valueText(x, kind) }), remembered(func(x float64) string { return kmText(&x) })
	return func(readings []api.Reading) {
		const usualRow = 56
		t.text = slices.Grow(t.text, usualRow*len(readings))
		for _, r := range readings {
			t.begin()
			t.text = r.Time.Append(t.text)
			t.nextCell()
			t.text = strconv.AppendInt(t.text, int64(r.Subregion), 10)
			t.nextCell()
			t.text = strconv.AppendInt(t.text, int64(r.Sensor), 10)
			t.nextCell()
			t.text = append(t.text, value(r.Value)...)
			t.nextCell()
			t.text = append(t.text, km(r.KM)...)
			t.endRow()
		}
	}
}

func remembered(text func(float64) string) func(float64) string {
	known := map[float64]string{}
	return func(x float64) string {
		s, found := known[x]
		if !found {
			s = text(x)
			known[x] = s
		}
		return s
	}
}

func printAccount(w io.Writer, kind string, a *api.Answer) {
	fmt.Fprintf(w, "accounted  %s: %d of %d %s readings delivered, %d missing but proven out of range\n",
		count(len(a.Subregions), "subregion"), a.Totals.Delivered, a.Totals.Expected, kind, a.Totals.OutOfRange)
	if excused := excusedIn(a.Subregions); excused != "" {
		fmt.Fprintf(w, "retired    %s\n", excused)
	}
}

// excusedIn says of which retired sensors nothing was expected, or is empty.
func excusedIn(parts []api.Part) string {
	var excused []string
	for _, p := range parts {
		if p.Retired > 0 {
			excused = append(excused, fmt.Sprintf("%s in subregion %d", count(p.Retired, "sensor"), p.Subregion))
		}
	}
	if excused == nil {
		return ""
	}
	return "nothing was expected of " + strings.Join(excused, ", ")
}

func nextSection(w *bufio.Writer, previous *table, title string, header ...any) *table {
	_ = previous.flush()
	fmt.Fprintf(w, "\n%s\n", title)
	return newTable(w, header...)
}

func valueText(value float64, kind string) string {
	return fmt.Sprintf("%.1f %s", value, api.Units[kind])
}

func kmText(km *float64) string {
	if km == nil || *km == 0 {
		return "-"
	}
	return fmt.Sprintf("%.3f", *km)
}

func bandText(b *api.Band, kind string) string {
	switch {
	case b == nil || b[0] == nil && b[1] == nil:
		return "unknown"
	case b[0] == nil:
		return fmt.Sprintf("up to %v %s", *b[1], api.Units[kind])
	case b[1] == nil:
		return fmt.Sprintf("above %v %s", *b[0], api.Units[kind])
	}
	return fmt.Sprintf("%v to %v %s", *b[0], *b[1], api.Units[kind])
}

func gapTime(g api.Gap) string {
	if g.To == g.From {
		return g.From.String()
	}
	return fmt.Sprintf("%v +%v", g.From, time.Duration(g.To-g.From)*time.Millisecond)
}

func gapCause(g api.Gap, kind string) string {
	cause := string(g.Cause)
	if g.Value != nil {
		cause += " (recovered: " + valueText(*g.Value, kind) + ")"
	}
	if g.OutOfRange {
		cause += " (out of range)"
	}
	return cause
}
