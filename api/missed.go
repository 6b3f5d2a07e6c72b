package api

import (
	"cmp"
	"slices"
	"time"
)

// Missed tells a stream's reader that readings of some subregions, taken after From and up to To,
// may have left the window unsent. An ordinary query has them, and its label says whether more are to come.
type Missed struct {
	Subregions []int `json:"subregions"`
	From       Time  `json:"from"`
	To         Time  `json:"to"`
}

// Join returns the least that covers both. Either may be nil.
func (m *Missed) Join(o *Missed) *Missed {
	if m == nil {
		return o
	}
	if o == nil {
		return m
	}
	subregions := slices.Concat(m.Subregions, o.Subregions)
	slices.Sort(subregions)
	return &Missed{slices.Compact(subregions), min(m.From, o.From), max(m.To, o.To)}
}

// Covers reports whether a reading lies in what is missed. Nothing lies in a nil Missed.
func (m *Missed) Covers(r Reading) bool {
	if m == nil || r.Time <= m.From || r.Time > m.To {
		return false
	}
	_, found := slices.BinarySearch(m.Subregions, r.Subregion)
	return found
}

// SpanOf returns the least that covers some entries, or nil.
func SpanOf(e Entries) (m *Missed) {
	cover := func(subregion int, taken Time) {
		if m == nil || !slices.Contains(m.Subregions, subregion) {
			m = m.Join(&Missed{[]int{subregion}, taken - 1, taken})
		}
		m.From, m.To = min(m.From, taken-1), max(m.To, taken)
	}
	for _, r := range e.Readings {
		cover(r.Subregion, r.Time)
	}
	for _, p := range e.Pending {
		cover(p.Subregion, p.Time)
	}
	for _, g := range e.Gaps {
		cover(g.Subregion, g.From)
		cover(g.Subregion, g.To)
	}
	return m
}

// Lapses follows a stream's events, across breaks too, and notices when the window has
// passed over a time for which no label vouched. The zero value has seen no event.
type Lapses struct {
	parts []vouched
	// present counts those that the latest answer had. A server that has yet to take up a growth has fewer.
	present int
	// Waited is for how long the reader tried in vain before its first answer.
	Waited time.Duration
}

// vouched has the watermark and the time of the latest label in which a part was available.
type vouched struct {
	subregion     int
	watermark, at Time
	// opened is the watermark of the answer that first had it, if it was available there.
	opened Time
}

// Note takes the next event. It adds to a label's Missed, once for each lapse, as soon as the part is available again.
// It returns the spans that the window has passed ahead of the watermark while labels kept coming. A slot
// that is silent there was never listed as a gap.
func (c *Lapses) Note(e Event) (unseen []Gap) {
	if e.Answer != nil {
		c.begin(e.Answer)
	}
	l := e.Label
	if l == nil {
		return nil
	}
	missed, listed := Missed{From: l.From, To: l.From}, l.Subregions
	for i := range c.present {
		p := &c.parts[i]
		if len(listed) > 0 && listed[0].Subregion == p.subregion {
			unavailable := listed[0].Label == Unavailable
			if listed = listed[1:]; unavailable {
				continue
			}
		}
		// While labels keep coming, whatever is too late for even the shortest window is sent as late.
		if p.watermark < l.From && l.Asked.UTC().Sub(p.at.UTC()) > LabelPatience {
			missed.Subregions, missed.From = append(missed.Subregions, p.subregion), min(missed.From, p.watermark)
		} else if seen := max(p.watermark, p.opened); seen < l.From {
			unseen = append(unseen, Gap{Subregion: p.subregion, From: seen + 1, To: l.From})
		}
		p.watermark, p.at = l.Watermark, l.Asked
	}
	if len(missed.Subregions) > 0 {
		l.Missed = l.Missed.Join(&missed)
	}
	return unseen
}

// Break says that events have been lost. However short that was, what came late meanwhile was not sent.
func (c *Lapses) Break() {
	for i := range c.parts {
		c.parts[i].at = 0
	}
}

// begin takes the answer that opens a stream or follows a break. A part that is new after a break
// may have begun at any time since the others were last vouched for, unless it says when.
func (c *Lapses) begin(a *Answer) {
	waited := Time(c.Waited.Milliseconds())
	since, at := max(a.From-waited, a.Started-1), a.To-waited
	if len(c.parts) > 0 {
		since, at = slices.MinFunc(c.parts, func(p, q vouched) int { return cmp.Compare(p.watermark, q.watermark) }).watermark, 0
	}
	for _, p := range a.Subregions[min(len(c.parts), len(a.Subregions)):] {
		part := vouched{subregion: p.Subregion, watermark: cmp.Or(max(0, p.Started-1), since), at: at}
		if p.Label != Unavailable {
			part.opened = a.Watermark
		}
		c.parts = append(c.parts, part)
	}
	c.present = len(a.Subregions)
}
