package excerpt

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// ReasonSilent is that of every gap that is a silence, and ReasonCarried that of every slot that is known only by a carried digest.
const (
	ReasonSilent  = "silent: neither the reading nor a digest of it has arrived"
	ReasonCarried = "its digest was carried along the levee, and no storage node is known to hold the reading"
)

// About what a Silence keeps in memory with its text, and a Cut.
const silenceBytes, cutBytes = 128, 32

// GapTextBytes is rather more than the whole text of a usual Cut.
const GapTextBytes = 280

// Silences is those of one subregion and kind, in the order of CompareSilences. Once an answer has one of their gaps, the exported fields never change.
type Silences struct {
	Subregion int
	Runs      []Silence
	// Bands has the edges of each of the kind's.
	Bands   []api.Band
	written sync.Once
	text    Text
}

// Silence is a run of one sensor's slots of which no log tells. If it is Carried, it is one slot, whose Band is known.
// Such a slot usually lies in one of the other runs too, since it stays silent for a query that does not want its band.
type Silence struct {
	// Phase is in milliseconds.
	Sensor, Phase int32
	First, Last   roster.Period
	// KM is where the sensor was last known to be, or Nowhere.
	KM      float64
	Band    roster.Band
	Carried bool
}

// Nowhere is the KM of a sensor whose place is unknown.
const Nowhere = -1

// Place returns the KM as a gap has it.
func (s *Silence) Place() *float64 {
	if s.KM == Nowhere {
		return nil
	}
	return &s.KM
}

// CompareSilences orders them by phase. Within a phase the carried slots come first, and then sensor, time and band decide.
func CompareSilences(a, b Silence) int {
	switch {
	case a.Phase != b.Phase:
		return int(a.Phase - b.Phase)
	case a.Carried && !b.Carried:
		return -1
	case b.Carried && !a.Carried:
		return 1
	}
	return cmp.Or(int(a.Sensor-b.Sensor), cmp.Compare(a.First, b.First), int(a.Band)-int(b.Band))
}

// Cut is as much of a Silence as an answer lists.
type Cut struct {
	From, To api.Time
	// Run is its place in the Silences. It follows After of the answer's own Gaps.
	Sensor, Run, After int32
	Carried            bool
}

// Gap returns a cut in full.
func (s *Silences) Gap(c Cut) api.Gap {
	r := &s.Runs[c.Run]
	g := api.Gap{Sensor: int(c.Sensor), Subregion: s.Subregion, From: c.From, To: c.To, Cause: api.Undetermined, Reason: ReasonSilent, KM: r.Place()}
	if r.Carried {
		g.Reason, g.Band = ReasonCarried, &s.Bands[r.Band]
	}
	return g
}

// MergeInto puts some cuts among an answer's gaps.
func (s *Silences) MergeInto(a *api.Answer, cuts []Cut) {
	own := len(a.Gaps)
	a.Gaps = GrowGaps(a.Gaps, len(cuts))[:own+len(cuts)]
	s.merge(a.Gaps, own, cuts)
}

// merge fills gaps from the end, with some cuts and those of its first few that follow them. It returns how many of those are left.
func (s *Silences) merge(gaps []api.Gap, own int, cuts []Cut) (left int) {
	end := len(gaps)
	for _, c := range slices.Backward(cuts) {
		end -= copy(gaps[end-(own-int(c.After)):end], gaps[c.After:own]) + 1
		gaps[end], own = s.Gap(c), int(c.After)
	}
	return own
}

// Text has what stands before and after the times of each run, however it is cut. It has nothing of a carried slot,
// since a table with those changes more often than it is written out.
type Text struct {
	all  []byte
	ends []int32
}

// Around returns those of one run.
func (t *Text) Around(run int32) (before, after []byte) {
	ends := t.ends[2*run:][:3]
	return t.all[ends[0]:ends[1]], t.all[ends[1]:ends[2]]
}

