package watch

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/routing"
)

// While a subregion's node is out, its sensors call the roll among themselves. One that its neighbours have not heard for three rolls is
// absent. Rolls only add: they can open an alarm, but a sensor that they name is no less silent. See journal/roll-call.md.

// Rolls is what the sensors' roll calls have said.
type Rolls interface {
	// Answered returns the date of the newest roll that names a sensor, or 0.
	Answered(roster.SensorID) roster.Time
	// Called returns the dates of a page's latest rolls that came with no break, if any.
	Called(report.Page) alarm.Span
}

// rollCall is what a process has made of a subregion's rolls.
type rollCall struct {
	// from is when the node went out, or the process began to listen. No sensor is absent for the time before.
	from roster.Time
	// looked is the date of the last look.
	looked roster.Time
	// faint is the date of the last look at which there was no word of most of the sensors.
	faint roster.Time
	// told are those that an alarm has singled out, and that no roll has named since. It is nil until the process has singled out any.
	told []api.Sensor
}

// rollSlack is how long a roll may take to the next node.
const rollSlack = 2 * routing.TrainEvery

// betweenAnswers is the longest that a living sensor goes unnamed while all rolls come.
func (w *Watcher) betweenAnswers() time.Duration {
	return max(routing.RollEvery(w.plan), w.plan.Period)
}

// threeRolls is how long it takes to miss the third roll in one direction, whichever that is. With two, a deep flood raised false alarms.
func (w *Watcher) threeRolls() time.Duration { return 5 * w.betweenAnswers() / 2 }

// absentAmong returns those of a subregion's silent sensors that are absent, if they are enough for an alarm.
func (w *Watcher) absentAmong(sub *watched.Subregion, silent []api.Sensor) (absent []api.Sensor) {
	if !w.outOfTouch(sub) || w.density().Thin(sub.Index) {
		return nil
	}
	date, from := w.clock.Date(), w.states.of(sub).rollCall.from
	var lastAnswers []api.Sensor
	chances := map[report.Page][]alarm.Span{}
	for _, s := range silent {
		id := roster.SensorID(s.Sensor)
		page, _ := report.PageOf(w.plan, id)
		answered := w.host.Rolls().Answered(id)
		if s.LastHeard != nil {
			answered = max(answered, roster.TimeOf(s.LastHeard.UTC()))
		}
		if chances[page] == nil {
			chances[page] = w.chancesToAnswer(page, date, from)
		}
		if slices.ContainsFunc(chances[page], func(c alarm.Span) bool { return c.To.Sub(max(c.From, answered, from)) >= w.threeRolls() }) {
			absent = append(absent, s)
			s.LastHeard = new(answered.Stamp())
			lastAnswers = append(lastAnswers, s)
		}
	}
	if !alarm.ManyAbsent(w.density(), sub.Index, lastAnswers) {
		return nil
	}
	return absent
}

// chancesToAnswer returns the times throughout which a page's living sensors would have been named. That is while its rolls came. It is also while
// word came from next door: if its own did not, nobody was left to call them, or the water had broken the chain on both sides.
func (w *Watcher) chancesToAnswer(page report.Page, date, from roster.Time) []alarm.Span {
	own, round := w.host.Rolls().Called(page), routing.RollEvery(w.plan)
	chances := []alarm.Span{own}
	for s := range w.plan.Widen(roster.Span{First: page.Home, Last: page.Home}, 1).All {
		switch {
		case s == page.Home:
		case w.layout.Followed.Contains(s) && w.audible(w.layout.Subregion(s)):
			chances = append(chances, alarm.Span{From: w.states.of(w.layout.Subregion(s)).audibility.regained, To: date.Add(-round - rollSlack)})
		case own.To >= from: // otherwise it may be just beyond the reach of trains
			beside := w.host.Rolls().Called(report.Page{Home: s})
			chances = append(chances, alarm.Span{From: beside.From, To: beside.To.Add(-round)})
		}
	}
	return chances
}

// strayed reports whether rolls named a sensor for so long after its last report that this no longer says in which cell it was.
func (w *Watcher) strayed(s api.Sensor) bool {
	if s.LastHeard == nil {
		return false
	}
	walked := w.host.Rolls().Answered(roster.SensorID(s.Sensor)).Sub(roster.TimeOf(s.LastHeard.UTC())) - w.plan.Period
	return walked.Seconds()*w.plan.TopSpeed > w.plan.Length/float64(w.plan.Cells())
}

// outOfTouch reports whether a subregion's node does not answer. One that does gives receipts, even while its log is unread, and then nobody calls the roll.
func (w *Watcher) outOfTouch(sub *watched.Subregion) bool {
	return !w.audible(sub) && (sub.Primary().Down() || w.loopsUnaided(sub))
}

// followRollCall must be called once a heartbeat for each owned subregion.
func (w *Watcher) followRollCall(sub *watched.Subregion) {
	date, call := w.clock.Date(), &w.states.of(sub).rollCall
	heldUp := date.Sub(call.looked).Abs() > rollSlack
	if call.looked = date; !w.outOfTouch(sub) || heldUp {
		call.from = date
	}
}
