package admit

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// A process is short of CPU while most of its recent messages wait longer than mostLag to be read. A probe
	// and its reply wait several times, so that is well before a healthy node would miss its deadline.
	mostLag = 30 * time.Millisecond
	// The first limit is no lower than firstLimit, however quiet the process was.
	firstLimit = 8
	// The limit is lifted after calmSamples, about 10 s, since a crowd comes in waves.
	calmSamples = 200
	// New streams are refused until so many samples after the rounds of their rank were last held back.
	roundsCalm = 40
	// A burst counts for half as much after about 2 s.
	burstFades = 0.98
	// A lane with fewer queries between two samples has next to nothing to give up.
	idleDemand = 0.5
	// A query is refused if it would wait for more than about so many samples.
	restWait, dutyWait = 4, 16
	// Queries on duty are no cause of an overload while others outnumber them so many times.
	Outnumbered = 4
)

// Shedder holds queries back while the process is short of CPU, before they have cost a probe, so that readings
// get the CPU first. It lets a limited number begin after each sample of the lag. Those share their probes.
// While a crowd keeps those on duty waiting, it does the same to the crowd, but leaves it firstLimit queries and rounds.
//
// It is a state machine that reads no clock, and is safe for concurrent use. The zero Shedder holds nothing back.
type Shedder struct {
	mu sync.Mutex
	// lags are the latest samples. Their median counts, so that a pause is no shortage.
	lags  [5]time.Duration
	lanes [lanes]throttle
	// duty is of waits for a core, and storage of those for replies.
	duty, storage dutyWaits
	// gatherFor counts down the samples for which a crowd is gathered.
	gatherFor int
}

// throttle is for the clients of one priority.
type throttle struct {
	// limit is the queries that may begin between two samples, or 0 for any number. left is how many still may.
	limit float64
	left  int
	// calm counts the samples since the limit was lowered or held a query back.
	calm int
	// asked counts the queries since the last sample, and demand is its moving average.
	asked  int
	demand float64
	// burst is the most that one sample has lately had. The rounds of streams come together, at ten times their average.
	burst float64
	// lines has one for each district with a query that waits. They take turns.
	lines []*line
}

// line is the queries of one Client.District that wait, in order.
type line struct {
	district string
	waiters  []waiter
	byClient map[string]int
}

type waiter struct {
	client string
	turn   chan struct{}
}

// Admit refuses a query, or returns a channel that is closed when it may begin, or nil if that is now.
func (s *Shedder) Admit(who Client) (<-chan struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if who.Duty {
		return s.lanes[who.lane()].admit(who, dutyWait)
	}
	return s.lanes[who.lane()].admit(who, restWait)
}

// AdmitStream refuses a new stream while those of its rank that stand are short of rounds, or keep those on duty waiting.
func (s *Shedder) AdmitStream(who Client) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	who.Round = true
	rounds := &s.lanes[who.lane()]
	if rounds.limit > 0 && rounds.calm < roundsCalm {
		return ErrShort
	}
	if !who.Duty && s.duty.lately() && s.hasCrowd() && rounds.demand >= firstLimit {
		return ErrCrowd
	}
	return nil
}

// NoteDuty takes how long a query on duty, which had its replies, has waited for a core.
func (s *Shedder) NoteDuty(wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.duty.note(wait > mostDutyWait)
}

// NoteStorage takes how much longer a query on duty has waited for its replies than the links explain.
func (s *Shedder) NoteStorage(wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.storage.note(wait > mostStorageWait)
}

// GathersCrowd reports whether a crowd's queries should leave together. Their probes can fill the storage machines'
// cores while this process has room. That refuses nobody, and costs each of them half a sweep.
func (s *Shedder) GathersCrowd() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gatherFor > 0 && s.hasLargeCrowd()
}

func (s *Shedder) hasLargeCrowd() bool {
	return s.hasCrowd() && s.lanes[otherRounds].demand+s.lanes[otherQueries].demand > firstLimit
}

