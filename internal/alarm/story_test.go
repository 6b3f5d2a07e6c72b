package alarm

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// longFlood has a log for each subregion.
type longFlood struct {
	logs   []*Log
	rounds int
	// comment is that of each answer.
	comment string
}

func newLongFlood(subregions, rounds int, answered bool) *longFlood {
	f := new(longFlood)
	for s := range subregions {
		f.logs = append(f.logs, NewLog(s))
	}
	for range rounds {
		if f.remind(); answered {
			f.answer(Acknowledge)
		}
	}
	return f
}

func (f *longFlood) remind() {
	f.rounds++
	for s, l := range f.logs {
		ev := asking(1800*f.rounds, f.rounds, api.LevelWarning, 1, 100)
		ev.Measure.Stirring = roster.Span{First: s, Last: s}
		ev.Asks[0].Reminder, ev.Asks[0].Marks = f.rounds > 1, make([]danger.Mark, 50)
		l.Add(ev)
	}
}

func (f *longFlood) answer(step Step) {
	now := secondsIn(1800*f.rounds + 60 + int(step))
	for _, l := range f.logs {
		l.Add(*l.Episodes()[0].Answer(now, step, api.Action{At: now.Stamp(), What: api.VerbAck, Comment: f.comment, RequestID: fmt.Sprint(now)}))
	}
}

func (f *longFlood) incident() (in Incident) {
	for _, l := range f.logs {
		in = append(in, l.Episodes()...)
	}
	return Incidents(in)[0]
}

func TestATellerGivesTheSameStoryInWhateverOrderTheEventsCome(t *testing.T) {
	whole := newLongFlood(3, 25, true)
	whole.answer(Clear)
	for seed := range uint64(6) {
		random, f, teller := rand.New(rand.NewPCG(seed, 1)), newLongFlood(3, 0, false), new(Teller)
		var waiting [3][]*Event
		for s := range waiting {
			waiting[s] = append(waiting[s], whole.logs[s].Events()...)
		}
		for range 3 * len(waiting[0]) {
			s := random.IntN(3)
			for len(waiting[s]) == 0 {
				s = (s + 1) % 3
			}
			next := waiting[s]
			i := random.IntN(min(len(next), 1<<seed))
			next[0], next[i] = next[i], next[0]
			f.logs[s].Add(*next[0])
			waiting[s] = next[1:]
			if len(f.logs[s].Episodes()) == 0 {
				continue
			}
			if in := f.incident(); !reflect.DeepEqual(teller.Notices(in, "n"), in.Notices("n")) {
				t.Fatalf("seed %d: the story differs from one that is written afresh", seed)
			}
		}
	}
}

// Allocations stand for work, which a busy machine cannot time.
func TestNewsOfALongFloodIsToldWithoutItsPast(t *testing.T) {
	f, teller := newLongFlood(2, 150, true), new(Teller)
	afresh := testing.AllocsPerRun(1, func() { f.incident().Notices("n") })
	teller.Notices(f.incident(), "n")
	news := testing.AllocsPerRun(5, func() {
		f.remind()
		teller.Notices(f.incident(), "n")
	})
	if news > afresh/30 {
		t.Errorf("one more notice takes %v allocations, and all 300 take %v", news, afresh)
	}
}

func TestANoticeOfALongFloodHasOnlyItsLatestAcknowledgements(t *testing.T) {
	f := newLongFlood(1, 0, false)
	f.comment = strings.Repeat("<", 100) // which JSON writes with six bytes
	for range 200 {
		f.remind()
		f.answer(Acknowledge)
	}
	all, told := f.incident().Alarm().Acknowledgements, 0
	for _, n := range f.incident().Notices("n") {
		if n.Event == api.Acknowledged {
			told++
		}
		body, _ := json.Marshal(n)
		if len(body) > 40<<10 || told <= 40 && n.EarlierAcknowledgements > 0 || !slices.Equal(n.Alarm.Acknowledgements, all[n.EarlierAcknowledgements:told]) {
			t.Fatalf("after %d acknowledgements, a notice of %d bytes has %d and leaves out %d", told, len(body), len(n.Alarm.Acknowledgements), n.EarlierAcknowledgements)
		}
	}
	if told != 200 {
		t.Errorf("%d acknowledgements were told", told)
	}
}

func TestALongFloodIsAnsweredFromLittleOfIt(t *testing.T) {
	for _, answered := range []bool{true, false} {
		for _, step := range []Step{Acknowledge, Clear} {
			f := newLongFlood(1, 400, answered)
			f.remind()
			text, _ := json.Marshal(f.incident()[0].ToAnswer())
			var sent Episode
			if err := json.Unmarshal(text, &sent); err != nil || len(text) > 100_000 {
				t.Fatalf("another shard is sent %d bytes: %v", len(text), err)
			}
			f.logs[0].Add(*sent.Answer(0, step, api.Action{By: "ana"}))
			if a := f.incident().Alarm(); a.Acknowledged == nil || (a.Closed != nil) != (step == Clear) {
				t.Errorf("answered before: %v; after step %d it is acknowledged by %v, and closed at %v", answered, step, a.Acknowledged, a.Closed)
			}
			if f.remind(); f.logs[0].Latest(api.Danger).Answered() {
				t.Error("a later reminder is covered")
			}
		}
	}
}

func TestTheHistoryOfALongDangerEndsWithItsClear(t *testing.T) {
	f := newLongFlood(1, 12, true)
	f.answer(Clear)
	if stages := f.incident().History(); stages[len(stages)-1].Level != "" {
		t.Errorf("%+v", stages)
	}
}

// BenchmarkTellingALongFlood has 100 subregions, and 400 asks that are each acknowledged.
func BenchmarkTellingALongFlood(b *testing.B) {
	f, teller := newLongFlood(100, 400, true), new(Teller)
	in := f.incident()
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			in.Notices("n")
		}
	})
	teller.Notices(in, "n")
	b.Run("news", func(b *testing.B) {
		for b.Loop() {
			f.remind()
			teller.Notices(f.incident(), "n")
		}
	})
}
