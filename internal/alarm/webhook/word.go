package webhook

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/codec"
)

// A story is replayed from the records, so one that comes late can change what has been told: an
// alarm turns out to be part of another, or its clear is withdrawn. The new story alone does not put
// that right. It may be shorter, or lack the alarm, and the receiver drops whatever another replica has sent
// already. So the sender remembers its last word about each alarm, and corrects it under ids of its own.

// word is the last that the receiver has had from this process about one alarm. It is a stored format.
type word struct {
	Notice api.Notice
	// Of is the id that the notice has in its story, or of the one that it restates. It is empty until one has been taken.
	Of string
	// Tried is the same for one whose fate is not known.
	Tried string `cbor:",omitempty"`
	// Merged is set if the receiver has since heard that another alarm took this one in.
	Merged bool `cbor:",omitempty"`
	// Salt is in the ids of all that follows a correction, so that none of it can be dropped as a repeat of something earlier.
	Salt string `cbor:",omitempty"`
	// To is a checksum of the URL that was last told that the alarm opened or closed, with the era in which it was, if that is known.
	To string `cbor:",omitempty"`
	// Began is that of the last record in which the alarm was told again as inherited.
	Began api.Time `cbor:",omitempty"`
}

// ended reports whether the receiver is known to have heard that the alarm is over.
func (w word) ended() bool { return w.Merged || w.Of != "" && w.Notice.Alarm.Closed != nil }

// standing reports whether the receiver may take the alarm for open.
func (w word) standing() bool { return w.Tried != "" || w.Of != "" && !w.ended() }

// words has one for each alarm that has been told, by id.
type words map[string]word

// item is a notice to be sent.
type item struct {
	api.Notice
	// of and salt are as in word.
	of, salt string
	// overtaken is set if the receiver has refused it, and taken a later one.
	overtaken bool
	// restates is set if it is no notice of a story, and only has the alarm of one.
	restates bool
	// past is its alarm's era, if that was over before the network was restored.
	past *int
	// began is set if it tells an inherited alarm again.
	began api.Time
}

// key stays the same while the item waits.
func (it *item) key() string { return it.of + " " + it.Text }

// salted gives the item an id that only a process with the same salt, which has sent the same before it, can have used.
func (it item) salted(salt string, after ...string) item {
	if it.salt = salt; salt+strings.Join(after, "") != "" {
		sum := sha256.Sum256(codec.Encode([]any{it.Notice, salt, after}))
		it.ID = fmt.Sprintf("%s.%x", it.of, sum[:4])
	}
	return it
}

// about returns the ids of the alarms whose words an item changes, its own last.
func (ws words) about(it *item) (alarms []string) {
	for _, id := range it.Alarm.Includes {
		if w := ws[id]; it.Event == api.Merged && (!w.Merged || w.Tried != "") {
			alarms = append(alarms, id)
		}
	}
	return append(alarms, it.Alarm.ID)
}

// of returns the word about an alarm. If there is none, the item lends it a notice.
func (ws words) of(alarm string, it *item) word {
	w, told := ws[alarm]
	if !told {
		w.Notice = it.Notice
		w.Notice.Alarm.ID, w.Notice.Alarm.Includes = alarm, nil
	}
	return w
}

// take notes that the receiver has an item, and returns the ids of the words that have changed.
func (ws words) take(it *item, to string) []string {
	alarms := ws.about(it)
	for _, id := range alarms {
		w := ws.of(id, it)
		w.Merged, w.Tried = true, ""
		ws[id] = w
	}
	if it.Event != api.Opened && it.Alarm.Closed == nil {
		to = cmp.Or(ws[it.Alarm.ID].To, to) // the alarm may still have to be told again
	}
	began := ws[it.Alarm.ID].Began
	if it.began != 0 && it.Event != api.Merged {
		began = it.began
	}
	ws[it.Alarm.ID] = word{Notice: it.Notice, Of: it.of, Salt: it.salt, To: to, Began: began}
	return alarms
}

// outline is what a story comes to.
type outline struct {
	// last has the last notice of each alarm that no other has taken in, in order.
	last []api.Notice
	// alarms has the id of every alarm that it tells of or includes, and notices that of every notice.
	alarms  []string
	notices map[string]bool
}

