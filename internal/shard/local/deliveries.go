package local

import (
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

const (
	// deliveredPrefix, followed by a notice's id, marks it as delivered.
	deliveredPrefix = "Webhook/delivered/"
	// wordPrefix, followed by an alarm's id, has a note of the last that was said of it.
	wordPrefix = "Webhook/word/"
	// firstLookBack is how far back a disk with no deliveries looks for closed alarms.
	firstLookBack = time.Hour
)

var (
	deliverSinceKey = []byte("Webhook/since")
	beganKey        = []byte("Webhook/began")
	deliverToKey    = []byte("Webhook/sealed address")
	// clearAddressKey is where earlier releases kept the address, unsealed.
	clearAddressKey = []byte("Webhook/address")
)

// Deliveries is this process's record of what it has told the webhook. It is
// on the process's own disk alone. See Began for when that is lost.
type Deliveries struct{ notes *Notes }

// Address returns the last that SetAddress was given, or nil.
func (d Deliveries) Address() (sealed []byte) { return d.notes.disk.Get(deliverToKey) }

// SetAddress records the webhook that this process was given. It is sealed, since any operator can fetch the store.
func (d Deliveries) SetAddress(sealed []byte) { d.set(deliverToKey, sealed) }

// SealOldAddress migrates a store that has the address in the clear. Purge takes a key's former values
// out of the store's files. The key stays, blotted, until that is done, so that a crash only has it done again.
func SealOldAddress(store disk.Disk, seal func(address string) []byte, purge func(key []byte)) {
	const blot = "-"
	address := string(store.Get(clearAddressKey))
	if address == "" {
		return
	}
	if address != blot {
		store.Write(disk.Change{Key: deliverToKey, Value: seal(address)}, disk.Change{Key: clearAddressKey, Value: []byte(blot)})
	}
	purge(clearAddressKey)
	store.Write(disk.Delete(clearAddressKey))
}

// Since returns the time before which closed alarms are not told. The first call fixes it.
func (d Deliveries) Since() (since roster.Time) {
	n := d.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	if codec.DecodeOwn(n.disk.Get(deliverSinceKey), &since) != nil {
		since = n.clock.Now().Add(-firstLookBack)
		n.disk.Write(disk.Change{Key: deliverSinceKey, Value: codec.Encode(since)})
		n.sync()
	}
	return since
}

// began is a stored format.
type began struct {
	Origin uint64
	Era    revision.Era
	At     roster.Time
}

// Began returns when the process first started on this disk, which it tells from a copy. Before then it may have said
// what the record lacks. The first call on a disk fixes that, given the time since the start, and must come before Since.
// It is 0 for a disk that an earlier release used, and for a backup's, since a restore tells the receiver again anyway.
func (d Deliveries) Began(running time.Duration) roster.Time {
	n := d.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	var was began
	kept := codec.DecodeOwn(n.disk.Get(beganKey), &was) == nil
	now := began{Origin: n.origin, Era: n.revisions.State().Era}
	if kept && was.Origin == now.Origin && was.Era == now.Era {
		return was.At
	}
	if kept && was.Era == now.Era || !kept && n.disk.Get(deliverSinceKey) == nil {
		now.At = n.clock.Now().Add(-running)
	}
	n.disk.Write(disk.Change{Key: beganKey, Value: codec.Encode(now)})
	n.sync()
	return now.At
}

// Delivered reports whether SetDelivered has been called with the id.
func (d Deliveries) Delivered(id string) bool {
	return d.notes.disk.Get([]byte(deliveredPrefix+id)) != nil
}

// SetDelivered records that the receiver has taken a notice.
func (d Deliveries) SetDelivered(id string) { d.set([]byte(deliveredPrefix+id), []byte{1}) }

// SetWord replaces the note about an alarm.
func (d Deliveries) SetWord(alarm string, note []byte) { d.set([]byte(wordPrefix+alarm), note) }

// Word returns that note, or nil.
func (d Deliveries) Word(alarm string) []byte { return d.notes.disk.Get([]byte(wordPrefix + alarm)) }

// EachWord visits the notes. A note is valid only during the call.
func (d Deliveries) EachWord(visit func(note []byte)) {
	d.notes.disk.Scan([]byte(wordPrefix), []byte(wordPrefix+"\xff"), func(_, note []byte) bool {
		visit(note)
		return true
	})
}

func (d Deliveries) set(key, value []byte) {
	n := d.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	n.disk.Write(disk.Change{Key: key, Value: value})
	n.sync()
}
