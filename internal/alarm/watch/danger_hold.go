package watch

import (
	"fmt"
	"strings"
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
)

// holdOf says whether silence keeps a standing rule from ending, and whether that
// is news: the alarm must then say so, long before its words are next due.
func (j *dangerJudge) holdOf(l evaluation, st stand, silent int) (hold alarm.Hold, news bool) {
	r, open := st.rule, st.open
	var heard []danger.Reading
	if silent > 0 {
		heard = l.seen.read(l.subregion, r, r.Window(), l.present)
	}
	switch {
	case silent == 0:
		if l.clear && r.CeasedBy(l.seen.Tally(l.subregion, r, l.present), 0) && !j.watched(l, r, st.last.KM) {
			hold = alarm.HeldThoughCalm
		}
	case r.Ceased(heard, 0) && (!r.Ceased(heard, silent) || j.mayCross(l, r, st.last.KM, silent)):
		hold = alarm.HeldThoughCalm
	case silent > len(heard) && !r.Ceased(nil, silent):
		hold = alarm.HeldUnseen
	}
	said := open.LastRaise(open.Newest().Cause)
	changed := hold > said.Measure.Hold || hold < said.Measure.Hold && said.Cause == st.last.Cause
	return hold, changed && levelOf(r) == said.Level && l.present.Sub(said.Judged()).Abs() >= renewSoonest
}

// silenceText says what the silent slots mean for a standing rule.
func silenceText(silent int, met bool, hold alarm.Hold) string {
	unknown := fmt.Sprintf(" Nothing is known of %d more, which may hide the danger.", silent)
	switch {
	case hold != alarm.NotHeld && silent == 0:
		return " Too few sensors are heard from that place to show that it is over, which holds the alarm open."
	case hold != alarm.NotHeld:
		return unknown + " While it lasts, that silence holds the alarm open."
	case !met && silent > 0:
		return unknown
	}
	return ""
}

// dated says when a finding's figures were true. They may stand for minutes, and while storage is out for as long as that lasts.
// The date stays inside their sentence, since an alarm's reason goes on with a peak and rates that may be later.
func (l *evaluation) dated(finding string) string {
	figures, rest, _ := strings.Cut(finding+" ", ". ")
	return strings.TrimSpace(figures + ", as of " + l.present.Stamp().UTC().Format(time.DateTime) + " UTC. " + rest)
}
