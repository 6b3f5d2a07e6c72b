package alarm

import (
	"encoding/base64"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/codec"
)

// Another replica has recorded something, before the list's last ask, that the list lacked.
func TestAnActionCoversNoCellThatItsListLacked(t *testing.T) {
	for name, tc := range map[string]struct {
		subregion int
		level     api.Level
		cells     cell.Steps
		covered   bool
	}{
		"the same":             {1, api.LevelWarning, ".00...", true},
		"less":                 {1, api.LevelWarning, "..0...", true},
		"another cell":         {1, api.LevelWarning, "....0.", false},
		"a higher step":        {1, api.LevelWarning, ".1....", false},
		"a graver level":       {1, api.LevelAction, ".0....", false},
		"readings of no place": {1, api.LevelWarning, "0.....", false},
		"next door":            {2, api.LevelWarning, ".0....", false},
	} {
		for _, step := range []Step{Acknowledge, Clear} {
			for _, metFirst := range []bool{false, true} {
				r, twin := newReplica(), newReplica()
				r.flood(1, 1, api.LevelWarning, ".0....")
				r.meet(twin)
				twin.flood(20, tc.subregion, tc.level, tc.cells)
				r.flood(30, 1, api.LevelWarning, ".00...")
				card := r.only(t)
				if metFirst {
					r.meet(twin)
				}
				whole := r.answer(t, 40, step, card.ID, card.Shown())
				r.meet(twin)
				if a := r.only(t); metFirst && whole != tc.covered || (a.Acknowledged != nil) != tc.covered || (a.Closed != nil) != (tc.covered && step == Clear) {
					t.Errorf("%s, step %d, known at the time: %v: it saw all: %v, and the alarm is %+v", name, step, metFirst, whole, a)
				}
			}
		}
	}
}

func TestAnActionCoversNoLaterGeneration(t *testing.T) {
	r := newReplica()
	r.flood(0, 1, api.LevelWarning, ".0....")
	r.flood(1, 1, api.LevelAction, ".0....")
	card := r.only(t)
	r.record(1, ceased(60, "action"))
	r.flood(90, 1, api.LevelAction, ".0....")
	if whole := r.answer(t, 100, Acknowledge, card.ID, card.Shown()); whole || r.only(t).Acknowledged != nil {
		t.Errorf("%+v", r.only(t))
	}
}

func TestARequestWithNoCellsCoversThoseThatHadAskedByItsRaised(t *testing.T) {
	earlierList := base64.RawURLEncoding.EncodeToString(codec.Encode([][]any{{1, []int{0}}}))
	for _, asks := range []string{"", earlierList} {
		r := newReplica()
		r.flood(0, 1, api.LevelWarning, ".0....")
		card := r.only(t)
		r.flood(10, 1, api.LevelWarning, ".0..0.")
		r.flood(20, 2, api.LevelWarning, ".0....")
		r.answer(t, 30, Acknowledge, card.ID, api.Shown{Raised: card.Raised, Affected: card.Affected, Asks: asks})
		if card = r.only(t); len(card.Cells) != 3 || card.Cells[0].Asks || !card.Cells[1].Asks || !card.Cells[2].Asks {
			t.Errorf("%+v", card.Cells)
		}
		if whole := r.answer(t, 40, Clear, card.ID, api.Shown{Raised: card.Raised, Affected: card.Affected, Asks: asks}); !whole || r.only(t).Closed == nil {
			t.Errorf("%+v", r.only(t))
		}
	}
}

func TestAsksThatAreNoAlarmsAreRefused(t *testing.T) {
	for _, asks := range []string{"?", "AAAA"} {
		if _, _, err := (Incident{}).AsShown(api.Shown{Asks: asks}); err == nil {
			t.Errorf("%q was read", asks)
		}
	}
}

func TestAnActionCannotAcknowledgeStepsInAdvance(t *testing.T) {
	r := newReplica()
	r.flood(0, 1, api.LevelWarning, ".0....")
	forged := []listedRow{{Subregion: 1, Cause: "pressure above", Level: 1, Generation: secondsIn(0), Steps: "zzzzzz"}}
	r.answer(t, 1, Acknowledge, r.only(t).ID, api.Shown{Asks: base64.RawURLEncoding.EncodeToString(codec.Encode(forged))})
	if r.flood(10, 1, api.LevelWarning, ".1...."); len(r.only(t).Acknowledgements) != 1 || r.only(t).Acknowledged != nil {
		t.Errorf("%+v", r.only(t))
	}
}

func TestAnAnswerDoesNotGrowWithTheAgeOfItsAlarm(t *testing.T) {
	r := newReplica()
	r.flood(0, 0, api.LevelWarning, ".0....")
	var sizes []int
	for turn := 1; turn <= 100; turn++ {
		r.flood(100*turn, 1, api.LevelAction, ".00000")
		r.written = nil
		r.acknowledgeAll(t, 100*turn+1)
		sizes = append(sizes, len(r.only(t).Asks)+len(codec.Encode(r.written)))
		r.record(1, ceased(100*turn+50, "action"))
	}
	if sizes[99] != sizes[9] {
		t.Errorf("the answers take %v bytes", sizes)
	}
}

func TestAnAlarmCanAlwaysBeAnsweredAsItIsListed(t *testing.T) {
	rapid.Check(t, func(draw *rapid.T) {
		r, twin := newReplica(), newReplica()
		var cards []api.Alarm
		for i := range rapid.IntRange(1, 80).Draw(draw, "steps") {
			writer, s := []*replica{r, twin}[rapid.IntRange(0, 1).Draw(draw, "writer")], rapid.IntRange(0, 2).Draw(draw, "subregion")
			level := levels[rapid.IntRange(1, 2).Draw(draw, "level")]
			ev := wet(100*i, s, level, cell.None(5).With(rapid.IntRange(0, 5).Draw(draw, "cell"), cell.Step(rapid.IntRange(0, 2).Draw(draw, "step"))))
			switch choice := rapid.IntRange(0, 9).Draw(draw, "choice"); {
			case choice < 3:
				writer.record(s, ev)
			case choice == 3:
				ev.Kind, ev.During = LateDanger, seconds(-200*(i%5), -200*(i%5)+50*(i%4))
				writer.record(s, ev)
			case choice < 6:
				writer.record(s, ceased(100*i, string(level)))
			case choice < 8:
				r.meet(twin)
			case len(cards) > 0: // from a dialog that was opened earlier
				card := cards[rapid.IntRange(0, len(cards)-1).Draw(draw, "card")]
				writer.answer(t, 100*i, Acknowledge, card.ID, card.Shown())
			}
			cards = append(cards, writer.alarms()...)
		}
		r.meet(twin)
		r.acknowledgeAll(t, 10_000)
		for _, a := range r.alarms() {
			if a.Acknowledged == nil || !r.answer(t, 10_001, Clear, a.ID, a.Shown()) {
				draw.Fatalf("%+v", a)
			}
		}
		for _, a := range r.alarms() {
			if a.Closed == nil {
				draw.Fatalf("once cleared: %+v", a)
			}
		}
	})
}
