package alarm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
)

func metBy(at int, cause string, level api.Level, above, kPa float64) Event {
	ev := met(at, 3, cause, level, kPa)
	ev.Measure.Rule = &api.Threshold{Kind: "pressure", Above: &above, Level: level}
	return ev
}

func TestAnOutlineGivesTheTimesThatAllTheEventsDo(t *testing.T) {
	for seed := range uint64(100) {
		random, log := rand.New(rand.NewPCG(seed, 0)), NewLog(3)
		for at := 0; at < 6000; at += 100 {
			cause := string(rune('a' + random.IntN(2)))
			ev := metBy(at, cause, levels[1+random.IntN(5)/4], float64(80+random.IntN(5)/4), 100+float64(random.IntN(99)))
			switch ev.Measure.Peak.Low = random.IntN(9) == 0; random.IntN(12) {
			case 0:
				ev = ceased(at, cause)
			case 1:
				ev = Event{At: ev.At, Step: Clear, Finding: Finding{Kind: api.Danger}, Of: ev.At, Action: &api.Action{}, OnlyShown: at%200 == 0, Shown: []Shown{{Cause: "a"}}}
			}
			log.Add(ev)
			for _, e := range log.Episodes() {
				for i, which := range []func(*Event) bool{
					func(ev *Event) bool { return ev.Shows(2, nil) },
					func(ev *Event) bool { return ev.Shows(0, &api.Peak{Kind: "pressure"}) },
					func(ev *Event) bool { return *ev.Measure.Rule.Above == 80 },
				} {
					if got, want := e.stood(log.outlineOf(&e), which), e.stood(e.Events, which); !slices.Equal(got, want) {
						t.Fatalf("seed %d, at %d s, test %d: stood %v, want %v", seed, at, i, got, want)
					}
				}
			}
		}
	}
}

func TestAFloodOfDaysIsNotWalkedForEachWindow(t *testing.T) {
	log, looked := NewLog(3), 0
	for at := 0; at < 3*86400; at += 60 {
		log.Add(metBy(at, "a", api.LevelWarning, 80, 100+float64(at%7)))
	}
	if stood, _ := log.stood(seconds(200_000, 200_000), func(*Event) bool { looked++; return true }); len(stood) != 1 || looked != 1 {
		t.Errorf("it stood %v, by %d records", stood, looked)
	}
}
