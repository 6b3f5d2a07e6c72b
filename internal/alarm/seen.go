package alarm

import (
	"encoding/base64"
	"errors"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/codec"
)

// One date cannot say what a list showed: the process that made it may have lacked an earlier ask, of another
// shard or replica. So a listed alarm names its asks by their times, and an action brings those back.

// seen is an episode's last ask, and those that waited with something new. Its fields are encoded in order.
type seen struct {
	_         struct{} `cbor:",toarray"`
	Subregion int
	// Earlier has how many milliseconds before the alarm's Raised each was.
	Earlier []api.Time
}

// asks returns the Asks of the incident's alarm, which was last raised then.
func (in Incident) asks(raised api.Time) string {
	all := make([]seen, len(in))
	for i := range in {
		e := &in[i]
		last := e.lastAsk()
		all[i] = seen{Subregion: e.Subregion, Earlier: []api.Time{raised - last.At.Stamp()}}
		_, waiting := e.acknowledgements()
		for _, a := range waiting {
			if !a.reminds() && a.At != last.At {
				all[i].Earlier = append(all[i].Earlier, raised-a.At.Stamp())
			}
		}
	}
	return base64.RawURLEncoding.EncodeToString(codec.Encode(all))
}

// readAsks returns the times of the asks that were seen in each subregion, or nil if the request does not say.
func readAsks(shown api.Shown) (map[int][]api.Time, error) {
	if shown.Asks == "" {
		return nil, nil
	}
	var all []seen
	if encoded, err := base64.RawURLEncoding.DecodeString(shown.Asks); err != nil || codec.Decode(encoded, &all) != nil {
		return nil, errors.New("its asks are not an alarm's: copy them unchanged")
	}
	times := map[int][]api.Time{}
	for _, s := range all {
		for _, earlier := range s.Earlier {
			times[s.Subregion] = append(times[s.Subregion], shown.Raised-earlier)
		}
	}
	return times, nil
}

// AsShown returns as much of the incident as an operator saw, and whether an answer to that covers all that it has asked.
func (in Incident) AsShown(shown api.Shown) (saw Incident, whole bool, err error) {
	asks, err := readAsks(shown)
	if err != nil {
		return nil, false, err
	}
	whole = true
	for i := range in {
		e := &in[i]
		var past Episode
		if asks == nil { // every ask up to the date counts as seen
			past = e.upTo(shown.Raised, nil)
		} else if times := asks[e.Subregion]; times != nil {
			past = e.withOnly(times)
		}
		if len(past.Asks) > 0 {
			if subregions, _ := past.places(true); len(without(subregions, shown.Affected)) == 0 {
				saw, whole = append(saw, past), whole && e.lastAsk().At.Stamp() <= shown.Raised && e.answeredWith(&past)
				continue
			}
		}
		whole = false
	}
	return saw, whole, nil
}

// upTo replays the episode's events to the end of a millisecond, but for the Raises of some times.
func (e *Episode) upTo(end api.Time, lacked map[api.Time]bool) Episode {
	past := e.unopened()
	for _, ev := range e.Events {
		at := ev.At.Stamp()
		if at <= end && (ev.Step == Raise && !lacked[at] || ev.Step != Raise && len(past.Asks) > 0) {
			past.apply(ev)
		}
	}
	return past
}

// withOnly returns the episode as a process had it whose list named the asks of these times. It lacks any other
// that has something new and no answer. Without that one, a later Raise may ask in its place, and is judged in turn.
func (e *Episode) withOnly(times []api.Time) Episode {
	known, lacked := map[api.Time]bool{}, map[api.Time]bool{}
	for _, a := range e.Asks {
		known[a.At.Stamp()] = true
	}
	_, waiting := e.acknowledgements()
	for _, a := range waiting {
		delete(known, a.At.Stamp())
	}
	for _, at := range times {
		known[at] = true
	}
	for {
		past := e.upTo(slices.Max(times), lacked)
		unseen := slices.IndexFunc(past.Asks, func(a Ask) bool { return !a.reminds() && !known[a.At.Stamp()] && !lacked[a.At.Stamp()] })
		if unseen < 0 {
			past.blankRemindersBut(known)
			return past
		}
		lacked[past.Asks[unseen].At.Stamp()] = true
	}
}

// blankRemindersBut has an answer cover other reminders, but not what they showed: they may be another replica's.
func (e *Episode) blankRemindersBut(known map[api.Time]bool) {
	for _, asks := range [][]Ask{e.Asks, e.sum.unanswered} {
		for i, a := range asks {
			if a.reminds() && !known[a.At.Stamp()] {
				asks[i].Shows = []danger.Ask{}
			}
		}
	}
}

// answeredWith reports whether an answer to a part of the episode would leave no ask waiting.
func (e *Episode) answeredWith(part *Episode) bool {
	answer := part.Answer(e.Events[len(e.Events)-1].At, Acknowledge, api.Action{})
	_, waiting := e.acknowledgements()
	return !slices.ContainsFunc(waiting, func(a Ask) bool { return !answer.covers(a) })
}