func outlineOf(story []api.Notice) outline {
	o, seen := outline{notices: map[string]bool{}}, map[string]bool{}
	for _, n := range slices.Backward(story) {
		if o.notices[n.ID] = true; seen[n.Alarm.ID] {
			continue
		}
		o.last = append(o.last, n)
		for _, id := range append([]string{n.Alarm.ID}, n.Alarm.Includes...) {
			if !seen[id] {
				seen[id], o.alarms = true, append(o.alarms, id)
			}
		}
	}
	slices.Reverse(o.last)
	return o
}

// corrected returns the items of a story that are still to be sent, and after them whatever
// the receiver would then need for its last word about each of the story's alarms to be true. to is as in word.
func (ws words) corrected(o outline, run []item, to string) []item {
	var salt string
	then, astray := words{}, false
	for _, id := range o.alarms {
		if w, found := ws[id]; found {
			then[id], salt = w, max(salt, w.Salt)
			astray = astray || !w.Merged && w.Of != "" && !o.notices[w.Of] || w.Tried != "" && !o.notices[w.Tried]
		}
	}
	opens, asks := map[string]bool{}, map[string]bool{}
	for i := range run {
		then.take(&run[i], to)
		switch id := run[i].Alarm.ID; run[i].Event {
		case api.Opened:
			opens[id], asks[id] = true, true
		case api.Spread, api.Grew, api.Proven:
			asks[id] = true
		}
	}
	asTold := len(run)
	for _, n := range o.last {
		id := n.Alarm.ID
		if other := then.openAmong(n.Alarm.Includes); other != "" {
			run, then[id] = append(run, restated(n, api.Merged, "has taken in "+other)), word{Of: n.ID}
		}
		was, will := ws[id], then[id]
		astray = astray || was.Merged
		// Only a word that the story does not have can have settled more than the story does.
		undone := n.Alarm.Closed == nil && (was.Merged || was.Of != "" && !o.notices[was.Of])
		switch {
		case undone && was.ended() && !opens[id]:
			run = append(run, restated(n, api.Opened, "is open again"))
		case undone && was.Notice.Alarm.Acknowledged != nil && n.Alarm.Acknowledged == nil && !asks[id]:
			run = append(run, restated(n, api.Opened, "is no longer acknowledged"))
		case n.Alarm.Closed == nil && cmp.Or(was.To, to) != to && !opens[id]:
			run = append(run, restated(n, api.Opened, "is still open"))
		case will.Of != n.ID || will.Merged || will.Tried != "":
			run = append(run, item{Notice: n, of: n.ID})
		}
	}
	if astray || len(run) > asTold {
		salt = ws.freshSalt(to, o.alarms...)
	}
	ws.name(run, salt)
	return run
}

// freshSalt returns one that this process has not used for these alarms. Replicas that have said the same get the same.
// Another restore of the same backup gets another, by its to.
func (ws words) freshSalt(to string, alarms ...string) string {
	told := []string{to}
	for _, id := range alarms {
		told = append(told, ws[id].Notice.ID, ws[id].Tried, ws[id].Salt)
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(codec.Encode(told)))
}

// name gives the items of a run their ids. If a notice is new to the receiver, so must the next
// be about that alarm, or a merge that ends it. A story's own ids see only to the first, and only until a correction.
func (ws words) name(run []item, salt string) {
	sent := map[string]string{}
	for i, it := range run {
		var follows, after []string
		if salt != "" {
			follows = append(follows, it.Alarm.ID)
		}
		if it.Event == api.Merged {
			follows = append(follows, it.Alarm.Includes...)
		}
		for _, id := range follows {
			if sent[id] != "" || ws[id].Of != "" {
				after = append(after, cmp.Or(sent[id], ws[id].Notice.ID))
			}
		}
		run[i] = it.salted(salt, after...)
		sent[it.Alarm.ID] = run[i].ID
	}
}

func restated(n api.Notice, event, words string) item {
	n.Event, n.Text = event, alarm.NoticeText(event, words, &n.Alarm)
	return item{Notice: n, of: n.ID, restates: true}
}

// openAmong returns the first of some alarms that the receiver may take for open, or "".
func (ws words) openAmong(alarms []string) string {
	if i := slices.IndexFunc(alarms, func(id string) bool { return ws[id].standing() }); i >= 0 {
		return alarms[i]
	}
	return ""
}

// withdrawal closes an alarm that was announced, and that no story has any more. It is dated by the alarm, so that replicas agree.
func (ws words) withdrawal(id string) item {
	n := ws[id].Notice
	n.ID, n.Alarm.Closed = n.ID+".withdrawn", new(n.Alarm.Raised)
	return restated(n, api.Closed, "is withdrawn, since records that came late show it under another id").salted(ws.freshSalt("", id))
}
