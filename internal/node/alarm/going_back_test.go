package alarm

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
)

// staysCleared reports whether the clear of a danger with so many waiting asks holds as 0.5.0 reads it.
func staysCleared(t *testing.T, asks int) bool {
	f := newLongFlood(1, asks, false)
	sent := f.incident()[0].ToAnswer()
	answer := sent.Answer(0, Clear, api.Action{By: "ana"})
	f.logs[0].ListReminders(answer)
	if size := len(codec.Encode(answer)); size > signedlog.MaxBatchSize {
		t.Fatalf("the record has %d bytes", size)
	}
	answer.AndReminders = false
	f.logs[0].Add(*answer)
	return f.incident().Alarm().Closed != nil
}

func TestTheClearOfALongFloodHoldsAfterGoingBack(t *testing.T) {
	for _, asks := range []int{listedWhole, 2 * listedWhole, 400} {
		if !staysCleared(t, asks) {
			t.Errorf("with %d asks it is open again", asks)
		}
	}
}

func TestListingRemindersCoversNoLaterOne(t *testing.T) {
	f := newLongFlood(1, 2*listedWhole, false)
	sent := f.incident()[0].ToAnswer()
	f.remind()
	answer := sent.Answer(secondsIn(1800*f.rounds+60), Clear, api.Action{By: "ana"})
	f.logs[0].ListReminders(answer)
	if f.logs[0].Add(*answer); f.incident().Alarm().Closed != nil {
		t.Error("a reminder that nobody was shown is cleared")
	}
}

func TestKnownIssueGoingBackUndoesTheClearOfADangerThatWaitedForWeeks(t *testing.T) {
	known.IssueIf(t, !staysCleared(t, mostListed/askSize+2*listedWhole), "the cleared danger is open as 0.5.0 reads it")
}
