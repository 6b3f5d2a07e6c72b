package alarm

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Notices tells the incident's story, in order. It is replayed from the events,
// so there is no queue to lose, and every replica tells the same story.
//
// A notice's id ends in a hash of its body, as worded forID, and of the alarm's notice before it.
// So if a late event changes the story, after a partition say, it is told again
// from there under new ids, and the last that a receiver hears is the present.
func (in Incident) Notices(networkID string) []api.Notice { return new(Teller).Notices(in, networkID) }

// wording is how much an alarm says.
type wording int

const (
	inFull wording = iota
	// forID is just what release 0.5.0 said of the same records. A disk's record of delivered notices goes by ids that
	// hash this wording, and a notice whose id differs is posted again. So whatever is added to an alarm must be left out of it.
	forID
)

// bookmarks is how many of a story's last moments a Teller can go on from. Another replica's events come a few moments late.
const bookmarks = 16

// Teller writes one incident's Notices as that goes on, each time only from where they have changed. The zero Teller is ready.
type Teller struct {
	edition Edition
	notices []api.Notice
	marks   []bookmark
	// acknowledgements is the longest list that a notice has had. It is only appended to, so that the others can be parts of it.
	acknowledgements []api.Action
}

// bookmark is how a story stood after one of its moments.
type bookmark struct {
	moment roster.Time
	// then is the episodes, alarms what they made, and told the count of notices.
	then   []Episode
	alarms map[string]api.Alarm
	told   int
	lastID map[string]string
}

// Notices is Incident.Notices. The caller must not change them.
func (t *Teller) Notices(in Incident, networkID string) []api.Notice {
	for len(t.marks) > 0 && !t.marks[len(t.marks)-1].begins(in) {
		t.marks = t.marks[:len(t.marks)-1]
	}
	moments, b := in.moments(), bookmark{lastID: map[string]string{}}
	if n := len(t.marks); n > 0 {
		b = t.marks[n-1].clone()
		moments = slices.DeleteFunc(moments, func(m roster.Time) bool { return m <= b.moment })
	}
	t.notices = slices.Clip(t.notices[:b.told])
	for i, moment := range moments {
		b.advance(in, moment)
		t.tell(&b, networkID)
		if len(moments)-i <= bookmarks {
			t.marks = append(t.marks, b.clone())
		}
	}
	t.marks = slices.Delete(t.marks, 0, max(0, len(t.marks)-bookmarks))
	return t.notices
}

// Story is Notices, and costs nothing unless the incident has news.
func (t *Teller) Story(l *Listed, networkID string) []api.Notice {
	if edition := l.Edition(); edition != t.edition {
		t.edition, t.notices = edition, t.Notices(l.Incident, networkID)
	}
	return t.notices
}

// tell adds the notices of the moment that a bookmark has reached.
func (t *Teller) tell(b *bookmark, networkID string) {
	now := map[string]api.Alarm{}
	for _, in := range Incidents(b.then) {
		a := in.Alarm()
		if slices.ContainsFunc(in, func(e Episode) bool { return e.summary().marksPartly }) {
			a.PartlyIn = in.partlyIn(&a)
		}
		a.Acknowledgements = t.shared(a.Acknowledgements)
		for _, c := range changes(b.alarms, &a) {
			n := c.notice(networkID, a)
			n.EarlierAcknowledgements = tooEarly(a.Acknowledgements)
			n.Alarm.Acknowledgements = a.Acknowledgements[n.EarlierAcknowledgements:]
			sum := sha256.Sum256(append(codec.Encode(c.notice(networkID, in.alarm(forID))), b.lastID[a.ID]...))
			n.ID = fmt.Sprintf("%s/%s/%s/%x", networkID, a.ID, c.event, sum[:8])
			t.notices, b.lastID[a.ID] = append(t.notices, n), n.ID
		}
		now[a.ID] = a
	}
	b.alarms, b.told = now, len(t.notices)
}

// mostAcknowledged is how many bytes of a notice its acknowledgements may take. Receivers often refuse a body of over 100 KB.
const mostAcknowledged = 32 << 10

// tooEarly returns how many acknowledgements a notice has no room for. It always has the latest.
func tooEarly(all []api.Action) int {
	room := mostAcknowledged
	for i := range slices.Backward(all) {
		text, _ := json.Marshal(&all[i]) // an action is only text and times
		if room -= len(text) + len(","); room < 0 {
			return min(i+1, len(all)-1)
		}
	}
	return 0
}

// shared returns an equal list. With one of its own for each notice, a story's memory would grow with the square of its length.
func (t *Teller) shared(list []api.Action) []api.Action {
	common := min(len(list), len(t.acknowledgements))
	switch {
	case len(list) == 0:
		return list
	case slices.Equal(list[:common], t.acknowledgements[:common]):
		t.acknowledgements = append(t.acknowledgements, list[common:]...)
	default:
		t.acknowledgements = list
	}
	return slices.Clip(t.acknowledgements[:len(list)])
}

func (b *bookmark) advance(in Incident, moment roster.Time) {
	for b.moment = moment; len(b.then) < len(in) && in[len(b.then)].Opened <= moment; {
		b.then = append(b.then, in[len(b.then)].unopened())
	}
	for i := range b.then {
		b.then[i].advance(in[i].Events, moment)
	}
}

func (b *bookmark) clone() bookmark {
	c := *b
	c.then, c.lastID = slices.Clone(b.then), maps.Clone(b.lastID)
	for i := range c.then {
		c.then[i].detach()
	}
	return c
}

// begins reports whether an incident has just the bookmark's episodes and events up to its moment.
func (b *bookmark) begins(in Incident) bool {
	if n := len(b.then); n > len(in) || n < len(in) && in[n].Opened <= b.moment {
		return false
	}
	for i := range b.then {
		was, is := &b.then[i], &in[i]
		n := len(was.Events)
		if was.Number != is.Number || !slices.Equal(was.Aliases, is.Aliases) || n > len(is.Events) ||
			n < len(is.Events) && is.Events[n].At <= b.moment || !slices.Equal(was.Events, is.Events[:n]) {
			return false
		}
	}
	return true
}
