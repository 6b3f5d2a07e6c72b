package client

import (
	"time"

	"example.com/levee/api"
)

// A stream that moves is sent its whole answer again, and no fresh reading meanwhile. A flooded nation's takes seconds, though it took
// none when the stream began. So the larger its answer has grown, the longer a stream bears with its server. It waits as
// long as a move would take, and so loses at most twice the time that the better choice would have. See journal/national-streams.md.

// These are about what a row and any other entry of a first answer take to be written, sent and read.
const rowTakes, entryTakes = 1500 * time.Nanosecond, 6 * time.Microsecond

// answerSize follows how long a stream's answer would take to come again.
type answerSize struct{ takes time.Duration }

func (s *answerSize) add(e api.Event) {
	switch {
	case e.Answer != nil:
		s.takes = timeToSend(api.Entries{Gaps: e.Answer.Gaps, Pending: e.Answer.Pending, Readings: e.Answer.Readings})
	case e.Change != nil:
		s.takes += timeToSend(e.Change.Entries) - timeToSend(e.Change.Gone)
	}
}

func timeToSend(e api.Entries) time.Duration {
	return rowTakes*time.Duration(len(e.Readings)) + entryTakes*time.Duration(len(e.Gaps)+len(e.Pending))
}

// extraWait returns how much longer that is than the usual first answer. It is 0 up to a quarter of a million rows.
func (s *answerSize) extraWait() time.Duration { return max(0, s.takes-firstWait) }
