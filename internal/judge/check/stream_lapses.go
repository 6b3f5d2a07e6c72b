package check

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

// lapses checks what a watcher's window has passed since each part was last available, which no label's answer is held to.
// Each reading that was stored there must have been sent, or be in the label's missed. A break begins the count again.
func (j *judge) lapses(e *loadgen.Streamed, sum *streamSum) {
	if e.Query.Class != loadgen.Watch {
		return
	}
	l := e.Event.Label
	kind, _ := roster.ParseKind(e.Query.Kind) // the label's parts report a bad one
	least, most := bounds(&e.Query)
	for _, p := range sum.envelope.Subregions {
		if p.Label == api.Unavailable || !j.history.scope.Contains(p.Subregion) {
			continue
		}
		since, known := sum.vouched[p.Subregion]
		if sum.vouched[p.Subregion] = l.Watermark; !known || since >= l.From {
			continue
		}
		s := &j.history.subregions[p.Subregion].series[kind]
		for _, r := range s.readings[s.after(since):s.after(l.From)] {
			stored := before(r.acknowledged, l.Asked) && r.sensor.captured == 0 && r.attacked == 0
			if stored && least <= r.value && r.value <= most && r.streamed == 0 && !names(l.Missed, r) {
				j.breach(lapsesAreNamed, e.Received.Stamp(), "stream %s never had %v, and its label says only %+v", e.Name, lazyText(r.describe), l.Missed)
			}
		}
	}
}

func names(m *api.Missed, r *reading) bool {
	return m != nil && m.From < r.time && r.time <= m.To && slices.Contains(m.Subregions, int(r.subregion))
}
