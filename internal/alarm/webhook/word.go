package webhook

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// Record keeps a desk's words over a restart.
type Record interface {
	// EachWord visits the notes. A note is valid only during the call.
	EachWord(visit func(note []byte))
	// SetWord replaces the note about an alarm. Nil removes it.
	SetWord(alarm string, note []byte)
}

// word is what one receiver has had from this process about one alarm. It is a stored format, which 0.6.0 shares.
type word struct {
	// Notice has the alarm as the receiver knows it by the events that it has taken. Until the first, it is as it was first seen.
	Notice struct{ Alarm api.Alarm }
	// Of is the id of the last event that was taken, if any.
	Of string
	// Tried is the id of a later one that may or may not have arrived, and TriedBody the checksum of its body.
	Tried     string `cbor:",omitempty"`
	TriedBody string `cbor:",omitempty"`
	// At is when the last of those attempts ended, or 0 if that is not known.
	At api.Time `cbor:",omitempty"`
	// To and Began are the audience that last heard that the alarm opened or closed.
	To    string   `cbor:",omitempty"`
	Began api.Time `cbor:",omitempty"`
	// Gravest is the worst that the receiver has had of the alarm.
	Gravest gravity `cbor:",omitempty"`
	// Merged is set if 0.6.0 told the receiver that another alarm had taken this one in.
	Merged bool `cbor:",omitempty"`
}

// audience is all that must stay the same for a word to be what the receiver believes.
type audience struct {
	// to is a checksum of the URL, with the era if the network has been restored.
	to string
	// began is as in View.
	began api.Time
}

func (w *word) heard() *api.Alarm { return &w.Notice.Alarm }

// ended reports whether the receiver is known to have heard last that the alarm is over.
func (w *word) ended() bool {
	return w.Tried == "" && (w.Merged || w.Of != "" && w.heard().Closed != nil)
}

// lostBefore reports whether a disk that is now gone may have been the last to speak of an alarm.
func (w *word) lostBefore(a *api.Alarm, present audience) bool {
	return a.Opened < present.began && w.Began != present.began
}

// readWords returns a record's words by alarm.
func readWords(r Record) (words map[string]*word, err error) {
	words = map[string]*word{}
	r.EachWord(func(note []byte) {
		w := new(word)
		if failure := codec.DecodeOwn(note, w); failure != nil {
			err = fmt.Errorf("the record of what the webhook has been told: %w", failure)
		}
		words[w.heard().ID] = w
	})
	return words, err
}