// Text is written once. All callers must give the same functions.
func (s *Silences) Text(before, after func([]byte, *api.Gap) []byte) *Text {
	const usualRuns = 256
	s.written.Do(func() {
		t, g := Text{make([]byte, 0, 72*min(len(s.Runs), usualRuns)), make([]int32, 1, 2*len(s.Runs)+1)}, new(api.Gap)
		for i, r := range s.Runs {
			*g = s.Gap(Cut{Sensor: r.Sensor, Run: int32(i)})
			for _, write := range [...]func([]byte, *api.Gap) []byte{before, after} {
				if !r.Carried {
					t.all = write(t.all, g)
				}
				t.ends = append(t.ends, int32(len(t.all)))
			}
		}
		s.text = t
	})
	return &s.text
}

// Cutting is the whole text of some cuts that many answers list.
type Cutting struct {
	written sync.Once
	text    Text
}

// Text returns that of cuts[first:end]. It is written once, so all callers must give the same cuts and function.
func (c *Cutting) Text(cuts []Cut, first, end int, write func([]byte, []Cut) []byte) []byte {
	c.written.Do(func() {
		t := Text{make([]byte, 0, GapTextBytes*len(cuts)), make([]int32, 1, len(cuts)+1)}
		for i := range cuts {
			t.all = write(t.all, cuts[i:i+1])
			t.ends = append(t.ends, int32(len(t.all)))
		}
		c.text = t
	})
	if first == 0 && end == len(cuts) {
		return c.text.all
	}
	return c.text.all[c.text.ends[first]:c.text.ends[end]]
}

// Source is where some cuts are from. Cutting is nil unless other answers list the same ones.
type Source struct {
	*Silences
	Cutting *Cutting
}

// cutSilences has a List's cuts up to end, from where the one before it ends.
type cutSilences struct {
	Source
	end int
}

// AddSilences appends some gaps, and returns its copy of them. The caller may set their After.
func (l *List) AddSilences(s Source, cuts []Cut) []Cut {
	l.cuts = append(l.cuts, cuts...)
	l.silences, l.keptBytes = append(l.silences, cutSilences{s, len(l.cuts)}), l.keptBytes+silenceBytes*len(s.Runs)
	if s.Cutting != nil {
		l.keptBytes += (cutBytes + GapTextBytes) * len(cuts)
	}
	return l.cuts[len(l.cuts)-len(cuts):]
}

// Cuts returns all the list's gaps, in order.
func (l *List) Cuts() []Cut {
	if l == nil {
		return nil
	}
	return l.cuts
}

// Silences yields the same, as they were added.
func (l *List) Silences() iter.Seq2[Source, []Cut] {
	return func(yield func(Source, []Cut) bool) {
		for i, first := 0, 0; l != nil && i < len(l.silences); i++ {
			s := l.silences[i]
			if !yield(s.Source, l.cuts[first:s.end]) {
				return
			}
			first = s.end
		}
	}
}

// MoveAllTo is MoveTo and MoveSilencesTo.
func (l *List) MoveAllTo(a *api.Answer) {
	l.MoveTo(a)
	l.MoveSilencesTo(a)
}

// MoveSilencesTo puts the list's gaps among an answer's own, and takes them off the list. The answer must have no part half made.
func (l *List) MoveSilencesTo(a *api.Answer) {
	if len(l.Cuts()) == 0 {
		return
	}
	own := len(a.Gaps)
	a.Gaps = GrowGaps(a.Gaps, len(l.cuts))[:own+len(l.cuts)]
	for i, s := range slices.Backward(l.silences) {
		first := 0
		if i > 0 {
			first = l.silences[i-1].end
		}
		own = s.merge(a.Gaps[:own+s.end], own, l.cuts[first:s.end])
	}
	l.dropSilences()
}

func (l *List) dropSilences() {
	clear(l.silences)
	l.cuts, l.silences, l.keptBytes = l.cuts[:0], l.silences[:0], 0
}
