package alarm

// Release 0.5.0 reads these records after an upgrade has gone back. It passes over the fields that it does not know,
// and so applies an event that is marked ForEarlier, which this release does not.

// mostListed bounds the bytes of one list of reminders, since a record must fit in a batch. An ask takes under askSize beside its cause.
const mostListed, askSize = 128 << 10, 64

// ListReminders returns the events that acknowledge, for 0.5.0, the reminders that an action covers only by AndReminders.
// That release applies them first, and shows them and the action as one.
func (l *Log) ListReminders(answer *Event) (lists []*Event) {
	literal := *answer
	literal.AndReminders = false
	room := 0
	for _, e := range l.OfKind(answer.Kind) {
		if e.Closed < answer.Of {
			continue
		}
		_, waiting := e.acknowledgements()
		for _, a := range waiting {
			if !answer.covers(a) || literal.covers(a) {
				continue
			}
			if room <= 0 {
				lists = append(lists, &Event{At: answer.At, Step: Acknowledge, Finding: answer.Finding, Of: answer.Of, During: answer.During, Action: answer.Action, ForEarlier: true})
				room = mostListed
			}
			list := lists[len(lists)-1]
			a.Shows = nil
			list.Shown, room = append(list.Shown, a), room-askSize-len(a.Cause)
		}
	}
	return lists
}

// EndForEarlier returns the event that must follow each Raise of a cause which 0.5.0 would never end.
func (ev *Event) EndForEarlier() *Event {
	return &Event{At: ev.At, Step: End, Finding: Finding{Kind: ev.Kind, Cause: ev.Cause}, ForEarlier: true}
}
