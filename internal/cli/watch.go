package cli

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/levee/api"
)

// watcher prints what each answer adds to the one before.
type watcher struct {
	out     io.Writer
	kind    string
	failing bool
	// shown is the last answer's lines, so memory does not grow with time. Its readings are in rows.
	shown map[any]bool
	rows  printedRows
	// silences is its runs of silence.
	silences map[silent][]api.Gap
	labelled api.Label
	// stamped is the watermark last printed.
	stamped api.Time
}

// silent is a sensor, and a subregion in which its silence is charged.
type silent struct{ sensor, subregion int }

// heartbeat is how often the label and watermark are repeated, so that a
// quiet levee can be told from a stuck program.
const heartbeat = api.Time(30 * time.Second / time.Millisecond)

// label prints what a label adds. Of the readings it looks only at those that have come since the last, and not been printed.
func (w *watcher) label(head *api.Answer, since *unprinted) error {
	a := *head
	a.Readings = since.readingsAfter(head.From)
	late := since.passed(head)
	late.Readings = slices.DeleteFunc(late.Readings, func(r api.Reading) bool { return !w.rows.isNew(r) })
	printLate(w.out, w.kind, late)
	return w.update(&a)
}

// update prints the lines of an answer that the one before did not have.
func (w *watcher) update(a *api.Answer) error {
	out := bufio.NewWriter(w.out)
	if w.failing || a.Label != w.labelled || a.Watermark-w.stamped >= heartbeat {
		fmt.Fprintf(out, "label    %s, watermark %v\n", plain(string(a.Label)), a.Watermark)
		w.failing, w.labelled, w.stamped = false, a.Label, a.Watermark
	}
	before := w.shown
	w.shown = make(map[any]bool, len(before))
	isNew := func(key any) bool {
		w.shown[key] = true
		return !before[key]
	}
	if caveat := a.Caveat(); caveat != "" && isNew(caveat) {
		fmt.Fprintf(out, "window   %s\n", caveat)
	}
	for _, p := range a.Subregions {
		wasComplete := before == nil && p.Label == api.Complete
		if isNew(api.Part{Subregion: p.Subregion, Label: p.Label}) && !wasComplete {
			fmt.Fprintf(out, "part     subregion %d is %s  %s\n", p.Subregion, plain(string(p.Label)), plain(p.Reason))
		}
		if excused := excusedIn([]api.Part{p}); excused != "" && isNew(excused) {
			fmt.Fprintf(out, "retired  %s\n", excused)
		}
	}
	earlier := w.silences
	w.silences = map[silent][]api.Gap{}
	// A run of silence grows, shrinks and moves with the window. It is the same gap while it keeps a slot.
	isNewSilence := func(g api.Gap) bool {
		who := silent{g.Sensor, g.Subregion}
		w.silences[who] = append(w.silences[who], g)
		return !slices.ContainsFunc(earlier[who], func(e api.Gap) bool { return e.From <= g.To && g.From <= e.To })
	}
	for _, g := range a.Gaps {
		if g.Band == nil && isNewSilence(g) || g.Band != nil && isNew(api.Gap{Sensor: g.Sensor, Subregion: g.Subregion, From: g.From, Cause: g.Cause, Recovered: g.Recovered}) {
			printGap(out, w.kind, g)
		}
	}
	w.printNew(out, a.Pending, a.Readings, isNew)
	w.rows.forgetBefore(a.From)
	return out.Flush()
}

// begun reports whether a label has been printed.
func (w *watcher) begun() bool { return w.shown != nil }

// add prints a change's readings and pending entries without waiting for the next label. It waits only for
// the first, which brings the whole answer, and not even for that with the late ones, which no answer has.
func (w *watcher) add(c *api.Change) error {
	out := bufio.NewWriter(w.out)
	if w.begun() {
		w.printNew(out, c.Pending, c.Readings, func(key any) bool {
			shown := w.shown[key]
			w.shown[key] = true
			return !shown
		})
	}
	if c.Late != nil {
		printLate(out, w.kind, c.Late)
	}
	return out.Flush()
}

func (w *watcher) printNew(out io.Writer, pending []api.Pending, readings []api.Reading, isNew func(key any) bool) {
	for _, p := range pending {
		if isNew(api.Pending{Sensor: p.Sensor, Subregion: p.Subregion, Time: p.Time}) {
			fmt.Fprintf(out, "pending  %v  subregion %d  sensor %d  %s\n", p.Time, p.Subregion, p.Sensor, bandText(&p.Band, w.kind))
		}
	}
	for _, r := range readings {
		if w.rows.isNew(r) {
			fmt.Fprintf(out, "reading  %v  subregion %d  sensor %d  %s\n", r.Time, r.Subregion, r.Sensor, valueText(r.Value, w.kind))
		}
	}
}

func printGap(out io.Writer, kind string, g api.Gap) {
	fmt.Fprintf(out, "gap      %s  subregion %d  sensor %d  %s  %s: %s\n", gapTime(g), g.Subregion, g.Sensor, bandText(g.Band, kind), plain(gapCause(g, kind)), plain(g.Reason))
}

// printLate prints what the window has passed already.
func printLate(out io.Writer, kind string, late *api.Entries) {
	for _, g := range late.Gaps {
		printGap(out, kind, g)
	}
	for _, p := range late.Pending {
		fmt.Fprintf(out, "late     %v  subregion %d  sensor %d  %s\n", p.Time, p.Subregion, p.Sensor, bandText(&p.Band, kind))
	}
	for _, r := range late.Readings {
		fmt.Fprintf(out, "late     %v  subregion %d  sensor %d  %s\n", r.Time, r.Subregion, r.Sensor, valueText(r.Value, kind))
	}
}

func printMissed(stderr io.Writer, m *api.Missed) {
	fmt.Fprintf(stderr, "MISSED: the window has passed over a time with no answer. Ask for it with --subregions %v --from %v --to %v\n", api.Subregions(m.Subregions), m.From, m.To)
}

func (w *watcher) lost(stderr io.Writer, err error) {
	if !w.failing {
		fmt.Fprintf(stderr, "NO ANSWER since %v; still trying: %v\n", api.TimeOf(time.Now()), plainLines(err.Error()))
	}
	w.failing = true
}
