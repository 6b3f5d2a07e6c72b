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
// that is silent there was never listed as a gap, so they are for Unfilled.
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

// Unfilled remembers, by subregion, the span of the gaps that a stream's reader has not been told to query.
// Their readings may arrive during a break, once the window has passed them. The zero value has none.
type Unfilled struct {
	from, to map[int]Time
}

// Note takes gaps that the reader has been sent, or spans in which it could not be sent any.
func (u *Unfilled) Note(gaps ...Gap) {
	for _, g := range gaps {
		if u.from == nil {
			u.from, u.to = map[int]Time{}, map[int]Time{}
		}
		if from, noted := u.from[g.Subregion]; !noted || g.From < from {
			u.from[g.Subregion] = g.From
		}
		u.to[g.Subregion] = max(u.to[g.Subregion], g.From, g.To)
	}
}

// Take returns what to query of a subregion after a break, or nil. The window now begins at start.
func (u *Unfilled) Take(subregion int, start Time) *Missed {
	from, noted := u.from[subregion]
	if !noted || from > start {
		return nil
	}
	if u.to[subregion] > start { // gaps that are still in the window wait for the next break
		u.from[subregion] = start + 1
	} else {
		delete(u.from, subregion)
	}
	return &Missed{Subregions: []int{subregion}, From: from - 1, To: start}
}

// Excused remembers, by subregion, since when a stream has had slots of retired sensors. They are no gaps, yet such a sensor
// may bring their readings in any break. No count shows whether it has, since another may have been retired
// meanwhile. So every break leaves them all in doubt. The zero value has none.
type Excused struct{ parts map[int]excusing }

// excusing says whether a part has had a Retired count, and where the last window began in which it was available before that.
type excusing struct {
	counted bool
	since   Time
}

// Note takes the parts of a window that begins at start, and the Retired counts of any that are not listed.
func (x *Excused) Note(start Time, listed []Part, unlisted map[int]int) {
	if x.parts == nil {
		x.parts = map[int]excusing{}
	}
	var unavailable []int
	for _, p := range listed {
		was, noted := x.parts[p.Subregion]
		if !noted {
			was.since = start
		}
		x.parts[p.Subregion] = excusing{was.counted || p.Retired > 0, was.since}
		if p.Label == Unavailable {
			unavailable = append(unavailable, p.Subregion)
		}
	}
	for s, was := range x.parts {
		switch {
		case was.counted:
		case unlisted[s] > 0:
			x.parts[s] = excusing{true, was.since}
		case !slices.Contains(unavailable, s):
			x.parts[s] = excusing{false, start}
		}
	}
}

// InDoubt returns what to query of a subregion after a break, or nil. The window now begins at start.
func (x *Excused) InDoubt(subregion int, start Time) *Missed {
	if p := x.parts[subregion]; p.counted && p.since < start {
		return &Missed{Subregions: []int{subregion}, From: p.since, To: start}
	}
	return nil
}
