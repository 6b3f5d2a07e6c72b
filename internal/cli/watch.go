package cli

import (
	"bufio"
	"fmt"
	"io"
	"time"

	"example.com/levee/api"
)

// watcher prints what each answer adds to the one before.
type watcher struct {
	out     io.Writer
	kind    string
	failing bool
	// shown is the last answer's lines, so memory does not grow with time.
	shown map[any]bool
	label api.Label
	// stamped is the watermark last printed.
	stamped api.Time
}

// heartbeat is how often the label and watermark are repeated, so that a
// quiet levee can be told from a stuck program.
const heartbeat = api.Time(30 * time.Second / time.Millisecond)

func (w *watcher) update(a *api.Answer) error {
	out := bufio.NewWriter(w.out)
	if w.failing || a.Label != w.label || a.Watermark-w.stamped >= heartbeat {
		fmt.Fprintf(out, "label    %s, watermark %v\n", plain(string(a.Label)), a.Watermark)
		w.failing, w.label, w.stamped = false, a.Label, a.Watermark
	}
	now := make(map[any]bool, len(w.shown))
	isNew := func(key any) bool {
		now[key] = true
		return !w.shown[key]
	}
	for _, p := range a.Subregions {
		wasComplete := w.shown == nil && p.Label == api.Complete
		if isNew(api.Part{Subregion: p.Subregion, Label: p.Label}) && !wasComplete {
			fmt.Fprintf(out, "part     subregion %d is %s  %s\n", p.Subregion, plain(string(p.Label)), plain(p.Reason))
		}
	}
	for _, g := range a.Gaps {
		key := api.Gap{Sensor: g.Sensor, Subregion: g.Subregion, Cause: g.Cause, Recovered: g.Recovered}
		if g.Band != nil { // a run of silence moves with the window, and is still one gap
			key.From = g.From
		}
		if isNew(key) {
			fmt.Fprintf(out, "gap      %s  subregion %d  sensor %d  %s  %s: %s\n", gapTime(g), g.Subregion, g.Sensor, bandText(g.Band, w.kind), plain(gapCause(g, w.kind)), plain(g.Reason))
		}
	}
	for _, p := range a.Pending {
		if isNew(api.Pending{Sensor: p.Sensor, Subregion: p.Subregion, Time: p.Time}) {
			fmt.Fprintf(out, "pending  %v  subregion %d  sensor %d  %s\n", p.Time, p.Subregion, p.Sensor, bandText(&p.Band, w.kind))
		}
	}
	for _, r := range a.Readings {
		if isNew(r) {
			fmt.Fprintf(out, "reading  %v  subregion %d  sensor %d  %s\n", r.Time, r.Subregion, r.Sensor, valueText(r.Value, w.kind))
		}
	}
	w.shown = now
	return out.Flush()
}

func (w *watcher) lost(stderr io.Writer, err error) {
	if !w.failing {
		fmt.Fprintf(stderr, "NO ANSWER since %v; still trying: %v\n", api.TimeOf(time.Now()), plainLines(err.Error()))
	}
	w.failing = true
}
