package office

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
)

// ActOnAlarm acknowledges or clears one episode of an alarm, as it was shown. It calls
// confirmed once the action is on two disks. An acknowledgement must have passed MayAcknowledge where it was taken.
func (o *Office) ActOnAlarm(e alarm.Episode, a api.Action, by *revision.Bearer, confirmed func()) error {
	step, known := map[string]alarm.Step{api.VerbAck: alarm.Acknowledge, api.VerbClear: alarm.Clear}[a.What]
	if !known {
		return fmt.Errorf("cannot %q an alarm: use ack or clear", a.What)
	}
	if len(e.Events) == 0 {
		return fmt.Errorf("alarm %s was never raised", e.ID())
	}
	if !o.layout.Owned.Contains(e.Subregion) {
		return fmt.Errorf("subregion %d belongs to another control shard", e.Subregion)
	}
	given := o.given(a)
	if step == alarm.Clear && given < o.clock.Date() {
		if err := refuseAfterNews(e, given, roster.Never); err != nil {
			return err
		}
	}
	answer := e.Answer(given, step, a)
	if o.answerWaits(e.Subregion, answer) {
		return ErrOrderWaits
	}
	asker := o.withdrawer.doubtDate(o.withdrawer.asker(by), a)
	sub := o.layout.Subregion(e.Subregion)
	o.Record(sub, Record{Action: &a, Event: answer, Asker: asker}, confirmed)
	return nil
}

// Actions returns what operators have done in the owned subregions, oldest first.
func (o *Office) Actions() (all []api.Action) {
	for _, sub := range o.layout.OwnedSubregions() {
		all = append(all, o.logs.Of(sub).actions...)
	}
	all = append(all, o.book.State().Actions...)
	slices.SortStableFunc(all, func(a, b api.Action) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Subject, b.Subject)) })
	all = slices.Compact(all)
	pending := map[api.Action]bool{}
	for _, a := range o.listPending() {
		pending[a] = true
	}
	for i := range all {
		all[i].Pending = pending[all[i]]
	}
	return all
}

// MayAcknowledge refuses an episode that has had news since its operator acted, which was so long ago.
// The action's date cannot tell that, since it may be by another clock.
func (o *Office) MayAcknowledge(e alarm.Episode, waited time.Duration) error {
	// News that is dated well ahead is by a faster clock, and would refuse every try until this one had reached it.
	return refuseAfterNews(e, o.clock.Date().Add(-waited), o.clock.Date().Add(clock.Tolerance))
}

func refuseAfterNews(e alarm.Episode, after, until roster.Time) error {
	if slices.ContainsFunc(e.Events, func(ev *alarm.Event) bool { return ev.IsNews() && ev.At > after && ev.At <= until }) {
		return fmt.Errorf("alarm %s has had news while this action waited, so the action is dropped", e.ID())
	}
	return nil
}
