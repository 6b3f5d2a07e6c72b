package webhook

import (
	"net/http"
	"sync"
	"time"
)

// timeSource is a clock by which a notice can be signed.
type timeSource int

const (
	// The first choice is the network's guess and the second the machine's clock, unless that guess is in doubt.
	firstChoice timeSource = iota
	secondChoice
	receiversClock
)

// receiverDiffers is how far off a receiver's clock must be to be worth a try. Receivers allow five minutes.
const receiverDiffers = time.Minute

// timestamps chooses the time that a notice is signed with, since receivers reject one that is far from their own.
// Any clock can be the wrong one, so each rejection turns to the next.
type timestamps struct {
	// guess and inDoubt may be nil.
	guess   func() time.Time
	inDoubt func() bool

	mu     sync.Mutex
	source timeSource
	// told is the Date of the reply that turned source to receiversClock, and toldAt when that came.
	told, toldAt time.Time
}

func (t *timestamps) now() (time.Time, timeSource) {
	t.mu.Lock()
	source, told, toldAt := t.source, t.told, t.toldAt
	t.mu.Unlock()
	switch inDoubt := t.inDoubt != nil && t.inDoubt(); {
	case source == receiversClock:
		return told.Add(time.Since(toldAt)), source
	case (source == secondChoice) == inDoubt && t.guess != nil:
		return t.guess(), source
	}
	return time.Now(), source
}

// rejected takes the headers of a reply that did not accept a notice signed by some source.
func (t *timestamps) rejected(source timeSource, reply http.Header) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch date, err := http.ParseTime(reply.Get("Date")); {
	case source == firstChoice:
		t.source = secondChoice
	case source == secondChoice && err == nil && time.Until(date).Abs() > receiverDiffers:
		t.source, t.told, t.toldAt = receiversClock, date, time.Now()
	default:
		t.source = firstChoice
	}
}
