package admit

import (
	"errors"
	"strconv"
	"testing"
	"time"
)

// machine has the CPU for so many queries between two samples. What it cannot do at once makes it lag.
type machine struct {
	Shedder
	capacity int
	behind   int
	waiting  []<-chan struct{}
}

// outcome is what became of the queries in some samples.
type outcome struct {
	begun, dutyHeld, refused int
	worstLag                 time.Duration
}

// run sends so many queries on duty, and so many from different clients, before each sample.
func (m *machine) run(samples, duty, rest int) (o outcome) {
	for range samples {
		begun, still := 0, m.waiting[:0]
		for _, turn := range m.waiting {
			select {
			case <-turn:
				begun++
			default:
				still = append(still, turn)
			}
		}
		m.waiting = still
		for i := range rest + duty {
			turn, err := m.Admit(Client{Name: strconv.Itoa(min(i, rest)), Duty: i >= rest})
			switch {
			case err != nil:
				o.refused++
			case turn != nil:
				m.waiting = append(m.waiting, turn)
			default:
				begun++
				continue
			}
			if i >= rest {
				o.dutyHeld++
			}
		}
		m.behind = max(0, m.behind+begun-m.capacity)
		lag := 50 * time.Millisecond * time.Duration(m.behind) / time.Duration(m.capacity)
		m.Observe(lag)
		o.begun, o.worstLag = o.begun+begun, max(o.worstLag, lag)
	}
	return o
}

func TestAnOverloadIsShedAndThenForgotten(t *testing.T) {
	for _, capacity := range []int{4, 30, 500} {
		for _, load := range []struct{ duty, rest int }{{0, 5}, {5, 0}, {3, 3}} {
			m := machine{capacity: capacity}
			m.run(100, load.duty*capacity, load.rest*capacity)
			o := m.run(200, load.duty*capacity, load.rest*capacity)
			if o.worstLag > 400*time.Millisecond || o.begun < 200*capacity/2 || o.refused == 0 || !m.Shedding() {
				t.Errorf("capacity %d, %+v times that: %+v", capacity, load, o)
			}
			m.run(300, 1, 1)
			if o := m.run(10, 1, 1); m.Shedding() || len(m.waiting) > 0 || o != (outcome{begun: 20}) {
				t.Errorf("capacity %d, 15 s after %+v times that: %+v", capacity, load, o)
			}
		}
	}
}

func TestACrowdIsShedBeforeThoseOnDuty(t *testing.T) {
	m := machine{capacity: 100}
	m.run(100, 15, 0)
	if o := m.run(400, 15, 500); o.dutyHeld > 0 || o.refused == 0 {
		t.Errorf("%+v", o)
	}
}

func TestAPauseShedsNothing(t *testing.T) {
	var s Shedder
	for _, lag := range []time.Duration{0, time.Hour, time.Second, mostLag, mostLag, mostLag, time.Second} {
		if s.Observe(lag); s.Shedding() {
			t.Fatalf("it sheds after %v", lag)
		}
	}
}

func TestAGreedyClientLeavesRoomInTheLine(t *testing.T) {
	var s Shedder
	for range 20 {
		s.Observe(time.Second)
	}
	var err error
	for range 100 {
		_, err = s.Admit(Client{Name: "greedy"})
	}
	turn, refusal := s.Admit(Client{Name: "modest"})
	if !errors.Is(err, ErrBacklog) || refusal != nil {
		t.Fatalf("the greedy client got %v, and the modest one %v", err, refusal)
	}
	for range 2 * restWait {
		s.Observe(time.Second)
	}
	select {
	case <-turn:
	default:
		t.Error("a process that goes on lagging answers nobody")
	}
}

func TestACrowdIsShedBeforeAStream(t *testing.T) {
	var s Shedder
	for sample := range 100 {
		for i := range 150 {
			_, _ = s.Admit(Client{Name: string(rune(i))})
		}
		if turn, err := s.Admit(Client{Round: true}); turn != nil || err != nil {
			t.Fatalf("after %d samples a round was held back: %v", sample, err)
		}
		s.Observe(time.Second)
	}
	if _, err := s.Admit(Client{}); !s.Shedding() {
		t.Errorf("the crowd is not shed: %v", err)
	}
}

func TestACrowdOfStreamsIsShedBeforeThoseOnDuty(t *testing.T) {
	var s Shedder
	var refusal error
	for sample := range 100 {
		for range 150 {
			_, refusal = s.Admit(Client{Round: true})
		}
		if turn, err := s.Admit(Client{Duty: true}); turn != nil || err != nil {
			t.Fatalf("after %d samples one on duty was held back: %v", sample, err)
		}
		s.Observe(time.Second)
	}
	if refusal == nil {
		t.Error("the streams are not shed")
	}
	if s.AdmitStream(Client{}) == nil || s.AdmitStream(Client{Duty: true}) != nil {
		t.Error("a new stream is admitted beside those that are shed, or one on duty is refused")
	}
}

// Streams keep in step, so all their rounds come in one sample of ten.
func TestRoundsThatComeInBurstsAreNotShedForEver(t *testing.T) {
	for _, streams := range []int{30, 100, 1000} {
		for _, duty := range []bool{true, false} {
			var s Shedder
			play := func(samples int, lag time.Duration) {
				for sample := range samples {
					for i := 0; sample%10 == 0 && i < streams; i++ {
						_, _ = s.Admit(Client{Name: strconv.Itoa(i), Duty: duty, Round: true}) // a refusal costs only a label
					}
					s.Observe(lag)
				}
			}
			if play(100, time.Second); s.AdmitStream(Client{Duty: duty}) == nil {
				t.Fatalf("%d streams: a new one is taken in an overload", streams)
			}
			if play(600, 0); s.AdmitStream(Client{Duty: duty}) != nil || s.Shedding() {
				t.Errorf("%d streams, on duty %v: it still sheds 30 s after an overload", streams, duty)
			}
		}
	}
}
