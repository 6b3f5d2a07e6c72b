package alarm

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
)

// asEarlierReads adds an action and its lists as 0.5.0 takes them, and returns the alarm.
func (f *longFlood) asEarlierReads(t *testing.T, answer *Event) api.Alarm {
	for _, ev := range append(f.logs[0].ListReminders(answer), answer) {
		if size := len(codec.Encode(ev)); size > signedlog.MaxBatchSize {
			t.Fatalf("a record has %d bytes", size)
		}
		ev.AndReminders, ev.ForEarlier = false, false
		f.logs[0].Add(*ev)
	}
	return f.incident().Alarm()
}

func TestTheClearOfALongFloodHoldsAfterGoingBack(t *testing.T) {
	for _, asks := range []int{listedWhole, 2 * listedWhole, 400, mostListed/askSize + 2*listedWhole} {
		f := newLongFlood(1, asks, false)
		sent := f.incident()[0].ToAnswer()
		if a := f.asEarlierReads(t, sent.Answer(0, Clear, api.Action{By: "ana"})); a.Closed == nil || len(a.Acknowledgements) != 1 {
			t.Errorf("with %d asks it closed at %v, and has the acknowledgements %v", asks, a.Closed, a.Acknowledgements)
		}
	}
}

func TestListingRemindersCoversNoLaterOne(t *testing.T) {
	f := newLongFlood(1, 2*listedWhole, false)
	sent := f.incident()[0].ToAnswer()
	f.remind()
	answer := sent.Answer(secondsIn(1800*f.rounds+60), Clear, api.Action{By: "ana"})
	if f.asEarlierReads(t, answer).Closed != nil {
		t.Error("a reminder that nobody was shown is cleared")
	}
}
