package alarm

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

const (
	// restateAfter is the least time between two records of one finding.
	restateAfter = 5 * time.Second
	// maxRestateWait bounds the doubling of that time, for a finding whose words keep changing.
	maxRestateWait = time.Hour
)

// Log is one subregion's recorded events, and what this process has said of
// it. Raise and End only return the event to record, if any: it counts once
// it has come back through Add, as another replica's does.
type Log struct {
	subregion int
	events    []*Event
	// moved, withdrawn and the highest Number of a Home for each kind of alarm are kept up as events come.
	moved      moves
	withdrawn  map[api.Action]bool
	lastNumber map[api.AlarmKind]int
	// episodes, those of them that are open, doubts and the latest of their dates follow
	// from the events before staleFrom. None of them is ever changed in place.
	episodes  []Episode
	open      []*Episode
	doubts    []Doubt
	latest    roster.Time
	staleFrom roster.Time
	// said is the trouble that this process sees. Each is raised once, when first seen. A
	// replica that sees otherwise may end it, and the two must not then raise and end it in
	// turn: see Insist.
	said map[trouble]*reportedFinding
	// clears has what cleared has found since the episodes last changed.
	clears map[trouble]*Event
	// causes has one copy of each, since the events of a long alarm repeat them thousands of times.
	causes map[string]string
	// outlines has those that have been needed since the episodes last changed, by their Events.
	outlines map[**Event]outline
}

type trouble struct {
	kind  api.AlarmKind
	cause string
}

// reportedFinding is a finding as this process last put it.
type reportedFinding struct {
	Finding
	at roster.Time
	// wait is how long a change of wording alone must wait before it is recorded.
	wait time.Duration
	// overruled is when the process found that another had ended it, or 0. The rest is Insist's.
	overruled roster.Time
	retort    time.Duration
	insists   bool
}

// NewLog returns an empty log.
func NewLog(subregion int) *Log {
	return &Log{subregion: subregion, moved: moves{}, withdrawn: map[api.Action]bool{}, staleFrom: roster.Never, said: map[trouble]*reportedFinding{},
		clears: map[trouble]*Event{}, causes: map[string]string{}, lastNumber: map[api.AlarmKind]int{}}
}

// Add takes a recorded event, in any order. It returns the log's copy, which must not be changed.
func (l *Log) Add(e Event) *Event {
	const beginning = roster.Time(math.MinInt64 + 1)
	e.Kind, e.Cause, e.Shown = api.AlarmKind(l.shared(string(e.Kind))), l.shared(e.Cause), slices.Clone(e.Shown)
	for i := range e.Shown {
		e.Shown[i].Cause = l.shared(e.Shown[i].Cause)
	}
	l.events, l.staleFrom = append(l.events, &e), min(l.staleFrom, l.moved.of(e.At))
	switch e.Step {
	case Withdraw:
		l.withdrawn[*e.Action], l.staleFrom = true, beginning
	case Redate:
		l.moved.add(&e)
		l.staleFrom = beginning
	}
	if e.Class = l.shared(e.Class); !e.Home.none() {
		l.lastNumber[shownAs(e.Kind)] = max(l.lastNumber[shownAs(e.Kind)], e.Home.Number)
	}
	return &e
}

// Copy returns a log with the same events, and nothing said. The two can then be used and added to at the same time.
func (l *Log) Copy() *Log {
	c := NewLog(l.subregion)
	c.episodes = l.Episodes()
	c.open, c.doubts, c.latest = l.open, l.doubts, l.latest
	c.events = slices.Clip(l.events)
	c.moved, c.withdrawn = maps.Clone(l.moved), maps.Clone(l.withdrawn)
	return c
}

func (l *Log) shared(cause string) string {
	if _, known := l.causes[cause]; !known {
		l.causes[cause] = cause
	}
	return l.causes[cause]
}

// Events returns them in the order in which they were added. The caller must not change them.
func (l *Log) Events() []*Event { return l.events }

// Episodes returns the subregion's history. The caller must not change it.
func (l *Log) Episodes() []Episode {
	if l.staleFrom == roster.Never {
		return l.episodes
	}
	l.episodes, l.open, l.doubts, l.latest, l.staleFrom = l.replay(l.staleFrom), nil, nil, 0, roster.Never
	l.outlines = nil
	clear(l.clears)
	for i := range l.episodes {
		e := &l.episodes[i]
		if l.doubts, l.latest = append(l.doubts, e.Doubts...), max(l.latest, e.Events[len(e.Events)-1].At); e.Open() {
			l.open = append(l.open, e)
		}
	}
	return l.episodes
}

// OfKind returns some of the Episodes, the oldest first.
func (l *Log) OfKind(kind api.AlarmKind) []Episode { return ofKind(l.Episodes(), kind) }

// Open returns those of the Episodes that stand.
func (l *Log) Open() []*Episode {
	l.Episodes()
	return l.open
}

// Doubts returns the times of the readings that alarms cover. The caller must not change them.
func (l *Log) Doubts() []Doubt {
	l.Episodes()
	return l.doubts
}