// Observe takes how long a message has just waited to be read, about 20 times a second.
func (s *Shedder) Observe(lag time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.lags[1:], s.lags[:])
	s.lags[0] = lag
	sorted := s.lags
	slices.Sort(sorted[:])
	short := min(lag, sorted[len(sorted)/2]) > mostLag
	keptWaiting := s.duty.endSample() && s.hasCrowd()
	if s.gatherFor = max(0, s.gatherFor-1); s.storage.endSample() && s.hasLargeCrowd() {
		s.gatherFor = gatherSamples
	}
	for lane := range longWork { // which is never shed
		switch t := &s.lanes[lane]; {
		case short && !slices.ContainsFunc(s.lanes[lane+1:longWork], t.outlasts):
			t.lower(1)
		case keptWaiting && lane == otherQueries && t.demand > firstLimit:
			t.lower(min(firstLimit, cmp.Or(t.limit, firstLimit)))
		default:
			t.raise()
		}
	}
}

// hasCrowd reports whether those on duty are too few to be the cause of their own waits.
func (s *Shedder) hasCrowd() bool {
	l := &s.lanes
	return Outnumbered*(l[dutyRounds].demand+l[dutyQueries].demand) <= l[otherRounds].demand+l[otherQueries].demand
}

// outlasts reports whether a later lane has yet to give way, as it must first. It is always so for a crowd.
func (t *throttle) outlasts(later throttle) bool {
	return later.limit != 1 && later.demand >= idleDemand || Outnumbered*t.demand <= later.demand
}

// Shedding reports whether there is a limit.
func (s *Shedder) Shedding() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.lanes[:], func(t throttle) bool { return t.limit > 0 })
}

func (t *throttle) admit(who Client, mostWait int) (<-chan struct{}, error) {
	t.asked++
	if t.limit == 0 {
		return nil, nil
	}
	if t.left > 0 {
		t.left--
		return nil, nil
	}
	lines := t.lines
	at := slices.IndexFunc(lines, func(l *line) bool { return l.district == who.District })
	if at < 0 {
		at, lines = len(lines), append(lines, &line{district: who.District, byClient: map[string]int{}})
	}
	// Each district has an equal share of the room. A client may take no more of that than it leaves free.
	l, room := lines[at], max(1, mostWait*int(t.limit+1)/len(lines))
	switch own, free := l.byClient[who.Name], room-len(l.waiters); {
	case own >= free && own >= few:
		return nil, ErrBacklog
	case own >= free:
		return nil, ErrShort
	}
	turn := make(chan struct{})
	t.lines, l.waiters = lines, append(l.waiters, waiter{who.Name, turn})
	l.byClient[who.Name]++
	return turn, nil
}

// letOneBegin takes the first query of the district whose turn it is.
func (t *throttle) letOneBegin() {
	l := t.lines[0]
	w := l.waiters[0]
	if l.byClient[w.client]--; l.byClient[w.client] == 0 {
		delete(l.byClient, w.client)
	}
	close(w.turn)
	if t.lines, l.waiters = t.lines[1:], l.waiters[1:]; len(l.waiters) > 0 {
		t.lines = append(t.lines, l)
	}
}

// lower halves the limit, but not to below a least one, and begins the next sample.
func (t *throttle) lower(least float64) {
	if needed := t.endSample(); t.limit == 0 || t.limit > needed {
		t.limit = needed
	} else {
		t.limit = max(least, t.limit/2)
	}
	t.calm = 0
	t.beginSample()
}

// raise does so slowly, since what has piled up during a shortage takes a while to clear.
func (t *throttle) raise() {
	switch needed := t.endSample(); {
	case t.limit == 0 || t.calm >= calmSamples:
		t.limit = 0
	case t.limit < 2*max(needed, t.burst):
		t.limit += 0.25 + t.limit/40
	}
	t.beginSample()
}

// endSample returns the limit that would hold nothing back.
func (t *throttle) endSample() (needed float64) {
	t.burst = max(float64(t.asked), t.burst*burstFades)
	t.demand, t.asked, t.calm = t.demand+(float64(t.asked)-t.demand)/16, 0, t.calm+1
	return max(firstLimit, t.demand)
}

func (t *throttle) beginSample() {
	for t.left = int(t.limit); t.left > 0 && len(t.lines) > 0; t.left-- {
		t.letOneBegin()
		t.calm = 0
	}
}
