package admit

import (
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
	// A lane with fewer queries between two samples has next to nothing to give up.
	idleDemand = 0.5
	// A query is refused if it would wait for more than about so many samples.
	restWait, dutyWait = 4, 16
	// Queries on duty are no cause of an overload while others outnumber them so many times.
	Outnumbered = 4
)

// Shedder holds queries back while the process is short of CPU, before they have cost a probe, so that readings
// get the CPU first. It lets a limited number begin after each sample of the lag. Those share their probes.
//
// It is a state machine that reads no clock, and is safe for concurrent use. The zero Shedder holds nothing back.
type Shedder struct {
	mu sync.Mutex
	// lags are the latest samples. Their median counts, so that a pause is no shortage.
	lags  [5]time.Duration
	lanes [lanes]throttle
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
	line   []waiter
	inLine map[string]int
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
		return s.lanes[who.lane()].admit(who.Name, dutyWait)
	}
	return s.lanes[who.lane()].admit(who.Name, restWait)
}

// AdmitStream refuses a new stream while those of its rank that stand are short of rounds.
func (s *Shedder) AdmitStream(who Client) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	who.Round = true
	if rounds := &s.lanes[who.lane()]; rounds.limit > 0 && rounds.calm < roundsCalm {
		return ErrShort
	}
	return nil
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
	for lane := range longWork { // which is never shed
		t := &s.lanes[lane]
		t.step(short && !slices.ContainsFunc(s.lanes[lane+1:longWork], t.outlasts))
	}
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

func (t *throttle) admit(client string, mostWait int) (<-chan struct{}, error) {
	t.asked++
	// A client may take no more of the line than it leaves free.
	switch own, free := t.inLine[client], mostWait*int(t.limit+1)-len(t.line); {
	case t.limit == 0:
		return nil, nil
	case t.left > 0:
		t.left--
		return nil, nil
	case own >= free && own >= few:
		return nil, ErrBacklog
	case own >= free:
		return nil, ErrShort
	}
	if len(t.line) == 0 {
		t.inLine = map[string]int{}
	}
	turn := make(chan struct{})
	t.line = append(t.line, waiter{client, turn})
	t.inLine[client]++
	return turn, nil
}

// step halves the limit, or raises it slowly, since what has piled up during a shortage takes a while to clear.
func (t *throttle) step(lower bool) {
	t.demand, t.asked, t.calm = t.demand+(float64(t.asked)-t.demand)/16, 0, t.calm+1
	switch needed := max(firstLimit, t.demand); {
	case lower && (t.limit == 0 || t.limit > needed):
		t.limit, t.calm = needed, 0
	case lower:
		t.limit, t.calm = max(1, t.limit/2), 0
	case t.limit == 0 || t.calm >= calmSamples:
		t.limit = 0
	case t.limit < 2*needed:
		t.limit += 0.25 + t.limit/40
	}
	for t.left = int(t.limit); t.left > 0 && len(t.line) > 0; t.left, t.line = t.left-1, t.line[1:] {
		w := t.line[0]
		if t.inLine[w.client]--; t.inLine[w.client] == 0 {
			delete(t.inLine, w.client)
		}
		close(w.turn)
		t.calm = 0
	}
}