// Doubted reports whether one cause already covers the readings of some time.
func (l *Log) Doubted(cause string, since, until roster.Time) bool {
	return slices.ContainsFunc(l.Doubts(), func(d Doubt) bool { return d.Cause == cause && d.Since <= since && until <= d.Until })
}

// DealtWith reports whether a cheat stands accused, or was cleared after the given act of
// cheating.
func (l *Log) DealtWith(who message.Name, deed roster.Time) bool {
	return slices.ContainsFunc(l.Episodes(), func(e Episode) bool { return slices.Contains(e.Proven, who) && e.Closed >= deed })
}

// ClearedSince reports only the second of those.
func (l *Log) ClearedSince(who message.Name, deed roster.Time) bool {
	return cleared(l.Episodes(), who, deed)
}

// Standing returns the episode that a cause holds open, or nil.
func (l *Log) Standing(kind api.AlarmKind, cause string) *Episode {
	for _, e := range l.Open() {
		if e.Kind == kind && e.standing(cause) >= 0 {
			return e
		}
	}
	return nil
}

// OpenOutage returns the open episode of a subregion's node, or else of a cut from it, or nil.
func (l *Log) OpenOutage() *Episode {
	for _, kind := range []api.AlarmKind{api.NodeDown, Isolation} {
		if e := l.Latest(kind); e != nil && e.Open() {
			return e
		}
	}
	return nil
}

// Raise takes a finding, as often as it is made. It is recorded when it is new
// or has grown or shrunk markedly, and ever more rarely when only its words have changed.
func (l *Log) Raise(now roster.Time, f Finding) *Event {
	key, open := trouble{f.Kind, f.Cause}, l.Standing(f.Kind, f.Cause)
	said, cleared := l.said[key], l.cleared(key)
	if cleared != nil && (said == nil && recognizable(f.Kind) || said != nil && said.at < cleared.At) { // another process, or an earlier start, has had the last word
		said = &reportedFinding{Finding: cleared.Finding, at: max(now, cleared.At), wait: restateAfter}
		l.said[key] = said
	}
	if said != nil && (open != nil || cleared != nil) {
		said.overruled, said.insists = 0, false
	} else if said != nil {
		said.overruled = cmp.Or(said.overruled, now)
	}
	switch {
	case said == nil:
		said = &reportedFinding{wait: restateAfter}
		l.said[key] = said
	case now.Sub(said.at).Abs() < restateAfter:
		return nil
	case open != nil && open.hasEased(&f):
		said.Finding, said.at = f, now
		return &Event{At: now, Step: Raise, Finding: f, Eased: true}
	case said.insists:
		said.overruled, said.insists, said.retort = 0, false, min(max(2*said.retort, restateAfter), longestRetort)
	case f.exceeds(said.Extent) || f.Carried != said.Carried || f != said.Finding && l.isNews(&f, open, cleared):
		said.wait = restateAfter
	case 2*f.Size <= said.Size && said.exceeds(Extent{said.Level, f.Size}):
		// Growth must be measured from here, or a cleared trouble could come back to its old size unasked.
		if open == nil {
			said.Size = f.Size
			return nil
		}
	case open != nil && f != said.Finding && now.Sub(said.at).Abs() >= said.wait:
		said.wait = min(2*said.wait, maxRestateWait)
	default:
		return nil
	}
	said.Finding, said.at = f, now
	if open != nil && open.lastSaid(f.Cause) == f {
		return nil // another replica was first
	}
	return &Event{At: now, Step: Raise, Finding: f}
}

// isNews reports whether a finding would have a cell ask in its open episode, or has one that was not there when it was cleared.
func (l *Log) isNews(f *Finding, open *Episode, cleared *Event) bool {
	if open != nil {
		return open.WouldAsk(f)
	}
	return cleared != nil && cleared.Cells != "" && Incident{*l.Latest(f.Kind)}.Unshown(f, cleared.At).Any()
}

// End takes the news that a cause is over. It leaves alone an episode that
// opened less than hold ago, since the replica that raised it may see more.
// The end of a cleared trouble is recorded too, so that no process takes its return for what was cleared.
func (l *Log) End(now roster.Time, kind api.AlarmKind, cause string, hold time.Duration) *Event {
	delete(l.said, trouble{kind, cause})
	if e := l.Standing(kind, cause); e == nil && l.cleared(trouble{kind, cause}) == nil || e != nil && now.Sub(e.Opened).Abs() < hold {
		return nil
	}
	return &Event{At: now, Step: End, Finding: Finding{Kind: kind, Cause: cause}}
}

// Order moves a new event after all of its kind that the log has. Events replay
// by time, and a faster clock may have written some.
func (l *Log) Order(e *Event) {
	for i := range l.events {
		if l.events[i].Kind == e.Kind && e.Step != Redate {
			e.At = max(e.At, l.moved.of(l.events[i].At)+1)
		}
	}
	for l.moved.of(e.At) != e.At {
		e.At++
	}
}
