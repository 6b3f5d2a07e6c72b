package admit

import (
	"errors"
	"strconv"
	"testing"
	"time"
)

// fullAt is a process whose readings are never late. Queries on duty wait once more than capacity others begin in a sample.
type fullAt struct {
	Shedder
	capacity int
	waiting  []<-chan struct{}
	streams  int
}

// play returns how many of the crowd's queries began, and in how many samples those on duty waited. A stream asks once a sample.
func (p *fullAt) play(samples, duty, crowd, newStreams int) (begun, waited int) {
	for range samples {
		now, still := 0, p.waiting[:0]
		for _, turn := range p.waiting {
			select {
			case <-turn:
				now++
			default:
				still = append(still, turn)
			}
		}
		p.waiting = still
		for i := range crowd {
			if turn, err := p.Admit(Client{Name: strconv.Itoa(i)}); turn != nil {
				p.waiting = append(p.waiting, turn)
			} else if err == nil {
				now++
			}
		}
		for range newStreams {
			if p.AdmitStream(Client{}) == nil {
				p.streams++
			}
		}
		for range p.streams {
			if turn, err := p.Admit(Client{Round: true}); turn != nil || err != nil {
				panic("a standing stream was held back")
			}
		}
		wait := time.Duration(0)
		if begun += now; now+p.streams > p.capacity {
			wait, waited = 10*mostDutyWait, waited+1
		}
		for range duty {
			if turn, err := p.Admit(Client{Duty: true}); turn != nil || err != nil {
				panic("a query on duty was held back")
			}
			p.NoteDuty(wait)
		}
		p.Observe(0)
	}
	return begun, waited
}

func TestACrowdGivesWayWhileThoseOnDutyWait(t *testing.T) {
	p := fullAt{capacity: 50}
	p.play(100, 3, 200, 0)
	if begun, waited := p.play(1000, 3, 200, 0); waited > 200 || begun < 1000*p.capacity/2 {
		t.Errorf("in 1,000 samples those on duty waited in %d, and %d others began", waited, begun)
	}
	if p.play(300, 3, 1, 0); p.Shedding() {
		t.Error("it still sheds 15 s after the crowd has gone")
	}
}

func TestNewStreamsAreRefusedWhileThoseOnDutyWait(t *testing.T) {
	p := fullAt{capacity: 50}
	if p.play(500, 3, 0, 1); p.streams < p.capacity || p.streams > p.capacity+5 {
		t.Errorf("%d streams stand where %d fit", p.streams, p.capacity)
	}
	if refusal, onDuty := p.AdmitStream(Client{}), p.AdmitStream(Client{Duty: true}); !errors.Is(refusal, ErrCrowd) || onDuty != nil {
		t.Errorf("a new stream got %v, and one on duty %v", refusal, onDuty)
	}
}

func TestOnlyACrowdGivesWay(t *testing.T) {
	for name, load := range map[string]struct{ duty, others int }{"a few": {1, firstLimit - 1}, "fewer than are on duty": {100, 50}, "nobody on duty": {0, 500}} {
		p := fullAt{streams: 1} // it is always full, whoever asks
		if begun, _ := p.play(200, load.duty, load.others, 0); begun != 200*load.others || p.AdmitStream(Client{}) != nil {
			t.Errorf("%s: %d of %d began", name, begun, 200*load.others)
		}
	}
	p := fullAt{}
	if begun, _ := p.play(200, 1, 500, 0); begun < 200*firstLimit {
		t.Errorf("a crowd was left %d queries in 200 samples", begun)
	}
}

func TestACrowdIsGatheredOnlyOnceItKeepsThoseOnDutyWaitingForStorage(t *testing.T) {
	var s Shedder
	play := func(samples, duty, crowd int, wait time.Duration) bool {
		for range samples {
			for i := range duty + crowd {
				if turn, err := s.Admit(Client{Duty: i < duty}); turn != nil || err != nil {
					t.Fatal("a query was held back")
				}
			}
			for range duty {
				s.NoteStorage(wait)
			}
			s.Observe(0)
		}
		return s.GathersCrowd()
	}
	const slow = 2 * mostStorageWait
	for _, step := range []struct {
		name                 string
		samples, duty, crowd int
		wait                 time.Duration
		gathers              bool
	}{
		{"storage is slow for a few viewers", 100, 1, firstLimit - 1, slow, false},
		{"and for as many on duty as others", 100, 50, 50, slow, false},
		{"a crowd comes, and storage is quick", 100, 5, 50, 0, false},
		{"storage pauses once", 2, 5, 50, slow, false},
		{"it stays slow", 2, 5, 50, slow, true},
		{"gathering has helped", gatherSamples - 1, 5, 50, 0, true},
		{"it is tried again", 1, 5, 50, 0, false},
		{"it is slow again", 3, 5, 50, slow, true},
		{"the crowd leaves", 30, 5, 1, slow, false},
	} {
		if got := play(step.samples, step.duty, step.crowd, step.wait); got != step.gathers {
			t.Errorf("%s: it gathers: %v", step.name, got)
		}
	}
}
