package webhook

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"

	"example.com/levee/api"
)

// mostBytes keeps an event, with its id, under the 20 KB that Standard Webhooks advises.
const mostBytes = 19_000

// Origin is where a process's events come from. They do not say which replica it is.
type Origin struct {
	Network string
	Shard   int
	// Rank is its place among the shard's replicas.
	Rank int
}

// notice returns the event of a change, and the checksum of its body.
func (o Origin) notice(c *change, a *api.Alarm, w *word, present audience, era int) (_ *api.Notice, body string) {
	n := &api.Notice{Network: o.Network, Shard: o.Shard, Event: c.event, Alarm: *a}
	n.Alarm.History = nil
	body = checksum(fit(n, c.words))
	if body == w.TriedBody {
		n.ID = w.Tried
		return n, body
	}
	// A lost network may have used any id, and told the receiver something else afterwards.
	named := []any{body, era}
	if c.restates {
		named = append(named, present.to, present.began)
	}
	if last := w.lastID(); last != "" && (w.At == 0 || changedAt(a) <= w.At) {
		// Another replica may have posted this state before our last event arrived, which was then out of date. Under its usual
		// id the receiver would drop this one, and be left with that. Only one that sent the same last event can have used this id.
		named = append(named, last)
	}
	n.ID = fmt.Sprintf("%s/%s/%s/%s", o.Network, a.ID, c.event, checksum(fmt.Sprintln(named...)))
	return n, body
}

func checksum[T string | []byte](of T) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(of))) }

func (w *word) lastID() string {
	if w.Tried != "" {
		return w.Tried
	}
	return w.Of
}

// changedAt returns a time before which no process can have had the alarm in this state.
func changedAt(a *api.Alarm) api.Time {
	at := max(a.Opened, a.Raised)
	if a.Closed != nil {
		at = max(at, *a.Closed)
	}
	if a.Acknowledged != nil {
		at = max(at, a.Acknowledged.At)
	}
	return at
}

// text returns the line for people.
func text(event, words string, a *api.Alarm) string {
	line := fmt.Sprintf("Levee alarm %s %s: %s in %s.", a.ID, words, a.Title(), a.Place())
	if event != api.Closed {
		line += " " + a.Reason
	}
	return strings.Join(strings.Fields(line), " ")
}

// fit gives a notice its text, and leaves out what there is no room for, the least needed first. It returns the JSON.
func fit(n *api.Notice, words string) []byte {
	const mostAcknowledgements = 20
	a := &n.Alarm
	n.Text = text(n.Event, words, a)
	keepAcknowledgements(n, mostAcknowledgements)
	for room := mostBytes; ; {
		body, _ := json.Marshal(n) // it has only text, times and finite numbers
		switch {
		case len(body) <= mostBytes || room == 0:
			return body
		case len(a.Acknowledgements) > 1:
			keepAcknowledgements(n, len(a.Acknowledgements)/2)
		default:
			room /= 2
			abridge(n, room)
		}
	}
}

func keepAcknowledgements(n *api.Notice, latest int) {
	earlier := max(0, len(n.Alarm.Acknowledgements)-latest)
	n.EarlierAcknowledgements += earlier
	n.Alarm.Acknowledgements = n.Alarm.Acknowledgements[earlier:]
}

// abridge cuts each text and each list of names to about so many bytes. It leaves what an action's shown needs.
func abridge(n *api.Notice, room int) {
	const nameBytes, cellBytes = 20, 80
	a := &n.Alarm
	n.Abridged, a.Weights = true, nil
	for _, names := range []*[]string{&a.Includes, &a.Suspects, &a.Proven, &a.Stretches, &a.PartlyIn, &a.Rules} {
		*names = (*names)[:min(len(*names), room/nameBytes)]
	}
	a.Cells = a.Cells[:min(len(a.Cells), room/cellBytes)]
	texts := []*string{&n.Text, &a.Reason, &a.Detail, &a.Why}
	if a.Acknowledged != nil {
		a.Acknowledged = new(*a.Acknowledged)
		texts = append(texts, &a.Acknowledged.Comment)
	}
	if len(a.Acknowledgements) == 1 {
		a.Acknowledgements = []api.Action{a.Acknowledgements[0]}
		texts = append(texts, &a.Acknowledgements[0].Comment)
	}
	for _, t := range texts {
		if len(*t) > room {
			*t = strings.ToValidUTF8((*t)[:room], "") + "…"
		}
	}
}
