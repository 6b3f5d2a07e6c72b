package webhook

import (
	"slices"
	"time"
)

const (
	// A post that has had no reply for sideBySide no longer holds back those that are no graver, up to mostInFlight.
	// More at once would only stand in a slow receiver's queue, in front of the next call for action.
	sideBySide   = time.Second
	mostInFlight = 4
	// A failed event is tried again after firstRetry, and then after twice as long each time, up to slowestRetry.
	firstRetry, slowestRetry = 500 * time.Millisecond, 30 * time.Second
	// objectionPatience is how long an event that the receiver objects to holds back its alarm's later ones.
	objectionPatience = 2 * time.Minute
)

// turns says when the receiver may be sent anything, whichever alarm it is about.
type turns struct {
	inFlight []*attempt
	// putOff counts the replies in a row that asked for a pause, the last of which ends at resume.
	putOff int
	resume time.Time
}

func (t *turns) allow(now time.Time, alarm string, u urgency) bool {
	if t.putOff > 0 && now.Before(t.resume.Add(u.class.giveWay(t.putOff))) {
		return false
	}
	ahead := 0
	for _, at := range t.inFlight {
		if at.notice.Alarm.ID == alarm {
			return false
		}
		if at.urgency.compare(u) < 0 {
			continue
		}
		if ahead++; ahead == mostInFlight || now.Sub(at.began) < sideBySide {
			return false
		}
	}
	return true
}

func (t *turns) begin(at *attempt) { t.inFlight = append(t.inFlight, at) }

func (t *turns) end(now time.Time, at *attempt, r reply) {
	t.inFlight = slices.DeleteFunc(t.inFlight, func(other *attempt) bool { return other == at })
	if r.pause > 0 {
		t.putOff, t.resume = t.putOff+1, now.Add(r.pause)
	} else if !now.Before(t.resume) {
		t.putOff = 0
	}
}

// retry says when one alarm is tried again. The zero retry is that of an alarm which has not failed.
type retry struct {
	at    time.Time
	pause time.Duration
	// objections counts the refusals in a row, of which the first was at objectedAt.
	objections int
	objectedAt time.Time
}

func (r *retry) after(now time.Time, got reply) {
	if got.outcome != Refused {
		r.objections = 0
	} else if r.objections++; r.objections == 1 {
		r.objectedAt = now
	}
	if got.pause == 0 { // otherwise every alarm waits
		r.pause = min(max(firstRetry, 2*r.pause), slowestRetry)
		r.at = now.Add(r.pause)
	}
}

// hasten is called when the receiver has taken another alarm's event. An objection was to this one's.
func (r *retry) hasten() {
	if r.objections == 0 {
		r.at = time.Time{}
	}
}

// passes reports whether this attempt should be at the alarm's last event, in place of one that the receiver keeps objecting to.
// They take turns, since a receiver with the wrong key objects to everything until it is mended.
func (r *retry) passes(now time.Time) bool {
	return r.objections%2 == 1 && now.Sub(r.objectedAt) >= objectionPatience
}
